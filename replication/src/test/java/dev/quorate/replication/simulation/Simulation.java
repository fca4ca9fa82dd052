package dev.quorate.replication.simulation;

import static dev.quorate.replication.simulation.SafetyChecker.check;

import dev.quorate.replication.CatchUpSettings;
import dev.quorate.replication.Member;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.simulation.SimulatedNetwork.Conditions;
import dev.quorate.replication.simulation.SimulatedNetwork.Topology;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * One seeded run. Even seeds keep at most two of five nodes faulty, and bound the write outage
 * throughout. Odd seeds allow any faults that spare a majority's state. Both end by repairing
 * everything, after which all members must converge.
 */
public final class Simulation implements SeededRun {
  public static final long MAX_OUTAGE_MILLIS = 3_000;

  private static final long FAULT_PHASE_MILLIS = 12_000;
  private static final long SPARE_START_MILLIS = 4_000;
  private static final long CONVERGENCE_TIMEOUT_MILLIS = 15_000;

  /** The parameters that a seed selects. */
  record Profile(
      boolean checksOutage,
      int nodeCount,
      int maxFaultGapMillis,
      int maxFaultMillis,
      boolean keepsBootstrapFlag,
      boolean hasOperator,
      boolean hasZones,
      int maxWorkloadIntervalMillis,
      Conditions network,
      Topology topology,
      ReplicaSettings settings) {

    static Profile draw(long seed) {
      SplittableRandom random = new SplittableRandom(~seed);
      boolean checksOutage = seed % 2 == 0;
      Conditions network =
          checksOutage
              ? new Conditions(pick(random, 1, 3, 10), pick(random, 0, 1) * 0.01, 0.01, 0.01, 50)
              : new Conditions(
                  pick(random, 1, 3, 30),
                  pick(random, 0, 1, 10) * 0.01,
                  pick(random, 0, 10) * 0.01,
                  pick(random, 0, 2, 15) * 0.01,
                  pick(random, 50, 500, 4_000));
      return new Profile(
          checksOutage,
          checksOutage ? 5 : pick(random, 5, 5, 5, 5, 5, 3, 3, 4, 2, 1),
          pick(random, 400, 1_000, 2_500),
          checksOutage ? pick(random, 1_000, 3_000, 6_000) : pick(random, 300, 1_000, 3_000),
          !checksOutage || random.nextBoolean(),
          random.nextInt(3) == 0,
          false,
          pick(random, 30, 60, 120),
          network,
          Topology.ONE_ZONE,
          drawSettings(random, 16));
    }

    /** Returns a copy for five nodes that keep the whole log, with every earlier configuration. */
    Profile withGrowth() {
      return copyWith(5, false, topology, settings.withCatchUp(CatchUpSettings.DEFAULTS));
    }

    /** A window must hold several round trips of the workload, as the default one does. */
    Profile withSlowLinks(long seed) {
      SplittableRandom random = new SplittableRandom(seed).split();
      return copyWith(
          nodeCount,
          false,
          new Topology(pick(random, 2, 3, 5), pick(random, 30, 80, 150, 150)),
          drawSettings(random, 128));
    }

    /**
     * Returns a copy for three or five voters in three zones, whose faults outlast the replacement
     * timeout.
     */
    Profile withZones(long seed) {
      SplittableRandom random = new SplittableRandom(seed).split();
      return copyWith(
          checksOutage ? 5 : pick(random, 3, 5),
          true,
          new Topology(3, pick(random, 0, 30, 80, 150)),
          drawSettings(random, 128).withReplacementTimeout(pick(random, 500, 1_000, 2_500)));
    }

    private Profile copyWith(
        int nodeCount, boolean hasZones, Topology topology, ReplicaSettings settings) {
      return new Profile(
          checksOutage,
          nodeCount,
          maxFaultGapMillis,
          maxFaultMillis,
          keepsBootstrapFlag,
          hasOperator,
          hasZones,
          maxWorkloadIntervalMillis,
          network,
          topology,
          settings);
    }

    /** Sizes are scaled down with the workload, so that every limit is reached. */
    private static ReplicaSettings drawSettings(SplittableRandom random, long batchesPerWindow) {
      ReplicaSettings defaults = ReplicaSettings.DEFAULTS;
      int batchBytes = pick(random, 200, 1_000, 4_000);
      return new ReplicaSettings(
          defaults.electionTimeoutMillis(),
          defaults.stallTimeoutMillis(),
          batchBytes,
          batchBytes * batchesPerWindow,
          pick(random, 0, 2_000, 20_000),
          pick(random, 30_000, 100_000),
          new CatchUpSettings(
              pick(random, 0, 5_000, 50_000),
              pick(random, 50_000, 1_000_000),
              pick(random, 0, 2_000, 60_000),
              defaults.catchUp().snapshotBytesPerSecond()),
          pick(random, 100, 1_000),
          defaults.replacementTimeoutMillis());
    }

    private static int pick(SplittableRandom random, int... choices) {
      return choices[random.nextInt(choices.length)];
    }
  }

