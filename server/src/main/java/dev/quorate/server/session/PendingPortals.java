package dev.quorate.server.session;

import static java.util.Objects.requireNonNull;

import dev.quorate.server.execution.Request;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.StatementKind;
import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.TransactionStatement;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.settings.Settings;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Handles the queries between their Bind and their first Execute. As in PostgreSQL, such a query
 * has the settings of the latter, but misses what its transaction writes meanwhile. So it gets a
 * savepoint before the first such write, and later reads as of that. A cursor keeps the rows of its
 * DECLARE instead.
 */
final class PendingPortals {
  /** What a statement means for the pending portals. */
  private enum Effect {
    NONE,
    /** They need their savepoint. */
    WRITE,
    /** The new schema does not describe the rows at their savepoint. */
    SCHEMA_CHANGE
  }

  private final Session session;

  PendingPortals(Session session) {
    this.session = session;
  }

  /** Adds a query that has not started, after taking its snapshot. */
  CompletableFuture<Void> addUnstarted(Portal portal) {
    session.portals.addPending(portal);
    // A READ COMMITTED statement on a replica cannot keep the snapshot of an earlier one.
    if (!session.block.isOpen()
        || (!session.state.isSerializable() && session.state.isReadOnly())) {
      return CompletableFuture.completedFuture(null);
    }
    boolean expectsNoWrites =
        session.state.isReadOnly()
            && requireNonNull(portal.prepared.getStatement()).getKind() == StatementKind.READ;
    return session
        .prepareForStatement()
        .thenCompose(_ ->
            session.transaction.takeSnapshot(
                new Request.Describe(portal.prepared.getSource()), expectsNoWrites))
        .thenAccept(reply -> {
          reply.requireSuccess();
          portal.snapshotRequestNumber = session.transaction.getRequestCount();
        });
  }

  /** Precedes each execution of {@code next}. */
  CompletableFuture<?> prepareFor(Portal next) {
    if (!session.portals.hasPending()) {
      return Steps.DONE;
    }
    prepareForReading(next);
    Effect effect = classify(requireNonNull(next.prepared.getStatement()));
    return effect == Effect.NONE
        ? Steps.DONE
        : prepareEach(session.portals.listPending(), 0, effect);
  }

  /** Discards the unread rows of {@code portal} if they were computed with other settings. */
  void prepareForReading(Portal portal) {
    if (session.portals.removePending(portal) && hasOutdatedSettings(portal)) {
      portal.discardResult();
    }
  }

  private CompletableFuture<?> prepareEach(List<Portal> portals, int startIndex, Effect effect) {
    for (int index = startIndex; index < portals.size(); index++) {
      CompletableFuture<?> step = prepare(portals.get(index), effect);
      if (!step.isDone() || step.isCompletedExceptionally()) {
        int nextIndex = index + 1;
        return Steps.runAfter(step, () -> prepareEach(portals, nextIndex, effect));
      }
    }
    return Steps.DONE;
  }

  private CompletableFuture<?> prepare(Portal portal, Effect effect) {
    if (effect == Effect.SCHEMA_CHANGE || portal.isCursor) {
      portal.savepoint = null;
      session.portals.removePending(portal);
      return Steps.DONE;
    }
    return portal.savepoint != null
        ? Steps.DONE
        : session
            .portals
            .drainRunning()
            .thenRun(() -> portal.savepoint = session.transaction.addDeferredSavepoint());
  }

  private static Effect classify(SqlStatement statement) {
    return switch (statement.getSyntaxTree()) {
      // A rollback to it would remove a savepoint that a portal got later.
      case TransactionStatement.Savepoint _ -> Effect.WRITE;
      case UtilityStatement.LockTables _ -> Effect.NONE;
      case SessionStatement.Discard _ -> Effect.SCHEMA_CHANGE;
      default -> {
        if (statement.getKind() != StatementKind.WRITE || statement.isQueryWithoutWrites()) {
          yield Effect.NONE;
        }
        // COPY counts as a schema change too, since a bulk load replaces its table's storage.
        yield statement.isDataStatement() ? Effect.WRITE : Effect.SCHEMA_CHANGE;
      }
    };
  }

  /** Returns whether {@code portal} started at its Bind, and would now give other values. */
  private boolean hasOutdatedSettings(Portal portal) {
    Settings bound = portal.boundSettings;
    Settings current = session.state.getSettings();
    return bound != null
        && (portal.result == null ? portal.startError != null : !portal.result.isRunning())
        && !bound.getChangedValues().equals(current.getChangedValues());
  }
}
