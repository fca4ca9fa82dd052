package dev.quorate.transaction;

import org.jspecify.annotations.Nullable;

/** The bytes of one use that one owner holds. One thread at a time resizes it. */
public final class MemoryReservation implements AutoCloseable {
  final MemoryUse use;
  final @Nullable MemoryConsumer consumer;
  private final MemoryBudget budget;

  // The budget writes these under its lock.
  long sizeBytes;
  boolean isBeingShed;

  MemoryReservation(MemoryBudget budget, MemoryUse use, @Nullable MemoryConsumer consumer) {
    this.budget = budget;
    this.use = use;
    this.consumer = consumer;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Resizes the reservation, which may shed other consumers.
   *
   * @throws TransactionException with 53200 if it cannot grow
   */
  public void resize(long newSizeBytes) {
    if (newSizeBytes <= sizeBytes) {
      forceResize(newSizeBytes);
    } else if (!budget.tryGrowByShedding(this, newSizeBytes)) {
      throw budget.createRefusal(this, newSizeBytes);
    }
  }

  /** Resizes the reservation if the memory is free, for an owner that can do without it. */
  public boolean tryResize(long newSizeBytes) {
    return newSizeBytes == sizeBytes || budget.tryResize(this, newSizeBytes);
  }

  /** Records memory that is already allocated, or has been freed. */
  public void forceResize(long newSizeBytes) {
    if (newSizeBytes != sizeBytes) {
      budget.setSize(this, newSizeBytes);
    }
  }

  /** Releases all bytes. The reservation can grow again afterwards. */
  @Override
  public void close() {
    forceResize(0);
  }
}
