package dev.quorate.sql.planner;

import dev.quorate.sql.executor.Aggregate;
import dev.quorate.sql.executor.AggregateCall;
import dev.quorate.sql.executor.Join;
import dev.quorate.sql.executor.Limit;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.Project;
import dev.quorate.sql.executor.RowLayout;
import dev.quorate.sql.executor.RowOrder;
import dev.quorate.sql.executor.ValuesScan;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.NullTest;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Simplifier;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans grouping: from an index for min and max, over sorted input if possible, or by hashing. */
final class AggregatePlanner {
  private final Planner planner;

  AggregatePlanner(Planner planner) {
    this.planner = planner;
  }

  Plan plan(LogicalNode.Aggregate node, PlanRequirements request) {
    return planner.planBelowFilter(
        request,
        conjunct -> Planner.readsOnlyKeys(conjunct, node, node.keys()),
        rest -> {
          if (node.calls().isEmpty() && !node.keys().isEmpty() && areKeysFixed(node, rest)) {
            // The only group is known at its first row: this is the probe of a semi-join.
            return planner.planNode(
                LogicalNode.createFirstRow(
                    new LogicalNode.Filter(node.input(), Junction.and(rest.conjuncts()))),
                rest.withConjuncts(List.of()).withoutOrder());
          }
          Plan grouping = planGrouping(node, rest);
          Plan extremes = tryPlanExtremes(node, rest);
          return extremes != null && extremes.totalCost() < grouping.totalCost()
              ? extremes
              : grouping;
        });
  }

  private Plan planGrouping(LogicalNode.Aggregate node, PlanRequirements request) {
    boolean canSplit = planner.getCustomOptions() != null && AggregateSplit.canSplit(node.calls());
    Scalar distinctArgument = AggregateSplit.findDistinctArgument(node.calls());
    if (canSplit && distinctArgument != null) {
      return planner.planNode(groupByDistinctArgument(node, distinctArgument), request);
    }
    List<OrderKey> order = chooseOrder(node.keys(), request);
    PlanRequirements inputRequest =
        request
            .withRequiredSlots(Scalars.getSlots(node.keys()))
            .requiring(node.dependents())
            .requiring(node.getExpressions())
            .withOrder(
                order,
                !order.isEmpty() && request.isSatisfiedBy(order)
                    ? request.rowGoal() * Costs.MAX_DUPLICATES
                    : PlanRequirements.ALL_ROWS);
    boolean needsSort =
        !order.isEmpty()
            && node.calls().stream().anyMatch(call -> call.needsSort() || hasGrowingState(call));
    Plan input =
        needsSort
            ? new SortPlanner(planner).planSort(node.input(), order, inputRequest)
            : planner.planNode(node.input(), inputRequest);
    input = planner.parallel.parallelize(input, node.input(), inputRequest);
    boolean isSorted = input.satisfiesOrder(inputRequest);
    RowLayout inputLayout = planner.createLayout(getGroupSlots(node), node.input(), inputRequest);
    boolean isSplit =
        canSplit
            && ParallelPlanner.isGathered(input.operator())
            && ParallelPlanner.isThreadSafe(node)
            && node.getFreeSlots().isEmpty();
    Operator operator =
        isSplit
            ? splitAggregate(node, input.operator(), inputLayout, isSorted)
            : createAggregate(node, input.operator(), inputLayout, isSorted);
    double cost =
        input.totalCost() + input.rowCount() * (isSorted ? Costs.EXPRESSION : Costs.HASHED_ROW);
    boolean isSingleRow =
        node.keys().isEmpty() || input.isSingleRow() || areKeysFixed(node, request);
    double rowCount =
        isSingleRow
            ? 1
            : Math.max(input.rowCount() / (node.calls().isEmpty() ? 2 : Costs.MAX_DUPLICATES), 1);
    return new Plan(
        operator,
        rowCount,
        isSorted && !isSingleRow ? input.startupCost() : cost,
        cost,
        isSorted && request.isSatisfiedBy(order),
        isSingleRow);
  }

  private Operator createAggregate(
      LogicalNode.Aggregate node, Operator input, RowLayout inputLayout, boolean isSorted) {
    Aggregate.Grouping grouping =
        new Aggregate.Grouping(
            new RowOrder(OrderKey.createAscending(node.keys())),
            new RowLayout(getGroupSlots(node)),
            inputLayout,
            isSorted);
    List<AggregateCall> calls =
        node.calls().stream().map(call -> call.mapInputs(planner::compile)).toList();
    return new Aggregate(input, grouping, calls, node.results());
  }

  private static List<Slot> getGroupSlots(LogicalNode.Aggregate node) {
    List<Slot> slots = new ArrayList<>(node.keys());
    slots.addAll(node.dependents());
    return slots;
  }

