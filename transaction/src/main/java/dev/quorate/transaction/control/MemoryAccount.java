package dev.quorate.transaction.control;

import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryConsumer;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import org.jspecify.annotations.Nullable;

/** The estimated heap size of one transaction's locks, reads and writes. */
public final class MemoryAccount {
  /** The reservation moves in steps this large, so short transactions never touch the budget. */
  private static final long RESERVATION_STEP_BYTES = 32 << 10;

  private final MemoryLimits limits;
  private @Nullable MemoryConsumer consumer;
  private @Nullable MemoryReservation reservation;
  private long usedBytes;
  private long readBytes;
  private long reservedBytes;

  /** Up to this value of {@link #usedBytes}, no spill is considered. */
  private long spillCheckBytes;

  private boolean hasSpilled;

  public MemoryAccount(MemoryLimits limits) {
    this.limits = limits;
    spillCheckBytes = limits.getSpillIntervalBytes();
  }

  /** Lets the budget shed the transaction. It must precede the first statement. */
  public void setConsumer(MemoryConsumer consumer) {
    this.consumer = consumer;
  }

  /** Returns false if there is no consumer to shed. Any thread may call it. */
  public boolean shedConsumer(TransactionException reason) {
    if (consumer != null) {
      consumer.shed(reason);
    }
    return consumer != null;
  }

  /** Sets the size of the recorded reads, which {@link #getUsedBytes} does not include. */
  public void setReadBytes(long readBytes) {
    this.readBytes = readBytes;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  public boolean isSmall() {
    return usedBytes <= limits.budget().getSmallBytes();
  }

  /** All transactions share the budget, so one that is not small counts the others too. */
  public double getUsedFraction() {
    // A load that can avoid its row locks should do so before they spill.
    if (hasSpilled || usedBytes > limits.spillBytes() / 8 * 7) {
      return 1;
    }
    long sharedBytes = isSmall() ? 0 : limits.budget().getUsedBytes(MemoryUse.TRANSACTIONS);
    return (double) Math.max(usedBytes, sharedBytes) / limits.getMaxReservedBytes();
  }

  public void add(long deltaBytes) {
    usedBytes += deltaBytes;
  }

  public long getSpillIntervalBytes() {
    return limits.getSpillIntervalBytes();
  }

  /** Returns whether the locks and writes should move to disk now. */
  public boolean isSpillDue() {
    if (usedBytes <= spillCheckBytes) {
      return false;
    }
    MemoryBudget budget = limits.budget();
    if (hasSpilled
        || usedBytes > limits.spillBytes()
        || budget.getUsedBytes(MemoryUse.TRANSACTIONS) > budget.getCapacityBytes() / 2) {
      return true;
    }
    spillCheckBytes = usedBytes + getSpillIntervalBytes() / 16;
    return false;
  }

  public void recordSpill() {
    hasSpilled = true;
    spillCheckBytes = usedBytes + getSpillIntervalBytes();
  }

  /** Refuses further growth if a limit has been passed. */
  public void check() {
    if (Math.abs(usedBytes + readBytes - reservedBytes) < RESERVATION_STEP_BYTES) {
      return;
    }
    if (usedBytes > limits.transactionBytes()) {
      throw new TransactionException(
          Reason.TOO_LARGE,
          "the locks and writes of this transaction exceed the limit of %d MiB; commit in smaller batches, or raise --memory"
              .formatted(limits.transactionBytes() >> 20));
    }
    if (reservation == null) {
      reservation = limits.budget().createReservation(MemoryUse.TRANSACTIONS, consumer);
    }
    reservation.resize(Math.min(usedBytes, limits.getMaxReservedBytes()) + readBytes);
    reservedBytes = usedBytes + readBytes;
  }

  public void release() {
    if (reservation != null) {
      reservation.close();
      reservedBytes = 0;
    }
  }
}
