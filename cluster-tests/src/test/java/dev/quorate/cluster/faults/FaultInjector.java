package dev.quorate.cluster.faults;

import static dev.quorate.cluster.faults.Timing.sleepMillis;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cli.local.PeerNetwork;
import dev.quorate.cli.local.StatusClient;
import dev.quorate.cluster.faults.FaultShim.DiskState;
import dev.quorate.cluster.faults.History.BlockingStall;
import dev.quorate.cluster.faults.History.QuorumLoss;
import dev.quorate.cluster.faults.History.Round;
import dev.quorate.server.NodeStatus;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Injects one fault at a time, repairs it, and waits for the cluster to recover. A fault that needs
 * a failover stays until the other nodes serve writes, so that its repair cannot end the outage.
 */
final class FaultInjector {
  private static final int BRIEF_STALL_MILLIS = 1_000;
  private static final int BLOCKING_STALL_TIMEOUT_MILLIS = 1_500;
  private static final int SHORT_FAULT_MILLIS = 2_000;
  private static final int LOG_POLL_MILLIS = 10;
  private static final int LONG_FAULT_MILLIS = 4_000;
  private static final int HANG_MILLIS = 10_000;
  private static final int MAX_SUCCESSOR_DELAY_MILLIS = 100;
  private static final int SLOW_ROUND_TRIP_MILLIS = 300;
  private static final int ZONE_ROUND_TRIP_MILLIS = 30;
  private static final int HALT_EXIT_CODE = 70;
  private static final List<Duration> CLOCK_JUMPS =
      List.of(Duration.ofSeconds(2), Duration.ofHours(1), Duration.ofDays(30));

  private final LocalCluster cluster;
  private final PeerNetwork network;
  private final FaultShim shim;
  private final Workload workload;
  private final History history;
  private final SplittableRandom seeds;
  private final MembershipFaults membership;

  // The state of the current round.
  private final Set<Integer> faultyNodeIds = new TreeSet<>();
  private SplittableRandom random;
  private int coordinatorId;
  private List<Integer> followerIds = List.of();
  private long startTerm;

  FaultInjector(
      LocalCluster cluster,
      PeerNetwork network,
      FaultShim shim,
      Workload workload,
      History history,
      SplittableRandom seeds) {
    this.cluster = cluster;
    this.network = network;
    this.shim = shim;
    this.workload = workload;
    this.history = history;
    this.seeds = seeds;
    this.random = seeds;
    this.membership = new MembershipFaults(cluster, shim, history);
  }

  /** The five members are placed 2+2+1, and every further node joins the single one. */
  static String getZone(int nodeId) {
    return List.of("a", "b", "c", "a", "b", "c").get(Math.min(nodeId, 6) - 1);
  }

  /** Runs one fault during a batch, and records the round even if the cluster does not recover. */
  Round runRound(Fault fault) throws IOException, InterruptedException {
    random = seeds.split();
    faultyNodeIds.clear();
    long startNanos = System.nanoTime();
    coordinatorId = cluster.waitForCoordinator();
    startTerm = getHighestTerm();
    followerIds = new ArrayList<>(getOtherNodeIds(List.of(coordinatorId)));
    Collections.shuffle(followerIds, random);
    Round round;
    try {
      workload.waitForBatch(random.nextInt(1, ListTransactions.BATCH_STATEMENT_COUNT + 1));
      workload.wakeLargeProbes(followerIds.getLast());
      injectAndRepair(fault);
      cluster.waitUntilCaughtUp();
      workload.waitForRecovery(faultyNodeIds);
    } finally {
      long endTerm = getHighestTerm();
      round =
          new Round(
              fault,
              Set.copyOf(faultyNodeIds),
              startNanos,
              System.nanoTime(),
              startTerm,
              endTerm,
              Math.round(ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage()));
      history.rounds.add(round);
    }
    return round;
  }

