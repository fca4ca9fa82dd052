package dev.quorate.server.forward;

import dev.quorate.server.execution.LocalBackend;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.TransactionPacer;
import dev.quorate.server.execution.TransactionWindow;
import dev.quorate.sql.runtime.SessionState;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the sessions of one event loop know of the cluster and of time. It is confined to that loop.
 */
public interface Routes {
  /** Returns the route, or null while there is none. */
  @Nullable Route getRoute();

  /**
   * Waits for a route, through an election if need be. The result fails with 57P03 once the node
   * has no quorum; the caller may also fail it, to stop waiting.
   */
  CompletableFuture<Route> awaitRoute();

  /**
   * Is {@link #awaitRoute} for a request that has no effect yet. It also fails with 57P03 if the
   * coordinator is too slow to take over within the three seconds of a failover.
   */
  CompletableFuture<Route> awaitRouteWithDeadline();

  /** See {@link TransactionPacer#awaitStart}. */
  CompletableFuture<Long> awaitStart(TransactionPacer.Work work, long waitedNanos, Request request);

  /** See {@link TransactionPacer#openSlot}. */
  TransactionWindow.Slot openSlot(TransactionPacer.Work work);

  /** Returns whether there is no route, or was none in the last few seconds. */
  boolean hadRecentOutage();

  /** Returns a backend that runs transactions on this node's replica. */
  LocalBackend openReplicaBackend(SessionState state);

  /** Returns whether every member understands {@link Request.PortalCall}. */
  boolean supportsPortalCalls();

  /** Returns whether every member understands {@link Request.GrantedSteps}. */
  boolean supportsExclusionCheck();

  /** Returns whether every member reads the digest of a step's row locks. */
  boolean supportsLockDigests();

  /** Returns whether every member repeats a commit request that gets an intermediate reply. */
  boolean supportsCommitAnnouncements();

  /** Returns whether another node coordinates, and can reply with {@link Reply#VALIDATED_TAG}. */
  boolean supportsRemoteValidation();

  /** Returns whether this node's replica is too far behind to run transactions on. */
  boolean isReplicaLagging();

  /** Returns whether reads of this node wait for its disk. */
  boolean isDiskStalled();

  /**
   * Returns whether this node has tried in vain to reach a majority, and has had no route since.
   */
  boolean isIsolated();

  /** Completes on the event loop after {@code delayMillis}. */
  CompletableFuture<?> awaitDelay(long delayMillis);

  /** Reads a monotonic clock. */
  long readNanos();
}
