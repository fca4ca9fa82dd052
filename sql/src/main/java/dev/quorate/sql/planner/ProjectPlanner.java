package dev.quorate.sql.planner;

import dev.quorate.sql.executor.Project;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Simplifier;
import dev.quorate.sql.expression.Slot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Plans a projection, and pushes the conditions and the order above it into its input. */
final class ProjectPlanner {
  private static final int MAX_SUBSTITUTED_NODE_COUNT = 200;

  private final Planner planner;

  ProjectPlanner(Planner planner) {
    this.planner = planner;
  }

  Plan plan(LogicalNode.Project project, PlanRequirements request) {
    Map<Scalar, Scalar> definitions = new HashMap<>();
    for (int i = 0; i < project.slots().size(); i++) {
      Scalar value = project.values().get(i);
      if (!Scalars.isVolatile(value) && !Subquery.isPartOf(value)) {
        definitions.put(project.slots().get(i), value);
      }
    }
    BitSet ownSlots = Scalars.getSlots(project.slots());
    UnaryOperator<Scalar> expand =
        item -> Simplifier.simplify(Scalars.substitute(item, definitions));
    Predicate<Scalar> isExpandable =
        item -> {
          Scalar expanded = expand.apply(item);
          return !Scalars.getSlots(expanded).intersects(ownSlots)
              && (expanded.equals(item)
                  || !Scalars.hasMoreNodes(expanded, MAX_SUBSTITUTED_NODE_COUNT));
        };
    return planner.planBelowFilter(
        request,
        isExpandable,
        rest -> {
          List<Scalar> conjuncts = new ArrayList<>();
          rest.conjuncts()
              .forEach(item -> conjuncts.addAll(Junction.getConjuncts(expand.apply(item))));
          PlanRequirements below = rest.withConjuncts(conjuncts);
          return OrderKey.getValues(rest.order()).stream().allMatch(isExpandable)
              ? planComputation(
                  project,
                  below.withOrder(OrderKey.mapValues(rest.order(), expand), rest.rowGoal()))
              : planComputation(project, below.withoutOrder()).withOrdered(false);
        });
  }

  /** Computes the slots of {@code project} that are required, or whose values are volatile. */
  private Plan planComputation(LogicalNode.Project project, PlanRequirements request) {
    List<Slot> computedSlots = new ArrayList<>();
    List<Scalar> values = new ArrayList<>();
    for (int i = 0; i < project.slots().size(); i++) {
      Scalar value = project.values().get(i);
      if (request.requiredSlots().get(project.slots().get(i).index())
          || Scalars.isVolatile(value)) {
        computedSlots.add(project.slots().get(i));
        values.add(value);
      }
    }
    Plan input = planner.planNode(project.input(), request.requiring(values));
    if (values.isEmpty()) {
      return input;
    }
    return input.extend(
        new Project(
            input.operator(), computedSlots, Scalars.mapAll(values, planner.compiler::compile)),
        1);
  }
}
