package dev.quorate.replication.simulation;

import dev.quorate.replication.ReplicaStatus;
import dev.quorate.replication.Startup;
import dev.quorate.replication.simulation.SimulatedNetwork.Cut;
import dev.quorate.replication.simulation.SimulatedNetwork.Intercepted;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Starts and ends random faults. A node counts as faulty until it has also caught up. At most a
 * minority is ever without its state, which is the limit of the safety guarantee.
 */
final class FaultInjector {
  private static final double[] CLOCK_RATES = {0, 0.1, 10};
  private static final List<Fault> ZONE_FAULTS =
      List.of(Fault.POWER_LOSS, Fault.KILL, Fault.ISOLATION);

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final Simulation.Profile profile;

  /** A run draws from a subset of the faults, so that rare combinations come up often. */
  private final List<Fault> faults;

  private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();
  private final Map<Integer, Integer> activeFaultCounts = new TreeMap<>();

  /** For each faulty node, the LSN that it must apply, once repaired, to be healthy again. */
  private final Map<Integer, Long> catchUpLsns = new TreeMap<>();

  private final Map<Integer, Long> repairMillisByNode = new TreeMap<>();
  private final Set<Integer> amnesicIds = new LinkedHashSet<>();
  private final Map<Integer, List<SimulatedDisk>> diskImages = new TreeMap<>();
  private boolean stopped;

  FaultInjector(SimulatedCluster cluster, Simulation.Profile profile) {
    this.cluster = cluster;
    this.random = cluster.random;
    this.profile = profile;
    double share = random.nextDouble(0.2, 1);
    List<Fault> available =
        Arrays.stream(Fault.values())
            .filter(fault -> profile.hasZones() || !fault.needsZonesMode())
            .toList();
    List<Fault> subset = available.stream().filter(_ -> random.nextDouble() < share).toList();
    faults = subset.isEmpty() ? available : subset;
    double milestoneFaultRate = random.nextBoolean() ? 0 : random.nextDouble(0.3);
    cluster.setMilestoneListener(node -> {
      if (random.nextDouble() < milestoneFaultRate) {
        cluster.scheduler.schedule(random.nextInt(5), () -> injectRandomFault(node));
      }
    });
  }

  void start() {
    if (stopped) {
      return;
    }
    cluster.scheduler.schedule(drawDuration(profile.maxFaultGapMillis()), this::start);
    SimulatedNode imaged = pickNode();
    diskImages.computeIfAbsent(imaged.getId(), _ -> new ArrayList<>()).add(imaged.disk.copy());
    if (!profile.checksOutage() && random.nextInt(6) == 0) {
      injectClusterFault();
    } else if (profile.hasZones() && random.nextInt(5) == 0) {
      injectZoneFault();
    } else {
      SimulatedNode leading = findLeadingNode();
      injectRandomFault(leading != null && random.nextBoolean() ? leading : pickNode());
    }
  }

  /** Replaces the disk of node 1, and sometimes of node 2, with an empty one or an early image. */
  void replaceFirstDisks(Map<Integer, List<SimulatedDisk>> earlyImages) {
    diskImages.putAll(earlyImages);
    for (int nodeId = random.nextInt(1, 3); nodeId >= 1; nodeId--) {
      inject(cluster.getNode(nodeId), random.nextBoolean() ? Fault.WIPED_DISK : Fault.OLD_DISK);
    }
    interruptCatchUp(cluster.getNode(1));
  }

  /** Injects a fault into {@code node} or its coordinator once its log has begun to grow. */
  private void interruptCatchUp(SimulatedNode node) {
    long syncedLsn = node.disk.syncedLsn;
    cluster.scheduler.schedule(
        1,
        () -> {
          if (node.disk.syncedLsn > syncedLsn) {
            SimulatedNode leading = findLeadingNode();
            injectRandomFault(leading != null && random.nextBoolean() ? leading : node);
          } else if (!stopped) {
            interruptCatchUp(node);
          }
        });
  }

  private void injectRandomFault(SimulatedNode node) {
    if (!stopped) {
      updateHealth();
      inject(node, faults.get(random.nextInt(faults.size())));
    }
  }

  /** Ends all faults and starts no more. */
  void stop() {
    stopped = true;
    List.copyOf(pendingRepairs).forEach(this::runRepair);
  }

  private void updateHealth() {
    if (profile.hasZones()) {
      // A voter that a spare has replaced never catches up, and is no longer one of the five.
      catchUpLsns
          .keySet()
          .removeIf(id -> cluster.checker.getCommittedConfiguration().findMember(id) == null);
    }
    amnesicIds.removeIf(
        id -> cluster.getNode(id).isProven() && cluster.getNode(id).disk.damagedLsns.isEmpty());
    catchUpLsns
        .entrySet()
        .removeIf(entry -> {
          SimulatedNode node = cluster.getNode(entry.getKey());
          return activeFaultCounts.getOrDefault(node.getId(), 0) == 0
              && !isPartOfCurrentOutage(node)
              && node.isProven()
              && node.getProcess().getAppliedLsn() >= entry.getValue()
              && node.getProcess().getAppliedLsn() + 20 >= cluster.checker.getCommitLsn();
        });
  }

