package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.EventStatus;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.TableLockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.control.MemoryLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Concurrent transactions under limits so small that history is pruned and frozen constantly. */
class ConcurrencyTest extends TransactionFixture {
  private static final int THREAD_COUNT = 8;
  private static final int KEY_COUNT = 200;

  /** Repeats one step of a transaction on a serial model, and checks that it reads the same. */
  private interface Step extends Consumer<TreeMap<Integer, Long>> {}

  @Override
  MemoryLimits getMemoryLimits() {
    return new MemoryLimits(1 << 20, new MemoryBudget(3 << 19, () -> false), 20_000, Duration.ZERO);
  }

  @Test
  void matchesSerialExecutionInLogOrder() {
    List<Long> commitOrder = new ArrayList<>();
    database.setEventListener(event -> {
      if (event.getStatus() == EventStatus.COMMITTED) {
        commitOrder.add(event.getTransactionId());
      }
    });
    Map<Long, List<Step>> stepsById = new ConcurrentHashMap<>();
    runThreads(random -> runRandomTransaction(random, stepsById), 2_500);
    database.waitUntilApplied();

    assertThat(commitOrder).hasSizeGreaterThan(1_000);
    TreeMap<Integer, Long> model = new TreeMap<>();
    commitOrder.forEach(id -> stepsById.get(id).forEach(step -> step.accept(model)));
    assertThat(readCommittedRows()).isEqualTo(model);
    commitValue(0, 0);
    database.waitUntilApplied();
    commitValue(0, 0);
    database.waitUntilApplied();
    assertThat(database.getCoordinator().rows.getEntryCount()).isLessThanOrEqualTo(1);
  }

  @Test
  void showsReadersOnlyWholeTransfers() {
    for (int id = 0; id < KEY_COUNT; id++) {
      commitValue(id, 0);
    }
    runThreads(
        random -> {
          Transaction transaction = begin();
          if (random.nextInt(20) == 0) {
            long sum = 0;
            for (int id = 0; id < KEY_COUNT; id += 2) {
              sum += get(transaction, id) + scan(transaction, id + 1, id + 2, true).get(id + 1);
            }
            assertThat(sum).isZero();
          } else {
            int from = random.nextInt(KEY_COUNT - 1);
            add(transaction, from, -5);
            add(transaction, random.nextInt(from + 1, KEY_COUNT), 5);
          }
          transaction.commit();
        },
        2_500);
    assertThat(readCommittedRows().values().stream().mapToLong(value -> value).sum()).isZero();
  }

  @Test
  void keepsOldSnapshotReadableButNotWritable() {
    database.setStalled(true);
    Transaction unapplied = begin();
    put(unapplied, 1, 10);
    unapplied.commit();
    Transaction old = begin();
    assertThat(get(old, 1)).isEqualTo(10);
    database.setStalled(false);
    for (int count = 0; count < 500; count++) {
      commitValue(1 + count % 2, count);
    }
    assertThat(database.getCoordinator().rows.getEntryCount()).isLessThanOrEqualTo(2);
    assertThat(get(old, 1)).isEqualTo(10);
    assertThat(scan(old, 0, 9, false)).isEqualTo(Map.of(1, 10L));
    put(old, 5, 0);
    assertFails(Reason.SERIALIZATION_FAILURE, () -> old.commit().join());
  }

  @Test
  void readCommittedLocksTheNewestRowAfterItsSnapshotHasLostItsHistory() {
    commitValue(1, 10);
    Transaction old = database.begin(Isolation.READ_COMMITTED);
    run(
        old,
        () -> {
          old.forbidRerun();
          byte[] snapshotValue = old.get(encodeKey(1), VALUE_COLUMN);
          commitValue(1, 11);
          for (int count = 0; count < 500; count++) {
            commitValue(2, count);
          }
          assertThat(database.getCoordinator().rows.find(new Key(encodeKey(1)))).isNull();
          assertThat(old.lockTarget(encodeKey(1), snapshotValue, LockMode.UPDATE, VALUE_COLUMN))
              .isEqualTo(encodeValue(11));
          assertThat(old.get(encodeKey(1), VALUE_COLUMN)).isEqualTo(encodeValue(10));
        });
    old.commit().join();
  }

