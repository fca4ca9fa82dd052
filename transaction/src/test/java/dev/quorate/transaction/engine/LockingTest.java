package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException.Reason;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LockingTest extends TransactionFixture {
  private static void lock(Transaction transaction, int id, LockMode mode) {
    transaction.runStatement(() -> transaction.getForUpdate(encodeKey(id), mode, VALUE_COLUMN));
  }

  private static void lockTable(Transaction transaction, TableLockMode mode) {
    run(transaction, () -> transaction.lockTable(TABLE_ID, mode));
  }

  @Test
  void grantsInArrivalOrder() {
    commitValue(1, 0);
    Transaction holder = begin();
    Transaction first = begin();
    Transaction second = begin();
    add(holder, 1, 1);
    CompletableFuture<?> firstWait = assertWaits(first, () -> add(first, 1, 10));
    CompletableFuture<?> secondWait = assertWaits(second, () -> add(second, 1, 100));
    holder.commit();
    assertThat(firstWait).isDone();
    assertThat(secondWait).isNotDone();
    add(first, 1, 10);
    first.commit();
    add(second, 1, 100);
    second.commit().join();
    assertThat(readCommittedRows()).isEqualTo(Map.of(1, 111L));
  }

  /** The holder ends between the statement's snapshot and its lock request, so nothing waits. */
  @Test
  void readCommittedWriterSeesTheCommitOfOnlyItsTablesPreviousLocker() {
    for (long lockedTableId : new long[] {TABLE_ID + 1, TABLE_ID}) {
      commitValue(1, 0);
      Transaction holder = begin();
      run(holder, () -> holder.lockTable(lockedTableId, TableLockMode.ROW_ACCESS_EXCLUSIVE));
      put(holder, 1, 7);
      Transaction writer = database.begin(Isolation.READ_COMMITTED);
      byte[] value =
          writer.runStatement(() -> {
            holder.commit().join();
            writer.lockTable(TABLE_ID, TableLockMode.WRITE);
            return writer.get(encodeKey(1), VALUE_COLUMN);
          });
      assertThat(decodeValue(value)).isEqualTo(lockedTableId == TABLE_ID ? 7 : 0);
      writer.rollback();
    }
  }

  @Test
  void hasConflictsOfPostgresql() {
    String[] expected = {"...X", "..XX", ".XXX", "XXXX"};
    for (LockMode held : EnumSet.range(LockMode.KEY_SHARE, LockMode.EXCLUSIVE)) {
      for (LockMode requested : EnumSet.range(LockMode.KEY_SHARE, LockMode.EXCLUSIVE)) {
        Transaction holder = begin();
        Transaction other = begin();
        lock(holder, 1, held);
        assertThat(other.runStatement(() -> other.tryLock(encodeKey(1), requested)))
            .as("%s against %s", requested, held)
            .isEqualTo(expected[held.ordinal()].charAt(requested.ordinal()) == '.');
        holder.rollback();
        other.rollback();
      }
    }
  }

  @Test
  void releasesLocksAtSavepointAndValidatesWhatTheyProtected() {
    commitValue(1, 10);
    Transaction transaction = begin();
    put(transaction, 2, 0);
    int savepoint = transaction.createSavepoint();
    lock(transaction, 1, LockMode.EXCLUSIVE);
    transaction.rollbackToSavepoint(savepoint);
    assertThat(database.getCoordinator().listLocks()).hasSize(1);
    commitValue(1, 11);
    assertFails(Reason.SERIALIZATION_FAILURE, () -> transaction.commit().join());
  }

  @Test
  void doesNotWaitForUncommittedInsertionAtReadCommitted() {
    Transaction inserter = begin();
    Transaction updater = database.begin(Isolation.READ_COMMITTED);
    put(inserter, 1, 0);
    updater.setBlocking(false);
    assertThat(updater.runStatement(() -> updater.findForUpdate(encodeKey(1), LockMode.UPDATE, 0)))
        .isNull();
    inserter.rollback();
    updater.rollback();
  }

  @Test
  void keyShareIsNotRefusedByAHolderThatIsReleasingItsLocks() {
    Transaction holder = begin();
    Transaction waiter = begin();
    Transaction prober = begin();
    lock(holder, 1, LockMode.EXCLUSIVE);
    lock(holder, 2, LockMode.EXCLUSIVE);
    // The callback runs between the releases of the two locks.
    CompletableFuture<?> probe =
        assertWaits(waiter, () -> lock(waiter, 1, LockMode.KEY_SHARE))
            .thenCompose(_ ->
                assertWaits(
                    prober,
                    () ->
                        prober.runStatement(
                            () -> prober.tryLock(encodeKey(2), LockMode.KEY_SHARE))));
    holder.commit().join();
    assertThat(probe).isCompleted();
    waiter.rollback();
    prober.rollback();
  }

  @Test
  void detectsDeadlockOfThree() {
    Transaction[] transactions = {begin(), begin(), begin()};
    for (int index = 0; index < 3; index++) {
      put(transactions[index], index, 0);
    }
    assertWaits(transactions[0], () -> put(transactions[0], 1, 0));
    CompletableFuture<?> wait = assertWaits(transactions[1], () -> put(transactions[1], 2, 0));
    assertFails(Reason.DEADLOCK, () -> put(transactions[2], 0, 0));
    transactions[2].rollback();
    assertThat(wait).isDone();
    transactions[0].rollback();
    transactions[1].rollback();
  }

  @Test
  void detectsDeadlockOfTwoUpgrades() {
    Transaction first = begin();
    Transaction second = begin();
    lock(first, 1, LockMode.SHARE);
    lock(second, 1, LockMode.SHARE);
    assertWaits(first, () -> put(first, 1, 0));
    assertFails(Reason.DEADLOCK, () -> put(second, 1, 0));
    first.rollback();
    second.rollback();
  }

  @Test
  void grantsUpgradeBehindBlockedUpgrade() {
    Transaction holder = begin();
    Transaction updater = begin();
    Transaction deleter = begin();
    lock(updater, 1, LockMode.KEY_SHARE);
    lock(deleter, 1, LockMode.KEY_SHARE);
    put(holder, 1, 0);
    CompletableFuture<?> updaterWait = assertWaits(updater, () -> put(updater, 1, 1));
    CompletableFuture<?> deleterWait = assertWaits(deleter, () -> delete(deleter, 1));
    holder.rollback();
    assertThat(updaterWait).isDone();
    assertThat(deleterWait).isNotDone();
    updater.rollback();
    assertThat(deleterWait).isDone();
    deleter.rollback();
  }

  @Test
  void detectsDeadlockThroughOvertakenWaiter() {
    Transaction holder = begin();
    Transaction waiter = begin();
    Transaction sharer = begin();
    Transaction deleter = begin();
    lock(sharer, 1, LockMode.KEY_SHARE);
    lock(deleter, 1, LockMode.KEY_SHARE);
    put(holder, 1, 0);
    put(waiter, 2, 0);
    assertWaits(waiter, () -> put(waiter, 1, 0));
    assertWaits(sharer, () -> put(sharer, 2, 0));
    deleter.setBlocking(false);
    assertFails(Reason.DEADLOCK, () -> delete(deleter, 1));
    Stream.of(holder, waiter, sharer, deleter).forEach(Transaction::rollback);
  }

  @Test
  void makesSchemaChangeWaitForWritersAndWritersForIt() {
    Transaction writer = begin();
    Transaction alter = begin();
    Transaction laterWriter = begin();
    lockTable(writer, TableLockMode.WRITE);
    CompletableFuture<?> alterWait =
        assertWaits(alter, () -> lockTable(alter, TableLockMode.EXCLUSIVE));
    CompletableFuture<?> writerWait =
        assertWaits(laterWriter, () -> lockTable(laterWriter, TableLockMode.WRITE));
    writer.rollback();
    assertThat(alterWait).isDone();
    assertThat(writerWait).isNotDone();
    alter.rollback();
    assertThat(writerWait).isDone();
    laterWriter.rollback();
    assertThat(database.getCoordinator().listLocks()).isEmpty();
  }

  @Test
  void endsWaitOnTimeoutInterruptAndEndOfTerm() {
    Transaction holder = begin();
    Transaction waiter = begin();
    put(holder, 1, 0);
    waiter.setLockTimeout(10);
    assertFails(Reason.LOCK_TIMEOUT, () -> put(waiter, 1, 0));

    waiter.setLockTimeout(0);
    CompletableFuture<?> wait = assertWaits(waiter, () -> put(waiter, 1, 0));
    waiter.interrupt(new CancellationException());
    assertThat(wait).isDone();
    assertThatThrownBy(() -> put(waiter, 1, 0)).isInstanceOf(CancellationException.class);

    wait = assertWaits(waiter, () -> put(waiter, 1, 0));
    database.restartTerm();
    assertThat(wait).isDone();
    assertFails(Reason.TERM_ENDED, () -> put(waiter, 1, 0));
    assertFails(Reason.TERM_ENDED, () -> holder.commit().join());
    waiter.rollback();
  }

  @Test
  void holdsNewTransactionsWhileDraining() {
    Transaction open = begin();
    Transaction later = begin();
    put(open, 1, 0);
    CompletableFuture<?> drained = database.getCoordinator().drain();
    CompletableFuture<?> wait = assertWaits(later, () -> put(later, 2, 0));
    assertThat(drained).isNotDone();
    open.commit();
    drained.join();
    database.getCoordinator().resume();
    assertThat(wait).isDone();
    put(later, 2, 0);
    later.commit().join();
    assertThat(readCommittedRows()).containsOnlyKeys(1, 2);
  }

  @Test
  void failsStatementWhoseRerunsGainNoLock() {
    Transaction transaction = begin();
    AtomicInteger attemptCount = new AtomicInteger();
    assertFails(
        Reason.SERIALIZATION_FAILURE,
        () ->
            run(
                transaction,
                () -> {
                  transaction.get(encodeKey(1), VALUE_COLUMN);
                  commitValue(1, attemptCount.incrementAndGet());
                  transaction.refreshSnapshot();
                }));
    assertThat(attemptCount).hasValue(9);
    transaction.rollback().join();
  }
}
