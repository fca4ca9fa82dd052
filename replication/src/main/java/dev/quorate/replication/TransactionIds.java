package dev.quorate.replication;

/** Packs a transaction ID as (term, counter) in 63 bits, so that no ID is ever reused. */
public final class TransactionIds {
  /** The ID of log events that belong to no transaction. */
  public static final long NONE = 0;

  private static final int COUNTER_BITS = 40;

  public static final long MAX_COUNTER = (1L << COUNTER_BITS) - 1;
  public static final long MAX_TERM = Long.MAX_VALUE >>> COUNTER_BITS;

  private TransactionIds() {}

  public static long of(long term, long counter) {
    if (term < 1 || term > MAX_TERM || counter < 0 || counter > MAX_COUNTER) {
      throw new IllegalArgumentException("out of range: term=" + term + ", counter=" + counter);
    }
    return term << COUNTER_BITS | counter;
  }

  public static long getTerm(long transactionId) {
    return transactionId >>> COUNTER_BITS;
  }

  public static long getCounter(long transactionId) {
    return transactionId & MAX_COUNTER;
  }
}
