package dev.quorate.cluster.faults;

import static dev.quorate.cluster.faults.Attempt.Result.ABORTED;
import static dev.quorate.cluster.faults.Attempt.Result.ACKNOWLEDGED;
import static dev.quorate.cluster.faults.Attempt.Result.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.cluster.faults.Attempt.Kind;
import dev.quorate.cluster.faults.History.BlockingStall;
import dev.quorate.cluster.faults.History.QuorumLoss;
import dev.quorate.cluster.faults.History.Round;
import dev.quorate.cluster.faults.History.SlowRequest;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that each check of outages, errors and quorums can fail. */
class AvailabilityCheckerTest extends HistoryFixture {
  @Test
  void findsACommitWithoutAQuorum() {
    history.quorumLosses.add(new QuorumLoss(Set.of(1), toNanos(-1), toNanos(2), false));
    addCommit(ACKNOWLEDGED, null, null, 1);
    assertBroken(Promise.QUORUM);
  }

  @Test
  void findsAReadWithoutAQuorum() {
    history.quorumLosses.add(new QuorumLoss(Set.of(1), toNanos(-1), toNanos(2), true));
    add(0, 1, ACKNOWLEDGED, read(X));
    assertBroken(Promise.QUORUM);
  }

  @Test
  void findsAnOutageOverThreeSecondsOnAHealthyNode() {
    history.writerNodeIds.put(0, 1);
    addCommit(ACKNOWLEDGED, null, null, 1);
    addRound(Fault.KILL_COORDINATOR, Set.of(2), 4);
    addRound(Fault.KILL_COORDINATOR, Set.of(1), 5);
    addRound(Fault.KILL_COORDINATOR, Set.of(2, 3, 4), 5);
    assertBroken();
    addRound(Fault.KILL_COORDINATOR, Set.of(2, 3), 5);
    assertBroken(Promise.WRITE_AVAILABILITY);
  }

  @Test
  void findsAnElectionAfterADiskStall() {
    addRound(Fault.STALL_COORDINATOR_DISK, Set.of(2), 2);
    assertBroken(Promise.NO_NEEDLESS_ELECTION);
  }

  @Test
  void allowsOneElectionAfterADiskStallThatBlockedAWrite() {
    addBlockingStall(0, 2);
    assertBroken(Promise.NO_NEEDLESS_ELECTION);
    addWrite(0, 1, 0, 2);
    addSlowRequests();
    assertBroken();
    history.rounds.add(new Round(Fault.STALL_COORDINATOR_DISK, Set.of(2), 0, toNanos(2), 1, 3, 0));
    assertBroken(Promise.NO_NEEDLESS_ELECTION);
  }

  @Test
  void findsAnElectionWhoseSlowWritesLieOutsideTheStall() {
    addBlockingStall(3, 5);
    addWrite(0, 1, 1, 4);
    addWrite(0, 1, 4, 7);
    addSlowRequests();
    assertBroken(Promise.NO_NEEDLESS_ELECTION);
  }

  @Test
  void findsAnElectionWhoseOnlySlowWritesAreBatches() {
    addBlockingStall(0, 2);
    add(0, 2, ABORTED, append(BATCH, 1));
    addSlowRequests();
    assertBroken(Promise.NO_NEEDLESS_ELECTION);
    addProbe(Probe.BATCH);
    addWrite(0, 1, 0, 2);
    addSlowRequests();
    assertBroken(Promise.NO_NEEDLESS_ELECTION);
  }

  @Test
  void findsAnElectionWhoseOnlyLongWriteWasIdle() {
    addBlockingStall(0, 2);
    addWrite(0, 1, 0, 2);
    assertBroken(Promise.NO_NEEDLESS_ELECTION);
  }

  @Test
  void findsAnElectionBeforeTheFirstRound() {
    history.rounds.add(new Round(Fault.JUMP_CLOCKS, Set.of(), 0, toNanos(1), 2, 2, -1));
    history.initialTerm = 2;
    assertBroken();
    history.initialTerm = 1;
    assertBroken(Promise.NO_NEEDLESS_ELECTION);
  }

