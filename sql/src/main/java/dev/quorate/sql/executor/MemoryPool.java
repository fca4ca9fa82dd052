package dev.quorate.sql.executor;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that the operators of all statements may hold together. State that cannot spill may
 * overdraw it by as much again, so sorts do not starve it. It is thread-safe.
 */
public final class MemoryPool {
  /** The pool of this process: an eighth of its heap. */
  public static final MemoryPool PROCESS = new MemoryPool(Runtime.getRuntime().maxMemory() / 8);

  private final long capacityBytes;
  private final AtomicLong freeBytes;

  MemoryPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    freeBytes = new AtomicLong(capacityBytes);
  }

  boolean tryAcquire(long bytes, boolean mayOverdraw) {
    long needed = mayOverdraw ? bytes - capacityBytes : bytes;
    return freeBytes.getAndUpdate(free -> free >= needed ? free - bytes : free) >= needed;
  }

  void release(long bytes) {
    freeBytes.addAndGet(bytes);
  }
}
