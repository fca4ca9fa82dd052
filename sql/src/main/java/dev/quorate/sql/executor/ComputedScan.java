package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import java.util.BitSet;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Scans rows that are computed on demand: a system catalog, or the state of a sequence.
 *
 * @param isUnreadable whether {@code rowSource} always throws
 * @param keySlots the columns by which {@code rowSource} can look rows up, if any
 * @param key the name that a filter above this scan requires of a row, if any
 * @param schemaKey the name that a join above this scan requires of a row's schema, if any
 * @param usedColumns with a {@code key}, the positions of the columns that the plan reads
 */
public record ComputedScan(
    String name,
    RowSource rowSource,
    boolean isUnreadable,
    RowLayout layout,
    @Nullable KeySlots keySlots,
    @Nullable Scalar key,
    @Nullable Scalar schemaKey,
    BitSet usedColumns)
    implements Operator {
  /** If {@code isSchema}, a row describes the schema {@code schemaOid}, and not an object in it. */
  public record KeySlots(Slot name, Slot schemaOid, boolean isSchema) {}

  /** Returns at least the rows that have {@code key} and {@code schemaKey}; null matches all. */
  @FunctionalInterface
  public interface RowSource {
    Iterable<Object[]> getRows(
        QueryContext context, @Nullable Object key, @Nullable Object schemaKey, BitSet usedColumns);
  }

  public ComputedScan withKey(Scalar newKey, BitSet newUsedColumns) {
    return new ComputedScan(
        name, rowSource, isUnreadable, layout, keySlots, newKey, schemaKey, newUsedColumns);
  }

  public ComputedScan withSchemaKey(Scalar newSchemaKey) {
    return new ComputedScan(
        name, rowSource, isUnreadable, layout, keySlots, key, newSchemaKey, usedColumns);
  }

  @Override
  public Cursor open(Object[] frame, QueryContext context) {
    Iterator<Object[]> rows =
        rowSource
            .getRows(
                context,
                key == null ? null : key.evaluate(frame, context),
                schemaKey == null ? null : schemaKey.evaluate(frame, context),
                usedColumns)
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
