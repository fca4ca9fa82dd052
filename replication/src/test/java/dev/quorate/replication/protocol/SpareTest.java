package dev.quorate.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Member;
import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.Placement;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.RequestRefusedException;
import dev.quorate.replication.simulation.Growth;
import dev.quorate.replication.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpareTest {
  private static final long TIMEOUT_MILLIS = 10_000;

  private Scenario scenario;

  @Test
  void spareOfTheSameZoneReplacesADeadCoordinatorAfterTheTimeout() throws Exception {
    start("aabbc", "ca");
    Scenario.Transaction transaction = scenario.commitTransaction(1);

    scenario.getNode(1).cutPower();
    scenario.runFor(TIMEOUT_MILLIS);
    assertThat(describeMembers()).isEqualTo("[1, 2, 3, 4, 5, 6 (spare), 7 (spare)]");

    waitForMembers("[2, 3, 4, 5, 6 (spare), 7]");
    assertThat(transaction.isCommitted()).isTrue();
  }

  @Test
  void replacedVoterReportsItsRemovalAfterARebootButNotWithAnEmptyDisk() throws Exception {
    start("aabbc", "c");
    SimulatedNode voter = scenario.getNode(5);
    voter.cutPower();
    scenario.runFor(TIMEOUT_MILLIS);
    waitForMembers("[1, 2, 3, 4, 6]");

    voter.start();
    scenario.runFor(1_000);
    assertThat(voter.getStatus().waitReason()).contains("has been removed");

    voter.cutPower();
    voter.wipeDisk();
    voter.start();
    scenario.runFor(1_000);
    assertThat(voter.getStatus().waitReason()).doesNotContain("has been removed");
  }

  @Test
  void zoneOfADeadVoterOutlastsARestartOfAllOthers() throws Exception {
    start("aabbc", "ca");
    scenario.getNode(1).cutPower();
    for (int nodeId = 2; nodeId <= 7; nodeId++) {
      scenario.restart(nodeId);
    }
    scenario.runFor(TIMEOUT_MILLIS);

    waitForMembers("[2, 3, 4, 5, 6 (spare), 7]");
  }

  @Test
  void lostZoneIsReplacedOnlyAsFarAsNoZoneGainsAMajority() throws Exception {
    start("aabbc", "bcc");
    scenario.getNode(1).cutPower();
    scenario.getNode(2).cutPower();
    scenario.runFor(3 * TIMEOUT_MILLIS);

    assertThat(describeMembers()).isEqualTo("[2, 3, 4, 5, 6 (spare), 7, 8 (spare)]");
    assertThat(scenario.cluster.describe()).containsOnlyOnce("cannot replace voter 2 yet: zone");
  }

  @Test
  void ordinaryLearnerAndLaggingSpareReplaceNoVoter() throws Exception {
    start("aabbc", "cc");
    changeMembership(new MembershipChange.SetSpare(6, false));
    scenario.blockEventsTo(7);
    scenario.commitTransaction(1);
    scenario.getNode(5).kill();
    scenario.runFor(2 * TIMEOUT_MILLIS);
    assertThat(describeMembers()).isEqualTo("[1, 2, 3, 4, 5, 6 (learner), 7 (spare)]");

    scenario.network.heal();
    waitForMembers("[1, 2, 3, 4, 6 (learner), 7]");
  }

  @Test
  void voterThatAnotherVoterHearsIsNotDead() throws Exception {
    start("aabbc", "c");
    scenario.network.addCut((from, to, _) -> (from == 5 && to != 4) || (to == 5 && from != 4));
    scenario.runFor(3 * TIMEOUT_MILLIS);

    assertThat(describeMembers()).isEqualTo("[1, 2, 3, 4, 5, 6 (spare)]");
  }

  @Test
  void voterThatRebuildsWithoutAClusterVersionIsNotDead() throws Exception {
    start("aabbc", "c");
    scenario.cluster.setClusterVersions(nodeId -> nodeId == 5 ? 1 : 4);
    scenario.blockEventsTo(5);
    scenario.getNode(5).wipeDisk();
    scenario.getNode(5).start();
    scenario.runFor(3 * TIMEOUT_MILLIS);

    assertThat(describeMembers()).isEqualTo("[1, 2, 3, 4, 5, 6 (spare)]");
  }

  @Test
  void timeWithoutAMajorityDoesNotCountAndAReturnRestartsTheTimeout() throws Exception {
    start("aabbc", "c");
    List.of(3, 4, 5).forEach(nodeId -> scenario.getNode(nodeId).kill());
    scenario.runFor(3 * TIMEOUT_MILLIS);
    scenario.getNode(3).start();
    scenario.getNode(4).start();
    for (int round = 0; round < 3; round++) {
      scenario.runFor(TIMEOUT_MILLIS - 2_000);
      scenario.getNode(5).start();
      scenario.runFor(600);
      scenario.getNode(5).kill();
    }

    assertThat(describeMembers()).isEqualTo("[1, 2, 3, 4, 5, 6 (spare)]");
  }

  @Test
  void successorFinishesAReplacement() throws Exception {
    startUntilVoter5IsOutgoing();
    scenario.getNode(1).cutPower();

    waitForMembers("[1, 2, 3, 4, 6]");
  }

  @Test
  void outgoingVoterThatIsElectedHandsOverAndIsRemoved() throws Exception {
    startUntilVoter5IsOutgoing();
    // The slow clock postpones the removal until node 5 has caught up.
    scenario.getNode(5).start();
    scenario.getNode(1).setClockRate(0.3);
    scenario.waitUntil(() -> scenario.getStatus(5).durableLsn() == scenario.getStatus(1).lastLsn());
    scenario.getNode(1).kill();
    scenario.electAndWaitUntilReady(5);
    scenario.runFor(3_000);

    waitForMembers("[1, 2, 3, 4, 6]");
  }

  @Test
  void threeVotersReplaceADeadCoordinator() throws Exception {
    start("abc", "a");
    scenario.getNode(1).cutPower();
    scenario.runFor(TIMEOUT_MILLIS);

    waitForMembers("[2, 3, 4]");
  }

  @Test
  void threeVotersMarkASpareOnlyOnceEachHasSyncedItsAddition() throws Exception {
    start("abc", "");
    scenario.blockEventsTo(3);
    new Growth(scenario.cluster).addLearner();

    assertThatThrownBy(() -> changeMembership(new MembershipChange.SetSpare(4, true)))
        .hasMessageContaining("voters [3] have not");
  }

  @Test
  void removalThatLeavesThreeVotersAndASpareNeedsACopyOnEach() throws Exception {
    start("abcd", "");
    scenario.blockEventsTo(3);
    new Growth(scenario.cluster).addLearner();
    changeMembership(new MembershipChange.SetSpare(5, true));

    assertThatThrownBy(() -> changeMembership(new MembershipChange.Remove(4)))
        .hasMessageContaining("voters [3] have not");
  }

  @Test
  void version3LogsNoSpareAndNoPlacement() throws Exception {
    scenario = Scenario.start();
    scenario.cluster.setClusterVersions(_ -> 3);
    scenario.getNode(1).setPlacement(new Placement("", "a", 0));
    new Growth(scenario.cluster).addLearner();
    scenario.runFor(1_000);

    assertThatThrownBy(() -> changeMembership(new MembershipChange.SetSpare(6, true)))
        .hasMessageContaining("cluster version 4");
    assertThat(getConfiguration().needsClusterVersion4()).isFalse();
  }

  private void startUntilVoter5IsOutgoing() throws RequestRefusedException {
    start("aabbc", "c");
    scenario.getNode(5).kill();
    scenario.runFor(TIMEOUT_MILLIS);
    waitForMembers("[1, 2, 3, 4, 5 (outgoing voter), 6]");
  }

  /** Each letter is the zone of one node. */
  private void start(String voterZones, String spareZones) throws RequestRefusedException {
    scenario =
        new Scenario(
            0,
            ReplicaSettings.DEFAULTS.withReplacementTimeout(TIMEOUT_MILLIS),
            voterZones.length());
    scenario.cluster.bootstrap();
    scenario.electAndWaitUntilReady(1);
    for (int index = 0; index < spareZones.length(); index++) {
      new Growth(scenario.cluster).addLearner();
      changeMembership(new MembershipChange.SetSpare(scenario.cluster.getNodes().size(), true));
    }
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      String zone = (voterZones + spareZones).substring(node.getId() - 1, node.getId());
      node.setPlacement(new Placement("", zone, 0));
    }
    scenario.runFor(3_000);
  }

  private void changeMembership(MembershipChange change) throws RequestRefusedException {
    scenario.runFor(100);
    scenario.getProcess(1).getReplica().changeMembership(change);
    scenario.runFor(100);
  }

  private void waitForMembers(String expected) {
    scenario.waitUntil(() -> describeMembers().equals(expected));
  }

  private String describeMembers() {
    return getConfiguration().members().stream().map(Member::describe).toList().toString();
  }

  private Configuration getConfiguration() {
    return scenario.cluster.checker.getCommittedConfiguration();
  }
}
