/**
 * Turns logical plans into physical ones.
 *
 * <p>Planning is top-down: a node receives a {@link dev.quorate.sql.planner.PlanRequirements} with
 * the conditions to apply, the slots to produce and a useful order, and passes on what it can.
 * Joins are ordered greedily by cost. A generic plan is shared by all parameter values and outlives
 * changes to the data, so its estimates use only table sizes and index definitions. A custom plan
 * serves one execution: it also measures index ranges, and may run in parallel. In both, an
 * equality join is never quadratic, however wrong an estimate is.
 */
package dev.quorate.sql.planner;
