package dev.quorate.transaction.locks;

import org.jspecify.annotations.Nullable;

/**
 * Transactions that one session runs, such as those that hold its advisory locks. While one of them
 * waits for a lock none can end, so deadlock detection treats them as one owner.
 */
public final class LockGroup {
  /** The request that a member is waiting for. Deadlock detection reads it from other threads. */
  volatile Lock.@Nullable Request request;
}
