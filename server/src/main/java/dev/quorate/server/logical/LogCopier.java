package dev.quorate.server.logical;

import dev.quorate.replication.LogEvent;
import dev.quorate.server.replica.LogHold;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies from the peers the events that a consumer needs and that precede this node's snapshot.
 * Each rebuild would otherwise remove one replica of them. The node is not ready until the copy is
 * complete or has stalled, so an operator who replaces disks in turn waits for it.
 */
final class LogCopier implements AutoCloseable {
  /** What needs the log: the slots, or the archive. Only the copier's thread calls it. */
  interface Consumer {
    String getName();

    /** Reads the position from the rows, which a snapshot has replaced. */
    void reloadPosition();

    /** Returns the first LSN that is needed, or the maximum if none is. */
    long findRestartLsn();

    /**
     * Returns the events from {@code fromLsn} on, or none if there is no reason to wait for them.
     */
    List<LogEvent> fetchEvents(long fromLsn) throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(LogCopier.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  /** The only peer with the events may never return, and this node can serve without them. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final Consumer consumer;
  private final LogHold hold;
  private final SlotLog log;
  private final LongSupplier limitBytes;
  private final Thread thread =
      Thread.ofPlatform().name("log-copier").daemon().unstarted(this::run);
  private volatile boolean closed;

  /** The log's reset count at the start of the last pass that left nothing to copy. */
  private volatile int completedResetCount = -1;

  /** When the copy last advanced, or was last complete. */
  private volatile long progressNanos = System.nanoTime();

  /** No copy starts before this LSN, because one has exceeded the log's limit there. */
  private long abandonedLsn;

  LogCopier(Consumer consumer, LogHold hold, SlotLog log, LongSupplier limitBytes) {
    this.consumer = consumer;
    this.hold = hold;
    this.log = log;
    this.limitBytes = limitBytes;
  }

  void start() {
    progressNanos = System.nanoTime();
    thread.start();
  }

  /** Returns null once the copy is complete or has stalled. */
  @Nullable String describeProgress() {
    return completedResetCount == hold.getResetCount()
            || System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()
        ? null
        : "copying the log for " + consumer.getName() + " from the peers";
  }

  private void run() {
    while (!closed) {
      Duration delay = POLL_INTERVAL;
      try {
        int resetCount = hold.getResetCount();
        if (resetCount != completedResetCount) {
          consumer.reloadPosition();
        }
        copyMissingEvents();
        progressNanos = System.nanoTime();
        completedResetCount = resetCount;
      } catch (IOException | RuntimeException e) {
        LOGGER.warn("cannot copy the log for {}: {}", consumer.getName(), e.toString());
        delay = RETRY_DELAY;
      }
      LockSupport.parkNanos(delay.toNanos());
    }
    try {
      log.closeCopy();
    } catch (IOException e) {
      LOGGER.debug("cannot close the log for {}", consumer.getName(), e);
    }
  }

  private void copyMissingEvents() throws IOException {
    log.recoverCopy();
    while (!closed) {
      long restartLsn = consumer.findRestartLsn();
      log.releaseCopyBefore(restartLsn);
      long nextLsn = log.findCopyEnd(restartLsn);
      long sizeBytes = log.getSizeBytesFrom(restartLsn);
      if (nextLsn > restartLsn && sizeBytes > limitBytes.getAsLong()) {
        abandonedLsn = nextLsn;
        log.deleteCopy();
      }
      if (restartLsn < abandonedLsn
          || !log.isTrimmed(nextLsn)
          || SlotMonitor.isNearLimit(sizeBytes, limitBytes.getAsLong())) {
        return;
      }
      List<LogEvent> events = consumer.fetchEvents(nextLsn);
      if (events.isEmpty()) {
        return;
      }
      log.appendToCopy(events);
      progressNanos = System.nanoTime();
    }
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
    try {
      if (thread.isAlive() && !thread.join(CLOSE_TIMEOUT)) {
        thread.interrupt();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
