package dev.quorate.replication.protocol;

import dev.quorate.replication.LogEvent;
import java.util.ArrayDeque;
import java.util.List;

/** Bounds, in bytes, the batches that a consumer has been given and has not finished. */
final class ByteWindow {
  private record Batch(long lastLsn, long bytes) {}

  private final long maxBytes;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private long totalBytes;

  ByteWindow(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  boolean isFull() {
    return totalBytes >= maxBytes;
  }

  void add(List<LogEvent> events) {
    long bytes = 0;
    for (LogEvent event : events) {
      bytes += event.getEncodedSize();
    }
    add(events.getLast().getLsn(), bytes);
  }

  void add(long lastLsn, long bytes) {
    batches.addLast(new Batch(lastLsn, bytes));
    totalBytes += bytes;
  }

  void releaseThrough(long lsn) {
    while (!batches.isEmpty() && batches.getFirst().lastLsn() <= lsn) {
      totalBytes -= batches.removeFirst().bytes();
    }
  }

  void discardAfter(long lsn) {
    while (!batches.isEmpty() && batches.getLast().lastLsn() > lsn) {
      totalBytes -= batches.removeLast().bytes();
    }
  }
}
