package dev.quorate.sql.planner;

import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.executor.AggregateCall;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.SetCall;
import dev.quorate.sql.executor.WindowCall;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A relational operation. Its rows consist of the slots that it or its inputs write. Keys of sorts
 * and groups are always slots.
 */
public sealed interface LogicalNode {
  static LogicalNode createSingleRow() {
    return new Values(List.of(), List.of(List.of()));
  }

  static LogicalNode createCrossJoin(LogicalNode left, LogicalNode right) {
    return new Join(FromItem.JoinType.INNER, left, right, Constant.TRUE);
  }

  static LogicalNode createProject(LogicalNode input, List<Slot> slots, List<Scalar> values) {
    return slots.isEmpty() ? input : new Project(input, slots, values);
  }

  /** Returns {@code input} under a {@link Barrier}, unless it has every row of its tables. */
  static LogicalNode createBarrier(LogicalNode input) {
    return input.mayDiscardRows() ? new Barrier(input) : input;
  }

  static LogicalNode createFirstRow(LogicalNode input) {
    return new Limit(input, new Constant(Types.INT8, 1L), null, List.of());
  }

  static LogicalNode createDistinct(LogicalNode input, List<Slot> keys) {
    return keys.isEmpty()
        ? createFirstRow(input)
        : new Aggregate(input, keys, List.of(), List.of(), List.of());
  }

  /** A node with one input. */
  sealed interface Unary extends LogicalNode {
    LogicalNode input();
  }

  record TableScan(BoundTable table) implements LogicalNode {}

  /** An operator that was planned elsewhere and that reads no outer slot. */
  record Planned(Operator operator, List<Slot> slots, boolean isModification)
      implements LogicalNode {}

  record Values(List<Slot> slots, List<List<Scalar>> rows) implements LogicalNode {}

  record CommonTableScan(CommonTable table, List<Slot> slots) implements LogicalNode {}

  record WorkTableScan(Slot workTable, List<Slot> slots) implements LogicalNode {}

  record Filter(LogicalNode input, Scalar condition) implements Unary {}

  /**
   * Passes on the rows of {@code input}. No error or side effect of an expression above it depends
   * on a row that {@code input} discards.
   */
  record Barrier(LogicalNode input) implements Unary {}

  record Project(LogicalNode input, List<Slot> slots, List<Scalar> values) implements Unary {}

  /** {@code type} is never RIGHT. {@code right} may read the slots of {@code left}. */
  record Join(FromItem.JoinType type, LogicalNode left, LogicalNode right, Scalar condition)
      implements LogicalNode {}

  /** {@code dependents} are the ungrouped slots that are functionally dependent on the keys. */
  record Aggregate(
      LogicalNode input,
      List<Slot> keys,
      List<Slot> dependents,
      List<AggregateCall> calls,
      List<Slot> results)
      implements Unary {}

  /** The input is sorted by {@code order}, whose leading keys define the partitions. */
  record WindowAggregate(
      LogicalNode input,
      int partitionKeyCount,
      List<OrderKey> order,
      List<WindowCall> calls,
      List<Slot> results)
      implements Unary {}

  /** {@code discardedValues} are evaluated after the last result of each input row. */
  record ProjectSet(
      LogicalNode input,
      List<SetCall> calls,
      List<Slot> slots,
      @Nullable Slot ordinality,
      boolean isFromItem,
      List<Scalar> discardedValues)
      implements Unary {
    public ProjectSet(
        LogicalNode input,
        List<SetCall> calls,
        List<Slot> slots,
        @Nullable Slot ordinality,
        boolean isFromItem) {
      this(input, calls, slots, ordinality, isFromItem, List.of());
    }
  }

  record Sort(LogicalNode input, List<OrderKey> order) implements Unary {}

  /** The input is sorted by {@code keys}. */
  record Unique(LogicalNode input, List<Scalar> keys) implements Unary {}

  record Limit(
      LogicalNode input, @Nullable Scalar count, @Nullable Scalar offset, List<OrderKey> ties)
      implements Unary {}

  record Repeat(LogicalNode input, Scalar count) implements Unary {}

  /** {@code counter} gets a new value for each run. */
  record CountRuns(LogicalNode input, Slot counter) implements Unary {}

  record Lock(LogicalNode input, RowLock lock) implements Unary {}

