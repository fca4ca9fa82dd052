package dev.quorate.sql.planner;

import dev.quorate.sql.executor.SkippingScan;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans the validation of SKIP LOCKED, which replaces that of the locked table's scan. */
final class SkippingScanPlanner {
  private SkippingScanPlanner() {}

  /**
   * Returns null if a LIMIT precedes the lock, because a row's removal then changes the result too.
   *
   * @param conditions what every input row satisfies
   * @param requestedOrder the order in which a later node may stop reading
   */
  static SkippingScan.@Nullable Plan plan(
      LogicalNode.Lock node, List<Scalar> conditions, List<OrderKey> requestedOrder) {
    BoundTable table = node.lock().table();
    if (isLimited(node, table)) {
      return null;
    }
    BitSet columns = Scalars.getSlots(table.getColumns());
    List<OrderKey> order = findOrder(node, requestedOrder);
    boolean isOrderKnown =
        order != null && order.stream().allMatch(key -> isFunctionOf(key.value(), columns));
    BitSet readSlots = Scalars.getSlots(conditions);
    collectReadSlots(node, readSlots);
    readSlots.or(Scalars.getSlots(OrderKey.getValues(requestedOrder)));
    return new SkippingScan.Plan(
        table.createReader(readSlots),
        Junction.and(
            conditions.stream().filter(condition -> isFunctionOf(condition, columns)).toList()),
        isOrderKnown ? order : null);
  }

  private static boolean isLimited(LogicalNode node, BoundTable table) {
    return node instanceof LogicalNode.Limit
        ? node.getProducedSlots().get(table.getKeySlot())
        : node.getInputs().stream().anyMatch(input -> isLimited(input, table));
  }

  /** Returns the order that the query gives the rows of {@code node}, or null if it is unknown. */
  private static @Nullable List<OrderKey> findOrder(
      LogicalNode node, List<OrderKey> requestedOrder) {
    return switch (node) {
      case LogicalNode.Sort sort -> sort.order();
      case LogicalNode.Unary unary -> findOrder(unary.input(), requestedOrder);
      default -> hasSort(node) ? null : requestedOrder;
    };
  }

  private static boolean hasSort(LogicalNode node) {
    return node instanceof LogicalNode.Sort
        || node.getInputs().stream().anyMatch(SkippingScanPlanner::hasSort);
  }

  private static void collectReadSlots(LogicalNode node, BitSet slots) {
    slots.or(Scalars.getSlots(node.getExpressions()));
    if (node instanceof LogicalNode.Sort sort) {
      slots.or(Scalars.getSlots(OrderKey.getValues(sort.order())));
    }
    node.getInputs().forEach(input -> collectReadSlots(input, slots));
  }

  private static boolean isFunctionOf(Scalar value, BitSet columns) {
    return Scalars.isImmutable(value)
        && SlotSets.subtract(Scalars.getSlots(value), columns).isEmpty();
  }
}
