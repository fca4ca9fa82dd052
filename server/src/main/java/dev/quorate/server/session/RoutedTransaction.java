package dev.quorate.server.session;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.server.execution.Backend;
import dev.quorate.server.execution.Errors;
import dev.quorate.server.execution.Pipeline;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Reply.Status;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.Step;
import dev.quorate.server.forward.Route;
import dev.quorate.server.forward.Router;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SessionState;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Routes each transaction of a session to a backend at its first request, and hides a change of
 * coordinator wherever that is safe: it repeats a first request that was lost, and settles a commit
 * that is in doubt.
 */
final class RoutedTransaction {
  private static final CompletableFuture<Reply> COMPLETED = completedFuture(Reply.COMPLETE);

  /** A deposed coordinator answers at once, until this node learns of the change. */
  private static final long RETRY_DELAY_MILLIS = 5;

  private static final int MAX_RETRY_COUNT = 2_000;

  private final SessionState state;
  private final Router router;
  private final Executor eventLoop;
  private final Backend readBackend;
  private @Nullable Route coordinatorRoute;
  private @Nullable Backend coordinatorBackend;

  /** The backend of the open transaction, or null before its first request. */
  private @Nullable Backend active;

  /** The ID of the open transaction if it has effects, and otherwise 0. */
  private long transactionId;

  /** Whether the transaction's first statement commits parts of its work as it runs. */
  private boolean commitsInSteps;

  private @Nullable CompletableFuture<Route> awaitedRoute;
  private @Nullable SqlException interruptReason;
  private boolean isClosed;

  RoutedTransaction(SessionState state, Router router, Executor eventLoop, Backend readBackend) {
    this.state = state;
    this.router = router;
    this.eventLoop = eventLoop;
    this.readBackend = readBackend;
  }

  boolean isStarted() {
    return active != null;
  }

  boolean isOnCoordinator() {
    return active != null && !active.equals(readBackend);
  }

  long getTransactionId() {
    return transactionId;
  }

  /** Returns whether the session's advisory locks ended with their coordinator or channel. */
  boolean hasLostSessionLocks() {
    return coordinatorBackend != null
        && !Objects.equals(coordinatorRoute, router.getRoute())
        && coordinatorBackend.holdsSessionLocks();
  }

  /** Sends a request of a transaction that has started. */
  CompletableFuture<Reply> submit(Request request) {
    if (active == null || isClosed) {
      return completedFuture(Reply.createLost());
    }
    return active.submit(request).thenApply(reply -> forbidUnsafeRetry(recordTransactionId(reply)));
  }

  /**
   * Sends {@code request}, starting a transaction if none is open.
   *
   * @param expectsNoWrites whether a transaction that starts now is to try this node first
   */
  CompletableFuture<Reply> submitOrStart(Request request, boolean expectsNoWrites) {
    if (active != null) {
      return submit(request);
    }
    if (isClosed) {
      return completedFuture(Reply.createFailure(Status.FAILED, createClosedError()));
    }
    interruptReason = null;
    return expectsNoWrites ? startOnThisNode(request) : startOnCoordinator(request, 0);
  }

  /** See {@link Backend#prefetch}. */
  void prefetch(Supplier<Pipeline> lookahead) {
    if (active != null && !isClosed) {
      active.prefetch(lookahead, transactionId, () -> settle(transactionId, 0));
    }
  }

  boolean hasPrefetched() {
    return active != null && active.hasPrefetched();
  }

  /** Runs {@code request} in a read-only transaction of its own; none may be open. */
  CompletableFuture<Reply> submitOutsideTransaction(Request request) {
    return start(readBackend, request).thenCompose(reply -> rollback().thenApply(_ -> reply));
  }

  /** Ends the statement that sent the last intermediate reply, and returns its final reply. */
  CompletableFuture<Reply> stopStatement() {
    return submit(Step.STOP)
        .thenCompose(reply -> reply.isIntermediate() ? stopStatement() : completedFuture(reply));
  }

  /** Ends the transaction. The reply is never {@link Status#IN_DOUBT}. */
  CompletableFuture<Reply> commit() {
    if (active == null) {
      return COMPLETED;
    }
    long committingId = transactionId;
    return end(Step.COMMIT)
        .thenCompose(reply -> {
          if (reply.status() != Status.IN_DOUBT) {
            return completedFuture(reply);
          }
          return committingId == 0 ? completedFuture(Reply.createLost()) : settle(committingId, 0);
        })
        .thenApply(this::forbidUnsafeRetry);
  }

  CompletableFuture<?> rollback() {
    return active == null ? COMPLETED : end(Step.ROLLBACK);
  }

  /** Fails the running or waiting statement. A commit is never interrupted, nor its settlement. */
  void interrupt(SqlException reason) {
    interruptReason = reason;
    if (awaitedRoute != null) {
      awaitedRoute.completeExceptionally(reason);
    } else if (active != null) {
      active.interrupt(reason);
    }
  }

  /** Releases what the session holds beyond a transaction, here and on the coordinator. */
  void releaseResources() {
    readBackend.close();
    closeCoordinatorBackend();
  }

