package dev.quorate.cluster.faults;

import static dev.quorate.cluster.faults.Attempt.Result.ABORTED;
import static dev.quorate.cluster.faults.Attempt.Result.ACKNOWLEDGED;
import static dev.quorate.cluster.faults.Attempt.Result.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.cluster.faults.Attempt.Append;
import dev.quorate.cluster.faults.Attempt.Failure;
import dev.quorate.cluster.faults.Attempt.Kind;
import dev.quorate.cluster.faults.Attempt.Operation;
import dev.quorate.cluster.faults.Attempt.Read;
import dev.quorate.cluster.faults.Attempt.Result;
import dev.quorate.cluster.faults.History.QuorumLoss;
import dev.quorate.cluster.faults.History.Round;
import dev.quorate.cluster.faults.History.StatusQuery;
import dev.quorate.cluster.faults.History.ValueCheck;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shows that each check can fail. Times are in seconds, and the client is on node 1. */
class HistoryCheckerTest {
  private static final long X = 1;
  private static final long Y = 2;
  private static final long BATCH = -1;
  private static final String ID = "77";
  private static final String KEY = "key-1";

  private final History history = new History();
  private final Map<Long, List<Long>> finalState = new HashMap<>();

  @BeforeEach
  void addFinalState() {
    history.finalStates.put(1, finalState);
  }

  @Test
  void acceptsConcurrentUnknownAndAbortedTransactions() {
    add(0, 2, ACKNOWLEDGED, append(X, 1), read(X, 1), append(Y, 2));
    add(1, 3, ACKNOWLEDGED, read(X), read(Y));
    add(3, 4, UNKNOWN, append(X, 3));
    add(3, 4, UNKNOWN, append(X, 4));
    add(5, 6, ABORTED, append(X, 5), read(X, 1, 5));
    add(7, 8, ACKNOWLEDGED, read(X, 1, 3), read(Y, 2));
    setFinalList(X, 1, 3);
    setFinalList(Y, 2);
    assertBroken();
  }

  @Test
  void findsALostCommit() {
    add(0, 1, ACKNOWLEDGED, append(X, 1));
    assertBroken(Promise.DURABILITY);
  }

  @Test
  void findsAHalfAppliedTransaction() {
    add(0, 1, UNKNOWN, append(X, 1), append(Y, 2));
    setFinalList(X, 1);
    assertBroken(Promise.ATOMICITY);
  }

  @Test
  void findsAFracturedReadEvenInAnAbortedTransaction() {
    add(0, 3, ACKNOWLEDGED, append(X, 1), append(Y, 2));
    add(1, 2, ABORTED, read(X, 1), read(Y));
    setFinalList(X, 1);
    setFinalList(Y, 2);
    assertBroken(Promise.ATOMICITY);
  }

  @Test
  void findsAReadOfPartOfABatch() {
    add(0, 3, ACKNOWLEDGED, append(BATCH, 1));
    add(1, 2, ACKNOWLEDGED, read(BATCH, History.PARTIAL_BATCH));
    setFinalList(BATCH, 1);
    assertBroken(Promise.ATOMICITY, Promise.SINGLE_ORDER);
  }

  @Test
  void findsACommitAfterASerializationFailure() {
    addAttempt(0, 1, Kind.READ_WRITE, ABORTED, "40001", null, null, append(X, 1));
    setFinalList(X, 1);
    assertBroken(Promise.NO_ABORTED_WRITE);
  }

  @Test
  void findsAWriteOfARolledBackSavepoint() {
    setFinalList(X, 1);
    assertBroken(Promise.NO_ABORTED_WRITE);
  }

  @Test
  void findsADirtyRead() {
    add(0, 3, ABORTED, append(X, 1));
    add(1, 2, ACKNOWLEDGED, read(X, 1));
    assertBroken(Promise.NO_ABORTED_WRITE, Promise.SINGLE_ORDER);
  }

