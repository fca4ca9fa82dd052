package dev.quorate.cluster.faults;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cli.local.PeerNetwork;
import dev.quorate.cluster.faults.History.Round;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * The result of a list of faults on one new cluster.
 *
 * @param directory holds the nodes' data and logs, {@code rounds.log}, and after a failure {@code
 *     history.log}
 * @param failure the violations, and the error that ended the run early; empty if it passed
 */
record FaultRun(Path directory, History history, String failure) {
  private static final int NODE_COUNT = 5;

  interface Recorder {
    void recordHistory(History history) throws IOException, InterruptedException, SQLException;
  }

  /**
   * The seed fixes the choices of faults and clients, but not the scheduling of processes.
   *
   * @param sqlPort the SQL port of node 1, or 0 for free ports
   */
  static FaultRun execute(
      Path directory, int sqlPort, long seed, WorkloadOptions options, List<Fault> faults)
      throws IOException, InterruptedException {
    return recordAndCheck(
        directory,
        history ->
            recordHistory(
                directory, sqlPort, new SplittableRandom(seed), options, faults, history));
  }

  static FaultRun recordAndCheck(Path directory, Recorder recorder)
      throws IOException, InterruptedException {
    Files.createDirectories(directory);
    History history = new History();
    String failure = "";
    try {
      recorder.recordHistory(history);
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
      Path directory,
      int sqlPort,
      SplittableRandom seeds,
      WorkloadOptions options,
      List<Fault> faults,
      History history)
      throws IOException, InterruptedException, SQLException {
    FaultShim shim = new FaultShim(directory, NODE_COUNT);
    try (PeerNetwork network = new PeerNetwork();
        LocalCluster cluster = startCluster(directory, sqlPort, network, shim);
        StreamClients streams = new StreamClients()) {
      SqlAddresses addresses = SqlAddresses.of(cluster);
      Workload workload = new Workload(addresses, history, seeds.split(), options.getCapacity());
      FaultInjector injector = new FaultInjector(cluster, network, shim, workload, history, seeds);
      try (workload) {
        cluster.waitUntilCaughtUp();
        history.initialTerm = injector.getHighestTerm();
        workload.start(options.groups, streams);
        for (Fault fault : faults) {
          logRound(directory, history, injector.runRound(fault));
        }
      } finally {
        for (int nodeId : cluster.getNodeIds()) {
          injector.deleteMemoryMark(nodeId);
        }
      }
      streams.finishClients();
      FinalState.recordFinalState(addresses, history);
      CancelCheck.checkEachNode(addresses);
      history.finalTerm = injector.getHighestTerm();
      cluster.checkNoNodeExited();
    }
  }

  /**
   * A short log retention makes a wiped node need a snapshot. Nodes live for seconds, so the
   * optimizing compiler would use more CPU time than it saves.
   */
  private static LocalCluster startCluster(
      Path directory, int sqlPort, PeerNetwork network, FaultShim shim)
      throws IOException, InterruptedException {
    return LocalCluster.builder(directory)
        .nodeCount(NODE_COUNT)
        .sqlPort(sqlPort)
        .memory("512m")
        .peerRouter(network)
        .nodeEnvironment(shim::getEnvironment)
        .environment("QUORATE_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4")
        .serverArguments(nodeId ->
            List.of(
                "--log-retention=1",
                "--replacement-timeout=4",
                "--zone=" + FaultInjector.getZone(nodeId)))
        .start();
  }

  /** Relates the history's times to those of the nodes' logs. */
  static void logRound(Path directory, History history, Round round) throws IOException {
    String line =
        "%s %s outages=%s transactions_per_second=%d"
            .formatted(
                Instant.now().minusNanos(System.nanoTime() - round.startNanos()),
                round,
                Outage.findLongest(history, round),
                getTransactionRate(history, round));
    Files.write(
        directory.resolve("rounds.log"),
        List.of(line),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  /** Returns the acknowledged transactions a second, over the round and its outage. */
  static long getTransactionRate(History history, Round round) {
    long transactionCount =
        history.attempts.stream()
            .filter(attempt -> attempt.result() == Attempt.Result.ACKNOWLEDGED)
            .filter(attempt -> round.overlaps(attempt.endNanos(), attempt.endNanos()))
            .count();
    return TimeUnit.SECONDS.toNanos(transactionCount) / (round.endNanos() - round.startNanos());
  }

  long getFailoverCount() {
    return history.rounds.stream().filter(Round::isFailover).count();
  }
}
