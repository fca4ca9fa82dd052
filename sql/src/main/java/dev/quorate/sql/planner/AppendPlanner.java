package dev.quorate.sql.planner;

import dev.quorate.sql.executor.Append;
import dev.quorate.sql.executor.MergeAppend;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.RowOrder;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans UNION ALL: as a merge if every input can be had in the requested order without a sort. */
final class AppendPlanner {
  private final Planner planner;

  AppendPlanner(Planner planner) {
    this.planner = planner;
  }

  Plan plan(LogicalNode.Append append, PlanRequirements request) {
    return planner.planBelowFilter(
        request,
        _ -> true,
        rest -> {
          Plan merge = tryPlanMerge(append, rest);
          return merge != null ? merge : planConcatenation(append, rest);
        });
  }

  private Plan planConcatenation(LogicalNode.Append append, PlanRequirements request) {
    PlanRequirements inputRequest = request.order().isEmpty() ? request : request.withoutOrder();
    List<Plan> inputs =
        append.inputs().stream().map(node -> planner.planInParallel(node, inputRequest)).toList();
    return combinePlans(new Append(getOperators(inputs)), inputs, 0, false);
  }

  private @Nullable Plan tryPlanMerge(LogicalNode.Append append, PlanRequirements request) {
    List<Scalar> keys = OrderKey.getValues(request.order());
    if (keys.isEmpty()
        || planner.isOverBudget()
        || append.hasSideEffects()
        || !keys.stream().allMatch(Slot.class::isInstance)) {
      return null;
    }
    PlanRequirements inputRequest = request.requiring(keys);
    List<Plan> inputs = new ArrayList<>();
    for (LogicalNode node : append.inputs()) {
      inputs.add(planner.planInParallel(node, inputRequest));
      if (!inputs.getLast().satisfiesOrder(inputRequest)) {
        return null;
      }
    }
    Operator merge =
        new MergeAppend(
            getOperators(inputs),
            planner.createLayout(keys, append, request),
            new RowOrder(request.order()));
    return combinePlans(merge, inputs, inputs.stream().mapToDouble(Plan::startupCost).sum(), true);
  }

  private static List<Operator> getOperators(List<Plan> plans) {
    return plans.stream().map(Plan::operator).toList();
  }

  static Plan combinePlans(
      Operator operator, List<Plan> inputs, double startupCost, boolean isOrdered) {
    return new Plan(
        operator,
        inputs.stream().mapToDouble(Plan::rowCount).sum(),
        startupCost,
        inputs.stream().mapToDouble(Plan::totalCost).sum(),
        isOrdered,
        false);
  }
}
