package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.table.ColumnMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The indexes and foreign keys that one kind of write to a table can affect. It is fixed at plan
 * time, so a write must change no column outside the set that its footprint was computed for.
 *
 * @param replacesKey whether the write can create or remove the key of a row
 * @param indexes the secondary indexes
 * @param incomingKeys the foreign keys that reference the table
 * @param outgoingKeys the foreign keys of the table
 * @param keyColumns the columns of the old row that all these read
 */
record WriteFootprint(
    boolean replacesKey,
    IndexWriter[] indexes,
    ForeignKeyEnforcer[] incomingKeys,
    ForeignKeyEnforcer[] outgoingKeys,
    BitSet keyColumns) {

  private enum Operation {
    INSERT,
    UPDATE,
    DELETE
  }

  static WriteFootprint ofInsert(TableExpressions expressions) {
    return of(expressions, Operation.INSERT, RowRules.getAllColumns(expressions.getTable()));
  }

  static WriteFootprint ofUpdate(TableExpressions expressions, BitSet changedColumns) {
    return of(expressions, Operation.UPDATE, changedColumns);
  }

  static WriteFootprint ofDelete(TableExpressions expressions) {
    return of(expressions, Operation.DELETE, RowRules.getAllColumns(expressions.getTable()));
  }

  private static WriteFootprint of(
      TableExpressions expressions, Operation operation, BitSet changedColumns) {
    Table table = expressions.getTable();
    Catalog catalog = expressions.getCatalog();
    Index primaryKey = table.findPrimaryKey();
    boolean replacesKey =
        operation != Operation.UPDATE
            || (primaryKey != null
                && primaryKey.keys().stream().anyMatch(key -> changedColumns.get(key.position())));

    BitSet keyColumns = new BitSet();
    if (operation == Operation.UPDATE && replacesKey && primaryKey != null) {
      primaryKey.keys().forEach(key -> keyColumns.set(key.position()));
    }
    IndexWriter[] indexes =
        table.indexes().stream()
            .filter(index -> !index.isPrimary())
            .map(index -> new IndexWriter(expressions, index))
            .filter(index -> replacesKey || index.getColumns().intersects(changedColumns))
            .toArray(IndexWriter[]::new);
    for (IndexWriter index : indexes) {
      keyColumns.or(index.getColumns());
    }

    List<ForeignKeyEnforcer> incomingKeys = new ArrayList<>();
    if (operation != Operation.INSERT) {
      for (Catalog.Referrer referrer : catalog.getReferrersOfRows(table)) {
        Constraint.ForeignKey key = referrer.foreignKey();
        ColumnMap columns = ForeignKeyEnforcer.mapReferencedColumns(catalog, table, key);
        // The partitions of a referencing table have its rows, and each has a copy of its key.
        if (!referrer.table().isPartitioned()
            && key.referencedColumns().stream()
                .map(columns::toPartitionPosition)
                .anyMatch(changedColumns::get)) {
          incomingKeys.add(new ForeignKeyEnforcer(catalog, referrer.table(), key, columns));
          incomingKeys.getLast().getReferencedPositions().forEach(keyColumns::set);
        }
      }
    }
    List<ForeignKeyEnforcer> outgoingKeys = new ArrayList<>();
    if (operation != Operation.DELETE) {
      for (Constraint.ForeignKey key : table.getConstraints(Constraint.ForeignKey.class)) {
        // The pending check of a NOT VALID key names its row, so it must follow a move.
        if ((replacesKey && !key.validated())
            || key.columns().stream().anyMatch(changedColumns::get)) {
          outgoingKeys.add(new ForeignKeyEnforcer(catalog, table, key));
          key.columns().forEach(keyColumns::set);
        }
      }
    }
    return new WriteFootprint(
        replacesKey,
        indexes,
        incomingKeys.toArray(ForeignKeyEnforcer[]::new),
        outgoingKeys.toArray(ForeignKeyEnforcer[]::new),
        keyColumns);
  }
}
