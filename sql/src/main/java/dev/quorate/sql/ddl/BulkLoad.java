package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.CatalogStore;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Loads an empty table by replacing its storage, so that the transaction size limit is no bound.
 */
public final class BulkLoad {
  private final DdlContext ddl;
  private final BulkWriter output;

  private BulkLoad(ExecutionContext context, CatalogStore store, Table table) {
    ddl = new DdlContext(context, context.getTransaction(), store);
    ddl.discardStorage(table);
    output = BulkWriter.forTable(ddl, StorageBuilder.assignNewStorage(ddl, table));
  }

  /**
   * Starts a load if {@code table} is empty and has no foreign key. It needs the schema lock, so it
   * is used only by a transaction that holds that already, as after CREATE TABLE or TRUNCATE.
   */
  public static @Nullable BulkLoad tryStart(
      ExecutionContext context, CatalogStore store, Table table) {
    Transaction transaction = context.getTransaction();
    if (transaction.getSchemaVersion() >= 0
        || !table.getConstraints(Constraint.ForeignKey.class).isEmpty()
        || !isEmpty(transaction, table)) {
      return null;
    }
    transaction.lockTable(table.oid(), TableLockMode.EXCLUSIVE);
    return isEmpty(transaction, table) ? new BulkLoad(context, store, table) : null;
  }

  /** Adds a {@code row} that meets the table's NOT NULL and CHECK constraints. */
  public void addRow(Object[] row, long lineNumber) {
    output.addRow(row, lineNumber);
  }

  /** Writes the rows; {@code addLineNumber} completes the error for a duplicate. */
  public void finish(BiFunction<SqlException, Long, SqlException> addLineNumber) {
    output.finish((context, index, row, lineNumber) ->
        addLineNumber.apply(index.createViolation(context, row), lineNumber));
    ddl.editor.publish();
  }

  private static boolean isEmpty(Transaction transaction, Table table) {
    TableLayout layout = new TableLayout(table);
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(layout.getStartKey(), layout.getEndKey(), false)) {
      return !cursor.next();
    }
  }
}
