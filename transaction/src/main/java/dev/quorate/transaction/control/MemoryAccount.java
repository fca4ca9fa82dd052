package dev.quorate.transaction.control;

import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import java.util.concurrent.atomic.AtomicLong;

/** The estimated heap size of one transaction's locks and writes. */
public final class MemoryAccount {
  /** The shared total moves in steps this large, so short transactions never touch it. */
  private static final long RESERVATION_STEP_BYTES = 64 << 10;

  private final MemoryLimits limits;
  private final AtomicLong totalBytes;
  private long usedBytes;
  private long reservedBytes;

  public MemoryAccount(MemoryLimits limits, AtomicLong totalBytes) {
    this.limits = limits;
    this.totalBytes = totalBytes;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  public double getUsedFraction() {
    return (double) usedBytes / limits.transactionBytes();
  }

  public void add(long deltaBytes) {
    usedBytes += deltaBytes;
  }

  /** Refuses further growth if a limit has been passed. */
  public void check() {
    if (Math.abs(usedBytes - reservedBytes) < RESERVATION_STEP_BYTES) {
      return;
    }
    if (usedBytes > limits.transactionBytes()) {
      throw new TransactionException(
          Reason.TOO_LARGE,
          "the locks and writes of this transaction exceed the limit of %d MiB; commit in smaller batches, or raise --memory"
              .formatted(limits.transactionBytes() >> 20));
    }
    long deltaBytes = usedBytes - reservedBytes;
    if (totalBytes.addAndGet(deltaBytes) > limits.totalBytes() && deltaBytes > 0) {
      totalBytes.addAndGet(-deltaBytes);
      throw new TransactionException(
          Reason.OUT_OF_MEMORY,
          "the locks and writes of all open transactions exceed the limit of %d MiB"
              .formatted(limits.totalBytes() >> 20));
    }
    reservedBytes = usedBytes;
  }

  public void release() {
    if (reservedBytes != 0) {
      totalBytes.addAndGet(-reservedBytes);
      reservedBytes = 0;
    }
  }
}
