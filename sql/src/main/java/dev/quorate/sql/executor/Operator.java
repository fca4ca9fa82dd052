package dev.quorate.sql.executor;

/** A node of a physical plan. */
public interface Operator {
  /** Starts an execution. Slots that the operator reads but does not produce are already set. */
  Cursor open(Object[] frame, QueryContext context);

  OperatorDescription describe();
}