  void close() {
    isClosed = true;
    interrupt(createClosedError());
    releaseResources();
  }

  private CompletableFuture<Reply> startOnThisNode(Request request) {
    return start(readBackend, request)
        .thenCompose(reply -> {
          // Only planning finds that a read writes, as through a view that calls nextval.
          SqlException error = reply.error();
          if (error == null
              || error.getState() != SqlState.READ_ONLY_SQL_TRANSACTION
              || state.isReadOnly()) {
            return completedFuture(reply);
          }
          return rollback().thenCompose(_ -> startOnCoordinator(request, 0));
        });
  }

  private CompletableFuture<Reply> startOnCoordinator(Request request, int retryCount) {
    if (interruptReason != null) {
      return completedFuture(Reply.createFailure(Status.FAILED, interruptReason));
    }
    Route route = router.getRoute();
    if (route == null) {
      awaitedRoute = router.awaitRoute();
      return awaitedRoute
          .whenComplete((_, _) -> awaitedRoute = null)
          .thenCompose(_ -> startOnCoordinator(request, retryCount))
          .exceptionally(
              failure -> Reply.createFailure(Status.FAILED, Errors.toSqlException(failure)));
    }
    if (hasLostSessionLocks()) {
      return completedFuture(Reply.createLost());
    }
    SessionState.Checkpoint checkpoint = state.createCheckpoint();
    return start(getBackend(route), request)
        .thenCompose(reply -> {
          if (reply.status() != Status.LOST || retryCount == MAX_RETRY_COUNT) {
            return completedFuture(reply);
          }

          return rollback()
              .thenRun(() -> state.restore(checkpoint))
              .thenCompose(_ -> retryLater(() -> startOnCoordinator(request, retryCount + 1)));
        });
  }

  private CompletableFuture<Reply> start(Backend backend, Request request) {
    active = backend;
    commitsInSteps =
        request instanceof Request.Execute execute && execute.source().commitsInSteps();
    backend.beginTransaction();
    return submit(request);
  }

  private CompletableFuture<Reply> end(Step step) {
    CompletableFuture<Reply> reply = submit(step);
    active = null;
    transactionId = 0;
    return reply;
  }

  private CompletableFuture<Reply> settle(long inDoubtId, int retryCount) {
    if (isClosed || retryCount == MAX_RETRY_COUNT) {
      return completedFuture(createUnknownOutcome(inDoubtId));
    }
    return router
        .awaitRoute()
        .thenCompose(route -> {
          Backend backend =
              route.openBackend(
                  new SessionState(
                      state.getDatabaseName(), state.getProcessId(), state.getSessionSettings()));
          return backend
              .submit(new Request.Settle(inDoubtId))
              .whenComplete((_, _) -> backend.close());
        })
        .thenCompose(reply ->
            reply.status() == Status.IN_DOUBT
                ? retryLater(() -> settle(inDoubtId, retryCount + 1))
                : completedFuture(reply))
        .exceptionally(_ -> createUnknownOutcome(inDoubtId));
  }

  /** A second run would add another index, or with IF NOT EXISTS accept the invalid one. */
  private Reply forbidUnsafeRetry(Reply reply) {
    if (!commitsInSteps || reply.status() != Status.LOST) {
      return reply;
    }
    return Reply.createFailure(
        Status.FAILED,
        new SqlException(
                SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                "the coordinator changed or became unreachable during CREATE INDEX CONCURRENTLY")
            .with(
                SqlException.Field.HINT,
                "The index may exist and be invalid. Drop it before retrying."));
  }

  private static SqlException createClosedError() {
    return new SqlException(SqlState.QUERY_CANCELED, "the session ended");
  }

  private static Reply createUnknownOutcome(long inDoubtId) {
    return Reply.createFailure(
        Status.FAILED,
        new SqlException(
                SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                "the outcome of transaction "
                    + inDoubtId
                    + " is unknown, because this node cannot reach a coordinator")
            .with(SqlException.Field.DETAIL, "Transaction ID: " + inDoubtId)
            .with(
                SqlException.Field.HINT,
                "Run SELECT pg_xact_status('" + inDoubtId + "') on any node before retrying."));
  }

  private CompletableFuture<Reply> retryLater(Supplier<CompletableFuture<Reply>> retry) {
    Executor delayed =
        CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS, eventLoop);
    return COMPLETED.thenComposeAsync(_ -> retry.get(), delayed);
  }

  private Backend getBackend(Route route) {
    if (coordinatorBackend == null || !route.equals(coordinatorRoute)) {
      closeCoordinatorBackend();
      coordinatorRoute = route;
      coordinatorBackend = route.openBackend(state);
    }
    return coordinatorBackend;
  }

  private void closeCoordinatorBackend() {
    Backend closing = coordinatorBackend;
    coordinatorBackend = null;
    coordinatorRoute = null;
    if (closing != null) {
      closing.close();
    }
  }

  private Reply recordTransactionId(Reply reply) {
    if (!reply.tag().isEmpty() || reply.error() != null) {
      transactionId = Math.max(transactionId, reply.value());
    }
    return reply;
  }
}
