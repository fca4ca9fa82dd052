package dev.quorate.sql.expression;

import dev.quorate.sql.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cast that changes the type but not the value. The planner removes it. */
public record Relabel(DataType type, Scalar operand) implements Scalar {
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
    return new Relabel(type, children.getFirst());
  }

  @Override
  public boolean isLeakproofNode() {
    return true;
  }

  @Override
  public String toString() {
    return operand.toString();
  }
}
