package dev.quorate.sql.planner;

/**
 * The settings of a plan that serves one execution, and so may use its values and the present data.
 *
 * @param maxHelperCount the most threads that one {@code Gather} may use besides its own
 * @param partitionCost the work, in microseconds, that is worth a partition of its own
 */
public record CustomPlanOptions(int maxHelperCount, double partitionCost) {}
