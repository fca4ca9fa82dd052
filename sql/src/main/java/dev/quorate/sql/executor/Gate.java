package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Scalar;

/** Runs its input only if a condition that does not depend on the input holds. */
public record Gate(Operator input, Scalar condition) implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return condition.test(frame, context) ? input.open(frame, context) : Cursor.EMPTY;
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("Result", input).withDetail("One-Time Filter", condition);
  }
}
