package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.TemporaryStorage;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.dml.IndexWriter;
import dev.quorate.sql.dml.RowKeys;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ProgressRegistry;
import dev.quorate.sql.runtime.SideTransactions;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.StorageLoader;
import dev.quorate.transaction.Transaction;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Fills the new storage of a table or of its indexes with any amount of data, in bounded memory.
 *
 * <p>Once an index's entries have proved to arrive in order, each one above all earlier ones is
 * written at once, and replicas apply it while the rest is read. The other entries are sorted and
 * written at the end, where their duplicates are adjacent to them or to a written entry.
 *
 * <p>A few entries are written by the statement's transaction. More go through a {@link
 * StorageLoader}, after a side transaction has recorded the storage as pending. The statement's
 * transaction deletes that record. So if it does not commit, the next schema change finds the
 * record and frees the storage. A temporary table's storage is claimed for its session instead.
 */
final class BulkWriter {
  /** Makes the error for a {@code row} that is a duplicate in {@code index}. */
  @FunctionalInterface
  interface DuplicateReporter {
    DuplicateReporter OF_BUILD = (context, index, row, _) -> index.createBuildError(context, row);

    SqlException createError(
        ExecutionContext context, IndexWriter index, Object[] row, long lineNumber);

    /** Throws, or leaves a check for later, if {@code row} is a duplicate in a deferrable index. */
    default void handleDeferrableDuplicate(
        ExecutionContext context, IndexWriter index, Object[] row) {
      throw index.createBuildError(context, row);
    }
  }

  @FunctionalInterface
  interface EntryConsumer {
    void add(byte[] key, byte[] value, long lineNumber);
  }

  /** With more entries than this, a loader writes them. */
  private static final int MAX_TRANSACTIONAL_BYTES = 2 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 200;
  private static final int ROW_ID_BLOCK_SIZE = 1_024;
  private static final Object[] NO_VALUES = {};

  private final ExecutionContext context;
  private final Transaction transaction;
  private final TableExpressions expressions;
  private final TableLayout layout;
  private final RowKeys keys;
  private final List<IndexWriter> secondaryIndexes;
  private final List<Integer> storageIds;

  /** One for each of {@link #storageIds}. */
  private final List<InputOrder> inputOrders;

  private final EntrySorter sorter;

  private final EntryConsumer entryConsumer = this::addEntry;

  private ProgressRegistry.@Nullable Task loadProgress;
  private long sortedEntryCount;
  private long nextRowId;
  private long rowIdLimit;
  private long addedBytes;
  private @Nullable StorageLoader loader;

  private BulkWriter(DdlContext ddl, Table table, List<Index> indexes, List<Integer> storageIds) {
    ddl.editor.put(table);
    ddl.editor.lockChanges();
    context = ddl.createExecutionContext();
    transaction = context.getTransaction();
    expressions = ddl.createExpressions(table);
    layout = new TableLayout(table);
    keys = new RowKeys(expressions, layout);
    secondaryIndexes =
        indexes.stream()
            .filter(index -> !index.isPrimary())
            .map(index -> new IndexWriter(expressions, index))
            .toList();
    this.storageIds = storageIds;
    inputOrders = storageIds.stream().map(_ -> new InputOrder()).toList();
    sorter = new EntrySorter(context);
  }

  /** Stores {@code table}, whose storage IDs are all new and lowest for its rows, to be filled. */
  static BulkWriter forTable(DdlContext ddl, Table table) {
    return new BulkWriter(ddl, table, table.indexes(), table.getStorageIds());
  }

  /** Stores {@code table} with the new secondary {@code index}, to be filled. */
  static BulkWriter forIndex(DdlContext ddl, Table table, Index index) {
    return new BulkWriter(ddl, table.withIndex(index), List.of(index), List.of(index.storageId()));
  }

  /** Returns the positions of the columns that the keys of the table's indexes depend on. */
  BitSet getKeyColumns() {
    BitSet columns = new BitSet();
    for (Index index : expressions.getTable().indexes()) {
      columns.or(new IndexWriter(expressions, index).getColumns());
    }
    return columns;
  }

  /**
   * Adds {@code row} and its index entries; {@code lineNumber} is for a {@link DuplicateReporter}.
   */
  void addRow(Object[] row, long lineNumber) {
    addEncodedRow(row, layout.getRowCodec().encode(row), lineNumber);
  }

  /** Adds {@code row}, which is encoded as {@code value}. */
  void addEncodedRow(Object[] row, byte[] value, long lineNumber) {
    byte[] key = takeKey(row);
    addEntry(key, value, lineNumber);
    computeIndexEntries(context, key, row, lineNumber, entryConsumer);
  }

