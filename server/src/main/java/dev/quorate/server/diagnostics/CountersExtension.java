package dev.quorate.server.diagnostics;

import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.executor.DatabaseCounter;
import dev.quorate.sql.executor.RelationCounter;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.AccessStatistics;
import dev.quorate.sql.runtime.AccessStatistics.Report;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import dev.quorate.sql.runtime.VirtualTable;
import dev.quorate.sql.type.DateTimes;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's views of counters. A mechanism that does not exist here, such as a checkpoint, has
 * the count 0, since postgres_exporter discards a row with a NULL in those columns.
 */
final class CountersExtension implements Extension {
  private static final int DATABASE_OID = 15_960;
  private static final int CONFLICTS_OID = 15_961;
  private static final int WRITER_OID = 15_962;
  private static final int ARCHIVER_OID = 15_963;
  private static final double NANOS_PER_MILLI = 1e6;

  private static final String DATABASE_COLUMNS =
      """
      datid oid, datname name, numbackends int4, xact_commit int8, xact_rollback int8,
      blks_read int8, blks_hit int8, tup_returned int8, tup_fetched int8, tup_inserted int8,
      tup_updated int8, tup_deleted int8, conflicts int8, temp_files int8, temp_bytes int8,
      deadlocks int8, blk_read_time float8, blk_write_time float8, active_time float8, sessions int8,
      stats_reset timestamptz\
      """
          .replace('\n', ' ');
  private static final String CONFLICT_COLUMNS =
      "datid oid, datname name, confl_tablespace int8, confl_lock int8, confl_snapshot int8,"
          + " confl_bufferpin int8, confl_deadlock int8";
  private static final String WRITER_COLUMNS =
      "checkpoints_timed int8, checkpoints_req int8, checkpoint_write_time float8,"
          + " checkpoint_sync_time float8, buffers_checkpoint int8, buffers_clean int8,"
          + " maxwritten_clean int8, buffers_backend int8, buffers_backend_fsync int8,"
          + " buffers_alloc int8, stats_reset timestamptz";
  private static final String ARCHIVER_COLUMNS =
      "archived_count int8, last_archived_wal text, last_archived_time timestamptz,"
          + " failed_count int8, last_failed_wal text, last_failed_time timestamptz,"
          + " stats_reset timestamptz";

  private final ClusterInspector inspector;
  private final MeterRegistry meters;
  private final long startTimestamp = DateTimes.readClock();

  /** The nodes are asked once for each statement, however often it scans the counters. */
  private final Map<ExecutionContext, List<Report>> reportsByStatement =
      Collections.synchronizedMap(new WeakHashMap<>());

  CountersExtension(ClusterInspector inspector, MeterRegistry meters) {
    this.inspector = inspector;
    this.meters = meters;
  }

  @Override
  public AccessStatistics findAccessStatistics() {
    return inspector.counters;
  }

  @Override
  public List<Report> collectCounters(ExecutionContext context) {
    List<Report> reports = reportsByStatement.get(context);
    if (reports == null) {
      reports =
          inspector.queryAllNodes(
              context,
              new DiagnosticRequest.GetCounters(context.getCatalog().getDatabaseOid()),
              Report.class);
      reportsByStatement.put(context, reports);
    }
    return reports;
  }

  @Override
  public List<Relation> getRelations() {
    return List.of(
        VirtualTable.createPublic(
            DATABASE_OID,
            "pg_stat_database",
            DATABASE_COLUMNS,
            context -> listDatabases(context, database -> describeDatabase(context, database))),
        VirtualTable.createPublic(
            CONFLICTS_OID,
            "pg_stat_database_conflicts",
            CONFLICT_COLUMNS,
            context ->
                listDatabases(
                    context,
                    database ->
                        new Object[] {(long) database.oid(), database.name(), 0L, 0L, 0L, 0L, 0L})),
        VirtualTable.createPublic(
            WRITER_OID,
            "pg_stat_bgwriter",
            WRITER_COLUMNS,
            _ ->
                List.<Object[]>of(
                    new Object[] {0L, 0L, 0.0, 0.0, 0L, 0L, 0L, 0L, 0L, 0L, startTimestamp})),
        VirtualTable.createPublic(
            ARCHIVER_OID,
            "pg_stat_archiver",
            ARCHIVER_COLUMNS,
            _ ->
                List.<Object[]>of(
                    new Object[] {
                      null, null, findArchiveTimestamp(), null, null, null, startTimestamp
                    })));
  }