  /** Aggregates each partition by itself, and then the partial results. */
  private Operator splitAggregate(
      LogicalNode.Aggregate node, Operator input, RowLayout inputLayout, boolean isSorted) {
    AggregateSplit split = new AggregateSplit(node.calls(), planner);
    LogicalNode.Aggregate partial =
        new LogicalNode.Aggregate(
            node.input(), node.keys(), node.dependents(), split.partialCalls, split.partialResults);
    LogicalNode.Aggregate total =
        new LogicalNode.Aggregate(
            partial, node.keys(), node.dependents(), split.finalCalls, split.finalResults);
    RowLayout partialLayout =
        planner.slots.createLayout(getGroupSlots(node), Scalars.getSlots(split.partialResults));
    Operator partialResults =
        ParallelPlanner.pushStep(
            input,
            rows -> createAggregate(partial, rows, inputLayout, isSorted),
            partialLayout,
            !isSorted || node.keys().isEmpty());
    Operator combined = createAggregate(total, partialResults, partialLayout, isSorted);
    return node.calls().isEmpty() ? combined : new Project(combined, node.results(), split.values);
  }

  /** Returns {@code node} with no DISTINCT: a first step also groups by {@code argument}. */
  private LogicalNode groupByDistinctArgument(LogicalNode.Aggregate node, Scalar argument) {
    AggregateSplit split = new AggregateSplit(node.calls(), planner);
    Slot distinctKey = Objects.requireNonNull(split.distinctKey);
    List<Slot> keys = new ArrayList<>(node.keys());
    keys.add(distinctKey);
    LogicalNode keyed =
        new LogicalNode.Project(node.input(), List.of(distinctKey), List.of(argument));
    LogicalNode partial =
        new LogicalNode.Aggregate(
            keyed, keys, node.dependents(), split.partialCalls, split.partialResults);
    LogicalNode total =
        new LogicalNode.Aggregate(
            partial, node.keys(), node.dependents(), split.finalCalls, split.finalResults);
    return new LogicalNode.Project(total, node.results(), split.values);
  }

  /** Such aggregates are computed one group at a time, since a hash table cannot spill states. */
  private static boolean hasGrowingState(AggregateCall call) {
    return call.routine().name().endsWith("_agg");
  }

  /** Returns whether a conjunct equates each key with a value from outside the node. */
  private static boolean areKeysFixed(LogicalNode.Aggregate node, PlanRequirements request) {
    Set<Scalar> freeKeys = new HashSet<>(node.keys());
    for (Scalar conjunct : request.conjuncts()) {
      Compare equality = LookupPlanner.orientEquality(conjunct, Scalars.getSlots(node.keys()));
      if (equality != null) {
        freeKeys.remove(equality.left());
      }
    }
    return freeKeys.isEmpty();
  }

  /** Any order of the keys groups the rows, so the parent's order is used where it can be. */
  private static List<OrderKey> chooseOrder(List<Slot> keys, PlanRequirements request) {
    List<Scalar> remainingKeys = new ArrayList<>(keys);
    List<OrderKey> order = new ArrayList<>();
    for (OrderKey key : request.order()) {
      if (!remainingKeys.remove(key.value())) {
        return OrderKey.createAscending(keys);
      }
      order.add(key);
    }
    order.addAll(OrderKey.createAscending(remainingKeys));
    return order;
  }

  /** Excludes the nodes that are costly to plan again, and that seldom have an ordered plan. */
  private static boolean mayHaveIndexOrder(LogicalNode node) {
    return switch (node) {
      case LogicalNode.TableScan _ -> true;
      case LogicalNode.Filter _,
          LogicalNode.Project _,
          LogicalNode.Append _,
          LogicalNode.Barrier _ ->
          node.getInputs().stream().allMatch(AggregatePlanner::mayHaveIndexOrder);
      case LogicalNode.CommonTableScan scan ->
          scan.table().isInlined() && mayHaveIndexOrder(scan.table().getBody());
      default -> false;
    };
  }

  /** Reads each min or max as the first row of an ordered scan, if all the calls allow that. */
  private @Nullable Plan tryPlanExtremes(LogicalNode.Aggregate node, PlanRequirements request) {
    if (!node.keys().isEmpty()
        || planner.isOverBudget()
        || !mayHaveIndexOrder(node.input())
        || node.calls().isEmpty()
        || node.hasSideEffects()) {
      return null;
    }
    Plan result = null;
    for (int i = 0; i < node.calls().size(); i++) {
      AggregateCall call = node.calls().get(i);
      boolean isMax = call.routine().name().equals("max");
      if ((!isMax && !call.routine().name().equals("min"))
          || !call.filter().equals(Constant.TRUE)) {
        return null;
      }
      Scalar argument = Simplifier.simplify(call.arguments().getFirst());
      PlanRequirements scanRequest =
          request
              .withRequiredSlots(Scalars.getSlots(argument))
              .withConjuncts(List.of(new NullTest(argument, true)))
              .withOrder(List.of(new OrderKey(argument, isMax, isMax)), 1);
      Plan scan = planner.planNode(node.input(), scanRequest);
      if (!scan.isOrdered()) {
        return null;
      }
      Operator first =
          new Project(
              new Limit(scan.operator(), new Constant(Types.INT8, 1L), null, null, Slot.NO_INDEX),
              List.of(node.results().get(i)),
              List.of(planner.compile(argument)));
      Operator outer =
          result == null ? new ValuesScan(List.of(), List.of(List.of())) : result.operator();
      double cost = scan.getCost(scanRequest) + (result == null ? 0 : result.totalCost());
      result =
          new Plan(
              new Join(outer, first, new int[] {node.results().get(i).index()}, false),
              1,
              cost,
              cost,
              false,
              true);
    }
    return result;
  }
}
