package dev.quorate.server.routing;

import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.effect.PlanEffects;

/** The rule for where a statement runs. See docs/sessions.md. */
final class RoutingPolicy {
  /** Where a statement runs. */
  enum StatementRoute {
    /** On this node, outside the session's transaction. */
    STANDALONE,
    /** On a read-only snapshot of this node's replica; see {@link ReplicaExecution}. */
    REPLICA,
    /** On this node, and later on the coordinator by replay; see {@link LocalExecution}. */
    LOCAL,
    COORDINATOR
  }

  /** What the rule needs to know of a transaction. */
  sealed interface RoutingState {}

  /**
   * The statement is the transaction's first.
   *
   * @param mayWriteLater false if the transaction is READ ONLY or has no other statement
   * @param commitFollows whether the transaction commits right after this statement
   * @param mayStandAlone false if the statement's plan has turned out to need the transaction
   * @param mayRunLocally whether the settings, this node and past executions allow local execution
   */
  record Starting(
      boolean mayWriteLater,
      boolean commitFollows,
      boolean holdsSessionLocks,
      boolean mayStandAlone,
      boolean mayRunLocally)
      implements RoutingState {}

  /**
   * The transaction reads this node's replica, and can never write.
   *
   * @param keepsSnapshot false at READ COMMITTED
   */
  record Reading(boolean keepsSnapshot, boolean holdsSessionLocks) implements RoutingState {}

  /** The transaction has run locally so far. See {@link Starting} for {@code mayRunLocally}. */
  record Buffering(boolean mayRunLocally) implements RoutingState {}

  private static final PlanEffects ADMINISTRATIVE_EFFECTS =
      PlanEffects.of(
          Effect.ADMINISTERS_CLUSTER,
          Effect.READS_NODE_STATUS,
          Effect.GENERATES_VALUES,
          Effect.CALLS_VOLATILE_FUNCTION,
          Effect.PREVENTS_REPLAY,
          Effect.PREVENTS_RETRY);

  private RoutingPolicy() {}

  static StatementRoute chooseRoute(PlanEffects effects, RoutingState state) {
    return switch (state) {
      case Starting starting -> chooseFirstRoute(effects, starting);
      case Reading reading -> chooseReadingRoute(effects, reading);
      case Buffering(boolean mayRunLocally) -> chooseWritingRoute(effects, mayRunLocally);
    };
  }

  private static StatementRoute chooseFirstRoute(PlanEffects effects, Starting state) {
    boolean onlyReads = !state.mayWriteLater() && !effects.needsCoordinator();
    if (state.holdsSessionLocks()) {
      // Only the coordinator can tell that the locks still hold.
      return onlyReads && state.commitFollows() && effects.contains(Effect.READS_NODE_STATUS)
          ? StatementRoute.REPLICA
          : StatementRoute.COORDINATOR;
    }
    if (onlyReads) {
      return StatementRoute.REPLICA;
    }
    if (state.mayStandAlone()
        && effects.contains(Effect.ADMINISTERS_CLUSTER)
        && ADMINISTRATIVE_EFFECTS.containsAll(effects)) {
      // A switchover would wait for the transaction that its own call had opened.
      return StatementRoute.STANDALONE;
    }
    // An autocommit statement costs one request either way, and is cheaper to run once.
    return chooseWritingRoute(effects, state.mayRunLocally() && !state.commitFollows());
  }

  private static StatementRoute chooseReadingRoute(PlanEffects effects, Reading state) {
    // The replica refuses these effects. The coordinator would commit them with unvalidated reads.
    if (effects.containsAny(PlanEffects.DATA_EFFECTS)) {
      return StatementRoute.REPLICA;
    }
    // The coordinator has neither the snapshot nor the reads, and any expression can hide a routine
    // that reads or writes. So it runs only LOCK TABLE, and single calls of built-in functions.
    boolean isForwarded =
        state.keepsSnapshot()
            ? effects.contains(Effect.LOCKS_TABLES)
            : effects.needsCoordinator() || state.holdsSessionLocks();
    return isForwarded ? StatementRoute.COORDINATOR : StatementRoute.REPLICA;
  }

  private static StatementRoute chooseWritingRoute(PlanEffects effects, boolean mayRunLocally) {
    return mayRunLocally && !effects.contains(Effect.PREVENTS_REPLAY)
        ? StatementRoute.LOCAL
        : StatementRoute.COORDINATOR;
  }
}
