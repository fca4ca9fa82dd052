package dev.quorate.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.Backpressure;
import dev.quorate.replication.MessageBody.Heartbeat;
import dev.quorate.replication.PeerMessage;
import dev.quorate.replication.ReplicaStatus.Role;
import dev.quorate.replication.RequestRefusedException;
import dev.quorate.replication.simulation.SimulatedNetwork.Cut;
import dev.quorate.replication.simulation.SimulatedNetwork.Intercepted;
import dev.quorate.replication.simulation.SimulatedNode;
import dev.quorate.replication.simulation.Simulation;
import dev.quorate.replication.simulation.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Chains of faults on two nodes, timed to make their timeouts add up. Random faults rarely are. */
class OutageBoundTest {
  /** A fault that heartbeats do not show. */
  enum Stall {
    NONE,
    DISK,
    ROW_STORE,
    SHIPPING,
    INBOUND,
    /** The disk stalls, and only two followers are reachable. */
    DISK_WITH_BARE_MAJORITY
  }

  /** What happens to a stalled node. */
  enum Sequel {
    NONE,
    SILENT_DEATH,
    /** The process restarts, and so forgets that it has failed. */
    RESTART,
    SLOW_CLOCK
  }

  private record Failure(Stall stall, Sequel sequel, int delayMillis) {}

  private Scenario scenario = Scenario.start(Scenario.SMALL_LIMITS);

  static Stream<Arguments> listCoordinatorFaults() {
    return Stream.of(Stall.values())
        .flatMap(stall -> Stream.of(Sequel.values()).map(sequel -> Arguments.of(stall, sequel)));
  }

  /** The delays end just before the timeouts that the faults start. */
  @ParameterizedTest
  @MethodSource("listCoordinatorFaults")
  void twoFaultyNodesStayWithinBound(Stall stall, Sequel sequel) {
    List<Failure> successorFailures = new ArrayList<>();
    for (Stall successorStall : Stall.values()) {
      for (Sequel successorSequel : Sequel.values()) {
        successorFailures.add(new Failure(successorStall, successorSequel, 240));
      }
    }
    for (int delayMillis : sequel == Sequel.NONE ? new int[] {0} : new int[] {0, 1_050, 2_150}) {
      Failure first = new Failure(stall, sequel, delayMillis);
      for (Failure second : successorFailures) {
        assertThat(measureOutage(first, second))
            .as("%s, then %s", first, second)
            .isLessThan(Simulation.MAX_OUTAGE_MILLIS);
      }
    }
  }

  private long measureOutage(Failure first, Failure second) {
    scenario = Scenario.start(Scenario.SMALL_LIMITS);
    if (first.stall() == Stall.ROW_STORE) {
      fillApplyBacklog();
    }
    Workload.start(scenario.cluster, 30);
    scenario.cluster.resetOutage();
    injectFailure(scenario.getNode(1), first);
    if (scenario.cluster.runUntil(Simulation.MAX_OUTAGE_MILLIS, () -> findSuccessor() != null)) {
      injectFailure(findSuccessor(), second);
      scenario.runFor(Simulation.MAX_OUTAGE_MILLIS);
    }
    return scenario.cluster.getLongestOutageMillis();
  }

  /** Makes the writes wait from the first millisecond of a stall, as in a bulk load. */
  private void fillApplyBacklog() {
    scenario.getNode(1).setApplierStalled(true);
    while (scenario.getProcess(1).getReplica().getBackpressure() != Backpressure.ALL_WORK) {
      for (int count = 0; count < 50; count++) {
        scenario.begin(1).write().commit();
      }
      scenario.runFor(5);
    }
  }

  private SimulatedNode findSuccessor() {
    for (int nodeId = 2; nodeId <= 5; nodeId++) {
      if (scenario.getProcess(nodeId).isCoordinator()) {
        return scenario.getNode(nodeId);
      }
    }
    return null;
  }

