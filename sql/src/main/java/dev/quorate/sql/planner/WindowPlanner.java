package dev.quorate.sql.planner;

import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.RowOrder;
import dev.quorate.sql.executor.TakeWhile;
import dev.quorate.sql.executor.WindowAggregate;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.Comparison;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans the calls over one window. */
final class WindowPlanner {
  /** Within a partition, the results of these functions never decrease. */
  private static final Set<String> ASCENDING_FUNCTIONS = Set.of("row_number", "rank", "dense_rank");

  private final Planner planner;
  private final LogicalNode.WindowAggregate window;
  private final List<OrderKey> partitionKeys;
  private final BitSet producedSlots;

  WindowPlanner(Planner planner, LogicalNode.WindowAggregate window) {
    this.planner = planner;
    this.window = window;
    partitionKeys = window.order().subList(0, window.partitionKeyCount());
    producedSlots = window.getProducedSlots();
  }

  Plan plan(PlanRequirements request) {
    Compare runCondition = findRunCondition(request.conjuncts());
    return planner.planBelowFilter(
        request,
        conjunct -> Planner.readsOnlyKeys(conjunct, window, OrderKey.getValues(partitionKeys)),
        rest ->
            runCondition == null
                ? planCalls(rest, PlanRequirements.ALL_ROWS)
                : planPrefix(rest, runCondition));
  }

  private Plan planPrefix(PlanRequirements request, Compare runCondition) {
    double rowGoal = Costs.estimateCount(runCondition.right()) + 1;
    Plan calls = planner.measure(planCalls(request.withOrder(request.order(), rowGoal), rowGoal));
    return new Plan(
        new TakeWhile(calls.operator(), planner.compiler.compileSimplified(runCondition)),
        Math.min(calls.rowCount(), rowGoal),
        calls.startupCost(),
        Costs.interpolate(calls.startupCost(), calls.totalCost(), calls.rowCount(), rowGoal),
        calls.isOrdered(),
        calls.isSingleRow());
  }

  private Plan planCalls(PlanRequirements request, double inputRowGoal) {
    List<Scalar> keys = OrderKey.getValues(window.order());
    PlanRequirements inputRequest =
        request
            .withOrder(List.of(), inputRowGoal)
            .requiring(keys)
            .requiring(window.getExpressions());
    // Under a LIMIT, a window over an index may read only a few rows.
    Plan input =
        request.rowGoal() == PlanRequirements.ALL_ROWS
            ? planner.planInParallel(window.input(), inputRequest)
            : planner.planNode(window.input(), inputRequest);
    Operator operator =
        new WindowAggregate(
            input.operator(),
            planner.createLayout(keys, window.input(), inputRequest),
            new RowOrder(partitionKeys),
            new RowOrder(window.order()),
            window.calls().stream()
                .map(call -> call.mapInputs(planner::compile, planner::compile))
                .toList(),
            Slot.toIndexes(window.results()));
    return input.extend(operator, 1).withOrdered(request.isSatisfiedBy(window.order()));
  }

  /** Returns an upper limit of an ascending result, if {@code conjuncts} leave one partition. */
  private @Nullable Compare findRunCondition(List<Scalar> conjuncts) {
    if (window.hasSideEffects()
        || !partitionKeys.stream()
            .allMatch(key -> IndexMatch.isFixed(key.value(), conjuncts, producedSlots))) {
      return null;
    }
    for (int index = 0; index < window.calls().size(); index++) {
      if (ASCENDING_FUNCTIONS.contains(window.calls().get(index).routine().name())) {
        Slot result = window.results().get(index);
        for (Scalar conjunct : conjuncts) {
          Compare limit = IndexMatch.orientComparison(conjunct, result, producedSlots);
          if (limit != null && !limit.comparison().test(1)) {
            return limit.comparison() == Comparison.EQUAL
                ? new Compare(Comparison.LESS_OR_EQUAL, limit.operandType(), result, limit.right())
                : limit;
          }
        }
      }
    }
    return null;
  }
}