  /**
   * On slow links, three seconds cover the elections after two faulty nodes and no more, so a node
   * that recovers during an outage does not admit a third fault into it.
   */
  private boolean isPartOfCurrentOutage(SimulatedNode node) {
    return profile.topology().roundTripMillis() > 0
        && repairMillisByNode.get(node.getId()) >= cluster.getLastAcknowledgmentMillis();
  }

  private SimulatedNode pickNode() {
    return cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
  }

  /** Returns the coordinator, even during its takeover, or else a candidate. */
  private SimulatedNode findLeadingNode() {
    SimulatedNode leading = null;
    for (SimulatedNode node : cluster.getNodes()) {
      ReplicaStatus.Role role = node.isRunning() ? node.getStatus().role() : null;
      if (role == ReplicaStatus.Role.COORDINATOR
          || (role == ReplicaStatus.Role.CANDIDATE && leading == null)) {
        leading = node;
      }
    }
    return leading;
  }

  private void injectZoneFault() {
    updateHealth();
    SimulatedNode leading = findLeadingNode();
    String zone = (leading != null && random.nextBoolean() ? leading : pickNode()).placement.zone();
    Fault fault = ZONE_FAULTS.get(random.nextInt(ZONE_FAULTS.size()));
    long durationMillis = random.nextInt(1, profile.maxFaultMillis());
    cluster.count("zone faults");
    for (SimulatedNode node : List.copyOf(cluster.getNodes())) {
      if (node.placement.zone().equals(zone)) {
        inject(node, fault, () -> durationMillis);
      }
    }
  }

  private void injectClusterFault() {
    switch (random.nextInt(4)) {
      case 0 -> List.copyOf(cluster.getNodes()).forEach(node -> inject(node, Fault.POWER_LOSS));
      case 1 -> List.copyOf(cluster.getNodes()).forEach(node -> inject(node, Fault.KILL));
      default -> {
        long sides = random.nextLong();
        cluster.trace(0, "the network splits by the bits of " + Long.toBinaryString(sides & 0xffe));
        Cut cut = cluster.network.addCut((from, to, _) -> (sides >> from & 1) != (sides >> to & 1));
        scheduleRepair(
            drawDuration(profile.maxFaultMillis()), () -> cluster.network.removeCut(cut));
      }
    }
  }

  private void inject(SimulatedNode node, Fault fault) {
    inject(node, fault, () -> drawDuration(profile.maxFaultMillis()));
  }

  private void inject(SimulatedNode node, Fault fault, LongSupplier durationMillis) {
    int id = node.getId();
    if ((profile.checksOutage() && !admits(catchUpLsns.keySet(), id))
        || (fault.losesState() && !admits(amnesicIds, id))) {
      return;
    }
    cluster.count("faults");
    cluster.trace(id, "fault " + fault);
    if (fault.losesState()) {
      amnesicIds.add(id);
    }
    catchUpLsns.put(id, Long.MAX_VALUE);
    activeFaultCounts.merge(id, 1, Integer::sum);
    Runnable repair = begin(node, fault);
    scheduleRepair(
        durationMillis.getAsLong(),
        () -> {
          cluster.trace(id, "end of " + fault);
          repair.run();
          repairMillisByNode.put(id, cluster.getNowMillis());
          activeFaultCounts.merge(id, -1, Integer::sum);
          catchUpLsns.put(id, cluster.checker.getCommitLsn() + 1);
        });
  }

  private boolean admits(Set<Integer> affectedIds, int nodeId) {
    return affectedIds.contains(nodeId) || affectedIds.size() < (profile.nodeCount() - 1) / 2;
  }

