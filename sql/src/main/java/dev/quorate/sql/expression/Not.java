package dev.quorate.sql.expression;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Logical negation. */
public record Not(Scalar operand) implements Condition {
  @Override
  public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
    return operand.evaluate(frame, context) instanceof Boolean value ? !value : null;
  }

  @Override
  public List<Scalar> getChildren() {
    return List.of(operand);
  }

  @Override
  public Scalar withChildren(List<Scalar> children) {
    return new Not(children.getFirst());
  }

  @Override
  public boolean isLeakproofNode() {
    return true;
  }

  @Override
  public String toString() {
    return "(NOT " + operand + ")";
  }
}
