package dev.quorate.server.session;

import static java.util.Objects.requireNonNull;

import dev.quorate.pgwire.FrontendMessage;
import dev.quorate.pgwire.FrontendMessage.Signal;
import dev.quorate.pgwire.FrontendMessage.Target;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives a query the snapshot of its Bind, unless its Execute follows at once. A query without side
 * effects starts early for that. Any other is left to {@link PendingPortals}, since its Execute may
 * never come.
 */
final class BoundQueries {
  private final Session session;
  private final StatementDispatcher dispatcher;
  private final DataStatements dataStatements;

  /** The portal of the last message, if that bound a query. */
  private @Nullable String pendingName;

  BoundQueries(Session session, StatementDispatcher dispatcher, DataStatements dataStatements) {
    this.session = session;
    this.dispatcher = dispatcher;
    this.dataStatements = dataStatements;
  }

  void addPortal(String name, Portal portal) {
    SqlStatement statement = portal.prepared.getStatement();
    if (statement != null && statement.isQueryWithoutWrites()) {
      pendingName = name;
    }
  }

  /** Returns the step that must precede the next message, if any. */
  @Nullable CompletableFuture<?> startIfDue() {
    String name = pendingName;
    if (name == null || session.input.peek() == null) {
      return null;
    }
    pendingName = null;
    return isUsedOrClosedNext(name) ? null : start(session.portals.get(name, "portal"));
  }

  private boolean isUsedOrClosedNext(String name) {
    int index = 0;
    while (session.input.peek(index) == Signal.FLUSH
        || session.input.peek(index) instanceof FrontendMessage.Describe) {
      index++;
    }
    return switch (session.input.peek(index)) {
      case FrontendMessage.Execute execute -> execute.portalName().equals(name);
      case FrontendMessage.Close close ->
          close.target() == Target.PORTAL && close.name().equals(name);
      case Signal.SYNC -> !session.block.isOpen() || session.block.isImplicit();
      case Signal.TERMINATE -> true;
      case null, default -> false;
    };
  }

  private CompletableFuture<?> start(Portal portal) {
    return dispatcher
        .analyze(portal.prepared)
        .thenCompose(analyzed -> {
          portal.prepared = analyzed;
          return analyzed.isPureQuery() ? run(portal) : postpone(portal);
        });
  }

  private CompletableFuture<Void> postpone(Portal portal) {
    PlanEffects effects = requireNonNull(portal.prepared.getStatement()).getSyntacticEffects();
    return !effects.contains(Effect.READS_RELATIONS) || effects.contains(Effect.WRITES_ROWS)
        ? CompletableFuture.completedFuture(null)
        : dispatcher.pendingPortals.addUnstarted(portal);
  }

  private CompletableFuture<Void> run(Portal portal) {
    return session
        .prepareForStatement()
        .thenCompose(_ -> {
          session.block.startBoundQuery();
          return dataStatements.start(portal, 0, 0, false);
        })
        .thenCompose(reply -> {
          SqlException error = reply.error();
          // Cardinality violations and data exceptions come from rows, which only Execute asks for.
          if (error != null && error.getState().getCode().matches("2[12]...")) {
            portal.startError = error;
            return CompletableFuture.completedFuture(null);
          }
          return dataStatements.attachResult(portal, reply, false);
        })
        .thenRun(() -> {
          portal.snapshotRequestNumber = session.transaction.getRequestCount();
          session.portals.addPending(portal);
        });
  }
}
