package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Slot;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Runs set-returning functions in step for each input row, padding the shorter ones with nulls.
 *
 * @param ordinalitySlot the slot for the row number within each input row, or {@link Slot#NO_INDEX}
 */
public record ProjectSet(Operator input, List<SetCall> calls, int[] slots, int ordinalitySlot)
    implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new PipelineCursor(input.open(frame, context)) {
      private final Iterator<?>[] iterators = new Iterator<?>[slots.length];
      private long ordinal;

      @Override
      public boolean next() {
        while (iterators[0] == null || !advanceIterators()) {
          if (!source.next()) {
            return false;
          }
          Arrays.setAll(iterators, i -> calls.get(i).openValues(frame, context));
          ordinal = 0;
        }
        context.chargeWork(1);
        if (ordinalitySlot != Slot.NO_INDEX) {
          frame[ordinalitySlot] = ++ordinal;
        }
        return true;
      }

      private boolean advanceIterators() {
        boolean hasRow = false;
        for (int i = 0; i < slots.length; i++) {
          boolean hasValue = iterators[i].hasNext();
          frame[slots[i]] = hasValue ? iterators[i].next() : null;
          hasRow |= hasValue;
        }
        return hasRow;
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("ProjectSet", input).withDetail("Function Call", calls);
  }
}
