package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.locks.LockGroup;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A batch of the rows 0 to 59 waits for the holder of row 30. */
class RangeClaimTest extends TransactionFixture {
  private static final int BATCH_END = 60;

  private Transaction holder;
  private Transaction batch;

  @BeforeEach
  void blockBatch() {
    Transaction loader = begin();
    for (int id = 0; id <= BATCH_END; id++) {
      put(loader, id, 0);
    }
    loader.commit().join();
    holder = begin();
    add(holder, 30, 1);
    batch = begin();
    assertWaits(batch, this::lockRange);
  }

  private void lockRange() {
    run(
        batch,
        () -> {
          try (KeyCursor rows =
              batch.scan(encodeKey(0), encodeKey(BATCH_END), false, ColumnMasks.NONE, null)) {
            while (rows.next()) {
              batch.lockAndReread(
                  rows.getKey(), rows.getValue(), LockMode.UPDATE, ColumnMasks.NONE);
            }
          }
        });
  }

  @Test
  void newTransactionWaitsBehindTheBatch() {
    Transaction newcomer = begin();
    CompletableFuture<?> claimEnd = assertWaits(newcomer, () -> add(newcomer, 50, 1));
    holder.commit().join();
    lockRange();
    assertThat(claimEnd).isDone();
    batch.commit().join();
    add(newcomer, 50, 1);
    newcomer.commit().join();
    assertThat(readCommittedRows()).containsEntry(50, 1L);
  }

  @Test
  void waitForAClaimCountsAsAWaitForItsRow() {
    Coordinator coordinator = database.getCoordinator();
    LockGroup group = new LockGroup();
    Transaction newcomer =
        coordinator.begin(coordinator.reserveTransactionIds(1), Isolation.SERIALIZABLE, group);
    CompletableFuture<?> claimEnd = assertWaits(newcomer, () -> add(newcomer, 50, 1));
    byte[] awaitedKey = group.findAwaitedKey();
    // The claim expires after a second.
    if (!claimEnd.isDone()) {
      assertThat(awaitedKey).isEqualTo(encodeKey(50));
    }
    holder.rollback();
    batch.rollback();
    assertThat(group.findAwaitedKey()).isNull();
    newcomer.rollback();
  }

  @Test
  void claimExpiresWhileTheBatchStaysBlocked() {
    Transaction newcomer = begin();
    add(newcomer, 50, 1);
    newcomer.commit().join();
    assertThat(readCommittedRows()).containsEntry(50, 1L).containsEntry(30, 0L);
    holder.rollback();
    batch.rollback();
  }

  @Test
  void claimDelaysOnlyFirstLocksInItsRange() {
    Transaction outside = begin();
    Transaction timed = begin();
    timed.setLockTimeout(10);
    for (Transaction transaction : new Transaction[] {holder, outside, timed}) {
      transaction.setBlocking(false);
    }
    add(holder, 40, 1);
    add(outside, BATCH_END, 1);
    add(timed, 41, 1);
    for (Transaction transaction : new Transaction[] {holder, outside, timed}) {
      transaction.commit().join();
    }
    batch.rollback();
    assertThat(readCommittedRows())
        .containsEntry(40, 1L)
        .containsEntry(41, 1L)
        .containsEntry(BATCH_END, 1L);
  }
}
