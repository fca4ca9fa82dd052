package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Scalar;

/** Passes on the rows that satisfy a condition. */
public record Filter(Operator input, Scalar condition) implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new PipelineCursor(input.open(frame, context)) {
      @Override
      public boolean next() {
        while (source.next()) {
          if (condition.test(frame, context)) {
            return true;
          }
        }
        return false;
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("Filter", input).withDetail("Filter", condition);
  }
}
