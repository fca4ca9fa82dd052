package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A full outer hash join. {@code condition} is what the keys of {@code inner} leave to check. */
public record FullJoin(Operator outer, int[] outerSlots, HashLookup inner, Scalar condition)
    implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    RowIndex index = inner.getIndex(frame, context);
    return new PipelineCursor(outer.open(frame, context)) {
      private final BitSet matchedRows = new BitSet();
      private HashLookup.@Nullable Matches matches;
      private boolean isOuterExhausted;
      private int lastUnmatchedRow = -1;

      @Override
      public boolean next() {
        if (findMatch()) {
          return true;
        }
        if (!isOuterExhausted && source.next()) {
          matches = inner.new Matches(index, frame, context);
          if (!findMatch()) {
            inner.getLayout().clearSlots(frame);
          }
          return true;
        }
        isOuterExhausted = true;
        lastUnmatchedRow = matchedRows.nextClearBit(lastUnmatchedRow + 1);
        if (lastUnmatchedRow >= index.getRowCount()) {
          return false;
        }
        context.chargeWork(1);
        Slot.clearAll(outerSlots, frame);
        inner.getLayout().restoreRow(index.getRow(lastUnmatchedRow), frame);
        return true;
      }

      private boolean findMatch() {
        while (matches != null && matches.next()) {
          if (condition.test(frame, context)) {
            matchedRows.set(matches.getRowNumber());
            return true;
          }
        }
        matches = null;
        return false;
      }
    };
  }

  @Override
  public Description describe() {
    return Description.of("Hash Full Join", outer, inner)
        .withDetail("Join Filter", Junction.getConjuncts(condition));
  }
}
