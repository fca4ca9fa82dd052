package dev.quorate.server.logical;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies from the peers the events that slots need and that precede this node's snapshot. Each
 * rebuild would otherwise remove one replica of them. The node is not ready until the copy is
 * complete or has stalled, so an operator who replaces disks in turn waits for it.
 */
final class SlotLogCopier implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlotLogCopier.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  /** The only peer with the events may never return, and this node can serve without them. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final SlotRegistry registry;
  private final SlotLog log;
  private final LongSupplier limitBytes;
  private final Thread thread =
      Thread.ofPlatform().name("slot-copier").daemon().unstarted(this::run);
  private volatile @Nullable Slot oldestSlot;
  private volatile boolean closed;

  /** The log's reset count at the start of the last pass that left nothing to copy. */
  private volatile int completedResetCount = -1;

  /** When the copy last advanced, or was last complete. */
  private volatile long progressNanos;

  /** No copy starts before this LSN, because one has exceeded the log's limit there. */
  private long abandonedLsn;

  SlotLogCopier(SlotRegistry registry, LongSupplier limitBytes) {
    this.registry = registry;
    this.limitBytes = limitBytes;
    log = registry.log;
  }

  /** Call this before {@link #start}, which would otherwise delete an earlier process's copy. */
  void setSlots(SlotTable table) {
    oldestSlot =
        table.slots().stream()
            .filter(slot -> !slot.lost())
            .min(Comparator.comparingLong(slot -> slot.checkpoint().restartLsn()))
            .orElse(null);
  }

  void start() {
    progressNanos = System.nanoTime();
    registry.replica.setSlotLogProgress(this::describeProgress);
    thread.start();
  }

  private @Nullable String describeProgress() {
    return completedResetCount == registry.replica.getLogHold().getResetCount()
            || System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()
        ? null
        : "copying the log that replication slots need from the peers";
  }

  private void run() {
    while (!closed) {
      Duration delay = POLL_INTERVAL;
      try {
        int resetCount = registry.replica.getLogHold().getResetCount();
        if (resetCount != completedResetCount) {
          // The monitor may not have seen the slots of the new snapshot yet.
          setSlots(SlotTable.readApplied(registry.database));
        }
        copyMissingEvents();
        progressNanos = System.nanoTime();
        completedResetCount = resetCount;
      } catch (IOException | RuntimeException e) {
        LOGGER.warn("cannot copy the log for replication slots: {}", e.toString());
        delay = RETRY_DELAY;
      }
      LockSupport.parkNanos(delay.toNanos());
    }
    try {
      log.closeCopy();
    } catch (IOException e) {
      LOGGER.debug("cannot close the slots' log", e);
    }
  }

  private void copyMissingEvents() throws IOException {
    log.recoverCopy();
    LogReader reader = null;
    while (!closed) {
      Slot slot = oldestSlot;
      long restartLsn = slot == null ? Long.MAX_VALUE : slot.checkpoint().restartLsn();
      log.releaseCopyBefore(restartLsn);
      long nextLsn = log.findCopyEnd(restartLsn);
      long sizeBytes = log.getSizeBytesFrom(restartLsn);
      if (nextLsn > restartLsn && sizeBytes > limitBytes.getAsLong()) {
        abandonedLsn = nextLsn;
        log.deleteCopy();
      }
      if (slot == null
          || restartLsn < abandonedLsn
          || !log.isTrimmed(nextLsn)
          || SlotMonitor.isNearLimit(sizeBytes, limitBytes.getAsLong())) {
        return;
      }
      if (reader == null || !reader.isFor(slot)) {
        reader = new LogReader(registry, slot);
      }
      log.appendToCopy(reader.fetchEvents(nextLsn));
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
