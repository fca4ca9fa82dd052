package dev.quorate.storage.log;

import static dev.quorate.storage.log.DurableFiles.PAGE_BYTES;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.LogRange;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The log on disk. One thread appends, truncates, resets and closes, and each of those is durable
 * when it returns. Any thread reads and trims.
 */
public final class SegmentedLog implements Closeable {
  private static final int MAX_FRAME_EVENT_BYTES = 2 << 20;
  private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

  private final int segmentBytes;
  private final SegmentAllocator allocator;
  private final ByteBuffer frameBuffer =
      ByteBuffer.allocateDirect(MAX_FRAME_EVENT_BYTES + 2 * PAGE_BYTES);

  /** By first LSN. Guarded by this. */
  private final NavigableMap<Long, Segment> segments = new TreeMap<>();

  /** Null until the first write: a recovered segment may hold a torn frame, so it is not reused. */
  private @Nullable FileChannel channel;

  private volatile boolean isResetPending;
  private final AtomicInteger resetCount = new AtomicInteger();

  private SegmentedLog(int segmentBytes, SegmentAllocator allocator, List<Segment> segments) {
    this.segmentBytes = segmentBytes;
    this.allocator = allocator;
    segments.forEach(segment -> this.segments.put(segment.getFirstLsn(), segment));
  }

  /**
   * Opens or creates a log that contains, or directly follows, the committed event at {@code
   * baseLsn}. It cuts a torn tail silently, and corruption after telling {@code damageListener};
   * the segments that follow the corruption move to {@code quarantineDirectory}.
   *
   * @param defersNeededSegments leaves the verification of most segments after {@code baseLsn} to
   *     {@link #readEvents}. The caller must read all of them before it relies on the log, and
   *     after a {@link CorruptDataException} open it again with false.
   */
  public static SegmentedLog open(
      Path directory,
      Path quarantineDirectory,
      int segmentBytes,
      long baseLsn,
      long baseTerm,
      boolean defersNeededSegments,
      Consumer<String> damageListener)
      throws IOException {
    DurableFiles.createDirectory(directory);
    LogRecovery recovery = new LogRecovery(directory, baseLsn, baseTerm, defersNeededSegments);
    String damage = recovery.getDamage();
    if (damage != null) {
      damageListener.accept(damage);
    }
    recovery.repairFiles(quarantineDirectory);
    SegmentAllocator allocator =
        new SegmentAllocator(
            directory, segmentBytes, recovery.getNextSequence(), recovery.getSpareFiles());
    allocator.start();
    SegmentedLog log = new SegmentedLog(segmentBytes, allocator, recovery.getSegments());
    if (recovery.getSegments().isEmpty()) {
      log.resetTo(baseLsn, baseTerm);
    } else if (damage != null) {
      log.truncateAfter(log.getLastLsn());
    }
    return log;
  }

  public synchronized long getFirstLsn() {
    return segments.firstKey();
  }

  /** Returns the last durable LSN, which is {@code getFirstLsn() - 1} in an empty log. */
  public long getLastLsn() {
    return getLastSegment().getLastLsn();
  }

  public LogPosition getEndPosition() {
    Segment segment = getLastSegment();
    long lastLsn = segment.getLastLsn();
    return new LogPosition(segment.getTerm(lastLsn), lastLsn);
  }

  public boolean containsEvent(LogPosition position) {
    Segment segment = findSegment(position.lsn());
    return segment != null && segment.getTerm(position.lsn()) == position.term();
  }

  public synchronized long getSizeBytes() {
    return (long) segments.size() * segmentBytes;
  }

  /** Returns the size of the segments from the one with {@code lsn}, or of all if it is trimmed. */
  public synchronized long getSizeBytesFrom(long lsn) {
    return (long) Math.min(segments.size(), segments.tailMap(lsn, false).size() + 1) * segmentBytes;
  }

  /**
   * Describes the segment that holds {@code lsn}, from there to its end, if {@link #open} did not
   * read it. A caller that indexes the log can skip it too.
   */
  public synchronized @Nullable LogRange findUnverifiedRange(long lsn) {
    Segment segment = findSegment(lsn);
    return segment == null || !segment.isDeferred()
        ? null
        : new LogRange(segment.getTerm(lsn), lsn, segment.getLastLsn(), segmentBytes);
  }

  /** Returns the unused bytes of the segment that a later one follows after {@code lsn}, or 0. */
  public synchronized int getPaddingBytesAfter(long lsn) {
    Segment segment = findSegment(lsn);
    return segment != null && segments.containsKey(lsn + 1)
        ? Math.max(0, segmentBytes - segment.getEndOffset())
        : 0;
  }

  /** Appends and syncs {@code events}, which continue the log. */
  public void appendEvents(List<LogEvent> events) throws IOException {
    long lastLsn = getLastLsn();
    int frameStart = 0;
    int eventBytes = 0;
    for (int index = 0; index < events.size(); index++) {
      LogEvent event = events.get(index);
      if (event.getLsn() != ++lastLsn) {
        throw new IllegalArgumentException("expected LSN " + lastLsn + ", got " + event);
      }
      if (index > frameStart
          && (event.getTerm() != events.get(frameStart).getTerm()
              || eventBytes + event.getEncodedSize() > MAX_FRAME_EVENT_BYTES)) {
        writeFrame(events.subList(frameStart, index), eventBytes);
        frameStart = index;
        eventBytes = 0;
      }
      eventBytes += event.getEncodedSize();
    }
    if (eventBytes > 0) {
      writeFrame(events.subList(frameStart, events.size()), eventBytes);
    }
  }

  /** Records that the last frame is synced, so that later damage to it is not taken for a tear. */
  public void writeSyncMark() throws IOException {
    if (channel != null) {
      writeFrame(List.of(), 0);
    }
  }

