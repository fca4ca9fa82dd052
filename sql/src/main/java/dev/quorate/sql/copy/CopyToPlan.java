package dev.quorate.sql.copy;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Option;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.DataPlan;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.CommandResult;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.ProgressRegistry;
import dev.quorate.sql.runtime.ResultColumn;
import dev.quorate.sql.runtime.ResultSink;
import dev.quorate.sql.runtime.StatementPlan;
import java.util.List;

/** COPY TO STDOUT. */
public final class CopyToPlan implements StatementPlan {
  private final DataPlan source;
  private final int tableOid;
  private final List<ResultColumn> columns;
  private final CopyOptions options;

  /** {@code tableOid} is 0 if the statement names a query. */
  public CopyToPlan(Binder binder, DataStatement query, int tableOid, List<Option> options) {
    this.tableOid = tableOid;
    source = new DataPlan(binder, query);
    if (source.getColumns() == null) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "COPY query must have a RETURNING clause");
    }
    columns = source.getQueryPlan().columns();
    this.options =
        new CopyOptions(options, columns.stream().map(ResultColumn::name).toList(), false);
  }

  /** Returns the query that selects what {@code statement} copies. */
  public static Query toQuery(NameResolver resolver, UtilityStatement.CopyTableTo statement) {
    Table table = resolver.resolvePlainTable(statement.table());
    List<SelectItem> items =
        CopyFromPlan.resolveColumns(table, statement.columns()).stream()
            .map(position ->
                new SelectItem(
                    new Expr.ColumnRef(
                        List.of(table.columns().get(position).name()), Position.NONE),
                    null))
            .toList();
    return Query.of(
        new Query.Select(
            false,
            List.of(),
            items,
            List.of(new FromItem.Relation(statement.table(), null)),
            null,
            List.of(),
            null,
            List.of()));
  }

  @Override
  public CommandResult execute(ExecutionContext context, ResultSink sink) {
    try (ProgressRegistry.Task progress =
        ProgressRegistry.startTask(context, "COPY TO", tableOid, 0)) {
      RowWriter writer = new RowWriter(options, columns, context, sink, progress);
      writer.start();
      long rowCount = source.run(context, writer);
      writer.finish();
      return new CommandResult("COPY", rowCount);
    }
  }
}
