package dev.quorate.server.diagnostics;

import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.VirtualTable;
import dev.quorate.sql.type.Types;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** {@code pg_stat_statements}, summed over all nodes, and its companions. */
final class StatisticsExtension implements Extension {
  private static final int STATEMENTS_OID = 15_921;
  private static final int INFO_OID = 15_922;
  private static final List<Column> STATEMENT_COLUMNS =
      List.of(
          Column.of("userid", Types.OID),
          Column.of("dbid", Types.OID),
          Column.of("toplevel", Types.BOOL),
          Column.of("queryid", Types.INT8),
          Column.of("query", Types.TEXT),
          Column.of("calls", Types.INT8),
          Column.of("total_exec_time", Types.FLOAT8),
          Column.of("min_exec_time", Types.FLOAT8),
          Column.of("max_exec_time", Types.FLOAT8),
          Column.of("mean_exec_time", Types.FLOAT8),
          Column.of("stddev_exec_time", Types.FLOAT8),
          Column.of("rows", Types.INT8),
          Column.of("stats_since", Types.TIMESTAMPTZ),
          Column.of("failed_calls", Types.INT8),
          Column.of("failed_exec_time", Types.FLOAT8));
  private static final List<Column> INFO_COLUMNS =
      List.of(Column.of("dealloc", Types.INT8), Column.of("stats_reset", Types.TIMESTAMPTZ));

  private final ClusterInspector inspector;

  StatisticsExtension(ClusterInspector inspector) {
    this.inspector = inspector;
  }

  @Override
  public List<Relation> getRelations() {
    return List.of(
        new VirtualTable(
            STATEMENTS_OID,
            Catalog.PG_CATALOG_OID,
            "pg_stat_statements",
            Acl.PUBLIC_READ,
            STATEMENT_COLUMNS,
            this::listStatements),
        new VirtualTable(
            INFO_OID,
            Catalog.PG_CATALOG_OID,
            "pg_stat_statements_info",
            Acl.PUBLIC_READ,
            INFO_COLUMNS,
            this::listInfo));
  }

  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    builder
        .define("pg_stat_statements_reset() void")
        .markVolatile()
        .asNary((functionContext, _) -> {
          ExecutionContext context = ExecutionContext.from(functionContext);
          context.requireSuperuser("reset statement statistics");
          context.startIrreversibleEffect();
          inspector.queryAllNodes(context, new DiagnosticRequest.ResetStatistics(), Boolean.class);
          return "";
        });
  }

  private List<StatementTable.Report> collectReports(ExecutionContext context) {
    return inspector.queryAllNodes(
        context, new DiagnosticRequest.GetStatistics(), StatementTable.Report.class);
  }

  private List<Object[]> listStatements(ExecutionContext context) {
    Map<StatementTable.Key, StatementTable.Row> merged = new LinkedHashMap<>();
    for (StatementTable.Report report : collectReports(context)) {
      report.rows().forEach(row -> merged.merge(row.key(), row, StatisticsExtension::mergeRows));
    }
    Viewer viewer = Viewer.of(context);
    return merged.values().stream().map(row -> createRow(viewer, row)).toList();
  }

  private static StatementTable.Row mergeRows(StatementTable.Row left, StatementTable.Row right) {
    boolean isLeftOlder = left.startTimestamp() <= right.startTimestamp();
    StatementTable.Row older = isLeftOlder ? left : right;
    older.totals().addAll((isLeftOlder ? right : left).totals());
    return older;
  }

  private static Object[] createRow(Viewer viewer, StatementTable.Row row) {
    int roleOid = row.key().roleOid();
    ExecutionTotals totals = row.totals();
    return new Object[] {
      (long) roleOid,
      (long) row.key().resolveDatabaseOid(),
      true,
      viewer.canInspect(roleOid) ? row.key().queryId() : null,
      viewer.filterQuery(roleOid, row.text()),
      totals.callCount,
      totals.totalMillis,
      totals.minMillis,
      totals.maxMillis,
      totals.computeMean(),
      totals.computeStandardDeviation(),
      totals.rowCount,
      row.startTimestamp(),
      totals.failureCount,
      totals.failureMillis
    };
  }

  private List<Object[]> listInfo(ExecutionContext context) {
    List<StatementTable.Report> reports = collectReports(context);
    return List.<Object[]>of(
        new Object[] {
          reports.stream().mapToLong(StatementTable.Report::evictionCount).sum(),
          reports.stream()
              .map(StatementTable.Report::resetTimestamp)
              .min(Long::compare)
              .orElse(null)
        });
  }
}