  /**
   * All inputs write the slots that later nodes read.
   *
   * @param hasMixedTypes whether an input of a union is cast to the common column types
   */
  record Append(List<LogicalNode> inputs, boolean hasMixedTypes) implements LogicalNode {
    public Append(List<LogicalNode> inputs) {
      this(inputs, false);
    }
  }

  record RecursiveUnion(
      LogicalNode anchor, LogicalNode step, List<Slot> slots, Slot workTable, boolean isDistinct)
      implements LogicalNode {}

  default List<LogicalNode> getInputs() {
    return switch (this) {
      case Unary node -> List.of(node.input());
      case Join node -> List.of(node.left, node.right);
      case Append node -> node.inputs;
      case RecursiveUnion node -> List.of(node.anchor, node.step);
      case TableScan _, Planned _, Values _, CommonTableScan _, WorkTableScan _ -> List.of();
    };
  }

  /** Returns what this node evaluates, not counting its inputs. */
  default List<Scalar> getExpressions() {
    List<Scalar> scalars = new ArrayList<>();
    switch (this) {
      case Values node -> node.rows.forEach(scalars::addAll);
      case WorkTableScan node -> scalars.add(node.workTable);
      case Filter node -> scalars.add(node.condition);
      case Project node -> scalars.addAll(node.values);
      case Join node -> scalars.add(node.condition);
      case Aggregate node -> node.calls.forEach(call -> scalars.addAll(call.getInputs()));
      case WindowAggregate node -> node.calls.forEach(call -> scalars.addAll(call.getInputs()));
      case ProjectSet node -> {
        node.calls.forEach(call -> scalars.addAll(call.arguments()));
        scalars.addAll(node.discardedValues);
      }
      case Repeat node -> scalars.add(node.count);
      case Limit node -> {
        Optional.ofNullable(node.count).ifPresent(scalars::add);
        Optional.ofNullable(node.offset).ifPresent(scalars::add);
      }
      default -> {}
    }
    return scalars;
  }

  /** Returns the slots that this node writes, not counting its inputs. */
  default List<Slot> getOwnSlots() {
    return switch (this) {
      case TableScan node -> node.table.getAllSlots();
      case Planned node -> node.slots;
      case Values node -> node.slots;
      case CommonTableScan node -> node.slots;
      case WorkTableScan node -> node.slots;
      case Project node -> node.slots;
      case Aggregate node -> node.results;
      case WindowAggregate node -> node.results;
      case RecursiveUnion node -> List.of(node.workTable);
      case CountRuns node -> List.of(node.counter);
      case ProjectSet node -> {
        List<Slot> slots = new ArrayList<>(node.slots);
        Optional.ofNullable(node.ordinality).ifPresent(slots::add);
        yield slots;
      }
      default -> List.of();
    };
  }

  default BitSet getProducedSlots() {
    BitSet slots = new BitSet();
    visitNodes(node -> node.getOwnSlots().forEach(slot -> slots.set(slot.index())));
    return slots;
  }

  /** Returns the slots that this subtree reads and does not write: its outer references. */
  default BitSet getFreeSlots() {
    BitSet slots = new BitSet();
    visitNodes(node -> {
      node.getExpressions().forEach(scalar -> scalar.collectSlots(slots));
      if (node instanceof CommonTableScan scan) {
        slots.or(scan.table.getFreeSlots());
      }
    });
    return SlotSets.subtract(slots, getProducedSlots());
  }

  /** Returns whether running this subtree twice can differ from running it once. */
  default boolean hasSideEffects() {
    boolean isVolatile =
        switch (this) {
          case Lock _, CountRuns _ -> true;
          case Planned node -> node.isModification;
          case ProjectSet node -> node.calls.stream().anyMatch(SetCall::isVolatile);
          default -> false;
        };
    return isVolatile
        || getExpressions().stream().anyMatch(Scalars::isVolatile)
        || getInputs().stream().anyMatch(LogicalNode::hasSideEffects);
  }

  private boolean mayDiscardRows() {
    return switch (this) {
      case TableScan _, Project _, Append _, Sort _ ->
          getInputs().stream().anyMatch(LogicalNode::mayDiscardRows);
      default -> true;
    };
  }

  private void visitNodes(Consumer<LogicalNode> visitor) {
    visitor.accept(this);
    for (LogicalNode input : getInputs()) {
      input.visitNodes(visitor);
    }
  }
}
