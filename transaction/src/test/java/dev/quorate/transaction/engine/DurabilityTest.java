package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.TransactionIds;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Outcome;
import dev.quorate.transaction.SequenceRange;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.apply.OutcomeRetention;
import dev.quorate.transaction.locks.LockGroup;
import dev.quorate.transaction.versions.History;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Early lock release, outcomes and sequences, when commits are slow or lost. */
class DurabilityTest extends TransactionFixture {
  private static final SequenceRange POSITIVE = new SequenceRange(1, 1, 1, Long.MAX_VALUE, false);

  private Outcome getOutcome(long transactionId) {
    Transaction reader = database.beginReadOnly(Isolation.SERIALIZABLE);
    try {
      return reader.runStatement(() -> reader.getOutcome(transactionId));
    } finally {
      reader.rollback();
    }
  }

  private static long drawValue(Transaction transaction, SequenceRange range) {
    return transaction.runStatement(() -> transaction.nextSequenceValue(7, range));
  }

  @Test
  void holdsOnlyRepliesThatRevealUndurableCommit() {
    commitValue(1, 10);
    database.setStalled(true);
    Transaction pending = begin();
    add(pending, 1, 1);
    CompletableFuture<?> pendingCommit = pending.commit();

    Transaction updater = begin();
    add(updater, 1, 1);
    assertThat(updater.getReplyBarrier()).isNotDone();
    assertThat(get(updater, 1)).isEqualTo(12);
    assertThat(updater.getReplyBarrier()).isNotDone();

    Transaction reader = begin();
    reader.runStatement(() -> reader.get(encodeKey(1), OTHER_COLUMN));
    assertThat(reader.getReplyBarrier()).isNull();
    assertThat(scan(reader, 0, 9, false)).isEqualTo(Map.of(1, 11L));
    CompletableFuture<?> barrier = reader.getReplyBarrier();
    assertThat(barrier).isNotDone();

    database.restartTerm();
    assertFails(Reason.TERM_ENDED, barrier::join);
    assertFails(Reason.OUTCOME_UNKNOWN, pendingCommit::join);
    assertThat(readCommittedRows()).isEqualTo(Map.of(1, 10L));
    updater.rollback();
    reader.rollback();
  }

  @Test
  void lockHolderWaitsForACommitWhoseLoggedWritesWereUndone() {
    commitValue(1, 10);
    database.waitUntilApplied();
    database.setStalled(true);
    Transaction previousHolder = begin();
    run(previousHolder, () -> previousHolder.getForUpdate(encodeKey(1), LockMode.EXCLUSIVE, 0));
    int savepoint = previousHolder.createSavepoint();
    for (int id = 2; id < 2_000; id++) {
      put(previousHolder, id, 0);
    }
    previousHolder.rollbackToSavepoint(savepoint);
    CompletableFuture<?> pendingCommit = previousHolder.commit();

    Transaction holder = begin();
    run(holder, () -> holder.getForUpdate(encodeKey(1), LockMode.EXCLUSIVE, 0));
    CompletableFuture<?> barrier = holder.getReplyBarrier();
    assertThat(barrier).isNotDone();

    database.setStalled(false);
    barrier.join();
    pendingCommit.join();
    holder.rollback();
  }

  /** The index of recent commits has 16,384 slots, which later commits reuse. */
  @ParameterizedTest
  @ValueSource(ints = {0, 16_383, 16_384, 40_000})
  void lockHolderWaitsForThePreviousOneBehindLaterCommits(int laterCommitCount) {
    commitValue(1, 10);
    database.waitUntilApplied();
    History history = database.getCoordinator().history;
    database.setStalled(true);
    Transaction previousHolder = begin();
    add(previousHolder, 1, 1);
    CompletableFuture<?> pendingCommit = previousHolder.commit();
    long sequence = history.getLast().sequence;
    for (int index = 0; index < laterCommitCount; index++) {
      Transaction writer = begin();
      put(writer, 2 + index, 0);
      var _ = writer.commit();
    }

    long lastSequence = history.getLast().sequence;
    assertThat(history.findCommitAtOrAfter(sequence).sequence)
        .isEqualTo(laterCommitCount < 16_384 ? sequence : lastSequence);
    assertThat(history.findCommitAtOrAfter(lastSequence + 1).sequence).isEqualTo(lastSequence);
    Transaction holder = begin();
    add(holder, 1, 1);
    CompletableFuture<?> barrier = holder.getReplyBarrier();
    assertThat(barrier).isNotDone();

    database.restartTerm();
    assertFails(Reason.TERM_ENDED, barrier::join);
    assertFails(Reason.OUTCOME_UNKNOWN, pendingCommit::join);
    holder.rollback();
    assertThat(readCommittedRows()).isEqualTo(Map.of(1, 10L));
  }

  @Test
  void reportsEachOutcome() {
    Transaction committed = begin();
    Transaction aborted = begin();
    Transaction open = begin();
    long committedId = committed.revealId();
    long abortedId = aborted.revealId();
    long openId = open.revealId();
    put(open, 1, 0);
    committed.commit().join();
    aborted.rollback().join();
    assertThat(getOutcome(committedId)).isEqualTo(Outcome.COMMITTED);
    assertThat(getOutcome(abortedId)).isEqualTo(Outcome.ABORTED);
    assertThat(getOutcome(openId)).isEqualTo(Outcome.IN_PROGRESS);
    assertThat(getOutcome(TransactionIds.of(2, 1))).isEqualTo(Outcome.FUTURE);
    database.restartTerm();
    assertThat(getOutcome(committedId)).isEqualTo(Outcome.COMMITTED);
    assertThat(getOutcome(openId)).isEqualTo(Outcome.ABORTED);
    open.rollback();
  }

