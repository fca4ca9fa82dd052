package dev.quorate.cluster.faults;

/**
 * Scales the workload to the cores of one cluster and its clients. A saturated machine would queue
 * every request, and the outages would measure that queue. No limit of a check depends on this.
 */
record Capacity(int coreCount) {
  /** With this many cores, every client runs at its full rate. */
  static final int FULL_CORE_COUNT = 8;

  private static final int RESERVED_CORE_COUNT = 2;
  private static final int TRANSACTION_RATE_PER_CORE = 400;
  private static final int MIN_TRANSACTION_RATE = 30;

  Capacity {
    if (coreCount < 1) {
      throw new IllegalArgumentException("core count " + coreCount + " is less than 1");
    }
  }

  /** Returns the cores of this machine, up to {@link #FULL_CORE_COUNT}. */
  static int getDefaultCoreCount() {
    return Math.min(FULL_CORE_COUNT, Runtime.getRuntime().availableProcessors());
  }

  /** Returns half of this machine's cores, which may be hardware threads, but at least two. */
  static int getSharedCoreCount() {
    return Math.clamp(
        Runtime.getRuntime().availableProcessors() / 2, RESERVED_CORE_COUNT, FULL_CORE_COUNT);
  }

  /** Returns the transactions a second that {@link ClientGroup#LOAD} offers. */
  int getTransactionRate() {
    return Math.max(
        MIN_TRANSACTION_RATE, (coreCount - RESERVED_CORE_COUNT) * TRANSACTION_RATE_PER_CORE);
  }

  /** Returns the share of {@code fullCount} rows or clients that the cores can serve. */
  int scaleCount(int fullCount) {
    return Math.min(fullCount, Math.ceilDiv(fullCount * coreCount, FULL_CORE_COUNT));
  }

  /** Lengthens a delay more than in proportion, since idle nodes already need most of one core. */
  int scaleDelayMillis(int fullDelayMillis) {
    return Math.max(
        fullDelayMillis, fullDelayMillis * (FULL_CORE_COUNT - 1) / Math.max(1, coreCount - 1));
  }
}
