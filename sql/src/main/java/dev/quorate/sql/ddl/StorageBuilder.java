package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.ddl.TableSweep.EncodedPart;
import dev.quorate.sql.dml.IndexWriter;
import dev.quorate.sql.dml.Violations;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ProgressRegistry;
import java.util.BitSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The schema changes that read every row of a table, whose lock keeps writers out meanwhile. */
final class StorageBuilder {

  private StorageBuilder() {}

  /** Stores {@code table} with the new secondary {@code index}, and fills that. */
  static void buildIndex(DdlContext context, Table table, Index index) {
    buildIndex(context, table, index, "CREATE INDEX");
  }

  private static void buildIndex(DdlContext context, Table table, Index index, String command) {
    BulkWriter output = BulkWriter.forIndex(context, table, index);
    BitSet columns = new IndexWriter(context.createExpressions(table), index).getColumns();
    // The owner's index expressions must not run with the privileges of whoever rebuilds the index.
    context.runActionAsOwner(
        table,
        () -> {
          try (ProgressRegistry.Task progress = startProgress(context, command, table, index)) {
            TableSweep.computeEntries(
                context,
                table,
                columns,
                EncodedPart.KEY,
                output.hasParallelSafeIndexes(),
                (threadContext, key, row, entries) ->
                    output.computeIndexEntries(threadContext, key, row, 0, entries),
                output::addBlock,
                progress);
            output.finishBuild(progress);
          }
        });
  }

  /** Stores the secondary {@code index} with new storage, fills that, and frees the old. */
  static void rebuildIndex(DdlContext context, Index index) {
    context.discardStorage(index.storageId());
    buildIndex(
        context,
        context.getTable(index.tableOid()),
        index.withStorageId(context.editor.allocateId()),
        "REINDEX");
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
    TableSweep.visitRowsAsCaller(
        context,
        oldTable,
        TableSweep.getLiveColumns(oldTable),
        EncodedPart.NONE,
        (_, oldRow) -> {
          Object[] row = transform.apply(oldRow);
          for (int position = 0; position < row.length; position++) {
            checkNotNull(execution, newTable, position, row);
          }
          context.runActionAsOwner(newTable, () -> output.addRow(row, 0));
        });
    context.runActionAsOwner(newTable, () -> output.finish(BulkWriter.DuplicateReporter.OF_BUILD));
    context.discardStorage(oldTable);
  }

  /**
   * Copies the rows of {@code oldTable} without encoding them again. {@code newTable} must differ
   * only in its keys.
   */
  static void changePrimaryKey(DdlContext context, Table oldTable, Table newTable) {
    if (context.isKnownEmpty(oldTable)) {
      context.editor.put(newTable);
      return;
    }
    BulkWriter output = BulkWriter.forTable(context, assignNewStorage(context, newTable));
    BitSet columns = output.getKeyColumns();
    int[] positions = columns.stream().toArray();
    context.runActionAsOwner(
        newTable,
        () -> {
          try (ProgressRegistry.Task progress =
              startProgress(context, "CREATE INDEX", newTable, newTable.findPrimaryKey())) {
            TableSweep.computeEntries(
                context,
                oldTable,
                columns,
                EncodedPart.VALUE,
                newTable.findPrimaryKey() != null && output.hasParallelSafeIndexes(),
                (threadContext, value, row, entries) -> {
                  for (int position : positions) {
                    checkNotNull(threadContext, newTable, position, row);
                  }
                  byte[] key = output.createRowKey(threadContext, row);
                  entries.add(key, value, 0);
                  output.computeIndexEntries(threadContext, key, row, 0, entries);
                },
                output::addBlock,
                progress);
            output.finishBuild(progress);
          }
        });
    context.discardStorage(oldTable);
  }

  private static ProgressRegistry.Task startProgress(
      DdlContext context, String command, Table table, @Nullable Index index) {
    return ProgressRegistry.startTask(
        context.createExecutionContext(), command, table.oid(), index == null ? 0 : index.oid());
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
