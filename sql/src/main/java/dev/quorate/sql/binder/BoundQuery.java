package dev.quorate.sql.binder;

import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.planner.LogicalNode;
import java.util.List;

/**
 * A logical plan and its outputs, which are expressions over the plan's slots. An output that is a
 * quoted literal or an untyped parameter is still of unknown type.
 */
record BoundQuery(LogicalNode node, List<BoundColumn> columns, Lockable lockable) {
  BoundQuery withColumns(List<BoundColumn> newColumns) {
    return new BoundQuery(node, newColumns, lockable);
  }

  List<Scalar> getValues() {
    return BoundColumn.getValues(columns);
  }

  boolean hasSideEffects() {
    return node.hasSideEffects() || getValues().stream().anyMatch(Scalars::isVolatile);
  }
}
