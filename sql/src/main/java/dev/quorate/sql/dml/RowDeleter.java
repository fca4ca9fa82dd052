package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import java.util.BitSet;
import java.util.List;

/** Deletes locked rows of one table. */
final class RowDeleter {
  private final RowCodec codec;
  private final int columnCount;
  private final int[] readPositions;
  private final long referencedMask;
  private final IndexWriter[] indexes;
  private final ForeignKeyEnforcer[] incomingKeys;

  RowDeleter(TableExpressions expressions) {
    Table table = expressions.getTable();
    Catalog catalog = expressions.getCatalog();
    codec = new TableLayout(table).getRowCodec();
    columnCount = table.columns().size();
    indexes =
        table.indexes().stream()
            .filter(index -> !index.isPrimary())
            .map(index -> new IndexWriter(expressions, index))
            .toArray(IndexWriter[]::new);
    List<Catalog.Referrer> referrers = catalog.getReferrers(table.oid());
    incomingKeys =
        referrers.stream()
            .map(referrer ->
                new ForeignKeyEnforcer(catalog, referrer.table(), referrer.foreignKey()))
            .toArray(ForeignKeyEnforcer[]::new);
    BitSet read = new BitSet();
    referrers.forEach(referrer -> referrer.foreignKey().referencedColumns().forEach(read::set));
    referencedMask = ColumnMasks.of(read);
    for (IndexWriter index : indexes) {
      read.or(index.getColumns());
    }
    readPositions = read.stream().toArray();
  }

  /** Returns whether a key that a foreign key references can be removed. */
  boolean removesParents() {
    return incomingKeys.length > 0;
  }

  /** Is {@link #delete} for a statement's own target, as a {@link Modify.RowAction}. */
  boolean tryDelete(ExecutionContext context, byte[] key, byte[] value) {
    if (context.getTransaction().isWrittenByStatement(key)) {
      return false;
    }
    delete(context, key, value);
    return true;
  }

  void delete(ExecutionContext context, byte[] key, byte[] value) {
    if (referencedMask != ColumnMasks.NONE) {
      context.getTransaction().dependOnPendingChanges(key, referencedMask, null);
    }
    context.getTransaction().delete(key);
    if (indexes.length + incomingKeys.length == 0) {
      return;
    }
    Object[] row = new Object[columnCount];
    codec.decodeColumns(value, readPositions, row, 0);
    byte[] locator = TableLayout.toLocator(key);
    for (IndexWriter index : indexes) {
      index.delete(context, row, locator);
    }
    for (ForeignKeyEnforcer foreignKey : incomingKeys) {
      foreignKey.checkReferencedRow(context, row, null);
    }
  }
}