  private void injectAndRepair(Fault fault) throws IOException, InterruptedException {
    List<Integer> coordinator = List.of(coordinatorId);
    List<Integer> coordinatorAndFollower = List.of(coordinatorId, followerIds.getFirst());
    List<Integer> twoFollowers = followerIds.subList(0, 2);
    List<Integer> someFollowers = followerIds.subList(0, random.nextInt(1, 3));
    switch (fault) {
      case KILL_COORDINATOR -> crashAndRestart(coordinator);
      case KILL_COORDINATOR_AND_FOLLOWER -> crashAndRestart(coordinatorAndFollower);
      case KILL_TWO_FOLLOWERS -> crashAndRestart(twoFollowers);
      case FAIL_SUCCESSOR_DURING_TAKEOVER -> failSuccessor();
      case KILL_ALL -> crashAll(false);
      case REBOOT_ALL -> crashAll(true);
      case PAUSE_COORDINATOR -> pauseAndResume(coordinator);
      case PAUSE_FOLLOWERS -> pauseAndResume(someFollowers);
      case ISOLATE_COORDINATOR ->
          isolate(random.nextBoolean() ? coordinator : coordinatorAndFollower);
      case ISOLATE_FOLLOWERS -> isolate(someFollowers);
      case BRIDGE_COORDINATOR -> {
        network.blockBothWays(coordinator, followerIds.subList(0, 3));
        holdPartition(coordinator, List.of());
      }
      case CUT_TWO_LINKS -> {
        network.blockBothWays(coordinator, twoFollowers);
        holdPartition(twoFollowers, List.of());
      }
      case BLOCK_COORDINATOR_INPUT -> {
        network.blockOneWay(followerIds, coordinator);
        holdPartition(coordinator, coordinator);
      }
      case BLOCK_COORDINATOR_OUTPUT -> {
        network.blockOneWay(coordinator, followerIds);
        holdPartition(coordinator, coordinator);
      }
      case STALL_COORDINATOR_DISK -> stallCoordinatorDisk();
      case STALL_COORDINATOR_DISK_BRIEFLY -> stallDisks(coordinator, BRIEF_STALL_MILLIS);
      case STALL_FOLLOWER_DISKS -> stallDisks(someFollowers, SHORT_FAULT_MILLIS);
      case HANG_COORDINATOR_DISK -> stallDisks(coordinator, HANG_MILLIS);
      case HANG_FOLLOWER_DISKS -> stallDisks(someFollowers, HANG_MILLIS);
      case PAUSE_COORDINATOR_AND_HANG_SUCCESSOR_DISK -> {
        fail(coordinatorId, false);
        hangSuccessorDisk();
        cluster.resume(coordinatorId);
      }
      case HANG_COORDINATOR_AND_SUCCESSOR_DISKS -> {
        setDiskState(coordinator, DiskState.STALLED);
        hangSuccessorDisk();
        setDiskState(coordinator, DiskState.HEALTHY);
      }
      case STALL_THREE_SYNCS -> stallThreeSyncs();
      case FAIL_COORDINATOR_SYNC -> failSync();
      case FILL_DISK -> fillDisk(coordinatorAndFollower.get(random.nextInt(2)));
      case JUMP_CLOCKS -> jumpClocks();
      case WIPE_COORDINATOR_DISK -> loseCoordinatorDisk(false);
      case RESTORE_OLD_COORDINATOR_DISK -> loseCoordinatorDisk(true);
      case LOSE_TWO_DISKS -> loseDisks(coordinatorAndFollower);
      case FORM_STALE_MAJORITY -> formStaleMajority();
      case KILL_MAJORITY -> crashMajority();
      case KILL_COORDINATOR_OF_SIX -> crashCoordinatorOfSix();
      case DELAY_COORDINATOR_LINKS -> delayLinks(coordinatorId);
      case DELAY_FOLLOWER_LINKS -> delayLinks(followerIds.getFirst());
      case THROTTLE_COORDINATOR -> throttleProcess(coordinatorId);
      case THROTTLE_FOLLOWER -> throttleProcess(followerIds.getFirst());
      case LOSE_COORDINATOR_ZONE -> loseZone(getZone(coordinatorId));
      case RAISE_FOLLOWER_PRIORITY -> raisePriority(followerIds.getFirst());
      case REPLACE_COORDINATOR_WITH_SPARE -> {
        int spareId = membership.addSpare();
        kill(coordinator);
        waitForHealthyWriters();
        membership.waitForReplacement(coordinatorId, spareId);
        waitForHealthyWriters();
        membership.reverseReplacement(coordinatorId, spareId);
      }
      case RECOVER_FROM_ONE_DISK -> {
        kill(cluster.getNodeIds());
        membership.recoverFromBestDisk();
      }
      case SWITCH_OVER -> SqlAddresses.of(cluster).runCommand("switchover");
      case STOP_COORDINATOR -> {
        faultyNodeIds.add(coordinatorId);
        cluster.stop(coordinatorId);
        waitForHealthyWriters();
        cluster.start(coordinatorId);
      }
    }
  }

