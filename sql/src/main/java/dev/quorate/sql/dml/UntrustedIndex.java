package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.IndexState;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SideTransactions;
import dev.quorate.sql.runtime.UnindexedRows;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Enforces uniqueness in an index that is invalid, calls a routine or is not {@link
 * IndexState#TRUSTED}. An entry there proves nothing until its row has been read, and a row may
 * have no entry. See journal/stale-indexes.md.
 *
 * <p>Writers of this release give every row that they change a correct entry. So the rows without
 * one only become fewer during a term, and any snapshot of the term has all of them. One scan in
 * each term finds them for all writers. The raise of the cluster version fails the commits of the
 * table's open writers, whose entries are those of the earlier version.
 */
final class UntrustedIndex {
  private final IndexWriter writer;
  private final IndexState state;
  private final TableLayout layout;
  private final int columnCount;
  private final int[] readPositions;

  UntrustedIndex(IndexWriter writer, Table table, IndexState state) {
    this.writer = writer;
    this.state = state;
    layout = new TableLayout(table);
    columnCount = table.columns().size();
    readPositions = writer.getColumns().stream().toArray();
  }

  /**
   * Locks the unique {@code key}, and returns the locator of a row other than {@code ownLocator}
   * that has it.
   */
  byte @Nullable [] findDuplicate(ExecutionContext context, byte[] key, byte[] ownLocator) {
    Transaction transaction = context.getTransaction();
    List<byte[]> candidates = new ArrayList<>();
    byte[] indexed = transaction.getForUpdate(key, LockMode.UPDATE, ColumnMasks.NONE);
    if (indexed != null) {
      candidates.add(indexed);
    }
    if (state == IndexState.DEFECTIVE) {
      candidates.addAll(readNewestData(context, side -> listDuplicateEntries(side, key)));
    } else if (state == IndexState.UNVERIFIED) {
      List<byte[]> unindexed = getUnindexedRows(context).findLocators(key);
      candidates.addAll(
          unindexed != null
              ? unindexed
              : readNewestData(context, side -> scanTable(context, side, key)));
    }
    for (byte[] locator : candidates) {
      if (!Arrays.equals(locator, ownLocator)) {
        byte[] value =
            transaction.getForUpdate(layout.toRowKey(locator), LockMode.KEY_SHARE, ColumnMasks.ALL);
        if (value != null && Arrays.equals(key, computeKey(context, value, locator))) {
          return locator;
        }
      }
    }
    return null;
  }

  /** Returns whether the newest version of the row at {@code locator} has {@code key}. */
  boolean hasKey(ExecutionContext context, byte[] locator, byte[] key) {
    byte[] value = context.getTransaction().findConflictingValue(layout.toRowKey(locator));
    return value != null && Arrays.equals(key, computeKey(context, value, locator));
  }

  /** Scans the table, unless another statement of this term has done so or is doing so. */
  UnindexedRows getUnindexedRows(ExecutionContext context) {
    // The scan's snapshot is taken after this, so it is never from a term before that of the map.
    var scans =
        context
            .getEnvironment()
            .unindexedRowScans()
            .getScans(context.getCatalog().getClusterVersion());
    int storageId = writer.getIndex().storageId();
    while (true) {
      CompletableFuture<UnindexedRows> scan = scans.get(storageId);
      if (scan == null) {
        var _ = readNewestData(context, side -> tryPublishScan(context, side, scans));
      } else if (scan.state() == Future.State.SUCCESS) {
        return scan.resultNow();
      } else {
        context.requireBlocking();
        SideTransactions.await(context, scan.exceptionally(_ -> null));
      }
    }
  }

  private boolean tryPublishScan(
      ExecutionContext context,
      Transaction side,
      Map<Integer, CompletableFuture<UnindexedRows>> scans) {
    int storageId = writer.getIndex().storageId();
    CompletableFuture<UnindexedRows> scan = new CompletableFuture<>();
    try {
      return scans.putIfAbsent(storageId, scan) == null
          && scan.complete(findUnindexedRows(context, side));
    } finally {
      if (!scan.isDone()) {
        // If the statement was canceled, a waiting one takes over.
        scans.remove(storageId, scan);
        scan.cancel(false);
      }
    }
  }

  private UnindexedRows findUnindexedRows(ExecutionContext context, Transaction side) {
    UnindexedRows rows = new UnindexedRows();
    visitEntries(
        context,
        side,
        (key, locator) -> {
          if (!Arrays.equals(locator, side.getWithoutValidation(key))) {
            rows.addRow(key, locator);
          }
        });
    return rows;
  }

  /** The statement's own snapshot may be older than the catalog, or than its lock on the key. */
  private static <T> T readNewestData(ExecutionContext context, Function<Transaction, T> query) {
    context.requireBlocking();
    return SideTransactions.run(context, query);
  }

  private static List<byte[]> listDuplicateEntries(Transaction side, byte[] key) {
    List<byte[]> locators = new ArrayList<>();
    try (KeyCursor cursor = side.scanWithoutValidation(key, KeyCodec.getSuccessor(key), false)) {
      while (cursor.next()) {
        locators.add(cursor.getValue());
      }
    }
    return locators;
  }

  private List<byte[]> scanTable(ExecutionContext context, Transaction side, byte[] key) {
    List<byte[]> locators = new ArrayList<>();
    visitEntries(
        context,
        side,
        (entryKey, locator) -> {
          if (Arrays.equals(entryKey, key)) {
            locators.add(locator);
          }
        });
    return locators;
  }

  /** Passes the key and the locator of the entry that each row should have. */
  private void visitEntries(
      ExecutionContext context, Transaction side, BiConsumer<byte[], byte[]> visitor) {
    try (KeyCursor cursor =
        side.scanWithoutValidation(layout.getStartKey(), layout.getEndKey(), false)) {
      while (cursor.next()) {
        context.chargeWork(1);
        byte[] locator = TableLayout.toLocator(cursor.getKey());
        byte[] key = computeKey(context, cursor.getValue(), locator);
        if (key != null) {
          visitor.accept(key, locator);
        }
      }
    }
  }

  private byte @Nullable [] computeKey(ExecutionContext context, byte[] value, byte[] locator) {
    Object[] row = new Object[columnCount];
    layout.getRowCodec().decodeColumns(value, readPositions, row, 0);
    IndexWriter.Entry entry = writer.computeStoredEntry(context, row, locator, _ -> {});
    return entry == null ? null : entry.key();
  }
}
