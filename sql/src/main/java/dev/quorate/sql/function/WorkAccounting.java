package dev.quorate.sql.function;

import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Jsonb;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Charges a scalar function for the size of its arguments and result, so that a statement over a
 * few large values leaves the event loop, and notices a cancel request, as one over many rows does.
 */
final class WorkAccounting {
  private static final int CHARACTERS_PER_UNIT = 512;
  private static final int ELEMENTS_PER_UNIT = 32;

  private WorkAccounting() {}

  /** Returns {@code implementation}, with accounting unless its types are all of fixed length. */
  static Implementation addAccounting(
      Implementation implementation, List<DataType> parameterTypes, DataType resultType) {
    if (resultType.getLength() > 0
        && parameterTypes.stream().allMatch(type -> type.getLength() > 0)) {
      return implementation;
    }
    return switch (implementation) {
      case Implementation.Unary unary ->
          (Implementation.Unary)
              (context, argument) -> {
                chargeSize(context, argument);
                return chargeSize(context, unary.call(context, argument));
              };
      case Implementation.Binary binary ->
          (Implementation.Binary)
              (context, left, right) -> {
                chargeSize(context, left);
                chargeSize(context, right);
                return chargeSize(context, binary.call(context, left, right));
              };
      case Implementation.Nary nary ->
          (Implementation.Nary)
              (context, arguments) -> {
                for (Object argument : arguments) {
                  chargeSize(context, argument);
                }
                return chargeSize(context, nary.call(context, arguments));
              };
      default -> implementation;
    };
  }

  /** Returns {@code value} after charging for it. */
  static @Nullable Object chargeSize(FunctionContext context, @Nullable Object value) {
    int units = 0;
    if (value instanceof String text) {
      units = text.length() / CHARACTERS_PER_UNIT;
    } else if (value instanceof BigDecimal number) {
      units = number.precision() / ELEMENTS_PER_UNIT / 2;
    } else if (value instanceof byte[] bytes) {
      units = bytes.length / CHARACTERS_PER_UNIT;
    } else if (value instanceof ArrayValue array) {
      units = array.elements().length / ELEMENTS_PER_UNIT;
    } else if (value instanceof Jsonb json) {
      units = json.getChildren().size() / ELEMENTS_PER_UNIT;
    }
    if (units > 0) {
      context.chargeWork(units);
    }
    return value;
  }
}
