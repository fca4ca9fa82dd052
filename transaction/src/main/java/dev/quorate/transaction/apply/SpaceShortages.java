package dev.quorate.transaction.apply;

import dev.quorate.replication.TransactionIds;
import dev.quorate.storage.rows.RowStore;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Finds the large transactions whose rows may not fit this node's disk, while they can still abort.
 * The log's own limit does not cover them: it compresses across rows, and table files do not.
 */
final class SpaceShortages {
  /** Leaves space for the events in flight, which are applied whatever follows. */
  static final long ABORT_THRESHOLD_BYTES = 128 << 20;

  /** As for the log, one full disk does not abort a smaller transaction, which may free space. */
  static final long MIN_CHECKED_BYTES = 32 << 20;

  private final RowStore store;
  private final LongSupplier usableDiskBytes;
  private final Set<Long> transactionIds = new HashSet<>();
  private boolean hasNewLoadedBatch;

  SpaceShortages(RowStore store, LongSupplier usableDiskBytes) {
    this.store = store;
    this.usableDiskBytes = usableDiskBytes;
  }

  /** Follows an event whose changes stay in memory until the commit. */
  void checkBufferedChanges(ChangeBuffer buffer) {
    if (buffer.getDecodedBytes() >= MIN_CHECKED_BYTES) {
      // The rows of a spilled transaction are already on the disk, or have been dropped.
      long addedBytes = buffer.getSortedFiles() == null ? buffer.getDecodedBytes() : 0;
      setShortage(buffer, buffer.hasRunOutOfSpace() || lacksSpaceFor(addedBytes));
    }
  }

  /** Follows an event whose changes went to table files, or were dropped for lack of space. */
  void checkSortedChanges(ChangeBuffer buffer, long usableBytes) {
    if (buffer.getDecodedBytes() >= MIN_CHECKED_BYTES) {
      setShortage(buffer, buffer.hasRunOutOfSpace() || usableBytes < ABORT_THRESHOLD_BYTES);
    }
  }

  long getUsableDiskBytes() {
    return usableDiskBytes.getAsLong();
  }

  void onLoadedBatch() {
    hasNewLoadedBatch = true;
  }

  void onDecided(ChangeBuffer buffer) {
    if (!transactionIds.isEmpty()) {
      setShortage(buffer, false);
    }
  }

  /** See {@link Applier#pollIdsShortOfSpace}. */
  Set<Long> pollTransactionIds() {
    if (!hasNewLoadedBatch && transactionIds.isEmpty()) {
      return Set.of();
    }
    Set<Long> result = new HashSet<>(transactionIds);
    if (hasNewLoadedBatch && lacksSpaceFor(0)) {
      result.add(TransactionIds.NONE);
    }
    hasNewLoadedBatch = false;
    return result;
  }

  private boolean lacksSpaceFor(long addedBytes) {
    return getUsableDiskBytes() - store.getUnflushedBytes() - addedBytes < ABORT_THRESHOLD_BYTES;
  }

  private void setShortage(ChangeBuffer buffer, boolean isShort) {
    if (isShort) {
      transactionIds.add(buffer.transactionId);
    } else {
      transactionIds.remove(buffer.transactionId);
    }
  }
}
