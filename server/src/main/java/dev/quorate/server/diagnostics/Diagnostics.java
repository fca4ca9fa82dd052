package dev.quorate.server.diagnostics;

import dev.quorate.server.execution.BackendRegistry;
import dev.quorate.sql.executor.Counters;
import dev.quorate.sql.executor.DatabaseCounter;
import dev.quorate.sql.runtime.Extension;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.util.concurrent.EventExecutor;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The diagnostic state of one node. As a collector, it sums the histograms of its event loops. */
public final class Diagnostics implements MultiCollector, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowStatementLog.class);

  /** As in PostgreSQL. */
  private static final int MAX_STATEMENT_COUNT = 5_000;

  /** An entry takes up to about 4 KiB, so the table stays near a 64th of the heap. */
  private static final long HEAP_BYTES_PER_STATEMENT = 256 << 10;

  private final Map<EventExecutor, StatementRecorder> recorders = new HashMap<>();
  private final SlowStatementLog slowStatementLog = new SlowStatementLog(LOGGER::info);
  private final BackendRegistry backends;
  private final ClusterInspector inspector;
  private final MeterRegistry meters;
  private final RequestWaits requestWaits;
  private final BlockingSessions blockingSessions;

  public Diagnostics(DiagnosticContext node, SessionDirectory sessions) {
    List<EventExecutor> eventLoops = new ArrayList<>();
    node.getEventLoopGroup().forEach(eventLoops::add);
    long capacity = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_STATEMENT;
    StatementTable statements =
        new StatementTable(Math.clamp(capacity, 1, MAX_STATEMENT_COUNT), eventLoops.size());
    eventLoops.forEach(
        eventLoop -> recorders.put(eventLoop, new StatementRecorder(statements, recorders.size())));
    Timer lockWaits =
        Timer.builder("quorate.lock.wait")
            .description("Each wait of a session in a lock queue of this node, as coordinator")
            .serviceLevelObjectives(LatencyHistogram.BOUNDS.toArray(Duration[]::new))
            .register(node.getMeterRegistry());
    backends = new BackendRegistry(nanos -> lockWaits.record(nanos, TimeUnit.NANOSECONDS));
    inspector = new ClusterInspector(node, statements, sessions, backends);
    blockingSessions = new BlockingSessions(inspector);
    meters = node.getMeterRegistry();
    requestWaits = new RequestWaits(node.getMeterRegistry());
    node.getDiagnosticTransport().setHandler(inspector::handleRequest);
  }

  public List<Extension> createExtensions() {
    return List.of(
        new ActivityExtension(inspector),
        new StatisticsExtension(inspector),
        new ProgressExtension(inspector),
        new CountersExtension(inspector, meters));
  }

  public Counters<DatabaseCounter> getDatabaseCounters(int databaseOid) {
    return inspector.counters.getDatabaseCounters(databaseOid);
  }

  public BackendRegistry getBackends() {
    return backends;
  }

  public BlockingSessions getBlockingSessions() {
    return blockingSessions;
  }

  public StatementRecorder getRecorder(EventExecutor eventLoop) {
    return Objects.requireNonNull(recorders.get(eventLoop), "recorder");
  }

  public RequestWaits getRequestWaits() {
    return requestWaits;
  }

  public SlowStatementLog getSlowStatementLog() {
    return slowStatementLog;
  }

  @Override
  public MetricSnapshots collect() {
    return MetricSnapshots.of(
        LatencyHistogram.merge(
            "quorate_statement_duration_seconds",
            "Statements of this node's sessions, with their waits",
            recorders.values().stream().map(recorder -> recorder.statementTimes).toList()),
        LatencyHistogram.merge(
            "quorate_commit_duration_seconds",
            "Statements of this node's sessions that committed a write transaction",
            recorders.values().stream().map(recorder -> recorder.commitTimes).toList()));
  }

  @Override
  public void close() {
    slowStatementLog.close();
  }
}
