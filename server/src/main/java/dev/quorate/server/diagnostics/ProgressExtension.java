package dev.quorate.server.diagnostics;

import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.ProgressRegistry;
import dev.quorate.sql.runtime.ProgressRegistry.Report;
import dev.quorate.sql.runtime.VirtualTable;
import dev.quorate.sql.type.Types;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The views of the COPY statements and index builds that are running on any node. */
final class ProgressExtension implements Extension {
  private static final int COPY_OID = 15_940;
  private static final int INDEX_OID = 15_941;

  /** Rows are in no blocks, but the usual queries compute the progress of a scan from those. */
  private static final int ROWS_PER_BLOCK = 100;

  private static final List<Column> COMMON_COLUMNS =
      List.of(
          Column.of("pid", Types.INT4),
          Column.of("datid", Types.OID),
          Column.of("datname", Types.NAME));

  private final ClusterInspector inspector;

  ProgressExtension(ClusterInspector inspector) {
    this.inspector = inspector;
  }

  @Override
  public ProgressRegistry findProgressRegistry() {
    return inspector.progress;
  }

  @Override
  public List<Relation> getRelations() {
    return List.of(
        createView(
            COPY_OID,
            "pg_stat_progress_copy",
            Stream.concat(
                Stream.of(
                    Column.of("relid", Types.OID),
                    Column.of("command", Types.TEXT),
                    Column.of("type", Types.TEXT)),
                createCounters(
                    "bytes_processed", "bytes_total", "tuples_processed", "tuples_excluded")),
            ProgressExtension::listCopyValues),
        createView(
            INDEX_OID,
            "pg_stat_progress_create_index",
            Stream.concat(
                Stream.of(
                    Column.of("relid", Types.OID), Column.of("index_relid", Types.OID),
                    Column.of("command", Types.TEXT), Column.of("phase", Types.TEXT)),
                createCounters(
                    "lockers_total",
                    "lockers_done",
                    "current_locker_pid",
                    "blocks_total",
                    "blocks_done",
                    "tuples_total",
                    "tuples_done",
                    "partitions_total",
                    "partitions_done")),
            ProgressExtension::listIndexValues));
  }

  private static Stream<Column> createCounters(String... names) {
    return Stream.of(names).map(name -> Column.of(name, Types.INT8));
  }

  private static Object[] listCopyValues(Report task) {
    return new Object[] {
      (long) task.tableOid(),
      task.command(),
      "PIPE",
      task.byteCount(),
      0L,
      task.doneRowCount(),
      task.excludedRowCount()
    };
  }

  private static Object[] listIndexValues(Report task) {
    return new Object[] {
      (long) task.tableOid(),
      (long) task.indexOid(),
      task.command(),
      task.phase(),
      0L,
      0L,
      0L,
      Math.ceilDiv(task.totalRowCount(), ROWS_PER_BLOCK),
      task.doneRowCount() / ROWS_PER_BLOCK,
      task.totalRowCount(),
      task.doneRowCount(),
      0L,
      0L
    };
  }

  private VirtualTable createView(
      int oid, String name, Stream<Column> ownColumns, Function<Report, Object[]> ownValues) {
    List<Column> columns = Stream.concat(COMMON_COLUMNS.stream(), ownColumns).toList();
    return new VirtualTable(
        oid,
        Catalog.PG_CATALOG_OID,
        name,
        Acl.PUBLIC_READ,
        columns,
        context -> {
          context.getCatalog().requireClusterVersion(ClusterVersion.V4, name);
          Viewer viewer = Viewer.of(context);
          return inspector
              .queryAllNodes(context, new DiagnosticRequest.ListProgress(), Report[].class)
              .stream()
              .flatMap(Arrays::stream)
              .filter(task -> task.command().startsWith("COPY") == (oid == COPY_OID))
              .map(task -> {
                Object[] row = Arrays.copyOf(listCommonValues(context, task), columns.size());
                if (viewer.canInspect(task.roleOid())) {
                  Object[] values = ownValues.apply(task);
                  System.arraycopy(values, 0, row, COMMON_COLUMNS.size(), values.length);
                }
                return row;
              })
              .toList();
        });
  }

  private static Object[] listCommonValues(ExecutionContext context, Report task) {
    DatabaseDefinition database =
        context.getCatalog().find(DatabaseDefinition.class, task.databaseOid());
    return new Object[] {
      (long) task.processId(), (long) task.databaseOid(), database == null ? null : database.name()
    };
  }
}
