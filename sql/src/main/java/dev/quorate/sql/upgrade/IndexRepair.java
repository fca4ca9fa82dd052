package dev.quorate.sql.upgrade;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.IndexWriter;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes one {@link IndexState#UNVERIFIED} index agree with its table, in place, while others write.
 * It deletes the stale entries first, so that an entry that then blocks a row is a true duplicate.
 */
final class IndexRepair {
  private static final int MAX_REPORTED_ERROR_COUNT = 3;

  private final MigrationTransactions transactions;
  private final ExecutionContext snapshot;
  private final Index index;
  private final TableVerifier verifier;
  private final Codecs snapshotCodecs;
  private final List<String> errorMessages = new ArrayList<>();
  private Codecs newestCodecs;
  private long errorCount;

  /** The index and its table as {@code catalog} defines them. */
  private record Codecs(Catalog catalog, TableLayout layout, IndexWriter writer) {
    static Codecs create(ExecutionContext context, Index index) {
      Table table = context.getCatalog().get(Table.class, index.tableOid());
      return new Codecs(
          context.getCatalog(),
          new TableLayout(table),
          new IndexWriter(new TableExpressions(context, table), index));
    }

    boolean hasEntry(
        ExecutionContext context, byte @Nullable [] value, byte[] key, byte[] locator) {
      return value != null
          && writer
              .computeStoredEntries(context, layout.getRowCodec().decode(value), locator, _ -> {})
              .stream()
              .anyMatch(entry -> Arrays.equals(entry.key(), key));
    }
  }

  IndexRepair(MigrationTransactions transactions, ExecutionContext snapshot, Index index) {
    this.transactions = transactions;
    this.snapshot = snapshot;
    this.index = index;
    verifier =
        new TableVerifier(snapshot, snapshot.getCatalog().get(Table.class, index.tableOid()));
    snapshotCodecs = Codecs.create(snapshot, index);
    newestCodecs = snapshotCodecs;
  }

  /** Returns why the index is {@link IndexState#DEFECTIVE}, or null if it can be trusted. */
  @Nullable String run() {
    if (verifier.findMismatch(index) != null) {
      verifier.visitEntries(index, this::deleteEntryIfStale);
      verifier.visitRows(this::addEntryIfMissing);
    }
    if (errorCount > 0) {
      return describeErrors();
    }
    return snapshotCodecs.writer().isImmutable()
        ? null
        : "it uses a function that is no longer immutable. Replace the index";
  }

  /** Is {@link #run} for the conflicts of an exclusion constraint whose entries are repaired. */
  @Nullable String findConflicts() {
    IndexWriter writer = snapshotCodecs.writer();
    verifier.visitRows((locator, value) -> {
      Object[] row = snapshotCodecs.layout().getRowCodec().decode(value);
      try {
        if (!writer.computeStoredEntries(snapshot, row, locator, _ -> {}).isEmpty()) {
          writer.checkBuiltExclusion(snapshot, row);
        }
      } catch (SqlException e) {
        if (e.getState() != SqlState.EXCLUSION_VIOLATION) {
          throw e;
        }
        recordError(e);
      }
    });
    return errorCount > 0 ? describeErrors() : null;
  }

  private String describeErrors() {
    return "%d rows violate it: %s Correct the rows, then run REINDEX INDEX"
        .formatted(errorCount, String.join(" ", errorMessages));
  }

  private void deleteEntryIfStale(byte[] key, byte[] locator) {
    byte[] rowKey = snapshotCodecs.layout().toRowKey(locator);
    if (snapshotCodecs.hasEntry(
        snapshot, snapshot.getReader().getWithoutValidation(rowKey), key, locator)) {
      return;
    }
    var _ =
        changeEntries(context -> {
          Transaction transaction = context.getTransaction();
          byte[] value = transaction.getForUpdate(rowKey, LockMode.SHARE, ColumnMasks.NONE);
          if (!newestCodecs.hasEntry(context, value, key, locator)
              && Arrays.equals(
                  locator, transaction.getForUpdate(key, LockMode.EXCLUSIVE, ColumnMasks.NONE))) {
            transaction.delete(key);
          }
          return null;
        });
  }

  private void addEntryIfMissing(byte[] locator, byte[] value) {
    Object[] row = snapshotCodecs.layout().getRowCodec().decode(value);
    if (snapshotCodecs
        .writer()
        .computeStoredEntries(snapshot, row, locator, this::recordError)
        .stream()
        .anyMatch(entry ->
            !Arrays.equals(locator, snapshot.getReader().getWithoutValidation(entry.key())))) {
      SqlException duplicate = changeEntries(context -> addEntry(context, locator));
      if (duplicate != null) {
        recordError(duplicate);
      }
    }
  }

  /** Returns the error that describes the row {@code locator}, if it is a duplicate. */
  private @Nullable SqlException addEntry(ExecutionContext context, byte[] locator) {
    Transaction transaction = context.getTransaction();
    TableLayout layout = newestCodecs.layout();
    byte[] value =
        transaction.getForUpdate(layout.toRowKey(locator), LockMode.SHARE, ColumnMasks.NONE);
    if (value == null) {
      return null;
    }
    Object[] row = layout.getRowCodec().decode(value);
    for (IndexWriter.Entry entry :
        newestCodecs.writer().computeStoredEntries(context, row, locator, _ -> {})) {
      byte[] indexed = transaction.getForUpdate(entry.key(), LockMode.UPDATE, ColumnMasks.NONE);
      if (entry.isUnique() && indexed != null && !Arrays.equals(indexed, locator)) {
        transaction.put(TableLayout.concatenate(entry.key(), locator), locator, ColumnMasks.ALL);
        return newestCodecs.writer().createBuildError(context, row);
      }
      transaction.put(entry.key(), locator, ColumnMasks.ALL);
    }
    return null;
  }

  /** Does nothing once the index has been dropped or rebuilt. */
  private @Nullable SqlException changeEntries(
      Function<ExecutionContext, @Nullable SqlException> change) {
    return transactions.<@Nullable SqlException>writeTable(
        index.tableOid(),
        context -> {
          Index newest = context.getCatalog().find(Index.class, index.oid());
          if (newest == null || newest.storageId() != index.storageId()) {
            return null;
          }
          if (!newestCodecs.catalog().equals(context.getCatalog())) {
            newestCodecs = Codecs.create(context, newest);
          }
          return change.apply(context);
        });
  }

  private void recordError(SqlException error) {
    if (++errorCount <= MAX_REPORTED_ERROR_COUNT) {
      errorMessages.add(
          error.getFields().getOrDefault(SqlException.Field.DETAIL, error.getMessage() + "."));
    }
  }
}