  /** Returns whether the table has no index, so that its keys do not depend on its rows. */
  boolean isKeyless() {
    return keys.usesRowIds() && secondaryIndexes.isEmpty();
  }

  /**
   * Adds the row of a {@link #isKeyless} table that {@code bytes} has from {@code start} up to
   * {@code end}.
   */
  void addKeylessRow(byte[] bytes, int start, int end) {
    byte[] key = takeKey(NO_VALUES);
    if (admitEntry(key, end - start)) {
      Objects.requireNonNull(loader).put(key, 0, key.length, bytes, start, end);
    } else {
      sorter.add(key, Arrays.copyOfRange(bytes, start, end), 0);
    }
  }

  private byte[] takeKey(Object[] row) {
    // Until a loader forbids reruns, each row takes the ID that a discarded attempt drew.
    if (loader == null || !keys.usesRowIds()) {
      return keys.createKey(context, row);
    }
    if (nextRowId == rowIdLimit) {
      nextRowId = keys.reserveRowIds(context, ROW_ID_BLOCK_SIZE);
      rowIdLimit = nextRowId + ROW_ID_BLOCK_SIZE;
    }
    return keys.encodeRowId(nextRowId++);
  }

  /** Returns whether helper threads may call {@link #computeIndexEntries}. */
  boolean hasParallelSafeIndexes() {
    return secondaryIndexes.stream().allMatch(IndexWriter::isParallelSafe);
  }

  /** Returns the key of {@code row}. Helper threads may call it if the table has a primary key. */
  byte[] createRowKey(ExecutionContext threadContext, Object[] row) {
    return keys.createKey(threadContext, row);
  }

  void computeIndexEntries(
      ExecutionContext threadContext,
      byte[] rowKey,
      Object[] row,
      long lineNumber,
      EntryConsumer output) {
    for (int number = 0; number < secondaryIndexes.size(); number++) {
      byte[] locator = TableLayout.toLocator(rowKey);
      for (IndexWriter.Entry entry :
          secondaryIndexes.get(number).computeEntries(threadContext, row, locator)) {
        output.add(entry.key(), locator, lineNumber);
      }
    }
  }

  /** Adds the entries of an {@link EntryBlock}. */
  void addBlock(byte[] block) {
    if (inputOrders.stream().allMatch(InputOrder::isUnordered)) {
      sortedEntryCount += EntryBlock.countEntries(block);
      sorter.addBlock(block);
      return;
    }
    EntryBlock.Writer unorderedEntries = new EntryBlock.Writer(0);
    for (EntryBlock.Reader entry = new EntryBlock.Reader(block); entry.next(); ) {
      if (admitEntry(entry.getKey(), entry.getValueLength())) {
        write(entry);
      } else {
        unorderedEntries.add(entry);
        sortedEntryCount++;
      }
    }
    sorter.addBlock(unorderedEntries.toBlock());
  }

  /** Is {@link #finish} for the build of an index, which reports to {@code progress}. */
  void finishBuild(ProgressRegistry.Task progress) {
    progress.startPhase(ProgressRegistry.LOADING_PHASE, sortedEntryCount);
    loadProgress = progress;
    finish(DuplicateReporter.OF_BUILD);
  }

  /** Writes all entries, and makes them visible to the statement. */
  void finish(DuplicateReporter reporter) {
    for (EntryBlock.Reader entry = sorter.takeEntry(); entry != null; ) {
      entry = writeSortedIndex(entry, reporter);
    }
    sorter.close();
    flush();
    for (IndexWriter index : secondaryIndexes) {
      if (index.getIndex().isExclusion()) {
        checkExclusion(index);
      } else if (index.getIndex().deferral() != null) {
        checkDeferrableIndex(index, reporter);
      }
    }
    if (loader != null && !expressions.getTable().isTemporary()) {
      storageIds.forEach(id -> PendingStorage.deleteRecord(transaction, id));
    }
  }

  private void addEntry(byte[] key, byte[] value, long lineNumber) {
    if (admitEntry(key, value.length)) {
      write(key, value);
    } else {
      sorter.add(key, value, lineNumber);
    }
  }

  private InputOrder getInputOrder(int storageId) {
    int number = 0;
    while (storageIds.get(number) != storageId) {
      number++;
    }
    return inputOrders.get(number);
  }

