package dev.quorate.sql.upgrade;

import dev.quorate.sql.catalog.RoutineCalls;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.dml.GeneratedColumns;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Recomputes the stale generated columns of one table, while others write. A column that calls a
 * user's function keeps its values, as in PostgreSQL: such a function can depend on the time or on
 * its writer's settings, so another result does not show that a rule has changed.
 */
final class GeneratedColumnRepair {
  private final MigrationTransactions transactions;
  private final Table table;
  private long changedRowCount;
  private boolean hasProgressed;
  private @Nullable SqlException lastError;

  GeneratedColumnRepair(MigrationTransactions transactions, Table table) {
    this.transactions = transactions;
    this.table = table;
  }

  /**
   * Repeats passes until every stale row that is left fails: a stale row can move to another key,
   * and a new value can collide with the stale value of a later row.
   */
  void run(Consumer<String> log) {
    do {
      hasProgressed = false;
      lastError = null;
      try {
        transactions.readTable(table.oid(), this::runPass);
      } catch (SqlException e) {
        lastError = e;
      }
      transactions.awaitCommits();
    } while (hasProgressed);
    if (changedRowCount > 0) {
      log.accept(
          "recomputed the generated columns of %d rows of table %s"
              .formatted(changedRowCount, table.name()));
    }
    if (lastError != null) {
      log.accept(
          "some rows of table %s keep a stale generated column: %s"
              .formatted(table.name(), lastError.getMessage()));
    }
  }

  private long runPass(ExecutionContext snapshot) {
    Table current = snapshot.getCatalog().find(Table.class, table.oid());
    if (current == null) {
      return 0;
    }
    GeneratedColumns columns = compileColumns(snapshot, current);
    return columns.isEmpty()
        ? 0
        : new TableVerifier(snapshot, current).visitStaleRows(columns, this::repairRow);
  }

  private static GeneratedColumns compileColumns(ExecutionContext context, Table table) {
    return new GeneratedColumns(
        new TableExpressions(context, table),
        expression -> RoutineCalls.findReachable(context.getCatalog(), expression).isEmpty());
  }

  private void repairRow(byte[] key) {
    try {
      if (transactions.writeTable(table.oid(), context -> recomputeRow(context, key))) {
        changedRowCount++;
      }
      hasProgressed = true;
    } catch (SqlException e) {
      lastError = e;
    }
  }

  private boolean recomputeRow(ExecutionContext context, byte[] key) {
    Table current = context.getCatalog().find(Table.class, table.oid());
    return current != null
        && current.storageId() == KeySpace.getId(key)
        && compileColumns(context, current).recompute(context, key);
  }
}