  @Test
  void findsAReadOfACommitThatAFailoverUndid() {
    add(0, 3, UNKNOWN, append(X, 1));
    add(1, 2, ACKNOWLEDGED, read(X, 1));
    assertBroken(Promise.SINGLE_ORDER);
  }

  @Test
  void findsAReadWithoutItsOwnWrite() {
    add(0, 1, ACKNOWLEDGED, append(X, 1), read(X));
    setFinalList(X, 1);
    assertBroken(Promise.SINGLE_ORDER);
  }

  @Test
  void findsReplicasThatDiffer() {
    history.finalStates.put(2, Map.of(X, List.of(1L)));
    assertBroken(Promise.SINGLE_ORDER);
  }

  @Test
  void findsAStatementThatRanTwice() {
    add(0, 1, ACKNOWLEDGED, append(X, 1));
    setFinalList(X, 1, 1);
    assertBroken(Promise.EXACTLY_ONCE);
  }

  @Test
  void findsAStaleRead() {
    add(0, 1, ACKNOWLEDGED, append(X, 1));
    add(2, 3, ACKNOWLEDGED, read(X));
    setFinalList(X, 1);
    assertBroken(Promise.NO_STALE_READ, Promise.STRICT_SERIALIZABILITY);
  }

  @Test
  void findsABackwardRead() {
    add(0, 9, ACKNOWLEDGED, append(X, 1));
    add(1, 2, ACKNOWLEDGED, read(X, 1));
    add(3, 4, ACKNOWLEDGED, read(X));
    setFinalList(X, 1);
    assertBroken(Promise.NO_BACKWARD_READ, Promise.STRICT_SERIALIZABILITY);
  }

  @Test
  void findsWriteSkew() {
    add(0, 1, ACKNOWLEDGED, read(X), append(Y, 1));
    add(0, 1, UNKNOWN, read(Y), append(X, 2));
    setFinalList(X, 2);
    setFinalList(Y, 1);
    assertBroken(Promise.STRICT_SERIALIZABILITY);
  }

  @Test
  void findsAWriteCycle() {
    add(0, 1, ACKNOWLEDGED, append(X, 1), append(Y, 2));
    add(0, 1, ACKNOWLEDGED, append(X, 3), append(Y, 4));
    setFinalList(X, 1, 3);
    setFinalList(Y, 4, 2);
    assertBroken(Promise.STRICT_SERIALIZABILITY);
  }

  @Test
  void findsASerialOrderThatContradictsRealTime() {
    add(1, 2, ACKNOWLEDGED, append(X, 1));
    add(0, 3, ACKNOWLEDGED, read(Y));
    add(4, 5, ACKNOWLEDGED, append(Y, 2));
    add(0, 9, ACKNOWLEDGED, read(X), read(Y, 2));
    setFinalList(X, 1);
    setFinalList(Y, 2);
    assertBroken(Promise.STRICT_SERIALIZABILITY);
  }

  @Test
  void acceptsAnOutcomeThatIsInProgressUntilItIsKnown() {
    addCommit(UNKNOWN, ID, null, 1);
    addOutcome(2, "in progress");
    addOutcome(4, "committed");
    assertBroken();
  }

  @Test
  void findsAnOutcomeThatContradictsTheData() {
    addCommit(UNKNOWN, ID, null, 1);
    addOutcome(2, "aborted");
    assertBroken(Promise.SINGLE_OUTCOME);
  }

  @Test
  void findsAnOutcomeThatReturnsToInProgress() {
    addCommit(UNKNOWN, ID, null, 1);
    addOutcome(2, "committed");
    addOutcome(4, "in progress");
    assertBroken(Promise.SINGLE_OUTCOME);
  }

  @Test
  void findsAnOutcomeThatIsNeverResolved() {
    addCommit(UNKNOWN, ID, null, 1);
    addOutcome(2, "in progress");
    assertBroken(Promise.SINGLE_OUTCOME);
  }

  @Test
  void findsAForgottenOutcome() {
    addCommit(ACKNOWLEDGED, ID, null, 1);
    addOutcome(2, null);
    assertBroken(Promise.SINGLE_OUTCOME);
  }