  @Test
  void findsAnElectionAfterTheLastRound() {
    addRound(Fault.KILL_COORDINATOR, Set.of(2), 2);
    history.finalTerm = 2;
    assertBroken();
    history.finalTerm = 3;
    assertBroken(Promise.NO_NEEDLESS_ELECTION);
  }

  @Test
  void findsAnElectionBetweenRounds() {
    addRound(Fault.KILL_COORDINATOR, Set.of(2), 2);
    history.rounds.add(new Round(Fault.JUMP_CLOCKS, Set.of(), toNanos(3), toNanos(4), 2, 2, -1));
    assertBroken();
    history.rounds.add(new Round(Fault.JUMP_CLOCKS, Set.of(), toNanos(5), toNanos(6), 3, 3, -1));
    assertBroken(Promise.NO_NEEDLESS_ELECTION);
  }

  @Test
  void findsCommitsThatWaitForAStalledFollower() {
    history.rounds.add(new Round(Fault.STALL_FOLLOWER_DISKS, Set.of(2), 0, toNanos(3), 1, 1, -1));
    addWrite(0, 1, 0, 1);
    assertBroken(Promise.NO_WAIT_FOR_FOLLOWERS);
    addWrite(0, 1, 1, 2);
    assertBroken();
  }

  @Test
  void findsALoadThatMissesItsRate() {
    for (int second = 0; second < 4; second++) {
      addWrite(0, 1, second, second + 1);
    }
    history.offeredRates.put(0, 2.0);
    assertBroken();
    history.offeredRates.put(0, 3.0);
    assertBroken(Promise.OFFERED_LOAD);
  }

  @Test
  void findsMoreAbortsOfAWrapperProbeThanTermsAndFaultyNodes() {
    history.writerNodeIds.put(0, Attempt.WRAPPER);
    history.probes.put(0, Probe.EXPLICIT);
    addRound(Fault.KILL_COORDINATOR, Set.of(2), 2);
    Attempt abort =
        new Attempt(
            0,
            Attempt.WRAPPER,
            Kind.READ_WRITE,
            0,
            0,
            toNanos(1),
            ABORTED,
            new Attempt.Failure("40001", ""),
            List.of(),
            null,
            null);
    history.attempts.addAll(List.of(abort, abort));
    assertBroken();
    history.attempts.add(abort);
    assertBroken(Promise.NO_NEEDLESS_ABORT);
  }

  @Test
  void findsALostSessionOnAHealthyNode() {
    addRound(Fault.KILL_COORDINATOR, Set.of(2), 2);
    addAttempt(0, 1, Kind.READ_WRITE, UNKNOWN, "08006", null, null);
    assertBroken(Promise.SESSION_SURVIVAL);
    addRound(Fault.KILL_COORDINATOR, Set.of(1), 2);
    assertBroken();
  }

  @Test
  void findsAnAbortedReadOnlyTransaction() {
    addAttempt(0, 1, Kind.READ_ONLY, ABORTED, "40001", null, null);
    assertBroken(Promise.SESSION_SURVIVAL);
  }

  @Test
  void findsAnInternalErrorEvenOnAFaultyNode() {
    addRound(Fault.KILL_COORDINATOR, Set.of(1), 2);
    addAttempt(0, 1, Kind.READ_WRITE, ABORTED, "XX000", null, null);
    assertBroken(Promise.SESSION_SURVIVAL);
  }

  @Test
  void findsAnUnboundedWaitWithoutAQuorum() {
    history.quorumLosses.add(new QuorumLoss(Set.of(1), toNanos(2), toNanos(10), true));
    add(0, 8, ABORTED);
    assertBroken();
    add(0, 11, ACKNOWLEDGED, read(X));
    assertBroken(Promise.BOUNDED_WAIT);
  }

