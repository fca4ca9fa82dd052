package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.IndexWriter;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.SideTransactions;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * CREATE INDEX CONCURRENTLY, as a series of short transactions.
 *
 * <p>The first adds the index as invalid, after which every writer maintains it. The next ones add
 * the entries of the existing rows, each under its row's lock. A batch skips locked rows, which are
 * then handled one by one. The last marks the index valid. As in PostgreSQL, a build that fails
 * leaves the invalid index to be dropped.
 */
final class ConcurrentIndexBuild {
  private static final int BATCH_ROW_COUNT = 1000;
  private static final byte[] ZERO_BYTE = {0};

  /**
   * The result of one batch.
   *
   * @param nextKey where to go on, or null at the end
   * @param busyKeys the rows that were skipped because of another transaction's lock
   */
  private record Progress(byte @Nullable [] nextKey, List<byte[]> busyKeys) {}

  private final ExecutionContext context;
  private final CatalogStore store;
  private final Index index;

  private ConcurrentIndexBuild(ExecutionContext context, CatalogStore store, Index index) {
    this.context = context;
    this.store = store;
    this.index = index;
  }

  static void run(
      ExecutionContext context, CatalogStore store, DdlStatement.CreateIndex statement) {
    context.getTransaction().forbidRerun();
    // The statement then logs a commit of its own, which makes the side transactions durable.
    context.getTransaction().revealId();
    Optional<Index> created =
        changeSchema(
            context,
            store,
            ddl -> {
              Table table = ddl.lockOwnedTable(statement.table(), TableLockMode.SHARE);
              Optional<Index> index = Optional.ofNullable(IndexDdl.define(ddl, table, statement));
              index.ifPresent(defined -> ddl.editor.put(table.withIndex(defined.withValid(false))));
              return index;
            });
    created.ifPresent(index -> new ConcurrentIndexBuild(context, store, index).fillAndValidate());
  }

  private static <T> T changeSchema(
      ExecutionContext context, CatalogStore store, Function<DdlContext, T> change) {
    return SideTransactions.run(
        context,
        side -> {
          DdlContext ddl = new DdlContext(context, side, store, false);
          T result = change.apply(ddl);
          ddl.editor.publish();
          return result;
        });
  }

  private void fillAndValidate() {
    byte[] nextLocator = {};
    while (nextLocator != null) {
      byte[] startLocator = nextLocator;
      Progress progress =
          SideTransactions.run(context, side -> new Batch(side).fillFrom(startLocator));
      for (byte[] key : progress.busyKeys()) {
        SideTransactions.run(context, side -> new Batch(side).fillBusyRow(key));
      }
      nextLocator = progress.nextKey() == null ? null : TableLayout.toLocator(progress.nextKey());
    }
    changeSchema(
        context,
        store,
        ddl -> {
          Index valid = getCurrentIndex(ddl.getCatalog()).withValid(true);
          ddl.editor.put(ddl.getTable(index.tableOid()).withIndex(valid));
          return valid;
        });
  }

  private Index getCurrentIndex(Catalog catalog) {
    Index current = catalog.find(Index.class, index.oid());
    if (current == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "index \"" + index.name() + "\" was dropped while it was being built");
    }
    return current;
  }

  /** One transaction of the build. */
  private final class Batch {
    private final Transaction transaction;
    private final ExecutionContext execution;
    private final Table table;
    private final TableLayout layout;
    private final IndexWriter writer;
    private final int[] positions;

    /** Whether TRUNCATE or a rewrite has given the index new storage, which is complete. */
    private final boolean isRebuilt;

    Batch(Transaction transaction) {
      this.transaction = transaction;
      transaction.lockTable(index.tableOid(), TableLockMode.WRITE);
      Catalog catalog = store.getCatalog(transaction);
      execution = context.withTransaction(transaction, catalog);
      Index current = getCurrentIndex(catalog);
      isRebuilt = current.storageId() != index.storageId();
      table = catalog.get(Table.class, index.tableOid());
      layout = new TableLayout(table);
      writer = new IndexWriter(new TableExpressions(execution, table), current);
      positions = writer.getColumns().stream().toArray();
    }

    Progress fillFrom(byte[] startLocator) {
      List<byte[]> busyKeys = new ArrayList<>();
      try (KeyCursor cursor =
          transaction.scanWithoutValidation(
              layout.toRowKey(startLocator), layout.getEndKey(), false)) {
        for (int rowCount = 1; !isRebuilt && cursor.next(); rowCount++) {
          byte[] key = cursor.getKey();
          if (!transaction.tryLock(key, LockMode.SHARE)
              || !tryAddEntry(
                  key,
                  transaction.lockAndReread(
                      key, cursor.getValue(), LockMode.SHARE, ColumnMasks.NONE),
                  false)) {
            busyKeys.add(key);
          }
          if (rowCount == BATCH_ROW_COUNT) {
            return new Progress(TableLayout.concatenate(key, ZERO_BYTE), busyKeys);
          }
        }
      }
      return new Progress(null, busyKeys);
    }

    boolean fillBusyRow(byte[] key) {
      return isRebuilt
          || tryAddEntry(
              key, transaction.getForUpdate(key, LockMode.SHARE, ColumnMasks.NONE), true);
    }

    /** Returns false if the entry of the locked row is itself locked and {@code waits} is false. */
    private boolean tryAddEntry(byte[] key, byte @Nullable [] value, boolean waits) {
      if (value == null) {
        return true;
      }
      Object[] row = new Object[table.columns().size()];
      layout.getRowCodec().decodeColumns(value, positions, row, 0);
      byte[] locator = TableLayout.toLocator(key);
      IndexWriter.Entry entry = writer.computeEntry(execution, row, locator);
      if (entry == null) {
        return true;
      }
      if (entry.isUnique()) {
        if (!waits && !transaction.tryLock(entry.key(), LockMode.UPDATE)) {
          return false;
        }
        byte[] existing = transaction.getForUpdate(entry.key(), LockMode.UPDATE, ColumnMasks.NONE);
        if (existing != null && !Arrays.equals(existing, locator)) {
          throw writer.createBuildError(execution, row);
        }
      }
      transaction.put(entry.key(), locator, ColumnMasks.ALL);
      return true;
    }
  }
}