  private void injectFailure(SimulatedNode node, Failure failure) {
    int id = node.getId();
    switch (failure.stall()) {
      case NONE -> {}
      case DISK -> node.setDiskStalled(true);
      case ROW_STORE -> node.setApplierStalled(true);
      case SHIPPING -> scenario.network.addCut((from, _, bulk) -> bulk && from == id);
      case INBOUND -> scenario.network.addCut((_, to, _) -> to == id);
      case DISK_WITH_BARE_MAJORITY -> {
        node.setDiskStalled(true);
        scenario.network.addCut((from, to, _) -> to == id && from >= 4);
      }
    }
    scenario.cluster.scheduler.schedule(
        failure.delayMillis(),
        () -> {
          switch (failure.sequel()) {
            case NONE -> {}
            case SILENT_DEATH -> node.cutPower();
            case RESTART -> scenario.restart(id);
            case SLOW_CLOCK -> node.setClockRate(0.2);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1, 0.5})
  void coordinatorWithSlowClockIsReplaced(double clockRate) {
    Workload.start(scenario.cluster, 3);
    scenario.cluster.resetOutage();
    scenario.getNode(1).setClockRate(clockRate);
    scenario.waitForCoordinator(2, 3, 4, 5);
    assertThat(scenario.cluster.getLongestOutageMillis()).isLessThan(200);
  }

  @Test
  void progressThatEndsNoBackpressureRestartsNoTimeout() {
    scenario.getNode(1).setApplierStalled(true);
    scenario.commitTransactions(1, 5);
    scenario.getNode(1).setDiskStalled(true);
    fillApplyBacklog();
    Workload.start(scenario.cluster, 30);
    scenario.cluster.resetOutage();
    scenario.runFor(1_500);
    scenario.getNode(1).setApplierStalled(false);
    scenario.waitForCoordinator(2, 3, 4, 5);
    assertThat(scenario.cluster.getLongestOutageMillis()).isLessThan(2_500);
  }

  /** Each stall ends just before its timeout, in a different step of the takeover. */
  @ParameterizedTest
  @ValueSource(ints = {150, 200, 240})
  void consecutiveStallsOfSuccessorShareOneTimeout(int stallMillis) {
    fillApplyBacklog();
    Workload.start(scenario.cluster, 30);
    scenario.cluster.resetOutage();
    // Holds the opening event, which is sent in the step that wins the election.
    Cut shipping = scenario.network.addCut((from, _, bulk) -> bulk && from != 1);
    scenario.waitUntil(() -> findSuccessor() != null);
    SimulatedNode successor = findSuccessor();
    successor.setApplierStalled(true);
    scenario.runFor(stallMillis);
    scenario.network.removeCut(shipping);
    scenario.runFor(stallMillis + 50);
    injectFailure(successor, new Failure(Stall.SHIPPING, Sequel.NONE, 0));
    successor.setApplierStalled(false);
    scenario.runFor(Simulation.MAX_OUTAGE_MILLIS);
    assertThat(scenario.cluster.getLongestOutageMillis()).isLessThan(2_650);
  }

  @Test
  void slightClockDriftCausesNoElection() {
    scenario.getNode(1).setClockRate(0.96);
    scenario.runFor(60_000);
    assertThat(scenario.getElectionCount()).isEqualTo(1);
  }

  @Test
  void heartbeatsWithoutTimestampsKeepFollower() {
    scenario.network.partition(2);
    List<Intercepted> held =
        scenario.network.intercept((to, message) -> to == 2 && message.body() instanceof Heartbeat);
    scenario.waitUntil(() -> !held.isEmpty());
    PeerMessage sent = held.getFirst().message();
    for (int round = 1; round <= 40; round++) {
      Heartbeat counted = new Heartbeat(round, 0, 0, 0, false);
      scenario.network.deliver(
          List.of(
              new Intercepted(2, new PeerMessage(1, sent.term(), sent.incarnations(), counted))));
      scenario.runFor(50);
      assertThat(scenario.getRole(2)).isEqualTo(Role.FOLLOWER);
    }
  }

  @Test
  void hungRowStoreOfFollowerStopsNoWritesOfBareMajority() {
    Workload.start(scenario.cluster, 3);
    scenario.cluster.resetOutage();
    scenario.network.addCut((from, to, _) -> to == 1 && from >= 4);
    scenario.getNode(2).setApplierStalled(true);
    scenario.runFor(5_000);
    assertThat(scenario.cluster.getLongestOutageMillis()).isLessThan(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void followersThatReceiveNoEventsDoNotCountAsLagging(int hungNodeId) {
    Workload.start(scenario.cluster, 3);
    scenario.cluster.resetOutage();
    scenario.network.addCut((from, to, bulk) -> bulk && from == 1 && to >= 4);
    scenario.getNode(hungNodeId).setApplierStalled(true);
    scenario.runFor(5_000);
    assertThat(scenario.cluster.getLongestOutageMillis()).isLessThan(2_500);
  }

  @Test
  void coordinatorThatHandedOverIsNoSuspect() throws RequestRefusedException {
    scenario.getProcess(1).getReplica().startHandover(2);
    scenario.waitForCoordinator(2);
    scenario.runFor(100);
    scenario.getNode(2).kill();
    assertThat(scenario.waitForCoordinator(1, 3, 4, 5)).isEqualTo(1);
  }

  @Test
  void restartedCoordinatorWithLongestLogDoesNotWinAgain() {
    scenario.network.addCut((from, _, bulk) -> bulk && from == 1);
    scenario.begin(1).write().commit();
    scenario.runFor(100);
    scenario.restart(1);
    scenario.waitForCoordinator(2, 3, 4, 5);
    assertThat(scenario.getElectionCount()).isEqualTo(2);
  }
}
