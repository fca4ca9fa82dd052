package dev.quorate.storage.log;

import dev.quorate.replication.LogEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** One segment file and a sparse index of its synced frames. One thread adds; any thread reads. */
final class Segment {
  private static final int INDEX_INTERVAL_BYTES = 128 << 10;

  private final Path file;
  private final SegmentHeader header;
  private final NavigableMap<Long, Integer> offsetsByLsn = new TreeMap<>();
  private final NavigableMap<Long, Long> termsByFirstLsn = new TreeMap<>();
  private int lastIndexedOffset = SegmentHeader.BYTES;
  private int lastFrameOffset = SegmentHeader.BYTES;
  private int endOffset = SegmentHeader.BYTES;
  private long lastLsn;
  private long lastTerm;

  Segment(Path file, SegmentHeader header) {
    this.file = file;
    this.header = header;
    lastLsn = header.firstLsn() - 1;
    lastTerm = header.previousTerm();
    offsetsByLsn.put(header.firstLsn(), SegmentHeader.BYTES);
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
    return endOffset;
  }

  /** Returns the term at {@code lsn}, or -1 if it is outside this segment and its predecessor. */
  synchronized long getTerm(long lsn) {
    Map.Entry<Long, Long> entry = termsByFirstLsn.floorEntry(lsn);
    return entry == null || lsn > lastLsn ? -1 : entry.getValue();
  }

  synchronized void addFrame(int size, long term, int eventCount) {
    if (endOffset - lastIndexedOffset >= INDEX_INTERVAL_BYTES) {
      offsetsByLsn.put(lastLsn + 1, endOffset);
      lastIndexedOffset = endOffset;
    }
    if (eventCount > 0 && term != lastTerm) {
      termsByFirstLsn.put(lastLsn + 1, term);
      lastTerm = term;
    }
    lastFrameOffset = endOffset;
    endOffset += size;
    lastLsn += eventCount;
  }

  /** Indexes the valid frames of {@code contents}, and leaves its position after the last. */
  void indexFrames(ByteBuffer contents) {
    contents.position(SegmentHeader.BYTES);
    for (Frame frame; (frame = Frame.decode(contents, header.nonce())) != null; ) {
      addFrame(contents.position() - getEndOffset(), frame.term(), frame.eventCount());
    }
  }

  /**
   * Reads at least one event from {@code fromLsn}, up to {@code toLsn} and about {@code maxBytes}.
   */
  List<LogEvent> readEvents(long fromLsn, long toLsn, int maxBytes) throws IOException {
    Map.Entry<Long, Integer> start;
    int end;
    synchronized (this) {
      start = Objects.requireNonNull(offsetsByLsn.floorEntry(fromLsn));
      end = endOffset;
      for (Map.Entry<Long, Integer> entry : offsetsByLsn.tailMap(fromLsn, false).entrySet()) {
        if (entry.getKey() > toLsn || entry.getValue() - start.getValue() >= maxBytes) {
          end = entry.getValue();
          break;
        }
      }
    }
    ByteBuffer contents = ByteBuffer.allocate(end - start.getValue());
    try (FileChannel channel = FileChannel.open(file)) {
      DurableFiles.readFully(channel, contents, start.getValue());
    }
    List<LogEvent> events = new ArrayList<>();
    long lsn = start.getKey();
    while (contents.hasRemaining() && lsn <= toLsn) {
      Frame frame = Frame.decode(contents, header.nonce());
      if (frame == null) {
        throw new CorruptDataException("invalid frame at LSN " + lsn + " in " + file);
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
}
