package dev.quorate.sql.binder;

import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.planner.BoundTable;
import dev.quorate.sql.planner.RowLock;
import dev.quorate.transaction.LockMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Binds FOR UPDATE and its weaker forms. */
final class LockingBinder {
  private LockingBinder() {}

  /** Returns one lock for each table, with the strongest mode and policy that names it. */
  static List<RowLock> bindLocks(List<Query.Locking> clauses, Lockable whole, Scope scope) {
    Map<BoundTable, RowLock> locks = new LinkedHashMap<>();
    for (Query.Locking clause : clauses) {
      String construct = "FOR " + clause.strength().name().replace('_', ' ');
      boolean isShapeRestricted = !whole.equals(Lockable.combine(scope.sources));
      Lockable lockable =
          clause.tables().isEmpty() || isShapeRestricted
              ? whole
              : Lockable.combine(findSources(clause.tables(), construct, scope));
      if (lockable.restriction() != null) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED, construct + " " + lockable.restriction());
      }
      if (scope.statement.checksAccess()) {
        lockable
            .relations()
            .forEach(use ->
                use.resolver().requireColumnPrivilege(use.relation(), Privilege.UPDATE, List.of()));
      }
      for (BoundTable table : lockable.tables()) {
        if (scope.statement.tablesLockedByInheritance.contains(table)) {
          continue;
        }
        RowLock lock = new RowLock(table, toLockMode(clause.strength()), clause.waitPolicy(), null);
        locks.merge(table, lock, LockingBinder::mergeLocks);
        scope.statement.locksRows = true;
        scope.statement.effects.addAll(PlanEffects.LOCKING_READ);
      }
    }
    return List.copyOf(locks.values());
  }

  private static List<Source> findSources(
      List<QualifiedName> names, String construct, Scope scope) {
    List<Source> sources = new ArrayList<>();
    for (QualifiedName name : names) {
      if (name.schema() != null) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, construct + " must specify unqualified relation names");
      }
      if (!sources.addAll(
          scope.sources.stream().filter(source -> name.name().equals(source.name())).toList())) {
        throw new SqlException(
            SqlState.UNDEFINED_TABLE,
            "relation \"%s\" in %s clause not found in FROM clause".formatted(name, construct));
      }
    }
    return sources;
  }

  private static RowLock mergeLocks(RowLock first, RowLock second) {
    List<Query.WaitPolicy> policies = List.of(first.waitPolicy(), second.waitPolicy());
    return new RowLock(
        first.table(),
        Collections.max(List.of(first.mode(), second.mode())),
        policies.contains(Query.WaitPolicy.NOWAIT)
            ? Query.WaitPolicy.NOWAIT
            : Collections.max(policies),
        null);
  }

  private static LockMode toLockMode(Query.LockStrength strength) {
    return switch (strength) {
      case KEY_SHARE -> LockMode.KEY_SHARE;
      case SHARE -> LockMode.SHARE;
      case NO_KEY_UPDATE -> LockMode.UPDATE;
      case UPDATE -> LockMode.EXCLUSIVE;
    };
  }
}
