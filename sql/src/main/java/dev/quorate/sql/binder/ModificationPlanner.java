package dev.quorate.sql.binder;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.planner.QueryPlan;

/** Plans INSERT, UPDATE and DELETE, whose WITH clause is already bound in {@code scope}. */
@FunctionalInterface
public interface ModificationPlanner {
  QueryPlan planModification(Binder binder, Scope scope, DataStatement statement);
}