  @Test
  void findsATransactionThatASwitchoverAborted() {
    addRound(Fault.SWITCH_OVER, Set.of(), 2);
    addAttempt(0, 1, Kind.READ_COMMITTED, ABORTED, "40001", null, null);
    assertBroken(Promise.SESSION_SURVIVAL);
    addRound(Fault.KILL_COORDINATOR, Set.of(2), 2);
    assertBroken();
  }

  @Test
  void findsACancellationWithoutATimeout() {
    addAttempt(0, 1, Kind.AUTOCOMMIT, ABORTED, "57014", null, null);
    assertBroken(Promise.SESSION_SURVIVAL);
    history.expectedSqlStates.put(0, Set.of("57014"));
    assertBroken();
  }

  @Test
  void checksTheFaultsOfAFaultLog() {
    add(1, 2, ACKNOWLEDGED, read(X));
    new FaultLog(toNanos(-100), nanos -> nanos < toNanos(1) ? 1 : 2)
        .addLines(List.of("100000 103000 QUORUM_LOSS 1 2", "100000 103000 JUMP_CLOCKS"), history);
    assertBroken(Promise.QUORUM, Promise.NO_NEEDLESS_ELECTION);
  }

  @Test
  void rejectsAFaultLogThatIsMalformedOrMissesTheRecording() {
    add(1, 2, ACKNOWLEDGED, read(X));
    FaultLog log = new FaultLog(0, _ -> 1);
    assertThatThrownBy(() -> log.addLines(List.of("0 KILL_ALL"), history))
        .hasMessageContaining("is not START END NAME");
    assertThatThrownBy(() -> log.addLines(List.of("5000 6000 KILL_ALL"), history))
        .hasMessageContaining("no client ran");
  }

  @ParameterizedTest
  @EnumSource
  void findsAProbeThatHangsAndFailsWhileOtherWritesCommit(Probe probe) {
    addProbe(probe);
    history.rounds.add(
        new Round(Fault.FAIL_SUCCESSOR_DURING_TAKEOVER, Set.of(2, 3), 0, toNanos(6), 1, 3, -1));
    history.writerNodeIds.put(1, 1);
    for (int second = 0; second < 6; second++) {
      addWrite(1, 1, second, second + 1);
    }
    addAttempt(0, 3, Kind.READ_WRITE, ABORTED, "40001", null, null);
    assertBroken();
    addWrite(0, 1, 3, 4);
    assertBroken(Promise.WRITE_AVAILABILITY);
  }

  @Test
  void acceptsAProbeThatIsIdleBetweenItsTransactions() {
    addProbe(Probe.BATCH);
    addRound(Fault.KILL_COORDINATOR, Set.of(2), 20);
    addWrite(0, 1, 0, 3);
    addWrite(0, 1, 10, 13);
    assertBroken();
  }

  @Test
  void findsAProbeWhoseWaitSpansTwoRounds() {
    addProbe(Probe.EXPLICIT);
    addRound(Fault.KILL_COORDINATOR, Set.of(2), 2);
    history.rounds.add(new Round(Fault.JUMP_CLOCKS, Set.of(), toNanos(2), toNanos(9), 2, 2, -1));
    addWrite(0, 1, 0, 4);
    assertBroken(Promise.WRITE_AVAILABILITY);
  }

  @Test
  void countsOnlyThePartOfAWaitInWhichTheNodeIsHealthy() {
    addProbe(Probe.EXPLICIT);
    addRound(Fault.KILL_COORDINATOR, Set.of(1), 5);
    history.rounds.add(new Round(Fault.JUMP_CLOCKS, Set.of(), toNanos(5), toNanos(20), 2, 2, -1));
    addAttempt(0, 8, Kind.READ_WRITE, ABORTED, "40001", null, null);
    assertBroken();
    addWrite(0, 1, 8, 9);
    assertBroken(Promise.WRITE_AVAILABILITY);
  }

  @Test
  void findsAnOutageOfAProbeOnTheWrapper() {
    history.writerNodeIds.put(0, Attempt.WRAPPER);
    history.probes.put(0, Probe.EXPLICIT);
    addRound(Fault.HANG_COORDINATOR_DISK, Set.of(1), 10);
    addWrite(0, Attempt.WRAPPER, 0, 10);
    assertBroken(Promise.WRITE_AVAILABILITY);
  }

