package dev.quorate.sql.executor;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import org.jspecify.annotations.Nullable;

/**
 * LIMIT and OFFSET.
 *
 * @param ties for {@code WITH TIES}, the order in which rows tie with the last one
 * @param rowLimitSlot see {@link Sort}
 */
public record Limit(
    Operator input,
    @Nullable Scalar count,
    @Nullable Scalar offset,
    @Nullable RowOrder ties,
    int rowLimitSlot)
    implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    long skipCount = evaluateBound(offset, 0, frame, context);
    long rowCount = evaluateBound(count, Long.MAX_VALUE, frame, context);
    if (skipCount < 0) {
      throw new SqlException(
          SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET must not be negative");
    }
    if (rowCount < 0) {
      throw new SqlException(
          SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative");
    }
    if (rowCount == 0) {
      return Cursor.EMPTY;
    }
    long endPosition =
        rowCount > Long.MAX_VALUE - skipCount ? Long.MAX_VALUE : skipCount + rowCount;
    if (rowLimitSlot != Slot.NO_INDEX) {
      frame[rowLimitSlot] = endPosition;
    }
    return new PipelineCursor(input.open(frame, context)) {
      private long position;
      private Object[] lastKey = {};

      @Override
      public boolean next() {
        if (position == endPosition) {
          return ties != null && source.next() && ties.isCurrentKey(lastKey, frame);
        }
        do {
          if (!source.next()) {
            return false;
          }
        } while (++position <= skipCount);
        if (ties != null && position == endPosition) {
          lastKey = ties.captureKey(frame);
        }
        return true;
      }
    };
  }

  private static long evaluateBound(
      @Nullable Scalar bound, long defaultValue, Object[] frame, QueryContext context) {
    return bound != null && bound.evaluate(frame, context) instanceof Long value
        ? value
        : defaultValue;
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("Limit", input);
  }
}
