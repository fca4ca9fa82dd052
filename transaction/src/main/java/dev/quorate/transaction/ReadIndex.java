package dev.quorate.transaction;

import java.util.concurrent.CompletableFuture;

/** The source of linearizable read positions, on any node. */
@FunctionalInterface
public interface ReadIndex {
  /**
   * Returns the coordinator's commit LSN, confirmed by a quorum round that began after the call. It
   * waits through a failover, and fails when no quorum answers within a bounded time. It is
   * thread-safe and never blocks; callers may share a future, and do not complete it.
   */
  CompletableFuture<Long> requestReadLsn();
}
