package dev.quorate.replication.protocol;

import dev.quorate.replication.LogEvent;
import dev.quorate.replication.ReplicaSettings;
import java.util.List;
import java.util.function.Consumer;

/** Feeds one consumer, a follower or the applier, from memory or from disk, within a window. */
final class LogCursor {
  private static final long NO_READ = 0;

  private final ReplicatedLog log;
  private final int maxBatchBytes;
  private final ByteWindow window;
  private final Consumer<List<LogEvent>> consumer;
  private long nextLsn;
  private long pendingReadId = NO_READ;

  LogCursor(
      ReplicatedLog log,
      ReplicaSettings settings,
      long nextLsn,
      Consumer<List<LogEvent>> consumer) {
    this.log = log;
    this.maxBatchBytes = settings.maxBatchBytes();
    this.window = new ByteWindow(settings.maxInFlightBytes());
    this.nextLsn = nextLsn;
    this.consumer = consumer;
  }

  long getNextLsn() {
    return nextLsn;
  }

  /** Returns true if the next event is no longer in the log. */
  boolean isTrimmed() {
    return nextLsn <= log.getTerms().getBase().lsn();
  }

  boolean isInMemory() {
    return nextLsn >= log.getCache().getFirstLsn();
  }

  /** Passes on the events up to {@code lastLsn} that the window admits. */
  void feed(long lastLsn) {
    while (nextLsn <= lastLsn && pendingReadId == NO_READ && !window.isFull()) {
      if (isInMemory()) {
        emit(log.getCache().slice(nextLsn, lastLsn, maxBatchBytes));
      } else {
        pendingReadId = log.startRead(nextLsn, lastLsn);
      }
    }
  }

  /** Ignores a read that another cursor started, or that a {@link #seek} abandoned. */
  void onLogRead(long readId, List<LogEvent> events) {
    if (readId != pendingReadId) {
      return;
    }
    pendingReadId = NO_READ;
    if (!events.isEmpty() && !isTrimmed()) {
      if (events.getFirst().getLsn() != nextLsn) {
        throw new IllegalStateException("read " + events.getFirst() + ", expected LSN " + nextLsn);
      }
      emit(events);
    }
  }

  void onConsumed(long lsn) {
    window.releaseThrough(lsn);
  }

  void seek(long lsn) {
    nextLsn = lsn;
    pendingReadId = NO_READ;
    window.discardAfter(lsn - 1);
  }

  private void emit(List<LogEvent> events) {
    window.add(events);
    nextLsn = events.getLast().getLsn() + 1;
    consumer.accept(events);
  }
}
