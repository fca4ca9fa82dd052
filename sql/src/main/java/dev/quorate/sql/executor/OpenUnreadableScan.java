package dev.quorate.sql.executor;

/**
 * Fails a statement with the error of {@code scan}, which is part of {@code input}. As in
 * PostgreSQL, the error must not depend on whether the execution reaches the scan.
 */
public record OpenUnreadableScan(ComputedScan scan, Operator input) implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return scan.open(frame, context);
  }

  @Override
  public OperatorDescription describe() {
    return input.describe();
  }
}