  @Test
  void fencesSettledTransaction() {
    Transaction late = begin();
    put(late, 1, 0);
    assertThat(database.getCoordinator().resolveOutcome(late.revealId()).join())
        .isEqualTo(Outcome.ABORTED);
    assertFails(Reason.TERM_ENDED, () -> late.commit().join());

    database.setStalled(true);
    Transaction committing = begin();
    put(committing, 2, 0);
    long committingId = committing.revealId();
    committing.commit();
    CompletableFuture<Outcome> outcome = database.getCoordinator().resolveOutcome(committingId);
    assertThat(outcome).isNotDone();
    database.setStalled(false);
    assertThat(outcome.join()).isEqualTo(Outcome.COMMITTED);
    assertThat(readCommittedRows()).containsOnlyKeys(2);
  }

  @Test
  void prunesFencedIdsThatCanNoLongerCommit() {
    Coordinator coordinator = database.getCoordinator();
    Transaction unfenced = begin();
    put(unfenced, 1, 0);
    Transaction fenced = begin();
    put(fenced, 2, 0);
    long unusedId = coordinator.reserveTransactionIds(1);
    coordinator.resolveOutcome(fenced.revealId()).join();
    coordinator.resolveOutcome(unusedId).join();

    database.advanceUptime(1);
    assertThat(coordinator.fencedIds.size()).isEqualTo(2);
    database.advanceUptime(1);
    assertThat(coordinator.fencedIds.size()).isEqualTo(1);

    Transaction late = coordinator.begin(unusedId, Isolation.SERIALIZABLE, new LockGroup());
    assertFails(Reason.SERIALIZATION_FAILURE, () -> put(late, 3, 0));
    late.rollback().join();
    assertFails(Reason.TERM_ENDED, () -> fenced.commit().join());
    put(unfenced, 4, 0);
    unfenced.commit().join();
    assertThat(readCommittedRows()).containsOnlyKeys(1, 4);
    database.advanceUptime(1);
    assertThat(coordinator.fencedIds.size()).isZero();
  }

  @Test
  void expiresOutcomesAfterRetention() {
    Transaction transaction = begin();
    long transactionId = transaction.revealId();
    transaction.commit().join();
    for (int markCount = 1; markCount <= OutcomeRetention.MARK_COUNT + 1; markCount++) {
      assertThat(getOutcome(transactionId)).isEqualTo(Outcome.COMMITTED);
      database.getCoordinator().addRetentionMark();
      database.waitUntilApplied();
    }
    assertThat(getOutcome(transactionId)).isEqualTo(Outcome.EXPIRED);
  }

  @Test
  void neverRepeatsRevealedSequenceValue() {
    database.setStalled(true);
    Transaction first = begin();
    long revealed = drawValue(first, POSITIVE);
    CompletableFuture<?> barrier = first.getReplyBarrier();
    assertThat(barrier).isNotDone();
    database.setStalled(false);
    barrier.join();
    database.restartTerm();
    Transaction second = begin();
    assertThat(drawValue(second, POSITIVE)).isGreaterThan(revealed);
    first.rollback();
    second.rollback();
  }

  @Test
  void reusesSequenceValuesOfDiscardedAttempt() {
    Transaction holder = begin();
    Transaction inserter = begin();
    put(holder, 1, 0);
    Runnable insert =
        () ->
            run(
                inserter,
                () -> {
                  long value = inserter.nextSequenceValue(7, POSITIVE);
                  inserter.put(encodeKey(1), encodeValue(value), ColumnMasks.ALL);
                });
    assertWaits(inserter, insert);
    holder.rollback();
    insert.run();
    inserter.commit().join();
    assertThat(readCommittedRows()).isEqualTo(Map.of(1, 1L));
  }

  @Test
  void stopsOrCyclesAtEndOfRange() {
    Transaction transaction = begin();
    long max = Long.MAX_VALUE;
    SequenceRange range = new SequenceRange(max - 3, 2, Long.MIN_VALUE, max, false);
    assertThat(drawValue(transaction, range)).isEqualTo(max - 3);
    assertThat(drawValue(transaction, range)).isEqualTo(max - 1);
    assertFails(Reason.SEQUENCE_EXHAUSTED, () -> drawValue(transaction, range));
    assertThat(drawValue(transaction, new SequenceRange(0, 2, -5, max, true))).isEqualTo(-5);
    transaction.rollback();
  }

  @Test
  void abortsBesideAnOpenTransactionLeaveNoViewsBehind() {
    get(begin(), 1);
    for (int count = 0; count < 3_000; count++) {
      Transaction aborted = begin();
      put(aborted, 2, count);
      aborted.rollback();
      database.waitUntilApplied();
    }

    assertThat(database.getCoordinator().history.getOldViewCount()).isLessThan(1_100);
  }
}
