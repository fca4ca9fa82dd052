package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Scalar;
import java.util.Objects;

/** Repeats each row {@code count} times, for INTERSECT ALL and EXCEPT ALL. */
public record Repeat(Operator input, Scalar count) implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new PipelineCursor(input.open(frame, context)) {
      private long remainingCount;

      @Override
      public boolean next() {
        while (remainingCount <= 0) {
          if (!source.next()) {
            return false;
          }
          remainingCount = (Long) Objects.requireNonNull(count.evaluate(frame, context));
        }
        context.chargeWork(1);
        remainingCount--;
        return true;
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("Repeat", input).withDetail("Count", count);
  }
}
