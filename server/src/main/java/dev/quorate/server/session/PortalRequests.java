package dev.quorate.server.session;

import static java.util.Objects.requireNonNull;

import dev.quorate.server.execution.Reply;
import dev.quorate.server.execution.Request;
import dev.quorate.server.execution.Request.PortalCall;
import dev.quorate.server.routing.RoutedTransaction;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Sends the {@link PortalCall}s of one session that follow the opening of a query. */
final class PortalRequests {
  private final RoutedTransaction transaction;

  /** They wait for the next statement, since the transaction's end makes them unnecessary. */
  private final Queue<Request.Execute> pendingCloses = new ArrayDeque<>(0);

  private int lastPortalId;

  PortalRequests(RoutedTransaction transaction) {
    this.transaction = transaction;
  }

  /** Returns {@code request} as the opening of a new query. */
  Request.Execute createOpening(Request.Execute request) {
    return request.withPortalCall(new PortalCall(PortalCall.Action.OPEN, ++lastPortalId));
  }

  /** Asks the query that {@code opening} opened for {@code rowCount} rows. */
  CompletableFuture<Reply> fetchRows(Request.Execute opening, long rowCount) {
    return transaction.submit(
        createCall(opening, PortalCall.Action.FETCH, Math.clamp(rowCount, 1, Integer.MAX_VALUE)));
  }

  void scheduleClose(Request.Execute opening) {
    pendingCloses.add(createCall(opening, PortalCall.Action.CLOSE, 0));
  }

  /** Precedes a data statement. A prefetched one has already started, so the closes wait longer. */
  CompletableFuture<?> sendPendingCloses() {
    while (!pendingCloses.isEmpty() && !transaction.hasPrefetched()) {
      CompletableFuture<?> closed =
          transaction
              .submit(pendingCloses.element())
              .thenApply(Reply::requireSuccess)
              .thenRun(pendingCloses::poll);
      if (closed.state() != Future.State.SUCCESS) {
        return Steps.runAfter(closed, this::sendPendingCloses);
      }
    }
    return Steps.DONE;
  }

  /** Follows the transaction's end, which has closed every query. */
  void discardPendingCloses() {
    pendingCloses.clear();
  }

  /** The call has the statement's source, by which it is routed and replayed as its opening is. */
  private static Request.Execute createCall(
      Request.Execute opening, PortalCall.Action action, int rowLimit) {
    return new Request.Execute(
        opening.source(),
        Request.Parameters.NONE,
        opening.resultFormats(),
        opening.expectedResult(),
        rowLimit,
        opening.flags(),
        new PortalCall(action, requireNonNull(opening.portalCall()).portalId()));
  }
}
