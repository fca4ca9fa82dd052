package dev.quorate.sql.dml;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.executor.Cursor;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.planner.QueryPlan;
import dev.quorate.sql.planner.QueryTraits;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.RowConsumer;
import dev.quorate.sql.runtime.StatementPlan;
import dev.quorate.transaction.LocalTransaction;
import dev.quorate.transaction.NeedsCoordinatorException;
import dev.quorate.transaction.TableLockMode;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The plan of a SELECT, INSERT, UPDATE, DELETE or MERGE statement. */
public final class DataPlan implements StatementPlan {
  private final QueryPlan plan;
  private final QueryTraits traits;
  private final Scalar[] outputs;
  private final String command;
  private final boolean returnsRows;
  private final boolean removesParents;
  private final boolean locksRows;
  private final int[] writtenViewOids;
  private final List<Integer> changedTableOids;

  /** Local execution finds locking clauses in a statement's text, and would defer these locks. */
  private final boolean locksOnlyInViews;

  public DataPlan(Binder binder, DataStatement statement) {
    plan = binder.planStatement(statement);
    traits = binder.getQueryTraits();
    outputs = plan.outputs().toArray(Scalar[]::new);
    locksRows = binder.locksRows();
    locksOnlyInViews = locksRows && Trees.findAll(statement, Query.Locking.class).isEmpty();
    removesParents = binder.removesParents();
    writtenViewOids = binder.listWrittenViewOids();
    changedTableOids = binder.listChangedTableOids();
    returnsRows = statement instanceof Query || outputs.length > 0;
    command =
        switch (statement) {
          case Query _ -> "SELECT";
          case DataStatement.Insert _ -> "INSERT 0";
          case DataStatement.Update _ -> "UPDATE";
          case DataStatement.Delete _ -> "DELETE";
          case DataStatement.Merge _ -> "MERGE";
        };
  }

  public QueryPlan getQueryPlan() {
    return plan;
  }

  /** Returns the tables whose rows an UPDATE, DELETE or MERGE of this plan changes. */
  List<Integer> getChangedTableOids() {
    return changedTableOids;
  }

  public QueryTraits getQueryTraits() {
    return traits;
  }

  @Override
  public @Nullable List<ResultColumn> getColumns() {
    return returnsRows ? plan.columns() : null;
  }

  @Override
  public CommandResult execute(ExecutionContext context, ResultSink sink) {
    if (returnsRows) {
      sink.startRows(plan.columns(), context);
    }
    return new CommandResult(command, run(context, sink));
  }

  /** Runs the statement, passes {@code consumer} the rows that it returns, and gives its count. */
  public long run(ExecutionContext context, RowConsumer consumer) {
    if (locksRows) {
      context.requireWritable("SELECT FOR UPDATE");
      declareRowLocks(context);
    }
    // Their definitions chose the tables, each of which its own operator locks.
    for (int viewOid : writtenViewOids) {
      context.requireWritable(command.split(" ", 2)[0]);
      context.getTransaction().lockTable(viewOid, TableLockMode.WRITE);
    }
    context.setRepeatsParentChecks(removesParents);
    Object[] frame = new Object[plan.frameSize()];
    Object[] row = returnsRows ? new Object[outputs.length] : null;
    long rowCount = 0;
    try (Cursor cursor = plan.root().open(frame, context)) {
      while (consumer.needsRows() && cursor.next()) {
        rowCount++;
        if (row != null) {
          sendRow(frame, row, context, consumer);
        }
      }
    }
    context.runEndActions();
    return rowCount;
  }

  /**
   * Returns the target if this is an INSERT of a query's rows that needs no work for each write.
   */
  public @Nullable Table findBulkLoadTarget() {
    return plan.root() instanceof Insert insert
            && insert.allowsBulkLoad()
            && !locksRows
            && writtenViewOids.length == 0
        ? insert.table()
        : null;
  }

  /** Passes {@code output} the rows for the result of {@link #findBulkLoadTarget}. */
  public CommandResult prepareInsertedRows(ExecutionContext context, Consumer<Object[]> output) {
    Object[] frame = new Object[plan.frameSize()];
    return new CommandResult(command, ((Insert) plan.root()).prepareRows(frame, context, output));
  }

  /** Precedes the rows of each attempt. It does nothing without a locking clause. */
  public void declareRowLocks(ExecutionContext context) {
    if (locksRows) {
      context.getTransaction().dependOnLockHolders();
    }
    if (locksOnlyInViews) {
      if (context.getTransaction() instanceof LocalTransaction) {
        throw new NeedsCoordinatorException();
      }
      context.getSession().getVolatileValues().recordViewLock();
    }
  }

  /** Computes the outputs of {@code frame} into {@code row}, and passes it to {@code consumer}. */
  public void sendRow(
      Object[] frame, Object[] row, ExecutionContext context, RowConsumer consumer) {
    consumer.startRow();
    long rowBytes = 0;
    for (int index = 0; index < row.length; index++) {
      row[index] = outputs[index].evaluate(frame, context);
      rowBytes = Scalars.reserveRow(rowBytes, outputs[index], row[index]);
    }
    consumer.addRow(row);
  }
}