  /**
   * What a run exercised.
   *
   * @param longestOutageMillis 0 unless the run bounds the outage
   * @param fingerprint equal for two runs only if they took the same steps
   */
  public record Result(Map<String, Long> counters, long longestOutageMillis, long fingerprint) {}

  private final long seed;
  private final boolean grows;
  private final Profile profile;
  private final SimulatedCluster cluster;

  public Simulation(long seed, Application application) {
    this(seed, application, false);
  }

  /** With {@code grows}, the cluster starts with one voter, and has five before the first fault. */
  public Simulation(long seed, Application application, boolean grows) {
    this(seed, application, grows, grows ? Profile.draw(seed).withGrowth() : Profile.draw(seed));
  }

  private Simulation(long seed, Application application, boolean grows, Profile profile) {
    this.seed = seed;
    this.grows = grows;
    this.profile = profile;
    cluster =
        new SimulatedCluster(
            seed, grows ? 1 : profile.nodeCount(), profile.settings(), application);
    if (seed % 5 == 0) {
      // The nodes apply the upgrade to version 4 one after another, during the faults.
      cluster.setClusterVersions(nodeId -> cluster.getNowMillis() < nodeId * 3_000L ? 3 : 4);
    }
  }

  /** Returns a run whose nodes are in two, three or five zones, up to 150 ms apart. */
  static Simulation withSlowLinks(long seed) {
    return new Simulation(
        seed, new ModelApplication(), false, Profile.draw(seed).withSlowLinks(seed));
  }

  /** Returns a run with declared zones and spares, slow nodes, and faults of whole zones. */
  static Simulation withZones(long seed) {
    return new Simulation(seed, new ModelApplication(), false, Profile.draw(seed).withZones(seed));
  }

  @Override
  public Result run() {
    return runSeed(seed, cluster, this::runPhases);
  }

  /** Runs {@code phases}, which return the longest outage that they bound. */
  static Result runSeed(long seed, SimulatedCluster cluster, LongSupplier phases) {
    try {
      long outageMillis = phases.getAsLong();
      Map<String, Long> counters = cluster.getCounters();
      counters.put("elections", (long) cluster.checker.getElectionCount());
      counters.put("committed events", cluster.checker.getCommitLsn());
      long fingerprint =
          cluster.scheduler.getTaskCount() * 31 + cluster.checker.getHistory().hashCode();
      return new Result(counters, outageMillis, fingerprint);
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed " + seed + " at " + cluster.getNowMillis() + " ms: " + e, e);
    }
  }

  /** Stops all processes, which releases their row stores. */
  public void close() {
    cluster.getNodes().forEach(SimulatedNode::cutPower);
  }

  @Override
  public String describe() {
    return profile + "\n" + cluster.describe();
  }

