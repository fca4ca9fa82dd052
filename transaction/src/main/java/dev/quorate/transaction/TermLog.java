package dev.quorate.transaction;

import dev.quorate.replication.EventStatus;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The replicated log, as the coordinator of one term sees it. Methods are thread-safe and never
 * block. If one append returns before another starts, it comes first in the log. Once an event is
 * dropped because the term has ended, so is every later one. Futures fail when the term ends.
 */
public interface TermLog {
  long getTerm();

  /** Returns whether every replica can read a compressed payload, as from cluster version 4. */
  boolean acceptsCompressedPayloads();

  /** Returns whether a lock revocation may list its transactions, as from cluster version 5. */
  default boolean acceptsRevocationLists() {
    return true;
  }

  /** Returns whether a drain may store {@link ReservedKeys#DRAINED_TERM}, as from version 5. */
  default boolean acceptsHandoverMarks() {
    return true;
  }

  /** Appends an event that nobody waits for. */
  void append(long transactionId, EventStatus status, byte[] payload);

  /** Appends an event; the result completes, in log order, when the event is committed. */
  CompletableFuture<?> appendDurably(long transactionId, EventStatus status, byte[] payload);

  /**
   * Ships the appended events without waiting for a timer. It follows {@link #appendDurably},
   * outside any lock, because waking a thread is a system call that may preempt the caller.
   */
  default void flushEvents() {}

  /**
   * Ships the appended events without waiting for a larger group, since a lock holder awaits one.
   */
  default void expediteEvents() {}

  /**
   * Completes when a quorum has confirmed this term in a round that began after the call. Callers
   * may share a future, and do not complete it.
   */
  CompletableFuture<?> confirmTerm();

  /**
   * Returns null while the backlog of uncommitted or locally unapplied events is within its limit,
   * and otherwise a future that completes when it is again.
   */
  @Nullable CompletableFuture<?> getBackpressure();

  /**
   * Returns a future that a large transaction must wait for before it appends, or null. It also
   * covers a replica's catch-up.
   */
  default @Nullable CompletableFuture<?> getBulkBackpressure() {
    return getBackpressure();
  }
}
