package dev.quorate.sql.planner;

import dev.quorate.sql.executor.FrameCache;
import dev.quorate.sql.executor.Gate;
import dev.quorate.sql.executor.GatedValue;
import dev.quorate.sql.expression.ArrayCompare;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.NullTest;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Plans a {@link LogicalNode.Barrier}. Only conditions and sort keys that cannot fail on a hidden
 * row, and have no side effect, reach its input. See journal/security-barriers.md.
 */
final class BarrierPlanner {
  private final Planner planner;
  private final LogicalNode input;
  private final BitSet inputSlots;

  /** The slots whose values can fail. A pushed condition would compute them for hidden rows too. */
  private final BitSet leakySlots = new BitSet();

  BarrierPlanner(Planner planner, LogicalNode.Barrier barrier) {
    this.planner = planner;
    input = barrier.input();
    inputSlots = input.getProducedSlots();
    findLeakySlots(input);
  }

  Plan plan(PlanRequirements request) {
    List<Scalar> pushed = new ArrayList<>();
    List<Scalar> retained = new ArrayList<>();
    List<Scalar> gates = new ArrayList<>();
    for (Scalar conjunct : request.conjuncts()) {
      if (!tryPush(conjunct, pushed, gates)) {
        retained.add(conjunct);
        ImpliedBounds.deriveBounds(conjunct).forEach(bound -> tryPush(bound, pushed, gates));
      }
    }

    PlanRequirements inputRequest = request.withConjuncts(pushed).requiring(retained);
    Plan plan =
        OrderKey.getValues(request.order()).stream().allMatch(this::isLeakproof)
            ? planner.planNode(input, inputRequest)
            : planner.planNode(input, inputRequest.withoutOrder()).withOrdered(false);
    if (!gates.isEmpty()) {
      plan = plan.extend(new Gate(plan.operator(), planner.compiler.compileConjuncts(gates)), 1);
    }
    return planner.addFilter(plan, retained);
  }

  /** Adds {@code conjunct} to {@code pushed} unless it could reveal a hidden row. */
  private boolean tryPush(Scalar conjunct, List<Scalar> pushed, List<Scalar> gates) {
    if (isLeakproof(conjunct)) {
      return pushed.add(conjunct);
    }
    return comparesWithOuterValue(conjunct)
        && pushed.add(
            Scalars.mapChildren(
                conjunct, operand -> isLeakproof(operand) ? operand : addGate(operand, gates)));
  }

  /** Adds the evaluation of {@code operand} to {@code gates}, and returns what stands for it. */
  private Scalar addGate(Scalar operand, List<Scalar> gates) {
    if (Scalars.isImmutable(operand) && !Subquery.isPartOf(operand)) {
      gates.add(createEvaluation(operand));
      return operand;
    }
    // A second evaluation could be observed, as by a notice, or could fail unlike the first.
    FrameCache cache = planner.slots.allocateCache(Scalars.getSlots(operand));
    gates.add(createEvaluation(new GatedValue(operand, cache, true)));
    return new GatedValue(operand, cache, false);
  }

  private boolean isLeakproof(Scalar value) {
    return Scalars.isLeakproof(value) && !Scalars.getSlots(value).intersects(leakySlots);
  }

  /** Returns whether only an operand that is the same for all rows can fail, as in id = $1 + 1. */
  private boolean comparesWithOuterValue(Scalar conjunct) {
    return (conjunct instanceof Compare || conjunct instanceof ArrayCompare)
        && conjunct.isLeakproofNode()
        && conjunct.getChildren().stream()
            .allMatch(operand ->
                isLeakproof(operand) || IndexMatch.isKnownBeforeScan(operand, inputSlots));
  }

  /**
   * Returns a true condition that evaluates {@code value}. Its error then precedes the scan, and
   * does not show whether a hidden row has passed the other conditions.
   */
  private static Scalar createEvaluation(Scalar value) {
    return Junction.or(List.of(new NullTest(value, false), Constant.TRUE));
  }

  private void findLeakySlots(LogicalNode node) {
    node.getInputs().forEach(this::findLeakySlots);
    if (node instanceof LogicalNode.Project project) {
      markLeakySlots(project.slots(), project.values());
    } else if (node instanceof LogicalNode.CommonTableScan scan && scan.table().isInlined()) {
      findLeakySlots(scan.table().getBody());
      markLeakySlots(scan.slots(), scan.table().getColumns());
    }
  }

  private void markLeakySlots(List<Slot> slots, List<? extends Scalar> values) {
    for (int index = 0; index < slots.size(); index++) {
      if (!isLeakproof(values.get(index))) {
        leakySlots.set(slots.get(index).index());
      }
    }
  }
}
