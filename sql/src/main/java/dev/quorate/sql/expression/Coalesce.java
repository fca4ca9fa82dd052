package dev.quorate.sql.expression;

import dev.quorate.sql.type.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The first operand that is not null. Later operands are not evaluated. */
public record Coalesce(DataType type, List<Scalar> operands) implements Scalar {
  @Override
  public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
    for (int i = 0; i < operands.size(); i++) {
      Object value = operands.get(i).evaluate(frame, context);
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  @Override
  public List<Scalar> getChildren() {
    return operands;
  }

  @Override
  public Scalar withChildren(List<Scalar> children) {
    return new Coalesce(type, List.copyOf(children));
  }

  @Override
  public boolean isLeakproofNode() {
    return true;
  }

  @Override
  public String toString() {
    return "COALESCE(" + Scalars.join(operands, ", ") + ")";
  }
}
