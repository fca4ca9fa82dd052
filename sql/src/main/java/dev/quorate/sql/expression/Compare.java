package dev.quorate.sql.expression;

import dev.quorate.sql.function.Comparison;
import dev.quorate.sql.type.DataType;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A comparison in the order of {@code operandType}, which is also the order of index keys. */
public record Compare(Comparison comparison, DataType operandType, Scalar left, Scalar right)
    implements Condition {
  @Override
  public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
    Object leftValue = left.evaluate(frame, context);
    Object rightValue = PendingOperands.evaluateRight(leftValue, right, frame, context);
    if (leftValue == null || rightValue == null) {
      return null;
    }
    return comparison.test(operandType.compare(leftValue, rightValue));
  }

  /** Comparing records fails at the first pair of fields that has no order, if it gets that far. */
  static boolean isLeakproofFor(DataType type) {
    return !type.contains(DataType::isRow);
  }

  /** Returns the equivalent comparison with its operands swapped. */
  public Compare commute() {
    return new Compare(comparison.commute(), operandType, /* left= */ right, /* right= */ left);
  }

  @Override
  public List<Scalar> getChildren() {
    return List.of(left, right);
  }

  @Override
  public Scalar withChildren(List<Scalar> children) {
    return new Compare(comparison, operandType, children.get(0), children.get(1));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Compare compare
        && comparison == compare.comparison
        && operandType.getRepresentation() == compare.operandType.getRepresentation()
        && left.equals(compare.left)
        && right.equals(compare.right);
  }

  @Override
  public int hashCode() {
    return Objects.hash(comparison.ordinal(), left, right);
  }

  @Override
  public boolean isLeakproofNode() {
    return isLeakproofFor(operandType);
  }

  @Override
  public String toString() {
    return "(" + left + " " + comparison.getSymbol() + " " + right + ")";
  }
}
