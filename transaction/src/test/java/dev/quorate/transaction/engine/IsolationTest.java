package dev.quorate.transaction.engine;

import static dev.quorate.transaction.TransactionException.Reason.SERIALIZATION_FAILURE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.RowPredicate;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class IsolationTest extends TransactionFixture {
  @Test
  void keepsOneSnapshotAcrossStatements() {
    commitValue(1, 10);
    Transaction reader = begin();
    assertThat(get(reader, 1)).isEqualTo(10);
    commitValue(1, 11);
    commitValue(2, 20);
    assertThat(scan(reader, 0, 9, false)).isEqualTo(Map.of(1, 10L));
    reader.commit().join();
  }

  @Test
  void takesNewSnapshotForEachReadCommittedStatement() {
    commitValue(1, 10);
    Transaction transaction = database.begin(Isolation.READ_COMMITTED);
    assertThat(get(transaction, 1)).isEqualTo(10);
    commitValue(1, 11);
    assertThat(get(transaction, 1)).isEqualTo(11);
    commitValue(1, 12);
    add(transaction, 1, 1);
    transaction.commit().join();
    assertThat(readCommittedRows()).isEqualTo(Map.of(1, 13L));
  }

  @Test
  void refusesWriteSkew() {
    commitValue(1, 1);
    commitValue(2, 1);
    Transaction first = begin();
    Transaction second = begin();
    get(first, 1);
    get(second, 2);
    put(first, 2, 0);
    put(second, 1, 0);
    first.commit().join();
    assertFails(SERIALIZATION_FAILURE, () -> second.commit().join());
    assertThat(readCommittedRows()).isEqualTo(Map.of(1, 1L, 2, 0L));
  }

  @Test
  void refusesPhantom() {
    Transaction transaction = begin();
    scan(transaction, 0, 10, false);
    put(transaction, 100, 0);
    commitValue(5, 0);
    assertFails(SERIALIZATION_FAILURE, () -> transaction.commit().join());
  }

  @Test
  void refusesLostUpdate() {
    commitValue(1, 10);
    Transaction transaction = begin();
    get(transaction, 1);
    commitValue(1, 11);
    assertFails(SERIALIZATION_FAILURE, () -> add(transaction, 1, 1));
    transaction.rollback();
  }

  @Test
  void advancesSnapshotForUpdateOfNewerRow() {
    commitValue(1, 10);
    Transaction transaction = begin();
    get(transaction, 2);
    commitValue(1, 11);
    add(transaction, 1, 1);
    transaction.commit().join();
    assertThat(readCommittedRows()).isEqualTo(Map.of(1, 12L));
  }

  @Test
  void ignoresChangeToUnreadColumn() {
    commitValue(1, 10);
    Transaction transaction = begin();
    get(transaction, 1);
    scan(transaction, 0, 9, false);
    put(transaction, 100, 0);
    Transaction other = begin();
    run(other, () -> other.put(encodeKey(1), encodeValue(10), OTHER_COLUMN));
    other.commit().join();
    assertThat(transaction.commit().join()).isNull();
  }

  @Test
  void validatesScanByPredicateAndConsumedRange() {
    commitValue(1, 100);
    commitValue(2, 5);
    commitValue(3, 100);
    for (int changedId = 1; changedId <= 4; changedId++) {
      Transaction transaction = begin();
      run(
          transaction,
          () -> {
            RowPredicate predicate = (key, value) -> decodeValue(value) >= 100;
            try (KeyCursor cursor =
                transaction.scan(encodeKey(0), encodeKey(9), false, VALUE_COLUMN, predicate)) {
              assertThat(List.of(cursor.next(), cursor.next())).containsOnly(true);
            }
          });
      put(transaction, 100, 0);
      Transaction other = begin();
      add(other, Math.min(changedId, 3), 1);
      other.commit().join();
      // Row 1 matches; row 2 does not; row 3 was not consumed.
      assertThat(transaction.commit().handle((result, failure) -> failure != null).join())
          .isEqualTo(changedId == 1);
    }
  }

  @Test
  void rerunsStatementWhoseOwnReadsAreStale() {
    commitValue(1, 10);
    Transaction transaction = begin();
    AtomicInteger attemptCount = new AtomicInteger();
    run(
        transaction,
        () -> {
          byte[] key = encodeKey(1);
          byte[] value = transaction.get(key, VALUE_COLUMN);
          if (attemptCount.getAndIncrement() == 0) {
            commitValue(1, 20);
          }
          transaction.lockAndReread(key, value, LockMode.UPDATE, ColumnMasks.NONE);
          transaction.put(key, encodeValue(decodeValue(value) + 1), VALUE_COLUMN);
        });
    transaction.commit().join();
    assertThat(attemptCount).hasValue(2);
    assertThat(readCommittedRows()).isEqualTo(Map.of(1, 21L));
  }

  @Test
  void hidesWritesOfRunningStatement() {
    Transaction transaction = begin();
    put(transaction, 1, 10);
    run(
        transaction,
        () -> {
          transaction.put(encodeKey(1), encodeValue(11), VALUE_COLUMN);
          assertThat(transaction.isWrittenByStatement(encodeKey(1))).isTrue();
          assertThat(decodeValue(transaction.get(encodeKey(1), VALUE_COLUMN))).isEqualTo(10);
          transaction.exposeWrites();
          assertThat(decodeValue(transaction.get(encodeKey(1), VALUE_COLUMN))).isEqualTo(11);
        });
    transaction.rollback();
    assertThat(readCommittedRows()).isEmpty();
  }

  @Test
  void undoesFailedStatementAndSavepoint() {
    Transaction transaction = begin();
    put(transaction, 1, 10);
    int savepoint = transaction.createSavepoint();
    put(transaction, 2, 20);
    delete(transaction, 1);
    transaction.rollbackToSavepoint(savepoint);
    assertThatThrownBy(() ->
            run(
                transaction,
                () -> {
                  transaction.put(encodeKey(3), encodeValue(30), ColumnMasks.ALL);
                  throw new ArithmeticException();
                }))
        .isInstanceOf(ArithmeticException.class);
    put(transaction, 4, 40);
    transaction.commit().join();
    assertThat(readCommittedRows()).isEqualTo(Map.of(1, 10L, 4, 40L));
  }

  @Test
  void validatesMergedReads() {
    Transaction transaction = begin();
    run(
        transaction,
        () -> {
          for (int id = 0; id < 40_000; id++) {
            transaction.get(encodeKey(id), VALUE_COLUMN);
          }
        });
    put(transaction, 100_000, 0);
    commitValue(7, 0);
    assertFails(SERIALIZATION_FAILURE, () -> transaction.commit().join());
  }

  @Test
  void refusesWriterThatReadAlteredTable() {
    Transaction transaction = begin();
    run(transaction, () -> transaction.lockTable(TABLE_ID, TableLockMode.READ));
    put(transaction, 1, 0);
    Transaction alter = begin();
    run(
        alter,
        () -> {
          alter.lockSchema();
          alter.lockTable(TABLE_ID, TableLockMode.EXCLUSIVE);
          alter.markSchemaChanged();
          assertThat(alter.getSchemaVersion()).isNegative();
        });
    long alterId = alter.revealId();
    alter.commit().join();
    assertFails(SERIALIZATION_FAILURE, () -> transaction.commit().join());
    Transaction reader = database.beginReadOnly(Isolation.SERIALIZABLE);
    assertThat(reader.runStatement(reader::getSchemaVersion)).isEqualTo(alterId);
    reader.rollback();
  }
}
