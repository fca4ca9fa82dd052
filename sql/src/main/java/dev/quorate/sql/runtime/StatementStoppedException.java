package dev.quorate.sql.runtime;

/** Ends a statement whose remaining rows are not needed. A query that it ends has succeeded. */
public final class StatementStoppedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StatementStoppedException() {
    super(null, null, false, false);
  }
}
