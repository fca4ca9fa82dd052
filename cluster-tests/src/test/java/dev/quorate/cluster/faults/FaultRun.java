package dev.quorate.cluster.faults;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.faults.History.Round;
import dev.quorate.cluster.faults.Workload.ClientMix;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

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

  /** The seed fixes the choices of faults and clients, but not the scheduling of processes. */
  static FaultRun execute(Path directory, long seed, ClientMix mix, List<Fault> faults)
      throws IOException, InterruptedException {
    return recordAndCheck(
        directory,
        history -> recordHistory(directory, new SplittableRandom(seed), mix, faults, history));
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
      Path directory, SplittableRandom seeds, ClientMix mix, List<Fault> faults, History history)
      throws IOException, InterruptedException, SQLException {
    FaultShim shim = new FaultShim(directory, NODE_COUNT);
    try (PeerNetwork network = new PeerNetwork();
        LocalCluster cluster = startCluster(directory, network, shim)) {
      SqlAddresses addresses = SqlAddresses.of(cluster);
      Workload workload = new Workload(addresses, history, seeds.split());
      FaultInjector injector = new FaultInjector(cluster, network, shim, workload, history, seeds);
      try (workload) {
        workload.start(mix);
        for (Fault fault : faults) {
          logRound(directory, history, injector.runRound(fault));
        }
      } finally {
        for (int nodeId : cluster.getNodeIds()) {
          injector.deleteMemoryMark(nodeId);
        }
      }
      FinalState.recordFinalState(addresses, history);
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
  static void logRound(Path directory, History history, Round round) throws IOException {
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
