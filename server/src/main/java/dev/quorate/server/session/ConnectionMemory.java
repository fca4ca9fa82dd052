package dev.quorate.server.session;

import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryConsumer;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import dev.quorate.transaction.TransactionException;
import java.util.function.Consumer;

/** The buffers of one connection, as one consumer. Shedding it ends the connection. */
final class ConnectionMemory implements MemoryConsumer {
  private static final MemoryBudget BUDGET = MemoryBudget.PROCESS;

  /** Reading ahead is optional, so it leaves most of the share to what has already arrived. */
  private static final long MAX_READ_AHEAD_BYTES = BUDGET.getCapacityBytes() / 16;

  private final MemoryReservation reservation = BUDGET.createReservation(MemoryUse.NETWORK, this);
  private final Consumer<TransactionException> onShed;
  private long inputBytes;
  private long outputBytes;
  private volatile long progressNanos;

  ConnectionMemory(Consumer<TransactionException> onShed) {
    this.onShed = onShed;
  }

  boolean mayReadAhead() {
    return BUDGET.getUsedBytes(MemoryUse.NETWORK) < MAX_READ_AHEAD_BYTES;
  }

  boolean holdsInput() {
    return inputBytes > 0;
  }

  /** Throws 53200 unless there is memory to receive a message of {@code sizeBytes}. */
  void reserveMessage(int sizeBytes) {
    recordProgress();
    reservation.resize(Math.max(inputBytes, sizeBytes) + outputBytes);
    inputBytes = Math.max(inputBytes, sizeBytes);
  }

  void setInputBytes(long sizeBytes) {
    inputBytes = sizeBytes;
    updateReservation();
  }

  void setOutputBytes(long sizeBytes) {
    outputBytes = sizeBytes;
    updateReservation();
  }

  void recordProgress() {
    progressNanos = System.nanoTime();
  }

  @Override
  public void shed(TransactionException reason) {
    onShed.accept(reason);
  }

  @Override
  public long getIdleNanos() {
    return System.nanoTime() - progressNanos;
  }

  private void updateReservation() {
    recordProgress();
    reservation.forceResize(inputBytes + outputBytes);
  }
}