  /** Starts a fault, and returns the action that ends it. */
  private Runnable begin(SimulatedNode node, Fault fault) {
    int id = node.getId();
    long links = random.nextLong();
    Cut someLinks =
        (from, to, _) ->
            (from == id && (links >> to & 1) == 1) || (to == id && (links >> (32 + from) & 1) == 1);
    return switch (fault) {
      case KILL -> stopProcess(node, node::kill);
      case POWER_LOSS -> stopProcess(node, node::cutPower);
      case WIPED_DISK -> replaceDisk(node, node::wipeDisk);
      case OLD_DISK -> replaceDisk(node, () -> node.restoreDisk(pickImage(node)));
      case CRASH_MID_STEP -> {
        if (node.isRunning()) {
          node.getProcess().crashAtEffect(random.nextInt(1, 40));
        }
        yield () -> restart(node);
      }
      case DAMAGED_LOG -> {
        long firstLsn = node.disk.getFirstLsn();
        if (node.disk.syncedLsn >= firstLsn) {
          node.disk.damage(random.nextLong(firstLsn, node.disk.syncedLsn + 1));
        }
        yield () -> restart(node);
      }
      case PAUSE -> {
        node.setPaused(true);
        yield () -> node.setPaused(false);
      }
      case SLOW_LINKS -> {
        node.addedRoundTripMillis = random.nextInt(100, 401);
        yield () -> node.addedRoundTripMillis = 0;
      }
      case THROTTLING -> {
        boolean[] isEnded = {false};
        int pauseMillis = random.nextInt(60, 370);
        throttleProcess(node, pauseMillis / random.nextInt(1, 10), pauseMillis, () -> isEnded[0]);
        yield () -> isEnded[0] = true;
      }
      case CLOCK_DRIFT -> {
        node.setClockRate(CLOCK_RATES[random.nextInt(CLOCK_RATES.length)]);
        yield () -> node.setClockRate(1);
      }
      case DISK_STALL -> {
        node.setDiskStalled(true);
        yield () -> node.setDiskStalled(false);
      }
      case APPLIER_STALL -> {
        node.setApplierStalled(true);
        yield () -> node.setApplierStalled(false);
      }
      case SLOW_DISK -> {
        node.setDiskLatency(0, random.nextInt(10, 600));
        yield () -> node.setDiskLatency(0, 2);
      }
      case ISOLATION -> cutLinks((from, to, _) -> from == id || to == id);
      case INBOUND_CUT -> cutLinks((_, to, _) -> to == id);
      case OUTBOUND_CUT -> cutLinks((from, _, _) -> from == id);
      case BULK_CUT -> cutLinks((from, to, bulk) -> bulk && (from == id || to == id));
      case PARTIAL_CUT -> cutLinks(someLinks);
      case PARTIAL_BULK_CUT ->
          cutLinks((from, to, bulk) -> bulk && someLinks.blocks(from, to, true));
      case DELAYED_LINKS -> {
        List<Intercepted> held =
            cluster.network.intercept(
                (to, message) -> someLinks.blocks(message.senderId(), to, message.isBulk()));
        yield () -> {
          cluster.network.stopIntercepting(held);
          cluster.network.deliver(held);
        };
      }
      case CONNECTION_RESET -> {
        cluster.getNodes().stream()
            .filter(peer -> (links >> peer.getId() & 1) == 1)
            .forEach(peer -> cluster.network.closeConnections(id, peer));
        yield () -> {};
      }
    };
  }

  private void throttleProcess(
      SimulatedNode node, int runMillis, int pauseMillis, BooleanSupplier isEnded) {
    if (!isEnded.getAsBoolean()) {
      node.setPaused(true);
      cluster.scheduler.schedule(pauseMillis, () -> node.setPaused(false));
      cluster.scheduler.schedule(
          pauseMillis + runMillis, () -> throttleProcess(node, runMillis, pauseMillis, isEnded));
    }
  }

  private SimulatedDisk pickImage(SimulatedNode node) {
    List<SimulatedDisk> images = diskImages.getOrDefault(node.getId(), List.of(node.disk));
    return images.get(random.nextInt(images.size()));
  }

  private Runnable replaceDisk(SimulatedNode node, Runnable replacement) {
    if (random.nextBoolean()) {
      node.cutPower();
    }
    return stopProcess(node, replacement);
  }

  private Runnable stopProcess(SimulatedNode node, Runnable stop) {
    stop.run();
    return () -> startProcess(node);
  }

  private void restart(SimulatedNode node) {
    node.kill();
    startProcess(node);
  }

  private void startProcess(SimulatedNode node) {
    if (random.nextInt(3) == 0) {
      node.setWallClockOffset(random.nextLong(-60_000, 60_000));
    }
    node.start(profile.keepsBootstrapFlag() ? Startup.Mode.BOOTSTRAP : Startup.Mode.NORMAL);
  }

  private Runnable cutLinks(Cut cut) {
    cluster.network.addCut(cut);
    return () -> cluster.network.removeCut(cut);
  }

  private void scheduleRepair(long delayMillis, Runnable repair) {
    pendingRepairs.add(repair);
    cluster.scheduler.schedule(delayMillis, () -> runRepair(repair));
  }

  private void runRepair(Runnable repair) {
    if (pendingRepairs.remove(repair)) {
      repair.run();
    }
  }

  /** A third of the durations are as short as a round trip, since races live there. */
  private long drawDuration(int maxMillis) {
    return random.nextInt(1, random.nextInt(3) == 0 ? 20 : maxMillis);
  }
}
