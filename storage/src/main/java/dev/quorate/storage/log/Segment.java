package dev.quorate.storage.log;

import dev.quorate.replication.LogEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One segment file and a sparse index of its synced frames. One thread adds; any thread reads. */
final class Segment {
  private static final int INDEX_INTERVAL_BYTES = 128 << 10;

  private final Path file;
  private final SegmentHeader header;
  private final NavigableMap<Long, Long> termsByFirstLsn = new TreeMap<>();

  /** The first LSN and the offset of each indexed frame. Arrays, since a log has many segments. */
  private long[] indexedLsns;

  private int[] indexedOffsets = {SegmentHeader.BYTES};
  private int lastFrameOffset = SegmentHeader.BYTES;
  private int endOffset = SegmentHeader.BYTES;
  private long lastLsn;
  private long lastTerm;

  /** Whether the first read builds the index, as {@code indexedCopy}. */
  private boolean deferred;

  private volatile @Nullable Segment indexedCopy;
  private volatile boolean unreadable;

  Segment(Path file, SegmentHeader header) {
    this.file = file;
    this.header = header;
    lastLsn = header.firstLsn() - 1;
    lastTerm = header.previousTerm();
    indexedLsns = new long[] {header.firstLsn()};
    termsByFirstLsn.put(lastLsn, lastTerm);
  }

  Path getFile() {
    return file;
  }

  SegmentHeader getHeader() {
    return header;
  }

  long getFirstLsn() {
    return header.firstLsn();
  }

  /** Returns the last LSN in the file, which a later segment may have superseded. */
  synchronized long getLastLsn() {
    return lastLsn;
  }

  synchronized int getLastFrameOffset() {
    return lastFrameOffset;
  }

  synchronized int getEndOffset() {
    Segment copy = indexedCopy;
    return copy == null ? endOffset : copy.getEndOffset();
  }

  /** Returns the term at {@code lsn}, or -1 if it is outside this segment and its predecessor. */
  synchronized long getTerm(long lsn) {
    Map.Entry<Long, Long> entry = termsByFirstLsn.floorEntry(lsn);
    return entry == null || lsn > lastLsn ? -1 : entry.getValue();
  }

  /** Returns whether the disk has failed a read of this file, which is then not recycled. */
  boolean hasUnreadablePage() {
    Segment copy = indexedCopy;
    return unreadable || (copy != null && copy.unreadable);
  }

  synchronized void addFrame(int size, long term, int eventCount) {
    int entryCount = indexedLsns.length;
    if (endOffset - indexedOffsets[entryCount - 1] >= INDEX_INTERVAL_BYTES
        && lastLsn >= indexedLsns[entryCount - 1]) {
      indexedLsns = Arrays.copyOf(indexedLsns, entryCount + 1);
      indexedOffsets = Arrays.copyOf(indexedOffsets, entryCount + 1);
      indexedLsns[entryCount] = lastLsn + 1;
      indexedOffsets[entryCount] = endOffset;
    }
    if (eventCount > 0 && term != lastTerm) {
      termsByFirstLsn.put(lastLsn + 1, term);
      lastTerm = term;
    }
    lastFrameOffset = endOffset;
    endOffset += size;
    lastLsn += eventCount;
  }

  /** Indexes the valid frames, and returns the file's contents, positioned after the last one. */
  ByteBuffer indexFrames() throws IOException {
    ByteBuffer contents;
    try (FileChannel channel = FileChannel.open(file)) {
      contents = readRange(channel, 0, Math.toIntExact(channel.size()));
    }
    contents.position(Math.min(SegmentHeader.BYTES, contents.limit()));
    for (Frame frame; (frame = Frame.decode(contents, header.nonce())) != null; ) {
      addFrame(contents.position() - getEndOffset(), frame.term(), frame.eventCount());
    }
    return contents;
  }

  /**
   * Records, without reading the file, that it holds the events up to {@code lsn}, all of the
   * header's previous term. Damage is then found by the read that meets it.
   */
  synchronized void deferIndexing(long lsn) {
    deferred = true;
    lastLsn = lsn;
  }

  synchronized boolean isDeferred() {
    return deferred;
  }

  /**
   * Reads at least one event from {@code fromLsn}, up to {@code toLsn} and about {@code maxBytes}.
   * {@code beforeRead} gets the size of the range first.
   */
  List<LogEvent> readEvents(long fromLsn, long toLsn, int maxBytes, LongConsumer beforeRead)
      throws IOException {
    if (isDeferred()) {
      return readDeferredEvents(fromLsn, toLsn, maxBytes, beforeRead);
    }
    long lsn;
    int start;
    int end;
    synchronized (this) {
      int position = Arrays.binarySearch(indexedLsns, fromLsn);
      int entry = position >= 0 ? position : -position - 2;
      lsn = indexedLsns[entry];
      start = indexedOffsets[entry];
      end = endOffset;
      while (++entry < indexedLsns.length) {
        if (indexedLsns[entry] > toLsn || indexedOffsets[entry] - start >= maxBytes) {
          end = indexedOffsets[entry];
          break;
        }
      }
    }
    beforeRead.accept(end - start);
    ByteBuffer contents;
    try (FileChannel channel = FileChannel.open(file)) {
      contents = readRange(channel, start, end);
    }
    return decodeEvents(contents, lsn, fromLsn, toLsn);
  }

  /** The frames in {@code contents} begin with the event {@code firstLsn}. */
  private List<LogEvent> decodeEvents(ByteBuffer contents, long firstLsn, long fromLsn, long toLsn)
      throws CorruptDataException {
    long lsn = firstLsn;
    List<LogEvent> events = new ArrayList<>();
    while (contents.hasRemaining() && lsn <= toLsn) {
      Frame frame = Frame.decode(contents, header.nonce());
      if (frame == null) {
        throw createDamageException(lsn);
      }
      for (int index = 0; index < frame.eventCount() && lsn <= toLsn; index++, lsn++) {
        LogEvent event = LogEvent.readFrom(frame.eventBytes());
        if (lsn >= fromLsn) {
          events.add(event);
        }
      }
    }
    return events;
  }

  private List<LogEvent> readDeferredEvents(
      long fromLsn, long toLsn, int maxBytes, LongConsumer beforeRead) throws IOException {
    Segment copy = indexedCopy;
    ByteBuffer frames = null;
    if (copy == null) {
      copy = new Segment(file, header);
      ByteBuffer contents = copy.indexFrames();
      frames = contents.flip().position(Math.min(SegmentHeader.BYTES, contents.limit()));
      indexedCopy = copy;
    }
    // Another term means a superseded tail, whose superseding segment is missing.
    if (fromLsn > copy.getLastLsn()
        || copy.getTerm(Math.min(toLsn, copy.getLastLsn())) != header.previousTerm()) {
      throw createDamageException(fromLsn);
    }
    return frames != null && frames.remaining() <= maxBytes
        ? decodeEvents(frames, header.firstLsn(), fromLsn, toLsn)
        : copy.readEvents(fromLsn, toLsn, maxBytes, beforeRead);
  }

  private ByteBuffer readRange(FileChannel channel, int start, int end) throws IOException {
    ByteBuffer contents = ByteBuffer.allocate(end - start);
    if (!DurableFiles.readOrZeroFill(channel, contents, start)) {
      unreadable = true;
    }
    return contents;
  }

  private CorruptDataException createDamageException(long lsn) {
    return new CorruptDataException(
        (hasUnreadablePage() ? "unreadable" : "invalid") + " frame at LSN " + lsn + " in " + file);
  }
}
