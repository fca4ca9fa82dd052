package dev.quorate.sql.system;

import static dev.quorate.sql.executor.RelationCounter.COVERED_ROWS;
import static dev.quorate.sql.executor.RelationCounter.DELETED_ROWS;
import static dev.quorate.sql.executor.RelationCounter.INSERTED_ROWS;
import static dev.quorate.sql.executor.RelationCounter.READ_ROWS;
import static dev.quorate.sql.executor.RelationCounter.SCANS;
import static dev.quorate.sql.executor.RelationCounter.UPDATED_ROWS;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.executor.RelationCounter;
import dev.quorate.sql.runtime.AccessStatistics.Report;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.List;
import java.util.Objects;

/** The rows of {@code quorate_relation_counters}, on which the statistics views are built. */
final class CounterRows {
  private CounterRows() {}

  /** Writes no row for a relation that is not counted, so that the views show NULL. */
  static void writeCounters(ExecutionContext context, CatalogRowBuilder rows) {
    Catalog catalog = context.getCatalog();
    if (!catalog.getClusterVersion().isAtLeast(ClusterVersion.V4)) {
      return;
    }
    List<Report> reports =
        context.getEnvironment().extensions().stream()
            .map(extension -> extension.collectCounters(context))
            .filter(Objects::nonNull)
            .findFirst()
            .orElseGet(() ->
                List.of(
                    context.getEnvironment().statistics().createReport(catalog.getDatabaseOid())));
    for (Table table : catalog.list(Table.class)) {
      if (!table.isTemporary()) {
        writeTable(reports, table, rows);
      }
    }
  }

  private static void writeTable(List<Report> reports, Table table, CatalogRowBuilder rows) {
    long indexScanCount = 0;
    long indexFetchCount = 0;
    for (Index index : table.indexes()) {
      long scanCount = sumCounter(reports, index.oid(), SCANS);
      long readCount = sumCounter(reports, index.oid(), READ_ROWS);
      long fetchCount = readCount - sumCounter(reports, index.oid(), COVERED_ROWS);
      rows.addRow()
          .set("oid", index.oid())
          .set("idx_scan", scanCount)
          .set("idx_tup_read", readCount)
          .set("idx_tup_fetch", fetchCount);
      indexScanCount += scanCount;
      indexFetchCount += fetchCount;
    }
    rows.addRow()
        .set("oid", table.oid())
        .set("seq_scan", sumCounter(reports, table.oid(), SCANS))
        .set("seq_tup_read", sumCounter(reports, table.oid(), READ_ROWS))
        .set("n_tup_ins", sumCounter(reports, table.oid(), INSERTED_ROWS))
        .set("n_tup_upd", sumCounter(reports, table.oid(), UPDATED_ROWS))
        .set("n_tup_del", sumCounter(reports, table.oid(), DELETED_ROWS));
    if (!table.indexes().isEmpty()) {
      rows.set("idx_scan", indexScanCount).set("idx_tup_fetch", indexFetchCount);
    }
  }

  private static long sumCounter(List<Report> reports, int oid, RelationCounter counter) {
    return reports.stream()
        .map(report -> report.tables().getOrDefault(oid, report.indexes().get(oid)))
        .filter(Objects::nonNull)
        .mapToLong(values -> values[counter.ordinal()])
        .sum();
  }
}
