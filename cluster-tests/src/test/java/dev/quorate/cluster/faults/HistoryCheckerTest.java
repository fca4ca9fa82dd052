package dev.quorate.cluster.faults;

import static dev.quorate.cluster.faults.Attempt.Result.ABORTED;
import static dev.quorate.cluster.faults.Attempt.Result.ACKNOWLEDGED;
import static dev.quorate.cluster.faults.Attempt.Result.UNKNOWN;

import dev.quorate.cluster.faults.Attempt.Append;
import dev.quorate.cluster.faults.Attempt.Kind;
import dev.quorate.cluster.faults.History.QuorumLoss;
import dev.quorate.cluster.faults.History.StatusQuery;
import dev.quorate.cluster.faults.History.ValueCheck;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that each check of data and outcomes can fail. */
class HistoryCheckerTest extends HistoryFixture {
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
  void findsAReplyThatRevealedALostCommit() {
    add(0, 3, ABORTED, append(X, 1));
    addRevelation(2, append(X, 1));
    assertBroken(Promise.NO_REVEALED_LOST_COMMIT);
  }

  @Test
  void findsAReplyThatRevealedACommitBeforeItCouldBeDurable() {
    history.quorumLosses.add(new QuorumLoss(Set.of(1), toNanos(0), toNanos(3), false));
    add(1, 5, ACKNOWLEDGED, append(X, 1));
    setFinalList(X, 1);
    addRevelation(4, append(X, 1));
    assertBroken();
    addRevelation(2, append(X, 1));
    assertBroken(Promise.NO_REVEALED_LOST_COMMIT);
  }

  /** A reader that also writes ends only after the quorum loss. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void findsAReadOfACommitBeforeItCouldBeDurable(int readerEnd) {
    history.quorumLosses.add(new QuorumLoss(Set.of(1), toNanos(0), toNanos(3), false));
    add(1, 5, ACKNOWLEDGED, append(X, 1));
    setFinalList(X, 1);
    add(1, 4, ABORTED, readAt(4, X, 1));
    assertBroken();
    add(1, readerEnd, ABORTED, readAt(2, X, 1));
    assertBroken(Promise.NO_REVEALED_LOST_COMMIT);
  }

  private void addRevelation(int end, Append append) {
    history.revelations.add(
        new History.Revelation(1, toNanos(end), RevealingStatement.RETURNING, append));
  }
}
