package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.IndexWriter;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Counters;
import dev.quorate.sql.executor.RelationCounter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Loads a table by replacing its storage, which the transaction size limit does not bound. It holds
 * the table's exclusive lock until the transaction ends.
 */
public final class BulkLoad {
  private final DdlContext ddl;
  private final BulkWriter output;
  private final Counters<RelationCounter> counters;

  /** Starts with the rows that {@code planned} has, those of the running statement included. */
  public BulkLoad(ExecutionContext context, CatalogStore store, Table planned) {
    Transaction transaction = context.getTransaction();
    ddl = new DdlContext(context, transaction, store, planned.isTemporary());
    Table table = ddl.getTable(planned.oid());
    ddl.lockTable(table.oid(), TableLockMode.EXCLUSIVE);
    counters = context.getCounters(table, null);
    transaction.exposeWrites();
    output = BulkWriter.forTable(ddl, StorageBuilder.assignNewStorage(ddl, table));
    // Other sessions may have inserted some of these rows, which the index functions get.
    TableSweep.visitRows(
        ddl,
        table,
        TableSweep.getLiveColumns(table),
        TableSweep.EncodedPart.NONE,
        (_, row) -> output.addRow(row, 0));
    ddl.discardStorage(table);
    if (!table.isTemporary()) {
      PendingStorage.markRowsMoved(transaction, table.storageId());
    }
  }

  /**
   * Starts a load ahead of its statement's first row. A load moves the transaction to the newest
   * schema, so the statement is rerun unless it was planned there.
   */
  public static BulkLoad start(ExecutionContext context, CatalogStore store, Table planned) {
    Transaction transaction = context.getTransaction();
    BulkLoad load = new BulkLoad(context, store, planned);
    if (!load.ddl
        .editor
        .getOriginal()
        .getPermanent()
        .getVersionKey()
        .equals(context.getCatalog().getPermanent().getVersionKey())) {
      transaction.requestRerun();
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: a concurrent transaction changed the schema");
    }
    return load;
  }

  public static boolean isTableEmpty(Transaction transaction, Table table) {
    TableLayout layout = new TableLayout(table);
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(layout.getStartKey(), layout.getEndKey(), false)) {
      return !cursor.next();
    }
  }

  /**
   * Takes the locks of a load in the middle of a statement. Returns false if the statement must go
   * on inserting rows: {@code table} has changed, as by a new index, or another load needs the
   * locks.
   */
  public static boolean tryLockLate(ExecutionContext context, CatalogStore store, Table table) {
    if (table.isTemporary()) {
      return true;
    }

    Transaction transaction = context.getTransaction();
    try {
      transaction.lockDatabaseSchema(context.getCatalog().getDatabaseOid(), false);
      transaction.lockTable(table.oid(), TableLockMode.EXCLUSIVE);
    } catch (TransactionException e) {
      if (e.getReason() != TransactionException.Reason.DEADLOCK) {
        throw e;
      }
      return false;
    }
    Table current =
        store
            .getCatalog(transaction, context.getCatalog().getDatabaseOid())
            .get(Table.class, table.oid());
    return current.equals(
        table.withAcl(current.acl()).withEstimatedRowCount(current.estimatedRowCount()));
  }

  /** Adds a {@code row} that meets the table's NOT NULL and CHECK constraints. */
  public void addRow(Object[] row, byte @Nullable [] encodedRow, long lineNumber) {
    counters.increment(RelationCounter.INSERTED_ROWS);
    if (encodedRow == null) {
      output.addRow(row, lineNumber);
    } else {
      output.addEncodedRow(row, encodedRow, lineNumber);
    }
  }

  /** Returns whether the table has no index, as {@link #addKeylessRows} needs. */
  public boolean isKeyless() {
    return output.isKeyless();
  }

  /**
   * Adds valid rows that are encoded one after another in {@code bytes}, up to each of {@code
   * ends}.
   */
  public void addKeylessRows(byte[] bytes, int[] ends) {
    counters.add(RelationCounter.INSERTED_ROWS, ends.length);
    for (int index = 0; index < ends.length; index++) {
      output.addKeylessRow(bytes, index == 0 ? 0 : ends[index - 1], ends[index]);
    }
  }

  /** Writes the rows; {@code addLineNumber} completes the error for a duplicate. */
  public void finish(BiFunction<SqlException, Long, SqlException> addLineNumber) {
    output.finish(
        new BulkWriter.DuplicateReporter() {
          @Override
          public SqlException createError(
              ExecutionContext context, IndexWriter index, Object[] row, long lineNumber) {
            return addLineNumber.apply(index.createViolation(context, row), lineNumber);
          }

          @Override
          public void handleDeferrableDuplicate(
              ExecutionContext context, IndexWriter index, Object[] row) {
            index.checkOrDeferDuplicate(context, row);
          }
        });
    ddl.editor.publish();
  }
}
