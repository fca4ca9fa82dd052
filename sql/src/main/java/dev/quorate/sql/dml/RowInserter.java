package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Transaction;

/** Inserts rows into one table. */
public final class RowInserter {
  private final TableLayout layout;
  private final RowRules rules;
  private final RowKeys keys;
  private final IndexWriter[] indexes;
  private final ForeignKeyEnforcer[] foreignKeys;

  public RowInserter(TableExpressions expressions) {
    Table table = expressions.getTable();
    layout = new TableLayout(table);
    rules = new RowRules(expressions);
    keys = new RowKeys(expressions, layout);
    indexes =
        table.indexes().stream()
            .filter(index -> index.kind() != Index.Kind.PRIMARY)
            .map(index -> new IndexWriter(expressions, index))
            .toArray(IndexWriter[]::new);
    foreignKeys =
        table.getConstraints(Constraint.ForeignKey.class).stream()
            .map(foreignKey -> new ForeignKeyEnforcer(expressions.getCatalog(), table, foreignKey))
            .toArray(ForeignKeyEnforcer[]::new);
  }

  /** Evaluates a value for every column, and returns the prepared row. */
  Object[] prepare(ExecutionContext context, Scalar[] values, Object[] frame) {
    Object[] row = new Object[values.length];
    for (int position = 0; position < row.length; position++) {
      row[position] = values[position].evaluate(frame, context);
    }
    prepare(context, row);
    return row;
  }

  /** Sets the generated columns of {@code row}, and checks NOT NULL and CHECK. */
  public void prepare(ExecutionContext context, Object[] row) {
    if (!rules.completeAndTest(context, row)) {
      throw rules.createViolation(context, row);
    }
  }

  /** Writes a {@code row} that has been through {@link #prepare}. */
  public void insert(ExecutionContext context, Object[] row) {
    Transaction transaction = context.getTransaction();
    byte[] key = keys.claimNewKey(context, row);
    byte[] value = layout.getRowCodec().encode(row);
    transaction.put(key, value, ColumnMasks.ALL);
    if (indexes.length > 0) {
      byte[] locator = TableLayout.toLocator(key);
      for (IndexWriter index : indexes) {
        index.insert(context, row, locator);
      }
    }
    for (ForeignKeyEnforcer foreignKey : foreignKeys) {
      foreignKey.checkReferencingRow(context, key, value, row);
    }
  }
}
