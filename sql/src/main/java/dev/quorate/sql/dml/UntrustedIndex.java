package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.IndexState;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.SideTransactions;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Enforces uniqueness in an index that is not {@link IndexState#TRUSTED}. An entry there proves
 * nothing until its row has been read, and a row may have no entry. See journal/stale-indexes.md.
 *
 * <p>Writers of this release give every row that they change a correct entry. So the rows without
 * one only become fewer during a term, and any snapshot of the term has all of them.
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
    } else if (!context.getEnvironment().verifiedIndexes().contains(writer.getIndex())) {
      candidates.addAll(readNewestData(context, side -> scanTable(context, side, key)));
    }
    for (byte[] locator : candidates) {
      if (!Arrays.equals(locator, ownLocator)) {
        byte[] value =
            transaction.getForUpdate(layout.toRowKey(locator), LockMode.KEY_SHARE, ColumnMasks.ALL);
        if (value != null && hasKey(context, value, locator, key)) {
          return locator;
        }
      }
    }
    return null;
  }

  /** The statement's own snapshot may be older than the catalog, or than its lock on the key. */
  private static List<byte[]> readNewestData(
      ExecutionContext context, Function<Transaction, List<byte[]>> query) {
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
    try (KeyCursor cursor =
        side.scanWithoutValidation(layout.getStartKey(), layout.getEndKey(), false)) {
      while (cursor.next()) {
        context.chargeWork(1);
        byte[] locator = TableLayout.toLocator(cursor.getKey());
        if (hasKey(context, cursor.getValue(), locator, key)) {
          locators.add(locator);
        }
      }
    }
    return locators;
  }

  private boolean hasKey(ExecutionContext context, byte[] value, byte[] locator, byte[] key) {
    Object[] row = new Object[columnCount];
    layout.getRowCodec().decodeColumns(value, readPositions, row, 0);
    IndexWriter.Entry entry = writer.computeStoredEntry(context, row, locator, _ -> {});
    return entry != null && Arrays.equals(entry.key(), key);
  }
}