  private long runPhases() {
    cluster.network.setConditions(profile.network());
    cluster.network.setDelays(this::getDelayMillis);
    SpareOperator spares = new SpareOperator(cluster, profile.topology());
    if (profile.hasZones()) {
      cluster.getNodes().forEach(spares::placeNode);
    }
    cluster.bootstrap();
    Workload workload = Workload.start(cluster, profile.maxWorkloadIntervalMillis());
    if (profile.checksOutage() || cluster.random.nextInt(4) > 0) {
      boolean started =
          cluster.runUntil(
              CONVERGENCE_TIMEOUT_MILLIS,
              () -> cluster.getNodes().stream().allMatch(SimulatedNode::isProven));
      check(started, "the bootstrap did not finish");
    }
    Map<Integer, List<SimulatedDisk>> earlyImages = grows ? growCluster() : Map.of();
    if (profile.hasZones()) {
      spares.start();
      cluster.runFor(SPARE_START_MILLIS);
    }
    cluster.resetOutage();
    FaultInjector faults = new FaultInjector(cluster, profile);
    Operator operator = new Operator(cluster);
    if (grows) {
      faults.replaceFirstDisks(earlyImages);
    }
    faults.start();
    if (profile.hasOperator()) {
      operator.start();
    }
    boolean outageExceeded =
        cluster.runUntil(
            FAULT_PHASE_MILLIS,
            () -> profile.checksOutage() && cluster.getLongestOutageMillis() >= MAX_OUTAGE_MILLIS);
    check(!outageExceeded, "no write was acknowledged for %d ms", MAX_OUTAGE_MILLIS);
    long outageMillis = profile.checksOutage() ? cluster.getLongestOutageMillis() : 0;
    operator.stop();
    faults.stop();
    cluster.network.setConditions(Conditions.RELIABLE);
    spares.stop();
    checkConvergence(cluster, workload);
    if (profile.hasZones() && !profile.hasOperator()) {
      spares.checkVoters(profile.nodeCount());
    }
    return outageMillis;
  }

  private int getDelayMillis(int senderId, int recipientId) {
    int addedMillis =
        Math.max(
            cluster.getNode(senderId).addedRoundTripMillis,
            cluster.getNode(recipientId).addedRoundTripMillis);
    return profile.topology().getDelayMillis(senderId, recipientId) + addedMillis / 2;
  }

  /** On the worst networks a learner never becomes current, and its promotion is refused. */
  private Map<Integer, List<SimulatedDisk>> growCluster() {
    cluster.network.setConditions(Conditions.RELIABLE);
    Map<Integer, List<SimulatedDisk>> images = new Growth(cluster).growTo(profile.nodeCount());
    cluster.network.setConditions(profile.network());
    return images;
  }

  static void checkConvergence(SimulatedCluster cluster, Workload workload) {
    long targetLsn = cluster.checker.getCommitLsn() + 50;
    waitForMembers(cluster, "catch up under load", process -> process.getAppliedLsn() >= targetLsn);
    workload.stop();
    waitForMembers(
        cluster,
        "converge",
        process ->
            process.getAppliedLsn() == cluster.checker.getCommitLsn()
                && !process.hasPendingReads());
  }

  private static void waitForMembers(
      SimulatedCluster cluster, String goal, Predicate<SimulatedProcess> condition) {
    long deadlineMillis = cluster.getNowMillis() + CONVERGENCE_TIMEOUT_MILLIS;
    while (!getMembers(cluster).stream()
        .allMatch(node -> node.isProven() && condition.test(node.getProcess()))) {
      check(cluster.getNowMillis() < deadlineMillis, "the members did not %s", goal);
      cluster.runFor(50);
    }
  }

  private static List<SimulatedNode> getMembers(SimulatedCluster cluster) {
    return cluster.checker.getCommittedConfiguration().members().stream()
        .map(Member::nodeId)
        .map(cluster::getNode)
        .toList();
  }
}
