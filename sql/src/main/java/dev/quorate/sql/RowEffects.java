package dev.quorate.sql;

/** Where a query may draw a sequence value or take an advisory lock for each of its rows. */
public enum RowEffects {
  NONE,
  /** Only in its select list, so that finding a row has no effect. */
  IN_OUTPUTS,
  ANYWHERE
}
