package dev.quorate.sql.planner;

import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Let;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Simplifier;
import dev.quorate.sql.expression.Slot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** A UNION ALL of single rows, each of which PostgreSQL computes again in a recheck. */
final class ConstantUnions {
  private ConstantUnions() {}

  /** Returns whether {@code node} only filters and projects such a union. */
  static boolean isUnion(LogicalNode node) {
    return hasOnlyConstantRows(node) && anyMatch(node, part -> part instanceof LogicalNode.Append);
  }

  /**
   * Returns whether a recheck tries each row of {@code node}. PostgreSQL does not flatten a union
   * with mixed types, and so keeps the row that was joined.
   */
  static boolean isRecomputed(LogicalNode node) {
    return isUnion(node)
        && !anyMatch(
            node,
            part ->
                (part instanceof LogicalNode.Append append && append.hasMixedTypes())
                    || !part.getExpressions().stream().allMatch(ConstantUnions::isPlain));
  }

  static boolean isPlain(Scalar value) {
    return !Scalars.isVolatile(value) && !Subquery.isPartOf(value);
  }

  /**
   * Returns a condition for each row of {@code union}, which stores it in slots that are added to
   * {@code writtenSlots}, and holds unless a filter discards it.
   */
  static List<Scalar> createRowLoaders(LogicalNode union, BitSet writtenSlots) {
    LogicalNode node = inlineCommonTable(union);
    List<Scalar> inputs =
        node.getInputs().stream()
            .flatMap(input -> createRowLoaders(input, writtenSlots).stream())
            .toList();
    node.getOwnSlots().forEach(slot -> writtenSlots.set(slot.index()));
    return switch (node) {
      case LogicalNode.Values values ->
          List.of(createLoader(Constant.TRUE, values.slots(), values.rows().getFirst()));
      case LogicalNode.Project project ->
          Scalars.mapAll(inputs, input -> createLoader(input, project.slots(), project.values()));
      case LogicalNode.Filter filter ->
          Scalars.mapAll(
              inputs,
              input -> Junction.and(List.of(input, Simplifier.simplify(filter.condition()))));
      default -> inputs;
    };
  }

  private static Scalar createLoader(Scalar input, List<Slot> slots, List<Scalar> values) {
    List<Scalar> steps = new ArrayList<>(List.of(input));
    for (int index = 0; index < slots.size(); index++) {
      steps.add(new Let(slots.get(index), Simplifier.simplify(values.get(index)), Constant.TRUE));
    }
    return Junction.and(steps);
  }

  private static boolean hasOnlyConstantRows(LogicalNode node) {
    return !anyMatch(
        node,
        part ->
            switch (part) {
              case LogicalNode.Append _, LogicalNode.Project _, LogicalNode.Filter _ -> false;
              case LogicalNode.Values values -> values.rows().size() != 1;
              default -> true;
            });
  }

  private static boolean anyMatch(LogicalNode root, Predicate<LogicalNode> predicate) {
    LogicalNode node = inlineCommonTable(root);
    return predicate.test(node)
        || node.getInputs().stream().anyMatch(input -> anyMatch(input, predicate));
  }

  private static LogicalNode inlineCommonTable(LogicalNode node) {
    return node instanceof LogicalNode.CommonTableScan(CommonTable table, List<Slot> columns)
            && table.isInlined()
        ? new LogicalNode.Project(table.getBody(), columns, List.copyOf(table.getColumns()))
        : node;
  }
}
