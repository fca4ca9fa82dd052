package dev.quorate.transaction.control;

import dev.quorate.transaction.MemoryBudget;
import java.time.Duration;

/**
 * Bounds on a coordinator's heap.
 *
 * @param transactionBytes the locks and writes of one transaction, with what applying them will
 *     take
 * @param budget what all open transactions share with other consumers
 * @param historyBytes the applied commits that are kept so that old snapshots can be validated
 * @param historyAge how long an applied commit is kept for a snapshot, whatever its size
 */
public record MemoryLimits(
    long transactionBytes, MemoryBudget budget, long historyBytes, Duration historyAge) {
  public static MemoryLimits forHeap(long heapBytes) {
    return new MemoryLimits(
        heapBytes * 9 / 20, MemoryBudget.PROCESS, heapBytes / 16, Duration.ofSeconds(1));
  }
}