  private void loseZone(String zone) throws IOException {
    network.setRoundTrips(
        (source, target) -> getZone(source).equals(getZone(target)) ? 0 : ZONE_ROUND_TRIP_MILLIS);
    sleepMillis(SHORT_FAULT_MILLIS);
    List<Integer> nodeIds =
        cluster.getNodeIds().stream().filter(nodeId -> getZone(nodeId).equals(zone)).toList();
    if (random.nextBoolean()) {
      isolate(nodeIds);
    } else {
      crashAndRestart(nodeIds);
    }
    network.setRoundTrips((_, _) -> 0);
  }

  private void raisePriority(int nodeId) throws IOException, InterruptedException {
    faultyNodeIds.add(nodeId);
    cluster.stop(nodeId);
    cluster.start(nodeId, "--coordinator-priority=1");
    Timing.waitUntil(
        "node " + nodeId + " coordinates",
        () -> cluster.getStatus(nodeId).filter(StatusClient::isCoordinator).isPresent());
    waitForHealthyWriters();
    cluster.stop(nodeId);
    cluster.start(nodeId);
  }

  private void delayLinks(int nodeId) {
    faultyNodeIds.add(nodeId);
    network.setRoundTrips(
        (source, target) -> source == nodeId || target == nodeId ? SLOW_ROUND_TRIP_MILLIS : 0);
    waitUntilReportedSlow(nodeId);
    network.setRoundTrips((_, _) -> 0);
  }

  private void throttleProcess(int nodeId) throws IOException, InterruptedException {
    faultyNodeIds.add(nodeId);
    String script = "while kill -STOP $0; do sleep 0.27; kill -CONT $0; sleep 0.03; done";
    Process throttle =
        new ProcessBuilder("sh", "-c", script, Long.toString(cluster.getProcess(nodeId).pid()))
            .start();
    try {
      waitUntilReportedSlow(nodeId);
    } finally {
      throttle.destroyForcibly().waitFor();
      cluster.resume(nodeId);
    }
  }

  private void waitUntilReportedSlow(int nodeId) {
    Timing.waitUntil(
        "node " + nodeId + " reports itself slow",
        () ->
            cluster
                .getStatus(nodeId)
                .map(NodeStatus::waitingReason)
                .filter(reason -> reason.contains("slower than its peers"))
                .isPresent());
    waitForHealthyWriters();
  }

  private void crashMajority() throws IOException {
    List<Integer> nodeIds = shuffleNodeIds();
    kill(nodeIds.subList(0, 3));
    long startNanos = System.nanoTime();
    sleepMillis(AvailabilityChecker.MAX_WAIT_WITHOUT_QUORUM.plusMillis(500).toMillis());
    recordQuorumLoss(nodeIds, startNanos, true);
    for (int nodeId : nodeIds.subList(0, 3)) {
      cluster.start(nodeId);
    }
  }

  private void crashCoordinatorOfSix() throws IOException, InterruptedException {
    SqlAddresses addresses = SqlAddresses.of(cluster);
    int nodeId = membership.addLearner();
    String nodeIdText = String.valueOf(nodeId);
    workload.runReads(nodeId, cluster.getJdbcUrl(nodeId));
    addresses.runCommand("member", "promote", nodeIdText);
    crashAndRestart(List.of(coordinatorId));
    cluster.waitUntilCaughtUp();
    addresses.runCommand("member", "remove", nodeIdText);
    cluster.wipe(nodeId);
    deleteMemoryMark(nodeId);
  }

