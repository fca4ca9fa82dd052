package dev.quorate.sql.expression;

import dev.quorate.sql.type.RecordValue;
import java.util.List;

/** {@code IS [NOT] NULL}. A row is null if all its fields are, and not null if none is. */
public record NullTest(Scalar operand, boolean isNegated) implements Condition {
  @Override
  public Object evaluate(Object[] frame, EvaluationContext context) {
    Object value = operand.evaluate(frame, context);
    if (!(value instanceof RecordValue row)) {
      return (value == null) != isNegated;
    }
    for (Object field : row.values()) {
      if ((field == null) == isNegated) {
        return false;
      }
    }
    return true;
  }

  @Override
  public List<Scalar> getChildren() {
    return List.of(operand);
  }

  @Override
  public Scalar withChildren(List<Scalar> children) {
    return new NullTest(children.getFirst(), isNegated);
  }

  @Override
  public boolean isLeakproofNode() {
    return true;
  }

  @Override
  public String toString() {
    return "(" + operand + (isNegated ? " IS NOT NULL)" : " IS NULL)");
  }
}