  /** Writes the sorted entries of {@code first}'s index, and returns the entry after them. */
  private EntryBlock.@Nullable Reader writeSortedIndex(
      EntryBlock.Reader first, DuplicateReporter reporter) {
    byte[] from = first.getKey();
    int storageId = KeySpace.getId(from);
    Index index =
        expressions.getTable().indexes().stream()
            .filter(candidate -> candidate.storageId() == storageId)
            .findFirst()
            .orElse(null);
    // Equal keys replace each other. Row IDs are checked too, so that no fault loses a row.
    boolean isUnique = index == null || index.isUnique();
    byte[] to = isUnique ? KeySpace.DATA.getPrefix(storageId + 1) : from;
    flush();
    try (KeyCursor written = transaction.scanWithoutValidation(from, to, false)) {
      boolean hasWritten = written.next();
      byte[] previousKey = null;
      EntryBlock.Reader entry = first;
      for (; entry != null && entry.getStorageId() == storageId; entry = sorter.takeEntry()) {
        if (isUnique) {
          byte[] key = entry.getKey();
          while (hasWritten && Arrays.compareUnsigned(written.getKey(), key) < 0) {
            hasWritten = written.next();
          }
          if (Arrays.equals(key, previousKey)
              || (hasWritten && Arrays.equals(key, written.getKey()))) {
            throw index == null
                ? new IllegalStateException(
                    "two rows of storage " + storageId + " have the same row ID")
                : createDuplicateError(index, entry, reporter);
          }
          previousKey = key;
        }
        write(entry);
        if (loadProgress != null) {
          loadProgress.addRows(1);
        }
      }
      return entry;
    }
  }

  /** The keys of a deferrable index end in their row's locator, so duplicates share the rest. */
  private void checkDeferrableIndex(IndexWriter index, DuplicateReporter reporter) {
    int storageId = index.getIndex().storageId();
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(
            KeySpace.DATA.getPrefix(storageId), KeySpace.DATA.getPrefix(storageId + 1), false)) {
      byte[] previousValues = null;
      while (cursor.next()) {
        byte[] locator = cursor.getValue();
        byte[] values = Arrays.copyOf(cursor.getKey(), cursor.getKey().length - locator.length);
        if (Arrays.equals(values, previousValues)) {
          Object[] row = readRow(locator);
          if (index.isConstrained(context, row)) {
            reporter.handleDeferrableDuplicate(context, index, row);
          }
        }
        previousValues = values;
      }
    }
  }

  private void checkExclusion(IndexWriter index) {
    int storageId = index.getIndex().storageId();
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(
            KeySpace.DATA.getPrefix(storageId), KeySpace.DATA.getPrefix(storageId + 1), false)) {
      while (cursor.next()) {
        byte[] value = transaction.getWithoutValidation(layout.toRowKey(cursor.getValue()));
        index.checkBuiltExclusion(
            context, layout.getRowCodec().decode(Objects.requireNonNull(value)));
      }
    }
  }

  private Object[] readRow(byte[] locator) {
    byte[] value = transaction.get(layout.toRowKey(locator), ColumnMasks.ALL);
    return layout.getRowCodec().decode(Objects.requireNonNull(value));
  }

  private SqlException createDuplicateError(
      Index index, EntryBlock.Reader entry, DuplicateReporter reporter) {
    // Rows sort before index entries, so the entry's row has been flushed.
    byte[] value = entry.getValue();
    Object[] row = index.isPrimary() ? layout.getRowCodec().decode(value) : readRow(value);
    return reporter.createError(
        context, new IndexWriter(expressions, index), row, entry.getLineNumber());
  }

  private void write(EntryBlock.Reader entry) {
    if (loader == null) {
      write(entry.getKey(), entry.getValue());
    } else {
      entry.writeTo(loader);
    }
  }

  private void write(byte[] key, byte[] value) {
    if (loader == null) {
      transaction.put(key, value, ColumnMasks.ALL);
    } else {
      loader.put(key, value);
    }
  }

  /** Counts an entry, and returns whether it is to be written at once instead of being sorted. */
  private boolean admitEntry(byte[] key, int valueLength) {
    addedBytes += (long) ENTRY_OVERHEAD_BYTES + key.length + valueLength;
    if (loader == null && addedBytes > MAX_TRANSACTIONAL_BYTES) {
      loader = transaction.createLoader();
      storageIds.forEach(id -> PendingStorage.lock(transaction, id));
      SideTransactions.run(context, this::markStorageAsPending);
    }
    return getInputOrder(KeySpace.getId(key)).addEntry(key, valueLength);
  }

  private int markStorageAsPending(Transaction side) {
    for (int id : storageIds) {
      if (expressions.getTable().isTemporary()) {
        TemporaryStorage.claimForLoading(
            side, new TemporaryStorage.Claim(context.getSession().getProcessId(), id));
      } else {
        PendingStorage.addRecord(side, id);
      }
    }
    return storageIds.size();
  }

  private void flush() {
    transaction.exposeWrites();
    if (loader != null) {
      loader.flush();
    }
  }
}
