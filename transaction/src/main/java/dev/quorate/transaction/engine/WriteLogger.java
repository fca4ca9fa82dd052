package dev.quorate.transaction.engine;

import dev.quorate.transaction.WouldBlockException;
import dev.quorate.transaction.apply.Applier;
import dev.quorate.transaction.apply.Payload;
import dev.quorate.transaction.control.MemoryAccount;
import dev.quorate.transaction.control.StatementControl;
import dev.quorate.transaction.locks.LockOwner;
import dev.quorate.transaction.versions.WriteSet;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Logs the writes of one transaction, as fast as the log and the row store accept them. */
final class WriteLogger {
  private static final long LOG_RECHECK_MILLIS = 50;

  /** A transaction this large waits for the log's backlog before each statement. */
  static final long BULK_BYTES = 64 << 10;

  private final Coordinator coordinator;
  private final WriteSet writes;
  private final MemoryAccount memory;
  private final StatementControl control;
  private final LockOwner locks;
  private boolean isBatching;

  /** The transaction's memory at its last logging, which bounds the size of the unlogged writes. */
  private long loggedMemoryBytes;

  WriteLogger(KeyAccessTransaction transaction) {
    coordinator = transaction.coordinator;
    writes = transaction.writes;
    memory = transaction.memory;
    control = transaction.control;
    locks = transaction.locks;
  }

  void awaitStoreCapacity() {
    // The memory of a change exceeds its cost, so this covers a transaction that is staged alone.
    if (memory.getUsedBytes() > Applier.DEFAULT_MAX_UNSTAGED_COST) {
      coordinator.awaitStoreCapacity(control);
    }
  }

  void awaitLogCapacity() {
    awaitStoreCapacity();
    coordinator.awaitLogCapacity(control, isBulk());
  }

  void enableBatching() {
    isBatching = true;
  }

  /** Logs the writes so far, unless they are batched and still fit in the commit record. */
  void logWritesIfDue() {
    // A rollback or a spill releases memory.
    loggedMemoryBytes = Math.min(loggedMemoryBytes, memory.getUsedBytes());
    if (!isBatching || memory.getUsedBytes() - loggedMemoryBytes > BULK_BYTES) {
      logWrites();
      loggedMemoryBytes = memory.getUsedBytes();
    }
  }

  void logWrites() {
    while (writes.hasUnloggedChanges()) {
      if (control.isBlocking() && memory.getUsedBytes() > BULK_BYTES) {
        logBulkEvent(writes.encodeEvent());
      } else {
        writes.logEvent(writes.encodeEvent());
        if (writes.hasUnloggedChanges()) {
          awaitCapacityBetweenEvents();
        }
      }
    }
  }

  private void awaitCapacityBetweenEvents() {
    try {
      awaitLogCapacity();
    } catch (WouldBlockException _) {
      // Its own events may be the backlog, which each attempt that cannot wait would log again.
      throw WouldBlockException.forSharedWork();
    }
  }

  /** Checks for capacity and appends in one step, or all that a gate releases would append. */
  void logBulkEvent(byte[] encoded) {
    awaitStoreCapacity();

    byte[] payload =
        coordinator.compressPayload(encoded, Payload.getCount(ByteBuffer.wrap(encoded)));
    while (true) {
      CompletableFuture<?> backpressure;
      synchronized (coordinator.bulkLogMutex) {
        backpressure = coordinator.getLogBackpressure(isBulk());
        if (backpressure == null) {
          writes.logEvent(payload);
          break;
        }
      }
      awaitLogBackpressure(backpressure);
    }
    // The log's and the applier's copies fill the heap as the writes did.
    control.runThrottle();
  }

  /** A small transaction that others wait for does not queue with the large ones. */
  private boolean isBulk() {
    return writes.getSpilledKeys() != null
        || (memory.getUsedBytes() > BULK_BYTES && !(locks.hasBlockedOthers() && memory.isSmall()));
  }

  /** A waiter for one of this transaction's locks may arrive meanwhile, so the wait is short. */
  private void awaitLogBackpressure(CompletableFuture<?> backpressure) {
    control.await(
        backpressure
            .handle((_, _) -> false)
            .completeOnTimeout(false, LOG_RECHECK_MILLIS, TimeUnit.MILLISECONDS));
    coordinator.checkOpen();
  }
}
