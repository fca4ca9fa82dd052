package dev.quorate.transaction;

/**
 * A transaction on a replica cannot perform an operation, so its session must route the statement
 * elsewhere. It is not an SQL error: no exception handler may catch it. It records no stack trace.
 */
public final class NeedsCoordinatorException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NeedsCoordinatorException() {
    super("the statement must run on the coordinator", null, false, false);
  }
}
