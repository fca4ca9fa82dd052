package dev.quorate.sql.planner;

import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/**
 * What the parent of a node needs from it.
 *
 * @param conjuncts simplified conditions that the node's rows must satisfy
 * @param requiredSlots the slots that are read later; it may include some of other nodes
 * @param order an order that would spare the parent a sort
 * @param rowGoal how many rows the parent is expected to read, if they are in that order
 * @param loopCount how many times the node is expected to run
 * @param varyingSlots the outer slots that change from one run to the next
 */
record PlanRequirements(
    List<Scalar> conjuncts,
    BitSet requiredSlots,
    List<OrderKey> order,
    double rowGoal,
    double loopCount,
    BitSet varyingSlots) {
  static final double ALL_ROWS = Double.POSITIVE_INFINITY;

  /** Returns a request for all rows of a node that runs once. */
  static PlanRequirements of(BitSet requiredSlots) {
    return new PlanRequirements(List.of(), requiredSlots, List.of(), ALL_ROWS, 1, new BitSet());
  }

  PlanRequirements withConjuncts(List<Scalar> newConjuncts) {
    return new PlanRequirements(
        newConjuncts, requiredSlots, order, rowGoal, loopCount, varyingSlots);
  }

  PlanRequirements withRequiredSlots(BitSet slots) {
    return new PlanRequirements(conjuncts, slots, order, rowGoal, loopCount, varyingSlots);
  }

  /** Returns a request that also requires the slots that {@code scalars} read. */
  PlanRequirements requiring(Collection<? extends Scalar> scalars) {
    return withRequiredSlots(SlotSets.unite(requiredSlots, Scalars.getSlots(scalars)));
  }

  PlanRequirements withOrder(List<OrderKey> newOrder, double newRowGoal) {
    return new PlanRequirements(
        conjuncts, requiredSlots, newOrder, newRowGoal, loopCount, varyingSlots);
  }

  PlanRequirements withoutOrder() {
    return withOrder(List.of(), ALL_ROWS);
  }

  PlanRequirements withLoops(double newLoopCount, BitSet newVaryingSlots) {
    return new PlanRequirements(
        conjuncts, requiredSlots, order, rowGoal, newLoopCount, newVaryingSlots);
  }

  /** Returns whether rows that are sorted by {@code actualOrder} are in the requested order. */
  boolean isSatisfiedBy(List<OrderKey> actualOrder) {
    return order.size() <= actualOrder.size() && order.equals(actualOrder.subList(0, order.size()));
  }
}
