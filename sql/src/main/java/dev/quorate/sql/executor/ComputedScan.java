package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import java.util.BitSet;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Scans rows that are computed on demand: a system catalog, or the state of a sequence.
 *
 * @param keySlot the column by which {@code rowSource} can look rows up, if any
 * @param key the value that a filter above this scan requires of {@code keySlot}, if any
 * @param usedColumns with a {@code key}, the positions of the columns that the plan reads
 */
public record ComputedScan(
    String name,
    RowSource rowSource,
    RowLayout layout,
    @Nullable Slot keySlot,
    @Nullable Scalar key,
    BitSet usedColumns)
    implements Operator {
  /** Returns at least the rows that have {@code key}, or all rows if it is null. */
  @FunctionalInterface
  public interface RowSource {
    Iterable<Object[]> getRows(QueryContext context, @Nullable Object key, BitSet usedColumns);
  }

  public ComputedScan withKey(Scalar newKey, BitSet newUsedColumns) {
    return new ComputedScan(name, rowSource, layout, keySlot, newKey, newUsedColumns);
  }

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    Iterator<Object[]> rows =
        rowSource
            .getRows(context, key == null ? null : key.evaluate(frame, context), usedColumns)
            .iterator();
    return () -> {
      if (!rows.hasNext()) {
        return false;
      }
      context.chargeWork(1);
      layout.restoreRow(rows.next(), frame);
      return true;
    };
  }

  @Override
  public OperatorDescription describe() {
    return OperatorDescription.of("Seq Scan on " + name);
  }
}
