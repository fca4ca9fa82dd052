package dev.quorate.sql.planner;

import dev.quorate.sql.executor.Operator;

/**
 * An operator with the estimates for one run of it. Costs are in microseconds.
 *
 * @param isOrdered whether the rows are in the order of the request
 * @param isSingleRow whether there is certain to be at most one row
 */
record Plan(
    Operator operator,
    double rowCount,
    double startupCost,
    double totalCost,
    boolean isOrdered,
    boolean isSingleRow) {
  /** Returns the plan of an operator that turns each row of this one into about {@code fanOut}. */
  Plan extend(Operator parent, double fanOut) {
    return new Plan(
        parent,
        rowCount * fanOut,
        startupCost,
        totalCost + rowCount * Math.max(fanOut, 1) * Costs.EXPRESSION,
        isOrdered,
        isSingleRow && fanOut <= 1);
  }

  Plan withOrdered(boolean newIsOrdered) {
    return new Plan(operator, rowCount, startupCost, totalCost, newIsOrdered, isSingleRow);
  }

  boolean satisfiesOrder(PlanRequirements request) {
    return isOrdered || isSingleRow || request.order().isEmpty();
  }

  /** Returns the cost of the rows that the parent reads, with the sort that it may need. */
  double getCost(PlanRequirements request) {
    return satisfiesOrder(request)
        ? Costs.interpolate(startupCost, totalCost, rowCount, request.rowGoal())
        : totalCost + Costs.estimateSort(rowCount, request.rowGoal());
  }
}
