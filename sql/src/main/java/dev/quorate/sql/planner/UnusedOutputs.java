package dev.quorate.sql.planner;

import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Removes the values of derived tables that no plan computes, so that they correlate nothing. */
public final class UnusedOutputs {
  private UnusedOutputs() {}

  /**
   * Returns {@code node} without the projected values that have no side effects and are not needed
   * for {@code requiredSlots}. It leaves everything under a join, an append or a window unchanged.
   */
  public static LogicalNode removeFrom(LogicalNode node, BitSet requiredSlots) {
    BitSet usedSlots = SlotSets.unite(requiredSlots, Scalars.getSlots(node.getExpressions()));
    return switch (node) {
      case LogicalNode.Project project -> removeFromProject(project, requiredSlots);
      case LogicalNode.Filter(LogicalNode input, Scalar condition) ->
          new LogicalNode.Filter(removeFrom(input, usedSlots), condition);
      case LogicalNode.Limit limit when limit.ties().isEmpty() ->
          new LogicalNode.Limit(
              removeFrom(limit.input(), usedSlots), limit.count(), limit.offset(), limit.ties());
      case LogicalNode.Sort(LogicalNode input, List<OrderKey> order) -> {
        usedSlots.or(Scalars.getSlots(OrderKey.getValues(order)));
        yield new LogicalNode.Sort(removeFrom(input, usedSlots), order);
      }
      case LogicalNode.Aggregate group -> {
        usedSlots.or(Scalars.getSlots(group.keys()));
        usedSlots.or(Scalars.getSlots(group.dependents()));
        yield new LogicalNode.Aggregate(
            removeFrom(group.input(), usedSlots),
            group.keys(),
            group.dependents(),
            group.calls(),
            group.results());
      }
      default -> node;
    };
  }

  private static LogicalNode removeFromProject(LogicalNode.Project project, BitSet requiredSlots) {
    List<Slot> slots = new ArrayList<>();
    List<Scalar> values = new ArrayList<>();
    for (int index = 0; index < project.slots().size(); index++) {
      Scalar value = project.values().get(index);
      if (requiredSlots.get(project.slots().get(index).index())
          || Scalars.isVolatile(value)
          || Subquery.hidesSideEffects(value)) {
        slots.add(project.slots().get(index));
        values.add(value);
      }
    }
    return LogicalNode.createProject(
        removeFrom(project.input(), SlotSets.unite(requiredSlots, Scalars.getSlots(values))),
        slots,
        values);
  }
}
