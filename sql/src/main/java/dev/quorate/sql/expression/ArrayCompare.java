package dev.quorate.sql.expression;

import dev.quorate.sql.function.Comparison;
import dev.quorate.sql.function.Implementation;
import dev.quorate.sql.function.Volatility;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Values;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code operand operator ANY|ALL (array)}, and {@code IN} with a list.
 *
 * @param comparison what {@code operator} is, if it is a comparison
 * @param isSorted whether the elements ascend with nulls last, which only a {@linkplain
 *     #isMembershipTest membership test} uses
 */
public record ArrayCompare(
    Routine operator,
    @Nullable Comparison comparison,
    boolean isAll,
    Scalar operand,
    Scalar array,
    boolean isSorted)
    implements Condition {
  /** Returns whether this is {@code = ANY} or {@code <> ALL}. */
  public boolean isMembershipTest() {
    return comparison == (isAll ? Comparison.NOT_EQUAL : Comparison.EQUAL);
  }

  public DataType getOperandType() {
    return operator.parameterTypes().getFirst();
  }

  @Override
  public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
    Object value = operand.evaluate(frame, context);
    if (!(array.evaluate(frame, context) instanceof ArrayValue values)) {
      return null;
    }
    if (values.isEmpty()) {
      return isAll;
    }
    if (value == null) {
      return null;
    }
    return isSorted
        ? searchElements(value, values.elements())
        : scanElements(value, values.elements(), context);
  }

  private @Nullable Boolean searchElements(Object value, Object[] elements) {
    DataType type = getOperandType();
    if (Arrays.binarySearch(elements, value, (a, b) -> Values.compareNullsLast(type, a, b)) >= 0) {
      return !isAll;
    }
    return elements[elements.length - 1] == null ? null : isAll;
  }

  private @Nullable Boolean scanElements(
      Object value, Object[] elements, EvaluationContext context) {
    context.chargeWork(elements.length >> 6);
    Implementation.Binary body = (Implementation.Binary) operator.implementation();
    boolean hasNull = false;
    for (Object element : elements) {
      Object result = element == null ? null : body.call(context, value, element);
      if (result == null) {
        hasNull = true;
      } else if ((Boolean) result != isAll) {
        return !isAll;
      }
    }
    return hasNull ? null : isAll;
  }

  @Override
  public List<Scalar> getChildren() {
    return List.of(operand, array);
  }

  @Override
  public Scalar withChildren(List<Scalar> children) {
    return new ArrayCompare(
        operator, comparison, isAll, children.get(0), children.get(1), isSorted);
  }

  @Override
  public Volatility getOwnVolatility() {
    return operator.volatility();
  }

  @Override
  public boolean isLeakproofNode() {
    return comparison != null && Compare.isLeakproofFor(getOperandType());
  }

  @Override
  public String toString() {
    return "(" + operand + " " + operator.name() + (isAll ? " ALL (" : " ANY (") + array + "))";
  }
}
