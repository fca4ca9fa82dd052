package dev.quorate.server.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.quorate.server.execution.Backend;
import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Reply.Status;
import dev.quorate.server.execution.Request;
import dev.quorate.server.forward.Routes;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.SessionState;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Asks one coordinator after another for the outcome of a commit in doubt, until it is final. */
record OutcomeQuery(SessionState session, Routes routes, BooleanSupplier isClosed, long inDoubtId) {
  /** Returns the reply that the commit of {@link #inDoubtId} would have had, or 08007. */
  CompletableFuture<Reply> resolveOutcome(int retryCount) {
    if (isClosed.getAsBoolean() || retryCount == CoordinatorLink.MAX_RETRY_COUNT) {
      return completedFuture(createUnknownOutcome());
    }
    return routes
        .awaitRoute()
        .thenCompose(current -> {
          Backend settler =
              current.openBackend(
                  new SessionState(
                      DatabaseDefinition.DEFAULT_OID,
                      session.getProcessId(),
                      session.getSessionSettings()));
          return settler
              .submit(new Request.Settle(inDoubtId))
              .whenComplete((_, _) -> settler.close());
        })
        .thenCompose(reply ->
            reply.status() == Status.IN_DOUBT
                ? routes
                    .awaitDelay(CoordinatorLink.RETRY_DELAY_MILLIS)
                    .thenCompose(_ -> resolveOutcome(retryCount + 1))
                : completedFuture(reply))
        .exceptionally(_ -> createUnknownOutcome());
  }

  private Reply createUnknownOutcome() {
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
}
