package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Slot;

/**
 * Sorts its input.
 *
 * @param layout the slots that later operators read, starting with those of {@code order}
 * @param rowLimitSlot a slot in which a {@link Limit} leaves the number of rows that it will read,
 *     or {@link Slot#NO_INDEX}
 */
public record Sort(Operator input, RowLayout layout, RowOrder order, int rowLimitSlot)
    implements Operator {
  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    Sorter sorter = createSorter(frame, context);
    try (Cursor source = input.open(frame, context)) {
      while (source.next()) {
        sorter.add(layout.captureRow(frame));
      }
    }
    return sorter.createCursor(frame);
  }

  Sorter createSorter(Object[] frame, QueryContext context) {
    long rowLimit = rowLimitSlot == Slot.NO_INDEX ? Sorter.UNBOUNDED : (Long) frame[rowLimitSlot];
    return new Sorter(layout, order, rowLimit, context);
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("Sort", input).withDetail("Sort Key", order.getKeys());
  }
}
