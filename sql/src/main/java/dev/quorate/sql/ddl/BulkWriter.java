package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.IndexWriter;
import dev.quorate.sql.dml.RowKeys;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.executor.Sorter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.KeySpace;
import dev.quorate.sql.table.SideTransactions;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.sql.type.Types;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Fills the new storage of a table or of its indexes with any amount of data, in bounded memory.
 *
 * <p>Entries are sorted first. Duplicates are then adjacent, and every replica writes in key order.
 *
 * <p>A small amount is written by the statement's transaction. A large amount is committed in
 * batches by side transactions, which no one can observe because no catalog names the storage yet.
 * The first batch records the storage as pending, and the statement's transaction deletes that
 * record. So if it does not commit, the next schema change finds the record and frees the storage.
 */
final class BulkWriter {
  /** Makes the error for a {@code row} that is a duplicate in {@code index}. */
  @FunctionalInterface
  interface DuplicateReporter {
    DuplicateReporter OF_BUILD = (context, index, row, _) -> index.createBuildError(context, row);

    SqlException createError(
        ExecutionContext context, IndexWriter index, Object[] row, long lineNumber);
  }

  private static final int BATCH_BYTES = 2 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 200;
  private static final byte[] EMPTY_VALUE = {};

  private record Entry(byte[] key, byte[] value) {}

  private final ExecutionContext context;
  private final TableExpressions expressions;
  private final TableLayout layout;
  private final RowKeys keys;
  private final List<IndexWriter> secondaryIndexes;
  private final List<Integer> storageIds;

  /** Holds rows of key, value and line number. */
  private final Sorter sorter;

  private final List<Entry> batch = new ArrayList<>();
  private boolean isPending;

  private BulkWriter(DdlContext ddl, Table table, List<Index> indexes, List<Integer> storageIds) {
    ddl.editor.put(table);
    context = ddl.createExecutionContext();
    expressions = ddl.createExpressions(table);
    layout = new TableLayout(table);
    keys = new RowKeys(expressions, layout);
    secondaryIndexes =
        indexes.stream()
            .filter(index -> !index.isPrimary())
            .map(index -> new IndexWriter(expressions, index))
            .toList();
    this.storageIds = storageIds;
    sorter = Sorter.createByFirstColumn(List.of(Types.BYTEA, Types.BYTEA, Types.INT8), context);
  }

  /** Stores {@code table}, whose storage IDs are all new and lowest for its rows, to be filled. */
  static BulkWriter forTable(DdlContext ddl, Table table) {
    return new BulkWriter(ddl, table, table.indexes(), table.getStorageIds());
  }

  /** Stores {@code table} with the new secondary {@code index}, to be filled. */
  static BulkWriter forIndex(DdlContext ddl, Table table, Index index) {
    return new BulkWriter(ddl, table.withIndex(index), List.of(index), List.of(index.storageId()));
  }

  /** Frees the storage of failed builds. Under the schema lock, no build is running. */
  static void discardAbandonedStorage(DdlContext context) {
    try (KeyCursor cursor =
        context.transaction.scanWithoutValidation(
            KeySpace.PENDING_STORAGE.getPrefix(0), KeySpace.PENDING_STORAGE.getEnd(), false)) {
      while (cursor.next()) {
        context.discardStorage(KeySpace.getId(cursor.getKey()));
        context.transaction.delete(cursor.getKey());
      }
    }
  }

  /**
   * Adds {@code row} and its index entries; {@code lineNumber} is for a {@link DuplicateReporter}.
   */
  void addRow(Object[] row, long lineNumber) {
    byte[] key = keys.createKey(context, row);
    sorter.add(new Object[] {key, layout.getRowCodec().encode(row), lineNumber});
    addIndexEntries(key, row, lineNumber);
  }

  void addIndexEntries(byte[] rowKey, Object[] row, long lineNumber) {
    for (IndexWriter index : secondaryIndexes) {
      byte[] locator = TableLayout.toLocator(rowKey);
      IndexWriter.Entry entry = index.computeEntry(context, row, locator);
      if (entry != null) {
        sorter.add(new Object[] {entry.key(), locator, lineNumber});
      }
    }
  }

  /** Writes all entries, and makes them visible to the statement. */
  void finish(DuplicateReporter reporter) {
    byte[] previousKey = null;
    long batchBytes = 0;
    for (Object[] sorted = sorter.takeRow(); sorted != null; sorted = sorter.takeRow()) {
      Entry entry = new Entry((byte[]) sorted[0], (byte[]) sorted[1]);
      if (Arrays.equals(entry.key(), previousKey)) {
        throw createDuplicateError(entry, (Long) sorted[2], reporter);
      }
      previousKey = entry.key();
      batch.add(entry);
      batchBytes += ENTRY_OVERHEAD_BYTES + entry.key().length + entry.value().length;
      if (batchBytes >= BATCH_BYTES) {
        commitBatch();
        batchBytes = 0;
      }
    }
    sorter.close();
    writeLastBatch();
    if (isPending) {
      storageIds.forEach(
          id -> context.getTransaction().delete(KeySpace.PENDING_STORAGE.getPrefix(id)));
    }
  }

  private SqlException createDuplicateError(
      Entry entry, long lineNumber, DuplicateReporter reporter) {
    Index index =
        expressions.getTable().indexes().stream()
            .filter(candidate -> candidate.storageId() == KeySpace.getId(entry.key()))
            .findFirst()
            .orElseThrow();
    // Rows sort before index entries, so this makes the entry's row readable.
    writeLastBatch();
    byte[] value =
        index.isPrimary()
            ? entry.value()
            : context.getTransaction().get(layout.toRowKey(entry.value()), ColumnMasks.ALL);
    return reporter.createError(
        context,
        new IndexWriter(expressions, index),
        layout.getRowCodec().decode(Objects.requireNonNull(value)),
        lineNumber);
  }

  private void writeLastBatch() {
    if (isPending) {
      commitBatch();
    } else {
      writeBatch(context.getTransaction());
      context.getTransaction().exposeWrites();
    }
  }

  private void commitBatch() {
    Transaction transaction = context.getTransaction();
    transaction.forbidRerun();
    SideTransactions.run(
        context,
        side -> {
          if (!isPending) {
            storageIds.forEach(id ->
                side.put(KeySpace.PENDING_STORAGE.getPrefix(id), EMPTY_VALUE, ColumnMasks.ALL));
          }
          return writeBatch(side);
        });
    // This shows the batch to the statement, and keeps its earlier reads within reach of
    // validation.
    transaction.refreshSnapshot();
    isPending = true;
    batch.clear();
  }

  private int writeBatch(Transaction transaction) {
    for (Entry entry : batch) {
      transaction.put(entry.key(), entry.value(), ColumnMasks.ALL);
    }
    return batch.size();
  }
}