  @Test
  void endedTermFreesItsVersionsWithItsLastTransaction() {
    Coordinator ended = database.getCoordinator();
    Transaction open = begin();
    put(open, 2, 0);
    commitValue(1, 10);
    database.restartTerm();
    assertThat(ended.rows.find(new Key(encodeKey(1)))).isNotNull();

    open.rollback().join();
    assertThat(ended.rows.find(new Key(encodeKey(1)))).isNull();
    assertThat(readCommittedRows()).containsEntry(1, 10L);
  }

  @Test
  void writerWithoutHistoryFailsOnlyIfItUsedAnAlteredTable() {
    long alteredTableId = TABLE_ID + 1;
    Transaction unrelated = begin();
    run(unrelated, () -> unrelated.lockTable(TABLE_ID, TableLockMode.READ));
    put(unrelated, 1, 0);
    Transaction dependent = begin();
    run(dependent, () -> dependent.lockTable(alteredTableId, TableLockMode.READ));
    put(dependent, 2, 0);
    run(
        unrelated,
        () -> {
          unrelated.forbidRerun();
          Transaction alter = begin();
          run(
              alter,
              () -> {
                alter.lockSchema();
                alter.lockTable(alteredTableId, TableLockMode.EXCLUSIVE);
                alter.markSchemaChanged();
              });
          alter.commit().join();
          for (int count = 0; count < 500; count++) {
            commitValue(3, count);
          }
          assertThat(unrelated.getForUpdate(encodeKey(4), LockMode.UPDATE, VALUE_COLUMN)).isNull();
        });
    unrelated.commit().join();
    assertFails(Reason.SERIALIZATION_FAILURE, () -> dependent.commit().join());
  }

  @Test
  void rerunsStatementThatLocksTableAfterCatchingUpPastSchemaChange() {
    Transaction writer = begin();
    List<Long> plannedVersions = new ArrayList<>();
    run(
        writer,
        () -> {
          plannedVersions.add(writer.getSchemaVersion());
          if (plannedVersions.size() == 1) {
            Transaction indexBuild = begin();
            run(
                indexBuild,
                () -> {
                  indexBuild.lockTable(TABLE_ID, TableLockMode.SHARE);
                  indexBuild.markSchemaChanged();
                });
            putRange(indexBuild, 0, 40);
            indexBuild.commit().join();
            database.waitUntilApplied();
          }
          for (int count = 0; count < 2_000; count++) {
            writer.get(encodeKey(KEY_COUNT), VALUE_COLUMN);
          }
          writer.lockTable(TABLE_ID, TableLockMode.WRITE);
          assertThat(writer.getSchemaVersion()).isEqualTo(plannedVersions.getLast());
        });
    assertThat(plannedVersions).hasSize(2);
    writer.rollback();
  }

  @Test
  void readsKeySharedRowAtItsSnapshot() {
    commitValue(1, 0);
    runThreads(
        random -> {
          Transaction transaction = begin();
          if (random.nextBoolean()) {
            add(transaction, 1, 1);
          } else {
            byte[] key = encodeKey(1);
            run(
                transaction,
                () -> {
                  byte[] locked = transaction.getForUpdate(key, LockMode.KEY_SHARE, VALUE_COLUMN);
                  assertThat(locked).isEqualTo(transaction.get(key, VALUE_COLUMN));
                });
          }
          transaction.commit();
        },
        2_500);
  }

  @Test
  void refusesTransactionsPastMemoryLimits() {
    Transaction first = begin();
    Transaction second = begin();
    assertFails(Reason.TOO_LARGE, () -> putRange(first, 0, 10_000));
    first.rollback();
    Transaction third = begin();
    putRange(second, 0, 3_200);
    assertFails(Reason.OUT_OF_MEMORY, () -> putRange(third, 3_200, 6_400));
    third.rollback();
    second.commit().join();
    assertThat(readCommittedRows()).hasSize(3_200);
  }

