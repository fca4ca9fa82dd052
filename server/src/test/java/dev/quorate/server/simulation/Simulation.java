package dev.quorate.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.execution.ReplayCounters;
import dev.quorate.sql.catalog.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One seeded run: clients and faults, and then the checks. */
public final class Simulation {
  private static final int TRANSACTION_COUNT = 400;
  private static final double[] FAULT_PROBABILITIES = {0, 0.003, 0.01, 0.03};
  private static final long SETTLING_MICROS = 15_000_000;
  private static final Pattern STAMP = Pattern.compile(" ([0-9]+)");
  private static final Pattern TAG_AND_ID = Pattern.compile("D\\(([0-9]+),([0-9]+)\\)");

  final List<TransactionRecord> history = new ArrayList<>();

  /** How often each path of local execution was taken, by the name and tags of its counter. */
  public final Map<String, Double> replayCounts = new TreeMap<>();

  private final long seed;
  private final int maxForwardingLatencyMicros;
  private final List<String> faults = new ArrayList<>();

  public Simulation(long seed) {
    this(seed, SimulatedCluster.DEFAULT_FORWARDING_LATENCY_MICROS);
  }

  public Simulation(long seed, int maxForwardingLatencyMicros) {
    this.seed = seed;
    this.maxForwardingLatencyMicros = maxForwardingLatencyMicros;
  }

  public void run(Path directory) throws IOException {
    try (SimulatedCluster cluster =
        new SimulatedCluster(Files.createDirectories(directory), seed)) {
      cluster.maxForwardingLatencyMicros = maxForwardingLatencyMicros;
      SimulatedEventLoop loop = cluster.loop;
      ClientConnection setup = new ClientConnection(cluster, cluster.getNode(1));
      assertThat(setup.query(ModelState.SCHEMA)).isEqualTo("C(INSERT 0 3)");
      if (seed % 3 == 1) {
        assertThat(setup.query(ModelState.TRIGGER_SCHEMA)).isEqualTo("C(INSERT 0 3)");
      }
      setup.close();
      if (loop.drawBoolean(0.05)) {
        cluster.version = ClusterVersion.V3;
      }
      double faultProbability =
          FAULT_PROBABILITIES[Math.floorMod(seed, FAULT_PROBABILITIES.length)];
      FaultInjector injector = new FaultInjector(cluster, faultProbability, faults);
      runClients(cluster);
      injector.stop();
      loop.runFor(SETTLING_MICROS);
      cluster.assertIdle();
      cluster.nodes.forEach(this::addReplayCounts);
      check(cluster, faultProbability > 0);
      cluster.closeAndAssertNoSnapshots();
    }
  }

  /** Returns the faults and the transactions. It is the same in each run of a seed. */
  public List<String> getTrace() {
    return Stream.concat(faults.stream(), history.stream().map(String::valueOf)).toList();
  }

  private void addReplayCounts(SimulatedNode node) {
    ReplayCounters counters = node.server.getExecutionServices().replayCounters();
    Stream.of(
            counters.repeatedSteps(),
            counters.executedSteps(),
            counters.mismatches(),
            counters.handOvers())
        .forEach(counter ->
            replayCounts.merge(counter.getId().toString(), counter.count(), Double::sum));
  }

  private void runClients(SimulatedCluster cluster) {
    Workload workload = new Workload(cluster.loop);
    int clientCount = 2 + cluster.loop.random.nextInt(11);
    List<WorkloadClient> clients =
        IntStream.range(0, clientCount)
            .mapToObj(_ ->
                new WorkloadClient(cluster, workload, history, TRANSACTION_COUNT / clientCount))
            .toList();
    try {
      cluster.loop.runUntil(
          "all clients have finished", () -> clients.stream().allMatch(WorkloadClient::isFinished));
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + "; the clients are " + clients, e);
    }
  }

  private void check(SimulatedCluster cluster, boolean hasFaults) {
    SerialChecker serialChecker = new SerialChecker(history, cluster.log, hasFaults);
    ModelState expected = serialChecker.check();
    if (cluster.version.isAtLeast(ClusterVersion.V4)) {
      serialChecker.checkMutualExclusion(Operation.Kind.LOCKING_READ);
    }
    Map<Integer, Long> idsByTag = new HashMap<>();
    for (SimulatedNode node : cluster.nodes) {
      ClientConnection reader = new ClientConnection(cluster, node);
      reader.query(ClientConnection.DISABLE_PARALLELISM);
      assertRows(reader, expected);
      TAG_AND_ID
          .matcher(reader.query("SELECT tag, id FROM entry"))
          .results()
          .forEach(row -> idsByTag.put(Integer.valueOf(row.group(1)), Long.valueOf(row.group(2))));
    }
    SequenceChecker sequenceChecker = new SequenceChecker(history, idsByTag);
    sequenceChecker.checkUniqueness();
    sequenceChecker.checkCurrval(hasFaults);
    sequenceChecker.checkLockOrder(serialChecker.getCommitOrder());
  }

  /** The conditions let the queries use whichever indexes exist. */
  private static void assertRows(ClientConnection reader, ModelState expected) {
    assertThat(reader.query(Workload.SELECT_ACCOUNTS + " ORDER BY id"))
        .as("the final accounts")
        .isEqualTo(expected.selectAccounts(_ -> true));
    assertThat(
            reader.query(
                "SELECT tag, coalesce(account_id, 0), amount FROM entry WHERE tag > 0 ORDER BY tag"))
        .as("the final entries")
        .isEqualTo(expected.selectEntries());
    assertThat(reader.query("SELECT id, rank, coalesce(parent_id, 0) FROM slot ORDER BY id"))
        .as("the final slots")
        .isEqualTo(expected.selectSlots());
    for (String stamps : reader.query("SELECT stamps FROM account").split("\\)", -1)) {
      assertThat(
              STAMP.matcher(stamps).results().map(stamp -> Long.valueOf(stamp.group(1))).toList())
          .as("the values that updates of one row drew")
          .isSorted();
    }
  }
}
