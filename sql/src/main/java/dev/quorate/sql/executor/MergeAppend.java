package dev.quorate.sql.executor;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Merges inputs that all write the same slots, and that are each sorted by {@code order}.
 *
 * @param layout the slots that later operators read
 */
public record MergeAppend(List<Operator> inputs, RowLayout layout, RowOrder order)
    implements Operator {
  private record Head(Object[] key, Object[] row, int inputIndex) {}

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    return new Cursor() {
      private final List<Cursor> sources = new ArrayList<>();
      private final PriorityQueue<Head> heads =
          new PriorityQueue<>(
              Comparator.comparing(Head::key, order).thenComparingInt(Head::inputIndex));

      @Override
      public boolean next() {
        if (sources.isEmpty()) {
          for (Operator input : inputs) {
            sources.add(input.open(frame, context));
            readHead(sources.size() - 1);
          }
        } else {
          // An input may rely on the slots that it wrote last, and the parent may have changed
          // them.
          Head returned = heads.remove();
          layout.restoreRow(returned.row, frame);
          readHead(returned.inputIndex);
        }
        if (heads.isEmpty()) {
          return false;
        }
        layout.restoreRow(heads.element().row, frame);
        return true;
      }

      private void readHead(int inputIndex) {
        if (sources.get(inputIndex).next()) {
          heads.add(new Head(order.captureKey(frame), layout.captureRow(frame), inputIndex));
        }
      }

      @Override
      public void close() {
        sources.forEach(Cursor::close);
      }
    };
  }

  @Override
  public OperatorDescription describe() {
    return new OperatorDescription("Merge Append", Map.of(), inputs)
        .withDetail("Sort Key", order.getKeys());
  }
}
