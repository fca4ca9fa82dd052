package dev.quorate.sql.function;

/** Where a cast is applied, from the most restrictive to the most permissive. */
public enum CastContext {
  /** To match a function's parameter or a common type. */
  IMPLICIT,
  /** To store a value in a column. */
  ASSIGNMENT,
  /** By CAST or {@code ::}. */
  EXPLICIT
}