  @Test
  void findsAReusedId() {
    addCommit(ACKNOWLEDGED, ID, null, 1);
    addCommit(ACKNOWLEDGED, ID, null, 2);
    assertBroken(Promise.SINGLE_OUTCOME);
  }

  @Test
  void findsAKeyThatCommittedTwice() {
    addCommit(UNKNOWN, null, KEY, 1);
    addCommit(ACKNOWLEDGED, null, KEY, 2);
    assertBroken(Promise.IDEMPOTENCY);
  }

  @Test
  void findsAKeyThatIsRefusedWithoutACommit() {
    addAttempt(0, 1, Kind.READ_WRITE, ABORTED, "23505", null, KEY);
    assertBroken(Promise.IDEMPOTENCY);
  }

  @Test
  void findsAStaleKeyStatus() {
    addCommit(ACKNOWLEDGED, null, KEY, 1);
    history.idempotencyQueries.add(
        new StatusQuery(1, KEY, toNanos(2), toNanos(3), "not committed"));
    assertBroken(Promise.IDEMPOTENCY);
  }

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
  void findsAnUnexpectedValue() {
    history.valueChecks.add(new ValueCheck(Promise.ATOMIC_DDL, 1, 0, "", "0", "0"));
    assertBroken();
    history.valueChecks.add(new ValueCheck(Promise.INTEGRITY, 1, 0, "", "0", "1"));
    history.valueChecks.add(new ValueCheck(Promise.SESSION_STATE, 1, 0, "", "1", null));
    assertBroken(Promise.INTEGRITY, Promise.SESSION_STATE);
  }

  @Test
  void findsARepeatedSequenceValue() {
    history.sequenceValues.addAll(List.of(2L, 1L, 2L));
    assertBroken(Promise.UNIQUE_SEQUENCE_VALUES);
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
    history.timeoutClientIds.add(0);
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

  private void assertBroken(Promise... expected) {
    Violations violations = HistoryChecker.findViolations(history);
    assertThat(violations.getBrokenPromises())
        .as("%s", violations)
        .containsExactlyInAnyOrder(expected);
  }

  private void add(int start, int end, Result result, Operation... operations) {
    addAttempt(start, end, Kind.READ_WRITE, result, null, null, null, operations);
  }

  /** Adds a transaction from 0 to 1 s whose write is in the final state. */
  private void addCommit(Result result, @Nullable String id, @Nullable String key, long element) {
    addAttempt(0, 1, Kind.READ_WRITE, result, null, id, key, append(element, element));
    setFinalList(element, element);
  }

  private void addAttempt(
      int start,
      int end,
      Kind kind,
      Result result,
      @Nullable String sqlState,
      @Nullable String id,
      @Nullable String key,
      Operation... operations) {
    Failure failure = sqlState == null ? null : new Failure(sqlState, "");
    history.attempts.add(
        new Attempt(
            0,
            1,
            kind,
            0,
            toNanos(start),
            toNanos(end),
            result,
            failure,
            List.of(operations),
            id,
            key));
  }

  private void addOutcome(int start, @Nullable String answer) {
    history.outcomeQueries.add(new StatusQuery(1, ID, toNanos(start), toNanos(start + 1), answer));
  }

  /** Adds a round from 0 to {@code end} that changes the term. */
  private void addRound(Fault fault, Set<Integer> faultyNodeIds, int end) {
    history.rounds.add(new Round(fault, faultyNodeIds, 0, toNanos(end), 1, 2));
  }

  private void setFinalList(long key, long... elements) {
    finalState.put(key, read(key, elements).elements());
  }

  private static Append append(long key, long element) {
    return new Append(key, element);
  }

  private static Read read(long key, long... elements) {
    return new Read(key, Arrays.stream(elements).boxed().toList());
  }

  private static long toNanos(int seconds) {
    return TimeUnit.SECONDS.toNanos(seconds);
  }
}