  @Test
  void schemaLockFailsAStatementThatHasCaughtUpPastASchemaChange() {
    Transaction load = begin();
    Runnable statement =
        () -> {
          long plannedVersion = load.getSchemaVersion();
          load.forbidRerun();
          Transaction alter = begin();
          run(alter, alter::markSchemaChanged);
          alter.commit().join();
          for (int value = 0; value < 100; value++) {
            commitValue(0, value);
          }
          database.waitUntilApplied();
          for (int id = 1; id <= 2_000; id++) {
            load.put(encodeKey(id), encodeValue(0), ColumnMasks.ALL);
          }
          assertThat(load.getSchemaVersion()).isNotEqualTo(plannedVersion);
          load.lockSchema();
        };

    assertFails(Reason.SERIALIZATION_FAILURE, () -> run(load, statement));
    load.rollback();
  }

  private static void putRange(Transaction transaction, int from, int to) {
    for (int id = from; id < to; id++) {
      put(transaction, id, 0);
    }
  }

  private static void runThreads(Consumer<Random> action, int iterationCount) {
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      List<CompletableFuture<?>> threads = new ArrayList<>();
      for (int seed = 0; seed < THREAD_COUNT; seed++) {
        Random random = new Random(seed);
        Runnable loop =
            () -> {
              for (int iteration = 0; iteration < iterationCount; iteration++) {
                action.accept(random);
              }
            };
        threads.add(CompletableFuture.runAsync(loop, executor));
      }
      threads.forEach(CompletableFuture::join);
    }
  }

  private void runRandomTransaction(Random random, Map<Long, List<Step>> stepsById) {
    Transaction transaction = begin();
    List<Step> steps = new ArrayList<>();
    stepsById.put(transaction.revealId(), steps);
    try {
      for (int count = random.nextInt(4); count >= 0; count--) {
        int savepoint = transaction.createSavepoint();
        Step step = runRandomStep(transaction, random);
        if (random.nextInt(10) == 0) {
          transaction.rollbackToSavepoint(savepoint);
          steps.add(model -> step.accept(new TreeMap<>(model)));
        } else {
          steps.add(step);
        }
      }
      // Only a transaction that writes is serialized at its commit record.
      put(transaction, KEY_COUNT + random.nextInt(1_000), 0, steps);
      transaction.commit().join();
    } catch (TransactionException | CompletionException e) {
      assertThat(((TransactionException) (e.getCause() == null ? e : e.getCause())).getReason())
          .isIn(Reason.SERIALIZATION_FAILURE, Reason.DEADLOCK);
    } finally {
      transaction.rollback();
    }
  }

  private static void put(Transaction transaction, int id, long value, List<Step> steps) {
    put(transaction, id, value);
    steps.add(model -> model.put(id, value));
  }

  private static Step runRandomStep(Transaction transaction, Random random) {
    int id = random.nextInt(KEY_COUNT - 10);
    long value = random.nextInt(1_000_000);
    switch (random.nextInt(5)) {
      case 0 -> {
        Long read = get(transaction, id);
        return model -> assertThat(read).isEqualTo(model.get(id));
      }
      case 1 -> {
        boolean reverse = random.nextBoolean();
        var rows = List.copyOf(scan(transaction, id, id + 10, reverse).entrySet());
        return model ->
            assertThat(reverse ? rows.reversed() : rows)
                .containsExactlyElementsOf(model.subMap(id, id + 10).entrySet());
      }
      case 2 -> {
        put(transaction, id, value);
        return model -> model.put(id, value);
      }
      case 3 -> {
        delete(transaction, id);
        return model -> model.remove(id);
      }
      default -> {
        run(transaction, () -> addToRange(transaction, id, id + 5, value));
        return model -> model.subMap(id, id + 5).replaceAll((key, old) -> old + value);
      }
    }
  }

  private static void addToRange(Transaction transaction, int from, int to, long delta) {
    try (KeyCursor cursor =
        transaction.scan(encodeKey(from), encodeKey(to), false, VALUE_COLUMN, null)) {
      while (cursor.next()) {
        byte[] key = cursor.getKey();
        byte[] newest =
            transaction.lockAndReread(key, cursor.getValue(), LockMode.UPDATE, ColumnMasks.NONE);
        if (newest != null) {
          transaction.put(key, encodeValue(decodeValue(newest) + delta), VALUE_COLUMN);
        }
      }
    }
  }
}
