package dev.quorate.sql.expression;

import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.Jsonb;
import dev.quorate.sql.type.RecordValue;
import org.jspecify.annotations.Nullable;

/**
 * An operand stays live while the next one is computed, which may recurse through a routine. This
 * shows it to {@link RoutineMemory} for that time.
 */
final class PendingOperands {
  static final int MIN_LARGE_LENGTH = 8 << 10;

  private PendingOperands() {}

  /** Returns whether {@code value} may be large, and {@code next} may call a routine. */
  private static boolean needsCounting(@Nullable Object value, Scalar next) {
    return !Scalars.isExistingValue(next)
        && (value instanceof ArrayValue
            || value instanceof RecordValue
            || value instanceof Jsonb
            || (value instanceof String text && text.length() >= MIN_LARGE_LENGTH)
            || (value instanceof byte[] bytes && bytes.length >= MIN_LARGE_LENGTH));
  }

  /** Evaluates {@code next}, and counts the elements of {@code operands} meanwhile. */
  static @Nullable Object evaluateNext(
      Object[] operands, Scalar next, Object[] frame, EvaluationContext context) {
    try (var _ = RoutineMemory.openForOperands(operands)) {
      return next.evaluate(frame, context);
    }
  }

  /** Evaluates {@code right}, and counts {@code leftValue} meanwhile if it may be large. */
  static @Nullable Object evaluateRight(
      @Nullable Object leftValue, Scalar right, Object[] frame, EvaluationContext context) {
    return needsCounting(leftValue, right)
        ? evaluateNext(new Object[] {leftValue}, right, frame, context)
        : right.evaluate(frame, context);
  }
}
