package dev.quorate.sql.planner;

import dev.quorate.sql.executor.IncrementalSort;
import dev.quorate.sql.executor.Limit;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.RowLayout;
import dev.quorate.sql.executor.RowOrder;
import dev.quorate.sql.executor.Sort;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.function.Function;

/** Plans ORDER BY and LIMIT. */
final class SortPlanner {
  /** The longest prefix of the keys for which an ordered plan is sought. */
  private static final int MAX_PRESORTED_KEYS = 2;

  private static final int MAX_PARTIAL_ROW_GOAL = 1000;

  private final Planner planner;

  SortPlanner(Planner planner) {
    this.planner = planner;
  }

  /** Plans {@code node} in {@code order}, sorting it unless it has a plan that is in that order. */
  Plan planSort(LogicalNode node, List<OrderKey> order, PlanRequirements request) {
    return planSort(node, order, request, Slot.NO_INDEX);
  }

  private Plan planSort(
      LogicalNode node, List<OrderKey> order, PlanRequirements request, int rowLimitSlot) {
    List<Scalar> keys = OrderKey.getValues(order);
    PlanRequirements inputRequest = request.requiring(keys).withOrder(order, request.rowGoal());
    Plan input = planner.planNode(node, inputRequest);
    boolean isOrdered = request.isSatisfiedBy(order);
    if (input.satisfiesOrder(inputRequest)) {
      return input.withOrdered(isOrdered);
    }
    RowLayout layout = planner.createLayout(keys, node, request);
    Function<Operator, Sort> createSort =
        rows -> new Sort(rows, layout, new RowOrder(order), rowLimitSlot);
    double cost = input.getCost(inputRequest);
    boolean triesPrefixes = request.rowGoal() < input.rowCount() && !planner.isOverBudget();
    for (int count = Math.min(order.size() - 1, MAX_PRESORTED_KEYS);
        triesPrefixes && count > 0;
        count--) {
      PlanRequirements prefixRequest =
          inputRequest.withOrder(order.subList(0, count), request.rowGoal() + Costs.MAX_DUPLICATES);
      Plan presorted = planner.planNode(node, prefixRequest);
      if (presorted.isOrdered() && presorted.getCost(prefixRequest) < cost) {
        Operator operator =
            new IncrementalSort(
                createSort.apply(presorted.operator()), new RowOrder(prefixRequest.order()));
        return planner.measure(presorted.extend(operator, 1).withOrdered(isOrdered));
      }
    }
    Operator rows = planner.parallel.parallelize(input, node, inputRequest).operator();
    if (ParallelPlanner.isGathered(rows)
        && rowLimitSlot != Slot.NO_INDEX
        && request.rowGoal() <= MAX_PARTIAL_ROW_GOAL) {
      // Each partition passes on only its own first rows.
      rows = ParallelPlanner.pushStep(rows, createSort::apply, layout, true);
    }
    return planner.measure(
        new Plan(createSort.apply(rows), input.rowCount(), cost, cost, isOrdered, false));
  }

  Plan planLimit(LogicalNode.Limit limit, PlanRequirements request) {
    double count =
        limit.count() == null ? PlanRequirements.ALL_ROWS : Costs.estimateCount(limit.count());
    double rowGoal = count + (limit.offset() == null ? 0 : Costs.estimateCount(limit.offset()));
    PlanRequirements inputRequest = request.requiring(OrderKey.getValues(limit.ties()));
    int rowLimitSlot = Slot.NO_INDEX;
    Plan input;
    if (limit.input() instanceof LogicalNode.Sort sort) {
      if (limit.ties().isEmpty()) {
        rowLimitSlot = planner.slots.allocate(Types.INT8, "row limit").index();
      }
      input =
          planSort(
              sort.input(),
              sort.order(),
              inputRequest.withOrder(request.order(), rowGoal),
              rowLimitSlot);
    } else {
      input =
          planner
              .planInParallel(limit.input(), inputRequest.withOrder(List.of(), rowGoal))
              .withOrdered(false);
    }
    Operator operator =
        new Limit(
            input.operator(),
            limit.count() == null ? null : planner.compile(limit.count()),
            limit.offset() == null ? null : planner.compile(limit.offset()),
            limit.ties().isEmpty() ? null : new RowOrder(limit.ties()),
            rowLimitSlot);
    return new Plan(
        operator,
        Math.min(input.rowCount(), count),
        input.startupCost(),
        Costs.interpolate(input.startupCost(), input.totalCost(), input.rowCount(), rowGoal),
        input.isOrdered(),
        input.isSingleRow() || (count <= 1 && limit.ties().isEmpty()));
  }
}