  private void crashAndRestart(List<Integer> nodeIds) throws IOException {
    kill(nodeIds);
    waitForHealthyWriters();
    for (int nodeId : nodeIds) {
      if (random.nextBoolean()) {
        deleteMemoryMark(nodeId);
      }
      cluster.start(nodeId);
    }
  }

  private void crashAll(boolean reboot) throws IOException {
    kill(cluster.getNodeIds());
    for (int nodeId : cluster.getNodeIds()) {
      if (reboot) {
        deleteMemoryMark(nodeId);
      }
      cluster.start(nodeId);
    }
  }

  private void failSuccessor() throws IOException, InterruptedException {
    boolean killCoordinator = random.nextBoolean();
    boolean killSuccessor = random.nextBoolean();
    fail(coordinatorId, killCoordinator);
    int successorId = waitForSuccessor(status -> !status.role().equals("follower"));
    fail(successorId, killSuccessor);
    waitForHealthyWriters();
    repair(coordinatorId, killCoordinator);
    repair(successorId, killSuccessor);
  }

  /** Returns the first follower that is in a later term and meets {@code condition}. */
  private int waitForSuccessor(Predicate<NodeStatus> condition) {
    List<Integer> successorIds = new ArrayList<>();
    Timing.waitUntil(
        "a follower starts an election or takes over",
        () -> {
          followerIds.stream()
              .flatMap(nodeId -> cluster.getStatus(nodeId).stream())
              .filter(status -> status.term() > startTerm && condition.test(status))
              .findFirst()
              .ifPresent(status -> successorIds.add(status.nodeId()));
          return !successorIds.isEmpty();
        });
    return successorIds.getFirst();
  }

  /** The stall begins in the takeover, or while the successor settles and reruns transactions. */
  private void hangSuccessorDisk() throws IOException {
    int successorId = waitForSuccessor(status -> status.role().equals("coordinator"));
    sleepMillis(random.nextInt(1 + random.nextInt(MAX_SUCCESSOR_DELAY_MILLIS)));
    stallDisks(List.of(successorId), HANG_MILLIS);
  }

  private void fail(int nodeId, boolean kill) throws IOException, InterruptedException {
    faultyNodeIds.add(nodeId);
    if (kill) {
      cluster.kill(nodeId);
    } else {
      cluster.pause(nodeId);
    }
  }

  private void repair(int nodeId, boolean killed) throws IOException, InterruptedException {
    if (killed) {
      cluster.start(nodeId);
    } else {
      cluster.resume(nodeId);
    }
  }

  private void pauseAndResume(List<Integer> nodeIds) throws IOException, InterruptedException {
    for (int nodeId : nodeIds) {
      fail(nodeId, false);
    }
    sleepMillis(chooseFaultMillis());
    waitForHealthyWriters();
    for (int nodeId : nodeIds) {
      cluster.resume(nodeId);
    }
  }

  private void isolate(List<Integer> nodeIds) {
    network.blockBothWays(nodeIds, getOtherNodeIds(nodeIds));
    holdPartition(nodeIds, nodeIds);
  }

  /** Keeps the partition, in which {@code minorityNodeIds} cannot commit, and then heals it. */
  private void holdPartition(List<Integer> affectedNodeIds, List<Integer> minorityNodeIds) {
    faultyNodeIds.addAll(affectedNodeIds);
    long startNanos = System.nanoTime();
    sleepMillis(chooseFaultMillis());
    waitForHealthyWriters();
    recordQuorumLoss(minorityNodeIds, startNanos, true);
    if (random.nextBoolean()) {
      network.closeBlockedConnections();
    }
    network.unblock(cluster.getNodeIds());
  }

