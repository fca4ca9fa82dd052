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
 * Gives a query the snapshot of its Bind, unless its Execute follows at once. At cluster version 3,
 * only a query without side effects gets it, by running early.
 */
final class BoundQueries {
  private final Session session;
  private final StatementDispatcher dispatcher;
  private final DataStatements dataStatements;

  /** The portal of the last Bind, if that bound a query which may still have to be opened. */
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
    FrontendMessage next = findNextCommand();
    if (isUsedOrClosedBy(next, name)) {
      pendingName = null;
      return null;
    }
    Portal portal = session.portals.find(name);
    // An autocommit statement with effects must run as one request, which can be repeated.
    if (portal != null && next == null && !session.block.isOpen() && hasEffects(portal)) {
      return null;
    }
    pendingName = null;
    return portal == null ? null : start(portal);
  }

  private static boolean hasEffects(Portal portal) {
    PlanEffects effects = requireNonNull(portal.prepared.getStatement()).getSyntacticEffects();
    return effects.needsCoordinator() || effects.contains(Effect.CALLS_VOLATILE_FUNCTION);
  }

  /** Returns the first waiting message other than Flush and Describe. */
  private @Nullable FrontendMessage findNextCommand() {
    int index = 0;
    while (session.input.peek(index) == Signal.FLUSH
        || session.input.peek(index) instanceof FrontendMessage.Describe) {
      index++;
    }
    return session.input.peek(index);
  }

  private boolean isUsedOrClosedBy(@Nullable FrontendMessage message, String name) {
    return switch (message) {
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
          boolean canSuspend = session.transaction.supportsPortalCalls();
          if (!analyzed.isPureQuery()
              && !(canSuspend && needsSnapshot(requireNonNull(analyzed.getStatement())))) {
            return CompletableFuture.completedFuture(null);
          }
          return session
              .prepareForStatement()
              .thenCompose(_ -> {
                session.block.startBoundQuery();
                return canSuspend
                    ? dataStatements.openQuery(portal, 0, 0, false)
                    : runEarly(portal);
              });
        });
  }

  private boolean needsSnapshot(SqlStatement query) {
    return query.getSyntacticEffects().contains(Effect.READS_RELATIONS)
        || session.services.execution().engine().callsUserFunction(query);
  }

  private CompletableFuture<BufferedResult> runEarly(Portal portal) {
    return dataStatements
        .start(portal, 0, 0, false)
        .thenCompose(reply -> {
          SqlException error = reply.error();
          // Cardinality violations and data exceptions come from rows, which only Execute asks for.
          if (error != null && error.getState().getCode().matches("2[12]...")) {
            portal.startError = error;
            return CompletableFuture.completedFuture(null);
          }
          return dataStatements.attachResult(portal, reply, false);
        });
  }
}
