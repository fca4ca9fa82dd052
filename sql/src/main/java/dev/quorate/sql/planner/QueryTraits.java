package dev.quorate.sql.planner;

import java.util.List;

/**
 * What decides how a query runs when its rows are fetched in parts.
 *
 * @param isImmutable whether its expressions depend only on rows and parameters
 * @param isSingleRow whether it returns at most one row
 * @param lockedTableOids the tables of its locking clauses
 */
public record QueryTraits(
    boolean isImmutable, boolean isSingleRow, List<Integer> lockedTableOids) {}
