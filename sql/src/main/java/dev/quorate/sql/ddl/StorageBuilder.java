package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.ddl.TableSweep.EncodedPart;
import dev.quorate.sql.dml.ForeignKeyMapping;
import dev.quorate.sql.dml.IndexWriter;
import dev.quorate.sql.dml.Violations;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Key;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.UnaryOperator;

/** The schema changes that read every row of a table, whose lock keeps writers out meanwhile. */
final class StorageBuilder {
  private static final int MAX_REMEMBERED_KEY_COUNT = 200_000;

  private StorageBuilder() {}

  /** Stores {@code table} with the new secondary {@code index}, and fills that. */
  static void buildIndex(DdlContext context, Table table, Index index) {
    BulkWriter output = BulkWriter.forIndex(context, table, index);
    BitSet columns = new IndexWriter(context.createExpressions(table), index).getColumns();
    TableSweep.visitRows(
        context,
        table,
        columns,
        EncodedPart.KEY,
        (key, row) -> output.addIndexEntries(key, row, 0));
    output.finish(BulkWriter.DuplicateReporter.OF_BUILD);
  }

  /**
   * Stores {@code newTable} under new storage IDs, with the rows of {@code oldTable} as {@code
   * transform} maps them, and frees the old storage. It checks NOT NULL and unique keys.
   */
  static void rewriteTable(
      DdlContext context, Table oldTable, Table newTable, UnaryOperator<Object[]> transform) {
    if (context.isKnownEmpty(oldTable)) {
      context.editor.put(newTable);
      return;
    }

    ExecutionContext execution = context.createExecutionContext();
    BulkWriter output = BulkWriter.forTable(context, assignNewStorage(context, newTable));
    TableSweep.visitAllColumns(
        context,
        oldTable,
        (_, oldRow) -> {
          Object[] row = transform.apply(oldRow);
          for (int position = 0; position < row.length; position++) {
            checkNotNull(execution, newTable, position, row);
          }
          output.addRow(row, 0);
        });
    output.finish(BulkWriter.DuplicateReporter.OF_BUILD);
    context.discardStorage(oldTable);
  }

  /**
   * Is {@link #rewriteTable} for a {@code newTable} that differs in its keys alone, so that rows
   * are copied without being encoded again.
   */
  static void changePrimaryKey(DdlContext context, Table oldTable, Table newTable) {
    if (context.isKnownEmpty(oldTable)) {
      context.editor.put(newTable);
      return;
    }
    ExecutionContext execution = context.createExecutionContext();
    BulkWriter output = BulkWriter.forTable(context, assignNewStorage(context, newTable));
    BitSet columns = output.getKeyColumns();
    int[] positions = columns.stream().toArray();
    TableSweep.visitRows(
        context,
        oldTable,
        columns,
        EncodedPart.VALUE,
        (value, row) -> {
          for (int position : positions) {
            checkNotNull(execution, newTable, position, row);
          }
          output.addEncodedRow(row, value, 0);
        });
    output.finish(BulkWriter.DuplicateReporter.OF_BUILD);
    context.discardStorage(oldTable);
  }

  /** Returns {@code table} with new, empty storage for itself and its indexes. */
  static Table assignNewStorage(DdlContext context, Table table) {
    int storageId = context.editor.allocateId();
    return table
        .withStorageId(storageId)
        .withIndexes(
            table.indexes().stream()
                .map(index ->
                    index.withStorageId(
                        index.isPrimary() ? storageId : context.editor.allocateId()))
                .toList());
  }

  static void validateNotNull(DdlContext context, Table table, int position) {
    ExecutionContext execution = context.createExecutionContext();
    BitSet columns = new BitSet();
    columns.set(position);
    TableSweep.visitRows(
        context,
        table,
        columns,
        EncodedPart.NONE,
        (_, row) -> checkNotNull(execution, table, position, row));
  }

  static void validateCheck(DdlContext context, Table table, Constraint.Check check) {
    ExecutionContext execution = context.createExecutionContext();
    Scalar condition = context.createExpressions(table).compileCheck(check.expression());
    TableSweep.visitRows(
        context,
        table,
        Scalars.getSlots(condition),
        EncodedPart.NONE,
        (_, row) -> {
          if (condition.evaluate(row, execution) instanceof Boolean holds && !holds) {
            String message =
                "check constraint \""
                    + check.name()
                    + "\" of relation \""
                    + table.name()
                    + "\" is violated by some row";
            throw Violations.create(execution, SqlState.CHECK_VIOLATION, table, message, null)
                .with(SqlException.Field.CONSTRAINT, check.name());
          }
        });
  }

  /** Checks {@code foreignKey} of {@code table}. Both tables must be locked against writers. */
  static void validateForeignKey(
      DdlContext context, Table table, Constraint.ForeignKey foreignKey) {
    ExecutionContext execution = context.createExecutionContext();
    ForeignKeyMapping mapping = new ForeignKeyMapping(context.getCatalog(), table, foreignKey);
    BitSet columns = new BitSet();
    foreignKey.columns().forEach(columns::set);
    Set<Key> foundKeys = new HashSet<>();
    TableSweep.visitRows(
        context,
        table,
        columns,
        EncodedPart.NONE,
        (_, row) -> {
          ForeignKeyMapping.Reference reference = mapping.fromChildRow(execution, row);
          if (reference == null) {
            mapping.checkNulls(execution, row);
          } else if (foundKeys.add(new Key(reference.key()))) {
            if (context.transaction.get(reference.key(), ColumnMasks.NONE) == null) {
              throw mapping.createMissingParentError(execution, reference);
            }
            if (foundKeys.size() > MAX_REMEMBERED_KEY_COUNT) {
              foundKeys.clear();
            }
          }
        });
  }

  private static void checkNotNull(
      ExecutionContext context, Table table, int position, Object[] row) {
    Column column = table.columns().get(position);
    if (row[position] == null && column.notNull()) {
      String message =
          "column \""
              + column.name()
              + "\" of relation \""
              + table.name()
              + "\" contains null values";
      throw Violations.create(context, SqlState.NOT_NULL_VIOLATION, table, message, null)
          .with(SqlException.Field.COLUMN, column.name());
    }
  }
}
