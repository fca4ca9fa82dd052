package dev.quorate.sql.ddl;

import dev.quorate.sql.executor.HelperThreads;
import dev.quorate.sql.executor.TemporaryFile;
import dev.quorate.sql.executor.Workspace;
import dev.quorate.sql.runtime.ExecutionContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges {@link EntryBlock}s, which other threads may have sorted. Beyond {@code
 * maintenance_work_mem} they are merged to a run in a file, and {@link #MERGE_WIDTH} runs to a
 * longer one.
 */
final class EntrySorter implements AutoCloseable {
  private static final int MERGE_WIDTH = 64;
  private static final int FILE_BLOCK_BYTES = 32 << 10;

  /** The objects that merge one block in memory. */
  private static final int BLOCK_OVERHEAD_BYTES = 256;

  /** Consecutive blocks of a file, each after its length. */
  private record Run(TemporaryFile file, long startOffset, long endOffset, int maxBlockBytes) {}

  /** The runs of one length share a file, and are merged together. */
  private record Level(TemporaryFile file, List<Run> runs) {}

  /** {@code block} is null if no helper was free to sort {@code entries}. */
  private record BlockSort(
      EntryBlock.Builder entries, CompletableFuture<byte @Nullable []> block) {}

  private final ExecutionContext context;
  private final Workspace.Reservation memory;
  private final Workspace.Reservation mergeMemory;
  private final List<byte[]> blocks = new ArrayList<>();
  private final List<Level> levels = new ArrayList<>();
  private EntryBlock.Builder unsorted = new EntryBlock.Builder();
  private @Nullable BlockSort runningSort;
  private long blockBytes;
  private @Nullable Merge finalMerge;

  EntrySorter(ExecutionContext context) {
    this.context = context;
    Workspace workspace = context.getWorkspace();
    memory =
        workspace.createReservation(context.getSession().getSettings().getMaintenanceMemoryBytes());
    mergeMemory = workspace.createReservation();
  }

  void add(byte[] key, byte[] value, long lineNumber) {
    unsorted.add(key, value, lineNumber);
    if (unsorted.isFull()) {
      finishRunningSort();
      runningSort = new BlockSort(unsorted, HelperThreads.trySupply(unsorted::takeBlock));
      unsorted = new EntryBlock.Builder();
    }
  }

  private void finishRunningSort() {
    BlockSort sort = runningSort;
    runningSort = null;
    if (sort != null) {
      addBlock(Objects.requireNonNullElseGet(sort.block.join(), sort.entries::takeBlock));
    }
  }

  void addBlock(byte[] block) {
    if (block.length == 0) {
      return;
    }
    blocks.add(block);
    blockBytes += BLOCK_OVERHEAD_BYTES + block.length;
    if (!memory.tryCover(blockBytes)) {
      writeRun(0, new Merge(blocks, List.of()));
      blocks.clear();
      blockBytes = 0;
      for (int number = 0; levels.get(number).runs.size() == MERGE_WIDTH; number++) {
        Level level = levels.get(number);
        writeRun(number + 1, new Merge(List.of(), level.runs));
        mergeMemory.release();
        level.runs.clear();
        level.file.clear();
      }
    }
  }

  /**
   * Returns the next entry in order, which is valid until the next call, or null after the last.
   * None may be added afterwards.
   */
  EntryBlock.@Nullable Reader takeEntry() {
    if (finalMerge == null) {
      finishRunningSort();
      addBlock(unsorted.takeBlock());
      finalMerge =
          new Merge(blocks, levels.stream().flatMap(level -> level.runs.stream()).toList());
      blocks.clear();
    }
    return finalMerge.takeEntry();
  }

  private void writeRun(int levelNumber, Merge input) {
    if (levelNumber == levels.size()) {
      levels.add(new Level(context.getWorkspace().createFile(), new ArrayList<>()));
    }
    TemporaryFile file = levels.get(levelNumber).file;
    long startOffset = file.getSizeBytes();
    int maxBlockBytes = 0;
    EntryBlock.Writer output = new EntryBlock.Writer();
    for (EntryBlock.Reader entry = input.takeEntry(); entry != null; ) {
      output.add(entry);
      entry = input.takeEntry();
      if (entry == null || output.getSizeBytes() >= FILE_BLOCK_BYTES) {
        maxBlockBytes = Math.max(maxBlockBytes, output.getSizeBytes());
        file.append(ByteBuffer.allocate(Integer.BYTES).putInt(0, output.getSizeBytes()));
        file.append(ByteBuffer.wrap(output.takeBlock()));
      }
    }
    levels
        .get(levelNumber)
        .runs
        .add(new Run(file, startOffset, file.getSizeBytes(), maxBlockBytes));
  }

  @Override
  public void close() {
    finalMerge = null;
    memory.release();
    mergeMemory.release();
    levels.forEach(level -> level.file.close());
  }

  private static final class RunBlocks implements Iterator<byte[]> {
    private final Run run;
    private long offset;

    RunBlocks(Run run) {
      this.run = run;
      offset = run.startOffset;
    }

    @Override
    public boolean hasNext() {
      return offset < run.endOffset;
    }

    @Override
    public byte[] next() {
      int length = ByteBuffer.wrap(run.file.readBytes(offset, Integer.BYTES)).getInt();
      offset += Integer.BYTES + length;
      return run.file.readBytes(offset - length, length);
    }
  }

  /** The current entry of a sequence of blocks, none of which is empty. */
  private static final class Source {
    final Iterator<byte[]> laterBlocks;
    EntryBlock.Reader entry;

    Source(byte[] firstBlock, Iterator<byte[]> laterBlocks) {
      this.laterBlocks = laterBlocks;
      entry = new EntryBlock.Reader(firstBlock);
      var _ = entry.next();
    }

    boolean advance() {
      while (!entry.next()) {
        if (!laterBlocks.hasNext()) {
          return false;
        }
        entry = new EntryBlock.Reader(laterBlocks.next());
      }
      return true;
    }
  }

  /** A binary heap. PriorityQueue cannot replace its first element in one pass. */
  private final class Merge {
    private final Source[] heap;
    private int size;
    private boolean isStarted;

    Merge(List<byte[]> memoryBlocks, List<Run> runs) {
      mergeMemory.require(runs.stream().mapToLong(Run::maxBlockBytes).sum());
      heap =
          Stream.concat(
                  memoryBlocks.stream()
                      .map(block -> new Source(block, Collections.emptyIterator())),
                  runs.stream().map(RunBlocks::new).map(input -> new Source(input.next(), input)))
              .toArray(Source[]::new);
      size = heap.length;
      for (int index = size / 2 - 1; index >= 0; index--) {
        siftDown(index);
      }
    }

    EntryBlock.@Nullable Reader takeEntry() {
      context.chargeWork(1);
      if (isStarted && size > 0) {
        if (!heap[0].advance()) {
          heap[0] = heap[--size];
        }
        siftDown(0);
      }
      isStarted = true;
      return size == 0 ? null : heap[0].entry;
    }

    private void siftDown(int startIndex) {
      Source moved = heap[startIndex];
      int index = startIndex;
      for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
        if (child + 1 < size && heap[child + 1].entry.precedes(heap[child].entry)) {
          child++;
        }
        if (!heap[child].entry.precedes(moved.entry)) {
          break;
        }
        heap[index] = heap[child];
        index = child;
      }
      heap[index] = moved;
    }
  }
}
