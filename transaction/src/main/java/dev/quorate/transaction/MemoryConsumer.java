package dev.quorate.transaction;

/** An owner of reservations that the budget can shed. Any thread may call it. */
@FunctionalInterface
public interface MemoryConsumer {
  /** Starts to fail the consumer with {@code reason}, which frees its memory. It must not block. */
  void shed(TransactionException reason);

  /** Returns how long the consumer has made no progress, such as by waiting for its client. */
  default long getIdleNanos() {
    return 0;
  }
}