  private void writeFrame(List<LogEvent> events, int eventBytes) throws IOException {
    int size = Frame.computeSize(eventBytes);
    Segment segment = getLastSegment();
    FileChannel target = channel;
    boolean fits = segment.getEndOffset() + size <= segmentBytes;
    if (target == null || (!fits && segment.getEndOffset() > SegmentHeader.BYTES)) {
      target = startSegment(segment.getLastLsn(), segment.getTerm(segment.getLastLsn()), false);
      segment = getLastSegment();
    }
    int offset = segment.getEndOffset();
    long term = events.isEmpty() ? 0 : events.getFirst().getTerm();
    ByteBuffer buffer =
        eventBytes <= MAX_FRAME_EVENT_BYTES
            ? frameBuffer.clear()
            : ByteBuffer.allocate(size + PAGE_BYTES);
    Frame.encode(buffer, segment.getHeader().nonce(), term, events);
    // Writing up to the page boundary spares the kernel from reading an uncached page first.
    buffer.put(ZERO_PAGE, 0, Math.floorMod(-(offset + size), PAGE_BYTES));
    DurableFiles.writeFully(target, buffer.flip(), offset);
    target.force(false);
    segment.addFrame(size, term, events.size());
  }

  /** Removes every event after {@code lsn}. */
  public void truncateAfter(long lsn) throws IOException {
    Segment segment = findSegment(lsn + 1);
    long term = segment == null ? -1 : segment.getTerm(lsn);
    if (term < 0) {
      throw new IllegalArgumentException(
          "LSN " + lsn + " is outside the log " + getFirstLsn() + ".." + getLastLsn());
    }
    startSegment(lsn, term, false);
  }

  /** Removes every event. The log continues after the committed event at {@code lsn}. */
  public void resetTo(long lsn, long term) throws IOException {
    startSegment(lsn, term, true);
    resetCount.incrementAndGet();
    isResetPending = false;
  }

  /** Returns the number of completed calls of {@link #resetTo}. */
  public int getResetCount() {
    return resetCount.get();
  }

  /** Announces a {@link #resetTo}, which ends this state. Any thread may call it. */
  public void markResetPending() {
    isResetPending = true;
  }

  public boolean isResetPending() {
    return isResetPending;
  }

  private FileChannel startSegment(long previousLsn, long previousTerm, boolean reset)
      throws IOException {
    SegmentAllocator.Spare spare = allocator.takeSpare();
    if (channel != null) {
      channel.close();
    }
    FileChannel opened = FileChannel.open(spare.file(), WRITE);
    channel = opened;
    SegmentHeader header = new SegmentHeader(spare.nonce(), previousLsn + 1, previousTerm);
    header.writeTo(opened);
    // The segments that this one supersedes may be recycled only once its header is durable.
    opened.force(false);
    synchronized (this) {
      while (!segments.isEmpty() && (reset || segments.lastKey() > previousLsn)) {
        allocator.recycleSegment(segments.pollLastEntry().getValue());
      }
      segments.put(header.firstLsn(), new Segment(spare.file(), header));
    }
    return opened;
  }

  /** Recycles the segments that hold only events before {@code lsn}. It does no I/O itself. */
  public synchronized void trimBefore(long lsn) {
    Segment firstKept = findSegment(lsn);
    while (firstKept != null && segments.firstKey() < firstKept.getFirstLsn()) {
      allocator.recycleSegment(segments.pollFirstEntry().getValue());
    }
  }

  /**
   * Reads consecutive events from {@code fromLsn}, up to {@code toLsn} and about {@code maxBytes}.
   * The result is empty if {@code fromLsn} is not in the log. A concurrent truncation may have
   * removed the returned events.
   *
   * @throws CorruptDataException if the events are damaged
   */
  public List<LogEvent> readEvents(long fromLsn, long toLsn, int maxBytes) throws IOException {
    return readEvents(fromLsn, toLsn, maxBytes, _ -> {});
  }

  /**
   * {@code beforeRead} gets the size to be read, which one large event takes past {@code maxBytes}.
   */
  public List<LogEvent> readEvents(long fromLsn, long toLsn, int maxBytes, LongConsumer beforeRead)
      throws IOException {
    Segment segment;
    long lastLsn;
    synchronized (this) {
      segment = findSegment(fromLsn);
      Long nextFirstLsn = segments.higherKey(fromLsn);
      lastLsn = nextFirstLsn == null ? toLsn : Math.min(toLsn, nextFirstLsn - 1);
    }
    if (segment == null || fromLsn > Math.min(lastLsn, segment.getLastLsn())) {
      return List.of();
    }
    try {
      return segment.readEvents(fromLsn, lastLsn, maxBytes, beforeRead);
    } catch (IOException e) {
      synchronized (this) {
        if (segment.equals(findSegment(fromLsn))) {
          throw e;
        }
      }
      return List.of(); // The file was recycled during the read.
    }
  }

  private synchronized Segment getLastSegment() {
    return segments.lastEntry().getValue();
  }

  private synchronized @Nullable Segment findSegment(long lsn) {
    Map.Entry<Long, Segment> entry = segments.floorEntry(lsn);
    return entry == null ? null : entry.getValue();
  }

  /** Returns whether the next segment cannot be allocated, so that appends wait or soon will. */
  public boolean isWaitingForSpace() {
    return allocator.isExhausted();
  }

  /** Fails a write that waits for disk space, now or later. Any thread may call it. */
  public void stopAllocating() {
    allocator.close();
  }

  @Override
  public void close() throws IOException {
    allocator.close();
    if (channel != null) {
      channel.close();
    }
  }
}