  @Override
  public void defineFunctions(FunctionRegistry.Builder builder) {
    builder
        .define("pg_stat_reset() void")
        .markVolatile()
        .asNary((functionContext, _) -> {
          ExecutionContext context = ExecutionContext.from(functionContext);
          context.requireSuperuser("reset statistics");
          context.getCatalog().requireClusterVersion(ClusterVersion.V4, "pg_stat_reset");
          context.startIrreversibleEffect();
          inspector.queryAllNodes(
              context,
              new DiagnosticRequest.ResetCounters(context.getCatalog().getDatabaseOid()),
              Boolean.class);
          return "";
        });
    // A primary of PostgreSQL returns NULL too.
    builder
        .define("pg_last_xact_replay_timestamp() timestamptz")
        .markVolatile()
        .asNary((_, _) -> null);
  }

  private static List<Object[]> listDatabases(
      ExecutionContext context, Function<DatabaseDefinition, Object[]> describer) {
    return context.getCatalog().list(DatabaseDefinition.class).stream().map(describer).toList();
  }

  /** Like {@code pg_stat_activity}, it shows the session's node wherever the statement runs. */
  private Object[] describeDatabase(ExecutionContext context, DatabaseDefinition database) {
    context.getCatalog().requireClusterVersion(ClusterVersion.V4, "pg_stat_database");
    int nodeId = inspector.getNodeId(context.getSession().getProcessId());
    Report report =
        inspector.queryNode(
            context, nodeId, new DiagnosticRequest.GetCounters(database.oid()), Report.class);
    Integer[] processIds =
        inspector.queryNode(
            context,
            nodeId,
            new DiagnosticRequest.ListDatabaseSessions(database.oid()),
            Integer[].class);
    long[] totals = report.totals();
    long entryCount = sumCounter(report.indexes(), RelationCounter.READ_ROWS);
    return new Object[] {
      (long) database.oid(),
      database.name(),
      (long) processIds.length,
      totals[DatabaseCounter.COMMITS.ordinal()],
      totals[DatabaseCounter.ROLLBACKS.ordinal()],
      0L,
      0L,
      sumCounter(report.tables(), RelationCounter.READ_ROWS) + entryCount,
      entryCount - sumCounter(report.indexes(), RelationCounter.COVERED_ROWS),
      sumCounter(report.tables(), RelationCounter.INSERTED_ROWS),
      sumCounter(report.tables(), RelationCounter.UPDATED_ROWS),
      sumCounter(report.tables(), RelationCounter.DELETED_ROWS),
      0L,
      totals[DatabaseCounter.TEMPORARY_FILES.ordinal()],
      totals[DatabaseCounter.TEMPORARY_BYTES.ordinal()],
      totals[DatabaseCounter.DEADLOCKS.ordinal()],
      0.0,
      0.0,
      totals[DatabaseCounter.ACTIVE_NANOS.ordinal()] / NANOS_PER_MILLI,
      totals[DatabaseCounter.SESSIONS.ordinal()],
      report.resetTimestamp()
    };
  }

  private static long sumCounter(Map<Integer, long[]> relations, RelationCounter counter) {
    return relations.values().stream().mapToLong(values -> values[counter.ordinal()]).sum();
  }

  private @Nullable Long findArchiveTimestamp() {
    Gauge gauge = meters.find("quorate.archive.age.seconds").gauge();
    double ageSeconds = gauge == null ? Double.NaN : gauge.value();
    return Double.isNaN(ageSeconds)
        ? null
        : DateTimes.readClock() - Math.round(ageSeconds * DateTimes.MICROSECONDS_PER_SECOND);
  }
}
