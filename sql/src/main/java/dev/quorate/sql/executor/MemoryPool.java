package dev.quorate.sql.executor;

import java.util.concurrent.atomic.AtomicLong;

/** The heap that the operators of all statements may hold together. It is thread-safe. */
public final class MemoryPool {
  /** The pool of this process: an eighth of its heap. */
  public static final MemoryPool PROCESS = new MemoryPool(Runtime.getRuntime().maxMemory() / 8);

  private final AtomicLong freeBytes;

  MemoryPool(long capacityBytes) {
    freeBytes = new AtomicLong(capacityBytes);
  }

  boolean tryAcquire(long bytes) {
    return freeBytes.getAndUpdate(free -> free >= bytes ? free - bytes : free) >= bytes;
  }

  void release(long bytes) {
    freeBytes.addAndGet(bytes);
  }
}
