package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A full outer hash join. {@code input} appends the {@link UnmatchedRows} to a left join whose
 * inner side is a {@link Probe}, so the left join can run under a {@link Gather} like any other.
 *
 * @param bitmapSlot holds one bit for each row of {@code inner}, which all partitions share
 */
public record FullJoin(Operator input, HashLookup inner, int bitmapSlot) implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    frame[bitmapSlot] =
        new AtomicLongArray(Math.ceilDiv(inner.getIndex(frame, context).getRowCount(), Long.SIZE));
    return input.open(frame, context);
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("Hash Full Join", input);
  }

  private static boolean isMatched(AtomicLongArray bitmap, int rowNumber) {
    return (bitmap.get(rowNumber / Long.SIZE) & (1L << rowNumber)) != 0;
  }

  /** Produces and marks the matches in {@code inner} that also satisfy {@code condition}. */
  public record Probe(HashLookup inner, Scalar condition, int bitmapSlot) implements Operator {
    @Override
    public Cursor open(Object[] frame, QueryContext context) {
      AtomicLongArray bitmap = (AtomicLongArray) frame[bitmapSlot];
      HashLookup.Matches matches =
          inner.new Matches(inner.getIndex(frame, context), frame, context);
      return () -> {
        while (matches.next()) {
          if (condition.test(frame, context)) {
            int rowNumber = matches.getRowNumber();
            if (!isMatched(bitmap, rowNumber)) {
              bitmap.accumulateAndGet(
                  rowNumber / Long.SIZE, 1L << rowNumber, (word, bit) -> word | bit);
            }
            return true;
          }
        }
        return false;
      };
    }

    @Override
    public OperatorDescription describe() {
      return inner.describe().withDetail("Join Filter", Junction.getConjuncts(condition));
    }
  }

  /**
   * Produces the rows of {@code inner} that no probe has marked, with nulls in {@code outerSlots}.
   */
  public record UnmatchedRows(HashLookup inner, int[] outerSlots, int bitmapSlot)
      implements Operator {
    @Override
    public Cursor open(Object[] frame, QueryContext context) {
      AtomicLongArray bitmap = (AtomicLongArray) frame[bitmapSlot];
      RowIndex index = inner.getIndex(frame, context);
      return new Cursor() {
        private int nextRowNumber;

        @Override
        public boolean next() {
          while (nextRowNumber < index.getRowCount()) {
            int rowNumber = nextRowNumber++;
            if (!isMatched(bitmap, rowNumber)) {
              context.chargeWork(1);
              Slot.clearAll(outerSlots, frame);
              inner.getLayout().restoreRow(index.getRow(rowNumber), frame);
              return true;
            }
          }
          return false;
        }
      };
    }

    @Override
    public OperatorDescription describe() {
      return OperatorDescription.of("Unmatched Rows");
    }
  }
}
