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
 * @param spillBytes the locks and writes beyond which a transaction moves them to disk
 */
public record MemoryLimits(
    long transactionBytes,
    MemoryBudget budget,
    long historyBytes,
    Duration historyAge,
    long spillBytes) {
  /** A spill of this much is short, and its objects die young. */
  private static final long MAX_SPILL_INTERVAL_BYTES = 16 << 20;

  /** Bounds the work of an unspilled commit, and of its release. */
  private static final long MAX_SPILL_BYTES = 512 << 20;

  /** Creates limits under which no transaction spills. */
  public MemoryLimits(
      long transactionBytes, MemoryBudget budget, long historyBytes, Duration historyAge) {
    this(transactionBytes, budget, historyBytes, historyAge, Long.MAX_VALUE);
  }

  public static MemoryLimits forHeap(long heapBytes) {
    return new MemoryLimits(
        heapBytes * 27 / 50,
        MemoryBudget.PROCESS,
        heapBytes / 16,
        Duration.ofSeconds(1),
        Math.min(heapBytes / 8, MAX_SPILL_BYTES));
  }

  public MemoryLimits withSpillBytes(long newSpillBytes) {
    return new MemoryLimits(transactionBytes, budget, historyBytes, historyAge, newSpillBytes);
  }

  /** Returns the growth after which a transaction spills again, or first if memory is scarce. */
  long getSpillIntervalBytes() {
    return spillBytes == Long.MAX_VALUE
        ? spillBytes
        : Math.min(spillBytes / 2, MAX_SPILL_INTERVAL_BYTES);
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
