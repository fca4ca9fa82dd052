package dev.quorate.sql.executor;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the calls over one window, holding one partition at a time.
 *
 * @param layout the slots of {@code order}, and then all others that are read later
 * @param order the partition keys and then the ordering keys; the input is sorted by them
 */
public record WindowAggregate(
    Operator input,
    RowLayout layout,
    RowOrder partitionKeys,
    RowOrder order,
    List<WindowCall> calls,
    int[] resultSlots)
    implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new PipelineCursor(input.open(frame, context)) {
      private final WindowEvaluator[] evaluators = new WindowEvaluator[resultSlots.length];
      private @Nullable WindowPartition partition;

      // The input row that no partition has taken yet.
      private Object @Nullable [] nextRow = source.next() ? layout.captureRow(frame) : null;

      @Override
      public boolean next() {
        while (partition == null || !partition.advanceRow()) {
          if (nextRow == null) {
            return false;
          }
          partition = startPartition(nextRow);
        }
        context.chargeWork(1);
        for (int i = 0; i < resultSlots.length; i++) {
          if (evaluators[i].isAggregate()) {
            evaluators[i].startAggregate();
          } else {
            frame[resultSlots[i]] = evaluators[i].evaluateFunction();
          }
        }
        finishAggregates();
        layout.restoreRow(partition.row, frame);
        return true;
      }

      // The aggregates advance together, so volatile arguments run in PostgreSQL's order.
      private void finishAggregates() {
        boolean hasAdded;
        do {
          hasAdded = false;
          for (WindowEvaluator evaluator : evaluators) {
            hasAdded |= evaluator.tryAddRow();
          }
        } while (hasAdded);
        for (int i = 0; i < resultSlots.length; i++) {
          if (evaluators[i].isAggregate()) {
            frame[resultSlots[i]] = evaluators[i].finishAggregate();
          }
        }
      }

      private WindowPartition startPartition(Object[] firstRow) {
        closePartition();
        SpillingRowList rows = new SpillingRowList(layout, context.getWorkspace());
        WindowPartition result = new WindowPartition(rows, order, () -> takeRow(firstRow));
        Arrays.setAll(
            evaluators, i -> new WindowEvaluator(calls.get(i), result, layout, frame, context));
        return result;
      }

      private Object @Nullable [] takeRow(Object[] firstRow) {
        Object[] row = nextRow;
        if (row == null || partitionKeys.compare(firstRow, row) != 0) {
          return null;
        }
        // Output rows overwrote slots that a join in the input may still be reading.
        layout.restoreRow(row, frame);
        nextRow = source.next() ? layout.captureRow(frame) : null;
        return row;
      }

      private void closePartition() {
        if (partition != null) {
          partition.rows.close();
        }
      }

      @Override
      public void close() {
        closePartition();
        super.close();
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("WindowAgg", input);
  }
}
