package dev.quorate.transaction;

import java.time.Duration;

/**
 * Bounds on a coordinator's heap.
 *
 * @param transactionBytes the locks and writes of one transaction
 * @param totalBytes the locks and writes of all open transactions
 * @param historyBytes the applied commits that are kept so that old snapshots can be validated
 * @param historyAge how long an applied commit is kept for a snapshot, whatever its size
 */
record MemoryLimits(
    long transactionBytes, long totalBytes, long historyBytes, Duration historyAge) {
  /** A commit reaches the row store as one array, which this keeps well under 2 GiB. */
  private static final long MAX_TRANSACTION_BYTES = 2L << 30;

  static MemoryLimits forHeap(long heapBytes) {
    return new MemoryLimits(
        Math.min(heapBytes / 4, MAX_TRANSACTION_BYTES),
        heapBytes / 3,
        heapBytes / 16,
        Duration.ofSeconds(1));
  }
}
