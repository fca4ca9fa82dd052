package dev.quorate.sql.expression;

import dev.quorate.sql.type.DataType;
import org.jspecify.annotations.Nullable;

/** A statement parameter; {@code index} is 0 for {@code $1}. */
public record Parameter(DataType type, int index) implements Scalar {
  @Override
  public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
    return context.getParameters()[index];
  }

  @Override
  public boolean isLeakproofNode() {
    return true;
  }

  @Override
  public String toString() {
    return "$" + (index + 1);
  }
}
