package dev.quorate.sql.expression;

import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the planner treat {@code operand} as volatile, so that it stays where it was placed. */
public record VolatileValue(Scalar operand) implements Scalar {
  @Override
  public DataType type() {
    return operand.type();
  }

  @Override
  public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
    return operand.evaluate(frame, context);
  }

  @Override
  public List<Scalar> getChildren() {
    return List.of(operand);
  }

  @Override
  public Scalar withChildren(List<Scalar> children) {
    return new VolatileValue(children.getFirst());
  }

  @Override
  public Volatility getOwnVolatility() {
    return Volatility.VOLATILE;
  }

  @Override
  public String toString() {
    return operand.toString();
  }
}
