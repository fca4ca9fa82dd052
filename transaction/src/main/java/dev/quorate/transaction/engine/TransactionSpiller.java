package dev.quorate.transaction.engine;

import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.apply.Payload;
import dev.quorate.transaction.control.MemoryAccount;
import dev.quorate.transaction.locks.HeldLocks;
import dev.quorate.transaction.spill.SpilledKey;
import dev.quorate.transaction.spill.SpilledKeys;
import dev.quorate.transaction.versions.RowEntry;
import dev.quorate.transaction.versions.WriteSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves the row locks and writes of one large transaction to disk, and logs them from there before
 * its commit record. See journal/spilled-transactions.md.
 */
final class TransactionSpiller {
  /** A scratch store's memtable. Counting it bounds the number of spilled transactions. */
  private static final long MAX_SCRATCH_BYTES = 16 << 20;

  /** Leaves room for the positions that one spill adds. */
  private static final int MAX_POSITION = 2_000_000_000;

  private final KeyAccessTransaction transaction;
  private final WriteSet writes;
  private final MemoryAccount memory;
  private final SpilledKeys keys;

  /** Set if a spill has stopped halfway, after which the records on disk are inconsistent. */
  private @Nullable TransactionException failure;

  TransactionSpiller(KeyAccessTransaction transaction) {
    this.transaction = transaction;
    writes = transaction.writes;
    memory = transaction.memory;
    keys = new SpilledKeys(transaction.coordinator.store, transaction.control);
    memory.add(Math.min(MAX_SCRATCH_BYTES, memory.getSpillIntervalBytes()));
    writes.startSpilling(keys);
    transaction.locks.startSpilling(keys);
  }

  void checkNoFailure() {
    if (failure != null) {
      throw failure;
    }
  }

  void spill() {
    checkNoFailure();
    HeldLocks held = transaction.locks.held;
    if (Math.max(held.getLockCount(), writes.size()) > MAX_POSITION) {
      throw new TransactionException(
          Reason.TOO_LARGE,
          "this transaction exceeds the limit of %d row locks or writes; commit in smaller batches"
              .formatted(MAX_POSITION));
    }
    keys.startSpill(memory.getUsedBytes());
    List<HeldLocks.RowLock> rowLocks = held.listRowLocksToSpill();
    failure =
        new TransactionException(
            Reason.IO_ERROR,
            "this transaction can only roll back, because the move of its writes to disk was interrupted or failed");
    for (HeldLocks.RowLock lock : rowLocks) {
      RowEntry entry = (RowEntry) lock.entry();
      keys.putKey(
          entry.key.bytes,
          new SpilledKey(
              lock.address(), lock.modes(), writes.spillVersions(entry, lock.isRestored())),
          writes.findFirstResidentPosition(entry));
    }
    writes.spillLogOnlyChanges();
    keys.finishSpill(held.getLockCount(), writes.size());
    failure = null;
    writes.removeSpilledChanges();
    held.removeSpilledLocks(rowLocks);
    memory.recordSpill();
  }

  /** Logs all writes, and calls {@code onEvent} after each event. No statement may follow. */
  void logWrites(WriteLogger logger, Runnable onEvent) {
    spill();
    // An ingestion makes each replica flush, which is not worth a few rows.
    boolean isIngested = keys.getWrittenBytes() >= memory.getSpillIntervalBytes() / 4;
    var event =
        new Object() {
          final List<Change> changes = new ArrayList<>();
          int sizeBytes;

          void addChange(Change change) {
            changes.add(change);
            sizeBytes += Payload.getEncodedSize(change);
            if (sizeBytes >= WriteSet.EVENT_TARGET_BYTES) {
              flush();
            }
          }

          void flush() {
            logger.logBulkEvent(
                isIngested ? Payload.encodeSortedChanges(changes) : Payload.encodeChanges(changes));
            changes.clear();
            sizeBytes = 0;
            onEvent.run();
          }
        };
    keys.forEachFinalChange(event::addChange);
    if (!event.changes.isEmpty()) {
      event.flush();
    }
    writes.finishLoggingSpilledChanges();
    logger.logWrites();
  }

  /** Follows the release of the locks. */
  void close() {
    keys.close();
  }
}
