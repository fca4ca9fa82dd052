package dev.quorate.sql.ddl;

import dev.quorate.sql.ddl.EntryBlock.Reader;
import dev.quorate.sql.ddl.EntryBlock.Slice;
import dev.quorate.sql.executor.HelperThreads;
import dev.quorate.sql.executor.Workspace;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted sequences of {@link EntryBlock}s on several threads. The statement's thread merges
 * only the first entries of their slices, and so divides the keys into consecutive ranges of about
 * equal size. Helpers merge the entries of each range into one block.
 */
final class EntryMerge {
  private static final int SLICE_BYTES = 2 << 10;
  private static final int RANGE_BYTES = 512 << 10;
  private static final int MAX_RANGE_COUNT = 8;

  private record RangeMerge(HelperThreads.Task<byte[]> task, long sizeBytes) {}

  /** One sorted sequence. */
  private static final class Source {
    private final Iterator<byte[]> blocks;
    private Iterator<Slice> slices = Collections.emptyIterator();

    /** The slices that have left the queue, as far as they are in no range yet. */
    final List<Slice> takenSlices = new ArrayList<>();

    Source(Iterator<byte[]> blocks) {
      this.blocks = blocks;
    }

    @Nullable Slice readSlice() {
      while (!slices.hasNext() && blocks.hasNext()) {
        slices = Slice.divideBlock(blocks.next(), SLICE_BYTES).iterator();
      }
      return slices.hasNext() ? slices.next() : null;
    }
  }

  private record QueuedSlice(Source source, Slice slice, Reader firstEntry) {}

  private final ExecutionContext context;
  private final Workspace.Reservation memory;
  private final int maxRangeCount;

  /** The next slice of each source. */
  private final PriorityQueue<QueuedSlice> queue =
      new PriorityQueue<>((left, right) -> left.firstEntry.compareTo(right.firstEntry));

  /** The sources that have taken slices. */
  private final List<Source> activeSources = new ArrayList<>();

  private final ArrayDeque<RangeMerge> ranges = new ArrayDeque<>();

  EntryMerge(ExecutionContext context, List<Iterator<byte[]>> sequences) {
    this.context = context;
    memory = context.getWorkspace().createReservation();
    maxRangeCount =
        Math.clamp(context.getSession().getSettings().getMaxHelperCount(), 1, MAX_RANGE_COUNT);
    sequences.forEach(blocks -> enqueueNextSlice(new Source(blocks)));
  }

  /** Returns the next block, which is not empty, or null after the last. */
  byte @Nullable [] takeBlock() {
    while (!queue.isEmpty() && (ranges.isEmpty() || mayStartAnotherRange())) {
      startRange();
    }
    RangeMerge range = ranges.pollFirst();
    if (range == null) {
      memory.release();
      return null;
    }
    context.chargeWork((int) Math.min(range.sizeBytes, RANGE_BYTES) / Long.SIZE);
    return range.task.getResult();
  }

  /** A range holds its input, which may have come from a file, and its output. */
  private boolean mayStartAnotherRange() {
    return ranges.size() < maxRangeCount
        && !ranges.getLast().task.isDeferred()
        && memory.tryCover(
            2 * (RANGE_BYTES + ranges.stream().mapToLong(RangeMerge::sizeBytes).sum()));
  }

  private void enqueueNextSlice(Source source) {
    Slice slice = source.readSlice();
    if (slice != null) {
      queue.add(new QueuedSlice(source, slice, slice.readFirstEntry()));
    }
  }

  private void startRange() {
    for (long takenBytes = 0; takenBytes < RANGE_BYTES && !queue.isEmpty(); ) {
      QueuedSlice next = queue.remove();
      if (next.source.takenSlices.isEmpty()) {
        activeSources.add(next.source);
      }
      next.source.takenSlices.add(next.slice);
      takenBytes += next.slice.getSizeBytes();
      enqueueNextSlice(next.source);
    }
    Reader limit = queue.isEmpty() ? null : queue.element().firstEntry;
    List<Slice> slices = new ArrayList<>();
    activeSources.removeIf(source -> moveEntries(source.takenSlices, limit, slices));
    int sizeBytes = Math.toIntExact(slices.stream().mapToLong(Slice::getSizeBytes).sum());
    Supplier<byte[]> merge = () -> mergeSlices(slices, sizeBytes);
    // This thread would only wait for a helper that took the only range.
    boolean isOnlyRange = queue.isEmpty() && ranges.isEmpty();
    ranges.addLast(
        new RangeMerge(
            isOnlyRange ? HelperThreads.deferTask(merge) : HelperThreads.startTask(merge),
            sizeBytes));
  }

  /**
   * Moves the entries up to {@code limit} to {@code output}, and returns whether none is left. Only
   * the last of {@code slices} can pass the limit, since its first entry does not.
   */
  private static boolean moveEntries(
      List<Slice> slices, @Nullable Reader limit, List<Slice> output) {
    Slice last = slices.removeLast();
    int end = limit == null ? last.end() : last.findEntryAbove(limit);
    slices.forEach(slice -> addSlice(output, slice));
    slices.clear();
    if (end > last.start()) {
      addSlice(output, new Slice(last.bytes(), last.start(), end));
    }
    if (end < last.end()) {
      slices.add(new Slice(last.bytes(), end, last.end()));
    }
    return slices.isEmpty();
  }

  /** Joins adjacent slices of one block, which narrows the merge. */
  @SuppressWarnings("ReferenceEquality") // Equal blocks are different sources.
  private static void addSlice(List<Slice> slices, Slice slice) {
    boolean isAdjacent =
        !slices.isEmpty()
            && slices.getLast().bytes() == slice.bytes()
            && slices.getLast().end() == slice.start();
    slices.add(
        isAdjacent ? new Slice(slice.bytes(), slices.removeLast().start(), slice.end()) : slice);
  }

  /** Uses a binary heap. PriorityQueue cannot replace its first element in one pass. */
  private static byte[] mergeSlices(List<Slice> slices, int sizeBytes) {
    Reader[] heap = slices.stream().map(Slice::readFirstEntry).toArray(Reader[]::new);
    for (int index = heap.length / 2 - 1; index >= 0; index--) {
      siftDown(heap, heap.length, index);
    }
    EntryBlock.Writer output = new EntryBlock.Writer(sizeBytes);
    for (int size = heap.length; size > 0; siftDown(heap, size, 0)) {
      output.add(heap[0]);
      if (!heap[0].next()) {
        heap[0] = heap[--size];
      }
    }
    return output.toBlock();
  }

  private static void siftDown(Reader[] heap, int size, int startIndex) {
    Reader moved = heap[startIndex];
    int index = startIndex;
    for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size && heap[child + 1].compareTo(heap[child]) < 0) {
        child++;
      }
      if (heap[child].compareTo(moved) >= 0) {
        break;
      }
      heap[index] = heap[child];
      index = child;
    }
    heap[index] = moved;
  }
}
