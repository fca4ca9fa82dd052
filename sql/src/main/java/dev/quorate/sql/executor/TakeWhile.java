package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Scalar;

/** Ends its input at the first row that fails a condition which no later row would satisfy. */
public record TakeWhile(Operator input, Scalar condition) implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new PipelineCursor(input.open(frame, context)) {
      private boolean hasEnded;

      @Override
      public boolean next() {
        hasEnded = hasEnded || !source.next() || !condition.test(frame, context);
        return !hasEnded;
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("Limit", input).withDetail("Run Condition", condition);
  }
}
