package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Runs set-returning functions in step for each input row, padding the shorter ones with nulls.
 *
 * @param ordinalitySlot the slot for the row number within each input row, or {@link Slot#NO_INDEX}
 * @param cachesByCallIndex for the calls whose rows are kept when the operator opens again
 * @param discardedValues evaluated for their side effects after the last result of each input row
 */
public record ProjectSet(
    Operator input,
    List<SetCall> calls,
    int[] slots,
    int ordinalitySlot,
    Map<Integer, FrameCache> cachesByCallIndex,
    List<Scalar> discardedValues)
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
          Arrays.setAll(iterators, i -> openCall(i, frame, context));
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
        if (!hasRow) {
          discardedValues.forEach(value -> value.evaluate(frame, context));
          iterators[0] = null;
        }
        return hasRow;
      }
    };
  }

  private Iterator<?> openCall(int callIndex, Object[] frame, QueryContext context) {
    SetCall call = calls.get(callIndex);
    FrameCache cache = cachesByCallIndex.get(callIndex);
    if (cache == null) {
      return call.openValues(frame, context);
    }
    SpillingRowList rows =
        (SpillingRowList)
            Objects.requireNonNull(
                cache.getValue(frame, context, () -> storeRows(call, frame, context)));
    SpillingRowList.Reader reader = rows.createReader();
    return LongStream.range(0, rows.getRowCount())
        .mapToObj(index -> reader.getRow(index)[0])
        .iterator();
  }

  private static SpillingRowList storeRows(SetCall call, Object[] frame, QueryContext context) {
    SpillingRowList rows =
        new SpillingRowList(
            RowLayout.ofTypes(List.of(call.getResultType())), context.getWorkspace());
    call.openValues(frame, context)
        .forEachRemaining(value -> {
          context.chargeWork(1);
          rows.add(new Object[] {value});
        });
    return rows;
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("ProjectSet", input).withDetail("Function Call", calls);
  }
}
