package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.StorageLoader;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.WouldBlockException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BulkWriteTest extends TransactionFixture {
  private static final int KEY_COUNT = 100_000;

  @Test
  void loadedKeysAreVisibleToTheLoaderAndToAnOlderTransactionThatAdvances() {
    Transaction older = begin();
    put(older, -1, 0);
    Transaction publisher = begin();
    run(publisher, () -> loadKeys(publisher));
    assertThat(get(publisher, KEY_COUNT - 1)).isEqualTo(KEY_COUNT - 1);
    put(publisher, -2, 0);
    publisher.commit().join();

    add(older, -2, 1);
    assertThat(get(older, KEY_COUNT - 1)).isEqualTo(KEY_COUNT - 1);
    older.commit().join();
    database.restartTerm();
    assertThat(readCommittedRows()).hasSize(KEY_COUNT);
  }

  @Test
  void loadThatWaitsForTheApplierEndsWithItsTerm() {
    Transaction publisher = begin();
    put(publisher, -1, 0);
    database.setStalled(true);
    CompletableFuture<?> load =
        CompletableFuture.runAsync(() -> run(publisher, () -> loadKeys(publisher)));
    assertThat(load).failsWithin(Duration.ofMillis(200));

    database.restartTerm();
    assertFails(Reason.TERM_ENDED, load::join);
    publisher.rollback();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void largeTransactionHasReleasedItsLocksWhenItsEndCompletes(boolean commits) {
    Transaction writer = begin();
    putKeys(writer, KEY_COUNT);
    (commits ? writer.commit() : writer.rollback()).join();

    Transaction next = begin();
    assertThat(next.runStatement(() -> next.tryLock(encodeKey(KEY_COUNT - 1), LockMode.EXCLUSIVE)))
        .isTrue();
    assertThat(get(next, KEY_COUNT - 1)).isEqualTo(commits ? Long.valueOf(KEY_COUNT - 1) : null);
    next.rollback();
  }

  @ParameterizedTest
  @EnumSource
  void changeToTheInputOfALoadFailsItOnlyIfSerializable(Isolation isolation) {
    commitValue(-1, 0);
    Transaction publisher = database.begin(isolation);
    Runnable statement =
        () ->
            run(
                publisher,
                () -> {
                  publisher.get(encodeKey(-1), VALUE_COLUMN);
                  commitValue(-1, 1);
                  loadKeys(publisher);
                });

    if (isolation == Isolation.SERIALIZABLE) {
      assertFails(Reason.SERIALIZATION_FAILURE, statement);
    } else {
      statement.run();
      assertThat(get(publisher, 5)).isEqualTo(5);
    }
    publisher.rollback();
  }

  @Test
  void longStatementWaitsUntilALargeCommitIsApplied() {
    database.setStalled(true);
    Transaction writer = begin();
    putKeys(writer, 3 * KEY_COUNT);
    CompletableFuture<?> commit = writer.commit();
    Transaction reader = begin();
    reader.setBlocking(false);
    assertThat(get(reader, 7)).isEqualTo(7);
    assertThatThrownBy(() -> scan(reader, 0, 2, false)).isInstanceOf(WouldBlockException.class);

    reader.setBlocking(true);
    CompletableFuture<Map<Integer, Long>> rows =
        CompletableFuture.supplyAsync(() -> scan(reader, 0, 2, false));
    assertThat(rows).failsWithin(Duration.ofMillis(200));
    database.setStalled(false);
    commit.join();
    assertThat(rows.join()).containsOnlyKeys(0, 1);
    reader.rollback();
  }

  private static void putKeys(Transaction transaction, int keyCount) {
    run(
        transaction,
        () -> {
          for (int id = 0; id < keyCount; id++) {
            transaction.put(encodeKey(id), encodeValue(id), ColumnMasks.ALL);
          }
        });
  }

  private static void loadKeys(Transaction transaction) {
    StorageLoader loader = transaction.createLoader();
    for (int id = 0; id < KEY_COUNT; id++) {
      loader.put(encodeKey(id), encodeValue(id));
    }
    loader.flush();
  }

  @Test
  void scannedWriteIsNotRetainedAfterItsRollback() {
    Transaction transaction = begin();
    put(transaction, 1, 1);
    int savepoint = transaction.createSavepoint();
    put(transaction, 1, 2);
    put(transaction, 2, 2);
    assertThat(scan(transaction, 0, 3, false)).hasSize(2);
    var entry = new WeakReference<>(database.getCoordinator().rows.find(new Key(encodeKey(2))));
    transaction.rollbackToSavepoint(savepoint);
    System.gc();

    assertThat(entry.get()).isNull();
    assertThat(scan(transaction, 0, 3, false)).isEqualTo(Map.of(1, 1L));
    transaction.rollback().join();
  }
}
