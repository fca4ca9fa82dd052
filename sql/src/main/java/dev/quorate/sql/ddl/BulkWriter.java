package dev.quorate.sql.ddl;

import dev.quorate.sql.dml.IndexWriter;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.KeySpace;
import dev.quorate.sql.table.SideTransactions;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills new storage IDs with any amount of data, in bounded memory.
 *
 * <p>A small amount is written by the statement's transaction. A large amount is committed in
 * batches by side transactions, which no one can observe because no catalog names the storage yet.
 * The first batch records the storage as pending, and the statement's transaction deletes that
 * record. So if it does not commit, the next schema change finds the record and frees the storage.
 */
final class BulkWriter {
  private static final int BATCH_BYTES = 4 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 200;
  private static final byte[] EMPTY_VALUE = {};

  private record Entry(byte[] key, byte[] value, @Nullable Supplier<SqlException> duplicateError) {}

  private final ExecutionContext context;
  private final List<Integer> storageIds;
  private final List<Entry> batch = new ArrayList<>();
  private long batchBytes;
  private boolean isPending;

  BulkWriter(ExecutionContext context, List<Integer> storageIds) {
    this.context = context;
    this.storageIds = storageIds;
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

  /** Adds an entry; {@code duplicateError} is null if no other entry can have the same key. */
  void add(byte[] key, byte[] value, @Nullable Supplier<SqlException> duplicateError) {
    batch.add(new Entry(key, value, duplicateError));
    batchBytes += ENTRY_OVERHEAD_BYTES + key.length + value.length;
    if (batchBytes >= BATCH_BYTES) {
      commitBatch();
    }
  }

  void addIndexEntry(
      IndexWriter index,
      Object[] row,
      byte[] rowKey,
      Function<IndexWriter, SqlException> duplicateError) {
    byte[] locator = TableLayout.toLocator(rowKey);
    IndexWriter.Entry entry = index.computeEntry(context, row, locator);
    if (entry != null) {
      add(entry.key(), locator, entry.isUnique() ? () -> duplicateError.apply(index) : null);
    }
  }

  /** Writes the rest, and makes all entries visible to the statement. */
  void finish() {
    Transaction transaction = context.getTransaction();
    if (isPending) {
      commitBatch();
      storageIds.forEach(id -> transaction.delete(KeySpace.PENDING_STORAGE.getPrefix(id)));
    } else {
      writeBatch(transaction);
    }
    transaction.exposeWrites();
  }

  private void commitBatch() {
    context.getTransaction().forbidRerun();
    SideTransactions.runAndCommit(
        context,
        side -> {
          if (!isPending) {
            storageIds.forEach(id ->
                side.put(KeySpace.PENDING_STORAGE.getPrefix(id), EMPTY_VALUE, ColumnMasks.ALL));
          }
          return writeBatch(side);
        });
    // The batches would otherwise outrun the history against which earlier reads are validated.
    context.getTransaction().refreshSnapshot();
    isPending = true;
    batch.clear();
    batchBytes = 0;
  }

  private int writeBatch(Transaction transaction) {
    for (Entry entry : batch) {
      if (entry.duplicateError() != null
          && transaction.getForUpdate(entry.key(), LockMode.UPDATE, ColumnMasks.NONE) != null) {
        throw entry.duplicateError().get();
      }
      transaction.put(entry.key(), entry.value(), ColumnMasks.ALL);
    }
    return batch.size();
  }
}
