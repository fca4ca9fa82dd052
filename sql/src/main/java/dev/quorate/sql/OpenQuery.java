package dev.quorate.sql;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.DataPlan;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.executor.Cursor;
import dev.quorate.sql.planner.QueryTraits;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A query whose rows are computed over several statements of its transaction. It keeps the plan and
 * the parameter values of its opening, and evaluates each row with the settings of that row's time.
 */
public final class OpenQuery implements AutoCloseable {
  private final DataPlan plan;
  private final boolean mayReadAhead;
  private final boolean isSingleRow;
  private final boolean readsTables;
  private final Object[] row;
  private final SqlEngine engine;
  private ExecutionContext context;
  private Object[] frame = {};

  /** Null until the first row is fetched. */
  private @Nullable Cursor cursor;

  /** The traits are those of {@code generic}, so they are the same on every node and thread. */
  OpenQuery(
      SqlEngine engine,
      CompiledStatement generic,
      DataPlan plan,
      ExecutionContext context,
      boolean mayReadAhead) {
    this.engine = engine;
    this.plan = plan;
    this.context = context;
    QueryTraits traits = ((DataPlan) generic.plan()).getQueryTraits();
    this.mayReadAhead = mayReadAhead;
    isSingleRow = traits.isSingleRow();
    readsTables = !generic.tableOids().isEmpty();
    row = new Object[plan.getQueryPlan().outputs().size()];
    for (int tableOid : traits.lockedTableOids()) {
      context.requireWritable("SELECT FOR UPDATE");
      // The plan must still describe the table when its rows are locked.
      context.getTransaction().lockTable(tableOid, TableLockMode.WRITE);
      lockPartitions(context, tableOid);
    }
  }

  /** A fetch cannot be planned again, and READ COMMITTED must not fail it with 40001. */
  private static void lockPartitions(ExecutionContext context, int tableOid) {
    Transaction transaction = context.getTransaction();
    Table table = context.getCatalog().find(Table.class, tableOid);
    if (table != null && table.isPartitioned() && transaction.rechecksChangedRows()) {
      context
          .getCatalog()
          .listSubtree(table)
          .forEach(member -> transaction.lockPartition(member.oid()));
    }
  }

  /** Returns whether a row has no effect, and the same values whenever it is computed. */
  public boolean mayReadAhead() {
    return mayReadAhead;
  }

  public boolean isSingleRow() {
    return isSingleRow;
  }

  public boolean readsTables() {
    return readsTables;
  }

  public List<ResultColumn> getColumns() {
    return plan.getQueryPlan().columns();
  }

  /** Prepares for a fetch in a later statement, to which {@code catalog} applies. */
  public void updateCatalog(Catalog catalog) {
    context.updateCatalog(catalog);
  }

  /** Discards the progress so far, so that the next row is the first. */
  public void rewind() {
    close();
    Catalog catalog = context.getCatalog();
    context = context.createForRewind();
    context.updateCatalog(catalog);
  }

  /** Passes rows to {@code sink} while {@code needsRow} holds, and returns whether none is left. */
  public boolean fetchRows(ResultSink sink, BooleanSupplier needsRow) {
    try {
      return sendRows(sink, needsRow);
    } catch (SqlException error) {
      throw engine.rerunForNewLabel(error, context);
    }
  }

  private boolean sendRows(ResultSink sink, BooleanSupplier needsRow) {
    context.setClientSink(sink);
    sink.startRows(getColumns(), context);
    plan.declareRowLocks(context);
    boolean hasRow = true;
    while (hasRow && needsRow.getAsBoolean()) {
      if (cursor == null) {
        frame = new Object[plan.getQueryPlan().frameSize()];
        cursor = plan.getQueryPlan().root().open(frame, context);
      }
      hasRow = cursor.next();
      if (hasRow) {
        plan.sendRow(frame, row, context, sink);
      }
    }
    context.flushNotices(sink);
    return !hasRow;
  }

  @Override
  public void close() {
    try (Cursor _ = cursor) {
      cursor = null;
    } finally {
      frame = new Object[0];
      Arrays.fill(row, null);
      context.close();
    }
  }
}
