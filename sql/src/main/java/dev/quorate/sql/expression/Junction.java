package dev.quorate.sql.expression;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** AND or OR of two or more conditions, in three-valued logic. */
public record Junction(boolean isAnd, List<Scalar> operands) implements Condition {
  public static Scalar and(List<Scalar> operands) {
    return create(true, operands);
  }

  public static Scalar or(List<Scalar> operands) {
    return create(false, operands);
  }

  /** Returns the junction of any number of {@code operands}. */
  public static Scalar create(boolean isAnd, List<Scalar> operands) {
    return switch (operands.size()) {
      case 0 -> isAnd ? Constant.TRUE : Constant.FALSE;
      case 1 -> operands.getFirst();
      default -> new Junction(isAnd, List.copyOf(operands));
    };
  }

  /** Returns the conditions whose AND is the flattened {@code condition}. */
  public static List<Scalar> getConjuncts(Scalar condition) {
    if (condition instanceof Junction junction && junction.isAnd) {
      return junction.operands;
    }
    return condition.equals(Constant.TRUE) ? List.of() : List.of(condition);
  }

  @Override
  public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
    boolean hasNull = false;
    for (int i = 0; i < operands.size(); i++) {
      Object value = operands.get(i).evaluate(frame, context);
      if (value == null) {
        hasNull = true;
      } else if ((Boolean) value != isAnd) {
        return value;
      }
    }
    return hasNull ? null : isAnd;
  }

  @Override
  public boolean test(Object[] frame, EvaluationContext context) {
    for (int i = 0; i < operands.size(); i++) {
      if (operands.get(i).test(frame, context) != isAnd) {
        return !isAnd;
      }
    }
    return isAnd;
  }

  @Override
  public List<Scalar> getChildren() {
    return operands;
  }

  @Override
  public Scalar withChildren(List<Scalar> children) {
    return create(isAnd, children);
  }

  @Override
  public boolean isLeakproofNode() {
    return true;
  }

  @Override
  public String toString() {
    return "(" + Scalars.join(operands, isAnd ? " AND " : " OR ") + ")";
  }
}
