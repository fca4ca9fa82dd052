package dev.quorate.cluster.faults;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.faults.History.Round;
import dev.quorate.cluster.faults.History.StatusQuery;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The result of a list of faults on one new cluster.
 *
 * @param directory holds the nodes' data and logs, {@code rounds.log}, and after a failure {@code
 *     history.log}
 * @param failure the violations, and the error that ended the run early; empty if it passed
 */
record FaultRun(Path directory, History history, String failure) {
  private static final int NODE_COUNT = 5;

  /** The seed fixes the choices of faults and clients, but not the scheduling of processes. */
  static FaultRun execute(Path directory, long seed, List<Fault> faults)
      throws IOException, InterruptedException {
    Files.createDirectories(directory);
    History history = new History();
    String failure = "";
    try {
      recordHistory(directory, new SplittableRandom(seed), faults, history);
      failure = HistoryChecker.findViolations(history).toString();
    } catch (IOException | SQLException | IllegalStateException e) {
      failure = "the run ended early: " + e;
    }
    if (!failure.isEmpty()) {
      history.writeTo(directory.resolve("history.log"));
    }
    return new FaultRun(directory, history, failure);
  }

  private static void recordHistory(
      Path directory, SplittableRandom seeds, List<Fault> faults, History history)
      throws IOException, InterruptedException, SQLException {
    FaultShim shim = new FaultShim(directory, NODE_COUNT);
    try (PeerNetwork network = new PeerNetwork();
        LocalCluster cluster = startCluster(directory, network, shim)) {
      try (Connection connection = cluster.connect(1);
          Statement statement = connection.createStatement()) {
        statement.execute(RecordingSession.SCHEMA);
      }
      Workload workload = new Workload(cluster, history, seeds.split());
      FaultInjector injector = new FaultInjector(cluster, network, shim, workload, history, seeds);
      try (workload) {
        workload.start();
        workload.waitForProgress(Set.of());
        for (Fault fault : faults) {
          logRound(directory, history, injector.runRound(fault));
        }
      } finally {
        for (int nodeId : cluster.getNodeIds()) {
          injector.deleteMemoryMark(nodeId);
        }
      }
      for (int nodeId : cluster.getNodeIds()) {
        recordFinalState(cluster, nodeId, history);
      }
      cluster.checkNoNodeExited();
    }
  }

  /**
   * A short log retention makes a wiped node need a snapshot. Nodes live for seconds, so the
   * optimizing compiler would use more CPU time than it saves.
   */
  private static LocalCluster startCluster(Path directory, PeerNetwork network, FaultShim shim)
      throws IOException, InterruptedException {
    return LocalCluster.builder(directory)
        .nodeCount(NODE_COUNT)
        .memory("512m")
        .peerRouter(network)
        .nodeEnvironment(shim::getEnvironment)
        .environment("QUORATE_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4")
        .serverArguments(_ -> List.of("--log-retention=1"))
        .start();
  }

  /** Relates the history's times to those of the nodes' logs, and notes the machine's load. */
  private static void logRound(Path directory, History history, Round round) throws IOException {
    String line =
        "%s %s outage=%s load_average=%.0f"
            .formatted(
                Instant.now().minusNanos(System.nanoTime() - round.startNanos()),
                round,
                AvailabilityChecker.findLongestOutage(history, round).orElse(null),
                ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    Files.write(
        directory.resolve("rounds.log"),
        List.of(line),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  private static void recordFinalState(LocalCluster cluster, int nodeId, History history)
      throws SQLException {
    try (Connection connection = cluster.connect(nodeId)) {
      history.outcomeQueries.addAll(
          queryStatuses(
              connection, nodeId, "pg_xact_status(s::xid8)", history, Attempt::transactionId));
      history.idempotencyQueries.addAll(
          queryStatuses(
              connection,
              nodeId,
              "quorate_idempotency_status(s)",
              history,
              Attempt::idempotencyKey));
      Map<Long, List<Long>> lists = new HashMap<>();
      try (Statement statement = connection.createStatement();
          ResultSet rows = statement.executeQuery(RecordingSession.READ_ALL_LISTS)) {
        while (rows.next()) {
          lists.put(rows.getLong(1), RecordingSession.parseList(rows.getString(2)));
        }
      }
      history.finalStates.put(nodeId, lists);
    }
  }

  /** Evaluates {@code expression} with {@code s} bound to each subject in the history. */
  private static Collection<StatusQuery> queryStatuses(
      Connection connection,
      int nodeId,
      String expression,
      History history,
      Function<Attempt, @Nullable String> getSubject)
      throws SQLException {
    Object[] subjects =
        history.attempts.stream().map(getSubject).filter(Objects::nonNull).distinct().toArray();
    List<StatusQuery> queries = new ArrayList<>();
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT s, " + expression + " FROM unnest(?) AS s")) {
      statement.setArray(1, connection.createArrayOf("text", subjects));
      long startNanos = System.nanoTime();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          queries.add(
              new StatusQuery(
                  nodeId, rows.getString(1), startNanos, System.nanoTime(), rows.getString(2)));
        }
      }
    }
    if (queries.size() != subjects.length) {
      throw new SQLException(queries.size() + " answers for " + subjects.length + " subjects");
    }
    return queries;
  }

  long getFailoverCount() {
    return history.rounds.stream().filter(Round::isFailover).count();
  }

  /** Returns the longest write outage of each round that had at most two faulty nodes. */
  Map<Round, Duration> getOutages() {
    Map<Round, Duration> outages = new HashMap<>();
    for (Round round : history.rounds) {
      AvailabilityChecker.findLongestOutage(history, round)
          .ifPresent(outage -> outages.put(round, outage.duration()));
    }
    return outages;
  }
}