  private void stallDisks(List<Integer> nodeIds, int millis) throws IOException {
    setDiskState(nodeIds, DiskState.STALLED);
    sleepMillis(millis);
    setDiskState(nodeIds, DiskState.HEALTHY);
  }

  private void stallCoordinatorDisk() throws IOException {
    setDiskState(List.of(coordinatorId), DiskState.STALLED);
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < Duration.ofMillis(SHORT_FAULT_MILLIS).toNanos()) {
      recordResignation(startNanos);
      sleepMillis(LOG_POLL_MILLIS);
    }
    setDiskState(List.of(coordinatorId), DiskState.HEALTHY);
    // The last reading is at the repair, so nothing excuses a later resignation.
    recordResignation(startNanos);
  }

  /** Records when the coordinator's log first shows a resignation after the full timeout. */
  private void recordResignation(long stallStartNanos) throws IOException {
    String prefix = "in term " + startTerm + ", because its disk or row store blocked statements";
    Matcher resignation =
        Pattern.compile(prefix + " for (\\d+) ms")
            .matcher(Files.readString(cluster.getLogFile(coordinatorId)));
    if (resignation.find()
        && Long.parseLong(resignation.group(1)) >= BLOCKING_STALL_TIMEOUT_MILLIS) {
      history.blockingStalls.putIfAbsent(
          startTerm, new BlockingStall(stallStartNanos, System.nanoTime()));
    }
  }

  private void stallThreeSyncs() throws IOException {
    List<Integer> nodeIds = shuffleNodeIds();
    setDiskState(nodeIds.subList(0, 3), DiskState.SYNC_STALLED);
    long startNanos = System.nanoTime();
    sleepMillis(SHORT_FAULT_MILLIS);
    nodeIds.add(Attempt.WRAPPER);
    recordQuorumLoss(nodeIds, startNanos, false);
    setDiskState(nodeIds.subList(0, 3), DiskState.HEALTHY);
  }

  private void failSync() throws IOException {
    Process process = cluster.getProcess(coordinatorId);
    setDiskState(List.of(coordinatorId), DiskState.SYNC_FAILING);
    Timing.waitUntil("node " + coordinatorId + " halts at a failed sync", () -> !process.isAlive());
    if (process.exitValue() != HALT_EXIT_CODE) {
      throw new IOException("a failed sync gave exit code " + process.exitValue());
    }
    setDiskState(List.of(coordinatorId), DiskState.HEALTHY);
    crashAndRestart(List.of(coordinatorId));
  }

  private void fillDisk(int nodeId) throws IOException {
    setDiskState(List.of(nodeId), DiskState.FULL);
    sleepMillis(LONG_FAULT_MILLIS);
    waitForHealthyWriters();
    setDiskState(List.of(nodeId), DiskState.HEALTHY);
  }

  private void jumpClocks() throws IOException {
    for (int nodeId : cluster.getNodeIds()) {
      Duration offset = CLOCK_JUMPS.get(random.nextInt(CLOCK_JUMPS.size()));
      shim.setClockOffset(nodeId, random.nextBoolean() ? offset : offset.negated());
    }
    sleepMillis(SHORT_FAULT_MILLIS);
  }

  private void loseCoordinatorDisk(boolean restoreImage) throws IOException, InterruptedException {
    if (restoreImage) {
      // The image is of the node that is killed, which the copy's pause may depose first.
      createDiskImage(coordinatorId);
      workload.waitForProgress(Set.of());
    }
    kill(List.of(coordinatorId));
    waitForHealthyWriters();
    restartWithOtherDisk(coordinatorId, restoreImage);
  }

  private void loseDisks(List<Integer> nodeIds) throws IOException, InterruptedException {
    boolean restoreImage = random.nextBoolean();
    if (restoreImage) {
      createDiskImage(nodeIds.getLast());
      workload.waitForProgress(Set.of());
    }
    kill(nodeIds);
    waitForHealthyWriters();
    restartWithOtherDisk(nodeIds.getFirst(), false);
    restartWithOtherDisk(nodeIds.getLast(), restoreImage);
  }

  private void formStaleMajority() throws IOException, InterruptedException {
    List<Integer> laggardIds = followerIds.subList(0, 2);
    List<Integer> staleNodeIds = followerIds.subList(0, 3);
    int restoredNodeId = followerIds.get(2);
    boolean restoreImage = random.nextBoolean();
    if (restoreImage) {
      createDiskImage(restoredNodeId);
    }
    faultyNodeIds.addAll(laggardIds);
    network.blockBothWays(laggardIds, getOtherNodeIds(laggardIds));
    waitForHealthyWriters();

    faultyNodeIds.addAll(cluster.getNodeIds());
    kill(List.of(restoredNodeId));
    network.blockBothWays(staleNodeIds, getOtherNodeIds(staleNodeIds));
    network.unblock(staleNodeIds);
    long startNanos = System.nanoTime();
    restartWithOtherDisk(restoredNodeId, restoreImage);
    Timing.waitUntil("the node starts", () -> cluster.getStatus(restoredNodeId).isPresent());
    sleepMillis(LONG_FAULT_MILLIS);
    recordQuorumLoss(cluster.getNodeIds(), startNanos, true);
    network.unblock(cluster.getNodeIds());
  }

  /** Copies the data directory while the node is paused, as a disk snapshot would. */
  private void createDiskImage(int nodeId) throws IOException, InterruptedException {
    Path source = cluster.getDataDirectory(nodeId);
    fail(nodeId, false);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, getImageDirectory(nodeId).resolve(source.relativize(path)));
      }
    }
    cluster.resume(nodeId);
  }

  private void restartWithOtherDisk(int nodeId, boolean restoreImage) throws IOException {
    cluster.wipe(nodeId);
    // A disk can also be exchanged without a reboot, and the mark must then not prove it.
    if (random.nextInt(3) > 0) {
      deleteMemoryMark(nodeId);
    }
    if (restoreImage) {
      Files.move(getImageDirectory(nodeId), cluster.getDataDirectory(nodeId));
    }
    cluster.start(nodeId);
  }

  private Path getImageDirectory(int nodeId) {
    return cluster.getDataDirectory(nodeId).resolveSibling("node" + nodeId + ".image");
  }

  void deleteMemoryMark(int nodeId) throws IOException {
    membership.deleteMemoryMark(nodeId);
  }

  /** Signals all the nodes before it waits for any, so that they fail together. */
  private void kill(List<Integer> nodeIds) {
    faultyNodeIds.addAll(nodeIds);
    nodeIds.forEach(nodeId -> cluster.getProcess(nodeId).toHandle().destroyForcibly());
    nodeIds.forEach(cluster::kill);
  }

  private void setDiskState(List<Integer> nodeIds, DiskState state) throws IOException {
    faultyNodeIds.addAll(nodeIds);
    for (int nodeId : nodeIds) {
      shim.setDiskState(nodeId, state);
    }
  }

  private void recordQuorumLoss(List<Integer> nodeIds, long startNanos, boolean affectsReads) {
    history.quorumLosses.add(
        new QuorumLoss(Set.copyOf(nodeIds), startNanos, System.nanoTime(), affectsReads));
  }

  private void waitForHealthyWriters() {
    workload.waitForProgress(faultyNodeIds);
  }

  private int chooseFaultMillis() {
    return random.nextInt(4) == 0 ? LONG_FAULT_MILLIS : SHORT_FAULT_MILLIS;
  }

  private List<Integer> shuffleNodeIds() {
    List<Integer> nodeIds = new ArrayList<>(cluster.getNodeIds());
    Collections.shuffle(nodeIds, random);
    return nodeIds;
  }

  private List<Integer> getOtherNodeIds(List<Integer> nodeIds) {
    return cluster.getNodeIds().stream().filter(nodeId -> !nodeIds.contains(nodeId)).toList();
  }

  long getHighestTerm() {
    return cluster.getRunningNodeIds().stream()
        .flatMap(nodeId -> cluster.getStatus(nodeId).stream())
        .mapToLong(NodeStatus::term)
        .max()
        .orElse(0);
  }
}
