package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.SuspendedStatement;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException.Reason;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A nested or suspended statement has its own snapshot, write position and cursors. */
class StatementFrameTest extends TransactionFixture {
  @ParameterizedTest
  @EnumSource(Isolation.class)
  void nestedStatementLeavesTheWriteVisibilityOfTheOuterOne(Isolation isolation) {
    commitValue(1, 10);
    commitValue(2, 20);
    Transaction transaction = database.begin(isolation);
    run(
        transaction,
        () -> {
          try (KeyCursor outerScan = openScan(transaction)) {
            assertThat(outerScan.next()).isTrue();
            write(transaction, 1, 11);
            transaction.runNestedStatement(() -> {
              assertThat(read(transaction, 1)).isEqualTo(11);
              assertThat(transaction.isWrittenByStatement(encodeKey(1))).isFalse();
              write(transaction, 2, 21);
              assertThat(transaction.runNestedStatement(() -> read(transaction, 2))).isEqualTo(21);
              assertThat(read(transaction, 2)).isEqualTo(20);
              return null;
            });
            assertThat(transaction.isWrittenByStatement(encodeKey(1))).isTrue();
            assertThat(read(transaction, 1)).isEqualTo(10);
            assertThat(outerScan.next()).isTrue();
            assertThat(decodeValue(outerScan.getValue())).isEqualTo(20);
          }
        });
    transaction.commit().join();
    assertThat(readCommittedRows()).isEqualTo(Map.of(1, 11L, 2, 21L));
  }

  @Test
  void suspensionWaitsForThePendingCommitsOfItsSnapshot() {
    database.setStalled(true);
    Transaction pending = begin();
    run(pending, () -> write(pending, 1, 10));
    var pendingCommit = pending.commit();
    Transaction reader = database.begin(Isolation.READ_COMMITTED);
    try (var _ = reader.runStatement(reader::suspendStatement)) {
      var barrier = reader.getReplyBarrier();
      assertThat(barrier).isNotNull().isNotDone();
      database.setStalled(false);
      barrier.join();
      pendingCommit.join();
    }
    reader.rollback();
  }

  @Test
  void onlyTheNestedStatementGetsANewSnapshot() {
    commitValue(1, 10);
    Transaction transaction = database.begin(Isolation.READ_COMMITTED);
    run(
        transaction,
        () -> {
          commitValue(1, 11);
          assertThat(transaction.runNestedStatement(() -> read(transaction, 1))).isEqualTo(11);
          assertThat(read(transaction, 1)).isEqualTo(10);
        });
    transaction.commit().join();
  }

  @ParameterizedTest
  @EnumSource(Isolation.class)
  void conflictOfANestedStatementRerunsTheOuterOne(Isolation isolation) {
    Transaction transaction = database.begin(isolation);
    AtomicInteger attemptCount = new AtomicInteger();
    run(
        transaction,
        () -> {
          write(transaction, attemptCount.incrementAndGet(), 10);
          transaction.runNestedStatement(() -> {
            if (attemptCount.get() == 1) {
              transaction.requestRerun();
            }
            return null;
          });
        });
    transaction.commit().join();
    assertThat(readCommittedRows()).isEqualTo(Map.of(2, 10L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void suspendedStatementKeepsItsSnapshotAndCursors(boolean isReadOnly) {
    commitValue(1, 10);
    Transaction transaction =
        isReadOnly
            ? database.beginReadOnly(Isolation.READ_COMMITTED)
            : database.begin(Isolation.READ_COMMITTED);
    KeyCursor[] scan = new KeyCursor[1];
    SuspendedStatement suspended =
        transaction.runStatement(() -> {
          scan[0] = openScan(transaction);
          return transaction.suspendStatement();
        });
    commitValue(1, 11);
    assertThat(get(transaction, 1)).isEqualTo(11);
    assertThat(resume(transaction, suspended, () -> read(transaction, 1))).isEqualTo(10);
    assertThat(resume(transaction, suspended, scan[0]::next)).isTrue();
    assertThat(decodeValue(scan[0].getValue())).isEqualTo(10);
    transaction.commit().join();
  }

  @Test
  void resumedReadMustHoldAtTheSnapshotOfItsTransaction() {
    Transaction transaction = begin();
    SuspendedStatement suspended = transaction.runStatement(transaction::suspendStatement);
    commitValue(1, 10);
    commitValue(2, 20);
    add(transaction, 2, 1);
    assertThat(resume(transaction, suspended, () -> read(transaction, 3))).isNull();
    assertFails(
        Reason.SERIALIZATION_FAILURE,
        () -> resume(transaction, suspended, () -> read(transaction, 1)));
    transaction.rollback().join();
  }

  @Test
  void resumedReadIsValidatedAtCommit() {
    Transaction transaction = begin();
    SuspendedStatement suspended = transaction.runStatement(transaction::suspendStatement);
    assertThat(resume(transaction, suspended, () -> read(transaction, 1))).isNull();
    suspended.close();
    put(transaction, 2, 20);
    commitValue(1, 10);
    assertFails(Reason.SERIALIZATION_FAILURE, () -> transaction.commit().join());
  }

  private static <T> T resume(
      Transaction transaction, SuspendedStatement suspended, Supplier<T> continuation) {
    return transaction.runStatement(() -> suspended.resume(continuation));
  }

  private static KeyCursor openScan(Transaction transaction) {
    return transaction.scan(encodeKey(0), encodeKey(9), false, VALUE_COLUMN, null);
  }

  private static Long read(Transaction transaction, int id) {
    return decodeValue(transaction.get(encodeKey(id), VALUE_COLUMN));
  }

  private static void write(Transaction transaction, int id, long value) {
    transaction.put(encodeKey(id), encodeValue(value), VALUE_COLUMN);
  }
}
