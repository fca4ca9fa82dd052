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
        heapBytes * 27 / 50, MemoryBudget.PROCESS, heapBytes / 16, Duration.ofSeconds(1));
  }

  /**
   * Returns the most that the locks and writes of one transaction reserve. The rest of the budget
   * stays for its own statements and for small requests, which would otherwise shed it. Only one
   * transaction at a time can reach this, so the heap holds at most one excess over it.
   */
  long getMaxReservedBytes() {
    return Math.min(transactionBytes, budget.getCapacityBytes() / 10 * 9);
  }
}
