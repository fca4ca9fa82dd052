package dev.quorate.sql.dml;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Constraint.Action;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.effect.PlanEffects;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Finds the effects of foreign-key actions, which {@link ForeignKeyEnforcer} plans on first use.
 */
final class ForeignKeyEffects {
  private ForeignKeyEffects() {}

  /** Returns the effects of the defaults and checks that removing a key of {@code root} can run. */
  static PlanEffects findActionEffects(ExecutionContext context, Table root) {
    PlanEffects effects = PlanEffects.NONE;
    Set<Integer> visitedOids = new HashSet<>();
    context.getCatalog().listAncestry(root).forEach(table -> visitedOids.add(table.oid()));
    context.getCatalog().listSubtree(root).forEach(table -> visitedOids.add(table.oid()));
    Queue<Integer> parentOids = new ArrayDeque<>(visitedOids);
    while (!parentOids.isEmpty()) {
      for (Catalog.Referrer referrer : context.getCatalog().getReferrers(parentOids.remove())) {
        Constraint.ForeignKey key = referrer.foreignKey();
        Set<Action> actions = EnumSet.of(key.onUpdate(), key.onDelete());
        boolean setsDefault = actions.contains(Action.SET_DEFAULT);
        boolean updatesChild =
            setsDefault || actions.contains(Action.SET_NULL) || key.onUpdate() == Action.CASCADE;
        if (updatesChild || key.onDelete() == Action.CASCADE) {
          effects =
              effects.union(
                  StatementTriggers.findEffects(
                      context.getCatalog(),
                      context.getCatalog().listAncestry(referrer.table()).getLast(),
                      List.of(TriggerStatement.Event.UPDATE, TriggerStatement.Event.DELETE)));
        }
        if (updatesChild) {
          List<Integer> defaultPositions = setsDefault ? key.columns() : List.of();
          effects = effects.union(findUpdateEffects(context, referrer.table(), defaultPositions));
        }
        if ((updatesChild || key.onDelete() == Action.CASCADE)
            && visitedOids.add(referrer.table().oid())) {
          parentOids.add(referrer.table().oid());
        }
      }
    }
    return effects;
  }

  private static PlanEffects findUpdateEffects(
      ExecutionContext context, Table child, List<Integer> defaultPositions) {
    List<Constraint.Check> checks = child.getConstraints(Constraint.Check.class);
    if (checks.isEmpty() && defaultPositions.isEmpty()) {
      return PlanEffects.NONE;
    }
    TableExpressions expressions = new TableExpressions(context, child);
    try {
      defaultPositions.forEach(expressions::compileDefault);
      checks.forEach(check -> expressions.compileCheck(check.expression()));
      return expressions.getEffects();
    } catch (SqlException _) {
      // An expression such as 1 / 0 must fail the statement only if the action runs.
      return PlanEffects.UNANALYZED;
    }
  }
}
