package dev.quorate.sql.function;

import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Jsonb;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Texts;
import dev.quorate.transaction.StatementMemory;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Charges a scalar function for the size of its arguments and result, so that a statement over a
 * few large values leaves the event loop, and notices a cancel request, as one over many rows does.
 * It also enforces the length limit, so that nested calls cannot keep doubling a value.
 */
final class WorkAccounting {
  private static final int CHARACTERS_PER_UNIT = 512;
  private static final int ELEMENTS_PER_UNIT = 128;
  private static final int DIGITS_PER_UNIT = 64;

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
                Object result = unary.call(context, argument);
                consumeArgument(argument, result);
                return chargeResult(context, result);
              };
      case Implementation.Binary binary ->
          (Implementation.Binary)
              (context, left, right) -> {
                chargeSize(context, left);
                chargeSize(context, right);
                Object result = binary.call(context, left, right);
                consumeArgument(left, result);
                consumeArgument(right, result);
                return chargeResult(context, result);
              };
      case Implementation.Nary nary ->
          (Implementation.Nary)
              (context, arguments) -> {
                long totalUnits = 0;
                for (Object argument : arguments) {
                  totalUnits += countUnits(argument);
                }
                // One large value may be passed many times, and each copy is then converted.
                Texts.checkLength(totalUnits * CHARACTERS_PER_UNIT / 2);
                chargeUnits(context, (int) totalUnits);
                Object result = nary.call(context, arguments);
                for (Object argument : arguments) {
                  consumeArgument(argument, result);
                }
                return chargeResult(context, result);
              };
      default -> implementation;
    };
  }

  /** Charges for {@code value}, or throws 54000 if it is too long. */
  static void chargeSize(FunctionContext context, @Nullable Object value) {
    chargeUnits(context, countUnits(value));
  }

  /** As {@link #chargeSize}, for a {@code value} that has just been created; returns it. */
  static @Nullable Object chargeResult(FunctionContext context, @Nullable Object value) {
    int units = countUnits(value);
    chargeUnits(context, units);
    StatementMemory.countResult(value, (long) units * CHARACTERS_PER_UNIT);
    return value;
  }

  /** The units of a container omit its content, for which {@code argument} then still stands. */
  private static void consumeArgument(@Nullable Object argument, @Nullable Object result) {
    long sizeBytes = (long) countUnits(argument) * CHARACTERS_PER_UNIT;
    if (StatementMemory.consumeResult(argument, sizeBytes)
        && (result instanceof ArrayValue
            || result instanceof RecordValue
            || result instanceof Jsonb)) {
      StatementMemory.countNewValue(sizeBytes);
    }
  }

  private static void chargeUnits(FunctionContext context, int units) {
    if (units > 0) {
      context.chargeWork(units);
    }
  }

  private static int countUnits(@Nullable Object value) {
    return switch (value) {
      case String text -> Texts.checkLength(text.length()) / CHARACTERS_PER_UNIT;
      case BigDecimal number -> number.precision() / DIGITS_PER_UNIT;
      case byte[] bytes -> Texts.checkLength(bytes.length) / CHARACTERS_PER_UNIT;
      case ArrayValue array -> array.elements().length / ELEMENTS_PER_UNIT;
      case Jsonb json -> json.getChildren().size() / ELEMENTS_PER_UNIT;
      case null, default -> 0;
    };
  }
}