  @Test
  void findsAnAbortOfAProbeWithoutAFailover() {
    addProbe(Probe.EXPLICIT);
    history.rounds.add(new Round(Fault.PAUSE_FOLLOWERS, Set.of(2), 0, toNanos(1), 1, 1, -1));
    addAttempt(0, 1, Kind.READ_WRITE, ABORTED, "40001", null, null);
    assertBroken(Promise.NO_NEEDLESS_ABORT);
  }

  @ParameterizedTest
  @EnumSource(names = {"SWITCH_OVER", "STOP_COORDINATOR"})
  void findsAnAbortOfAProbeInAHandover(Fault fault) {
    addProbe(Probe.PIPELINED);
    addRound(fault, Set.of(2), 2);
    addAttempt(0, 1, Kind.READ_WRITE, ABORTED, "40001", null, null);
    assertBroken(Promise.NO_NEEDLESS_ABORT);
  }

  @Test
  void findsASecondAbortOfAProbeInOneFailover() {
    addProbe(Probe.DDL);
    addRound(Fault.KILL_COORDINATOR, Set.of(2), 2);
    addAttempt(0, 1, Kind.READ_WRITE, ABORTED, "40001", null, null);
    assertBroken();
    addAttempt(1, 2, Kind.READ_WRITE, ABORTED, "40001", null, null);
    assertBroken(Promise.NO_NEEDLESS_ABORT);
  }

  @Test
  void findsADeadlockOfAProbeEvenInAFailover() {
    addProbe(Probe.EXPLICIT);
    addRound(Fault.KILL_COORDINATOR, Set.of(2), 2);
    addAttempt(0, 1, Kind.READ_WRITE, ABORTED, "40P01", null, null);
    assertBroken(Promise.NO_NEEDLESS_ABORT);
  }

  @Test
  void findsADeadlockOfAProbeOnAFaultyNode() {
    addProbe(Probe.EXPLICIT);
    addRound(Fault.ISOLATE_COORDINATOR, Set.of(1), 2);
    addAttempt(0, 1, Kind.READ_WRITE, ABORTED, "40001", null, null);
    assertBroken();
    addAttempt(1, 2, Kind.READ_WRITE, ABORTED, "40P01", null, null);
    assertBroken(Promise.NO_NEEDLESS_ABORT);
  }

  @Test
  void findsAPlainTransactionThatTheSuccessorDidNotReplay() {
    addProbe(Probe.EXPLICIT);
    addRound(Fault.KILL_COORDINATOR, Set.of(2), 2);
    addAttempt(0, 1, Kind.READ_WRITE, ABORTED, "40001", null, null);
    assertBroken(Promise.NO_NEEDLESS_ABORT);
  }

  private void addBlockingStall(int start, int resignation) {
    addRound(Fault.STALL_COORDINATOR_DISK, Set.of(2), 10);
    history.blockingStalls.put(1L, new BlockingStall(toNanos(start), toNanos(resignation)));
  }

  /** Makes each attempt so far consist of one request. */
  private void addSlowRequests() {
    for (Attempt attempt : history.attempts) {
      history.slowRequests.add(new SlowRequest(attempt, attempt.startNanos(), attempt.endNanos()));
    }
  }

  private void addProbe(Probe probe) {
    history.writerNodeIds.put(0, 1);
    history.probes.put(0, probe);
  }

  /** Adds an acknowledged write of a new list. */
  private void addWrite(int clientId, int nodeId, int start, int end) {
    long key = finalState.size();
    history.attempts.add(
        new Attempt(
            clientId,
            nodeId,
            Kind.READ_WRITE,
            0,
            toNanos(start),
            toNanos(end),
            ACKNOWLEDGED,
            null,
            List.of(append(key, 1)),
            null,
            null));
    setFinalList(key, 1);
  }
}
