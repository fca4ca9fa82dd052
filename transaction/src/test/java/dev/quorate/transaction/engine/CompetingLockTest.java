package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.CoordinatedTransaction;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Commits that wait for a row are woken to compete for it, instead of being granted it. */
class CompetingLockTest extends TransactionFixture {
  private static final int HOT_ROW = 1;
  private static final int OTHER_ROW = 2;

  private Transaction holder;

  @BeforeEach
  void lockHotRow() {
    holder = begin();
    put(holder, HOT_ROW, 0);
  }

  private Transaction beginCommit() {
    CoordinatedTransaction transaction = (CoordinatedTransaction) begin();
    transaction.expectCommit();
    return transaction;
  }

  private static CompletableFuture<?> waitFor(Transaction transaction, int id) {
    return assertWaits(transaction, () -> add(transaction, id, 1));
  }

  @Test
  void runningCommitDoesNotWaitForAWokenOne() {
    Transaction woken = beginCommit();
    CompletableFuture<?> wait = waitFor(woken, HOT_ROW);
    holder.commit().join();
    assertThat(wait).isDone();

    Transaction running = beginCommit();
    running.setBlocking(false);
    running.allowDiskReads();
    add(running, HOT_ROW, 1);
    running.commit().join();
    add(woken, HOT_ROW, 1);
    woken.commit().join();
    assertThat(readCommittedRows()).containsEntry(HOT_ROW, 2L);
  }

  @Test
  void queueMovesOnIfAWokenCommitEndsOrWaitsElsewhere() {
    Transaction otherHolder = begin();
    put(otherHolder, OTHER_ROW, 0);
    Transaction diverted = beginCommit();
    waitFor(diverted, HOT_ROW);
    CompletableFuture<?> wait = waitFor(otherHolder, HOT_ROW);
    Transaction canceled = beginCommit();
    waitFor(canceled, HOT_ROW);
    CompletableFuture<?> lastWait = waitFor(begin(), HOT_ROW);

    holder.commit().join();
    assertThat(wait).isNotDone();
    waitFor(diverted, OTHER_ROW);
    assertThat(wait).isDone();

    otherHolder.rollback().join();
    assertThat(lastWait).isNotDone();
    canceled.rollback().join();
    assertThat(lastWait).isDone();
  }

  @Test
  void queueMovesOnIfAWokenCommitLosesToACompatibleHolder() {
    Transaction woken = beginCommit();
    waitFor(woken, HOT_ROW);
    Transaction reader = begin();
    CompletableFuture<?> wait = assertWaits(reader, () -> lockHotRowForShare(reader));
    holder.commit().join();

    lockHotRowForShare(begin());
    waitFor(woken, HOT_ROW);
    assertThat(wait).isDone();
  }

  private static void lockHotRowForShare(Transaction transaction) {
    transaction.runStatement(
        () -> transaction.getForUpdate(encodeKey(HOT_ROW), LockMode.SHARE, ColumnMasks.ALL));
  }

  @Test
  void commitThatKeepsLosingIsGrantedTheLock() {
    Transaction loser = beginCommit();
    int lossCount = 0;
    for (boolean isOvertaken = true; isOvertaken; lossCount++) {
      assertThat(lossCount).isLessThan(100);
      waitFor(loser, HOT_ROW);
      holder.rollback().join();
      holder = begin();
      isOvertaken = holder.runStatement(() -> holder.tryLock(encodeKey(HOT_ROW), LockMode.UPDATE));
    }
    assertThat(lossCount).isGreaterThan(1);
  }

  @Test
  void concurrentCommitsLoseNoIncrement() {
    holder.commit().join();
    try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
      for (int count = 0; count < 4_000; count++) {
        boolean competes = count % 10 != 0;
        threads.execute(() -> {
          Transaction transaction = competes ? beginCommit() : begin();
          add(transaction, HOT_ROW, 1);
          transaction.commit().join();
        });
      }
    }
    assertThat(readCommittedRows()).containsEntry(HOT_ROW, 4_000L);
  }
}
