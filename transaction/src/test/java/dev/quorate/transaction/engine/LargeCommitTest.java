package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import dev.quorate.transaction.control.MemoryLimits;
import dev.quorate.transaction.versions.Commit;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A commit that exceeds the history's limit, with no other commit after it. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeCommitTest extends TransactionFixture {
  private static final int ROW_COUNT = 40_000;

  @Override
  MemoryLimits getMemoryLimits() {
    return new MemoryLimits(
        1 << 28, new MemoryBudget(1 << 28, () -> false), 1 << 20, Duration.ofMillis(200));
  }

  @Test
  void releasesItsChangesAlthoughItIsTheLastCommit() throws InterruptedException {
    beginLargeTransaction().commit().join();
    Commit commit = database.getCoordinator().history.getLast();
    while (!commit.changes.isEmpty()) {
      Thread.sleep(10);
    }
    Transaction reader = begin();
    assertThat(scan(reader, 0, ROW_COUNT, false)).hasSize(ROW_COUNT);
    reader.rollback();
  }

  @Test
  void isPrunedButStaysReadableForASnapshotWithAnOlderView() {
    Transaction writer = beginLargeTransaction();
    database.setStalled(true);
    writer.commit();
    Transaction reader = begin();
    // One statement, so that the reader keeps its view. A blocking start would wait for the apply.
    reader.setBlocking(false);
    run(
        reader,
        () -> {
          reader.setBlocking(true);
          database.setStalled(false);
          byte[] lastKey = encodeKey(ROW_COUNT - 1);
          while (database.getCoordinator().rows.find(new Key(lastKey)) != null) {
            LockSupport.parkNanos(10_000_000);
          }
          assertThat(reader.get(lastKey, VALUE_COLUMN)).isEqualTo(encodeValue(1));
        });
    reader.rollback();
  }

  private Transaction beginLargeTransaction() {
    Transaction transaction = begin();
    writeRows(transaction);
    return transaction;
  }

  @Test
  void statementThatLeavesTheEventLoopHoldsNoRowLockWhileItQueues() {
    Transaction writer = begin();
    put(writer, -1, 1);
    writer.setBlocking(false);
    assertThatThrownBy(() -> writeRows(writer)).isInstanceOf(WouldBlockException.class);

    Transaction other = begin();
    assertThat(other.runStatement(() -> other.tryLock(encodeKey(0), LockMode.UPDATE))).isTrue();
    assertThat(other.runStatement(() -> other.tryLock(encodeKey(-1), LockMode.UPDATE))).isFalse();
    other.rollback();
    writer.rollback();
  }

  private static void writeRows(Transaction transaction) {
    run(
        transaction,
        () -> {
          for (int id = 0; id < ROW_COUNT; id++) {
            transaction.put(encodeKey(id), encodeValue(1), ColumnMasks.ALL);
          }
        });
  }
}
