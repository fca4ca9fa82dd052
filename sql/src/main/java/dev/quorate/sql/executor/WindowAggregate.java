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

      // The first row of the next partition.
      private Object @Nullable [] nextRow = source.next() ? layout.captureRow(frame) : null;

      @Override
      public boolean next() {
        while (partition == null || !partition.advanceRow()) {
          if (nextRow == null) {
            return false;
          }
          partition = readPartition(nextRow);
        }
        context.getTransaction().countWork(1);
        layout.restoreRow(partition.row, frame);
        for (int i = 0; i < resultSlots.length; i++) {
          frame[resultSlots[i]] = evaluators[i].evaluateRow();
        }
        return true;
      }

      private WindowPartition readPartition(Object[] firstRow) {
        closePartition();
        RowStore rows = new RowStore(layout, context.getWorkspace());
        rows.add(firstRow);
        nextRow = null;
        // Output rows overwrote slots that a join in the input may still be reading.
        layout.restoreRow(firstRow, frame);
        while (nextRow == null && source.next()) {
          Object[] row = layout.captureRow(frame);
          if (partitionKeys.compare(firstRow, row) == 0) {
            rows.add(row);
          } else {
            nextRow = row;
          }
        }
        WindowPartition result = new WindowPartition(rows, order);
        Arrays.setAll(
            evaluators, i -> new WindowEvaluator(calls.get(i), result, layout, frame, context));
        return result;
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
  public Description describe() {
    return Description.of("WindowAgg", input);
  }
}
