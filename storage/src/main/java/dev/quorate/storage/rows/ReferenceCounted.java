package dev.quorate.storage.rows;

import java.util.concurrent.atomic.AtomicInteger;

/** A resource that starts with one reference, and is freed by whichever thread drops the last. */
public abstract class ReferenceCounted implements AutoCloseable {
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Adds a reference, unless the resource has been freed. */
  public final boolean tryRetain() {
    for (int count = referenceCount.get(); count > 0; count = referenceCount.get()) {
      if (referenceCount.compareAndSet(count, count + 1)) {
        return true;
      }
    }
    return false;
  }

  /** Adds a reference to a resource that the caller knows to be live. */
  public final void retain() {
    if (!tryRetain()) {
      throw new IllegalStateException(getClass().getSimpleName() + " is closed");
    }
  }

  public final boolean isFreed() {
    return referenceCount.get() <= 0;
  }

  /** Drops one reference. */
  @Override
  public final void close() {
    if (referenceCount.decrementAndGet() == 0) {
      free();
    }
  }

  protected abstract void free();
}
