package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.replication.EventStatus;
import dev.quorate.storage.log.DurableFiles;
import dev.quorate.storage.rows.RowStore;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.ForkedReader;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.LockedRow;
import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.StorageLoader;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.WouldBlockException;
import dev.quorate.transaction.control.MemoryLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that spill every few keys, and that would exceed their memory limit otherwise. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SpillTest extends TransactionFixture {
  private static final int ROW_COUNT = 2_000;
  private static final int MODEL_KEY_COUNT = 150;

  @Override
  MemoryLimits getMemoryLimits() {
    return new MemoryLimits(
        200_000, new MemoryBudget(1 << 26, () -> false), 1 << 20, Duration.ofSeconds(1), 8_000);
  }

  @Test
  void commitsMoreThanItsMemoryLimit() {
    Transaction writer = begin();
    putRows(writer, 0, 50_000, 7);
    assertThat(database.getCoordinator().rows.getEntryCount()).isLessThan(100);
    assertThat(listTemporaryDirectories()).hasSize(1);
    assertThat(readCommittedRows()).isEmpty();
    writer.commit().join();

    assertThat(readCommittedRows()).hasSize(50_000).containsEntry(49_999, 7L);
    waitUntilFilesAreRemoved();
    database.close();
    openDatabase();
    assertThat(readCommittedRows()).hasSize(50_000);
  }

  /** The row with the value 7 moves to the next key, and the row before it takes its key. */
  @Test
  void readCommittedWriterFindsARowThatASpilledCommitHasMoved() {
    Transaction loader = begin();
    IntStream.range(0, ROW_COUNT).forEach(id -> put(loader, id, id));
    loader.commit().join();
    Transaction mover = begin();
    for (int id = ROW_COUNT - 1; id >= 0; id--) {
      int oldId = id;
      mover.runStatement(() -> {
        mover.deleteForMove(encodeKey(oldId));
        mover.put(encodeKey(oldId + 1), encodeValue(oldId), ColumnMasks.ALL);
        return null;
      });
    }
    Transaction writer = database.begin(Isolation.READ_COMMITTED);
    AtomicBoolean hasMoved = new AtomicBoolean();
    LockedRow row =
        writer.runStatement(() -> {
          byte[] value = encodeValue(7);
          byte[] key = encodeKey(Arrays.equals(writer.get(encodeKey(7), 0), value) ? 7 : 8);
          if (!hasMoved.getAndSet(true)) {
            mover.commit().join();
          }
          return writer.lockRow(key, value, LockMode.UPDATE, ColumnMasks.ALL, _ -> true);
        });
    writer.rollback();
    assertThat(decodeValue(row.value())).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void matchesAModelThroughSavepointsAndFailedStatements(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    NavigableMap<Integer, Long> committed = new TreeMap<>();
    for (int round = 0; round < 6; round++) {
      Transaction transaction = database.begin(Isolation.values()[round % 2]);
      NavigableMap<Integer, Long> model = new TreeMap<>(committed);
      List<Map.Entry<Integer, TreeMap<Integer, Long>>> savepoints = new ArrayList<>();
      for (int step = 0; step < 150; step++) {
        int choice = random.nextInt(12);
        if (choice == 0) {
          savepoints.add(Map.entry(transaction.createSavepoint(), new TreeMap<>(model)));
        } else if (choice == 1 && !savepoints.isEmpty()) {
          savepoints.subList(random.nextInt(savepoints.size()) + 1, savepoints.size()).clear();
          transaction.rollbackToSavepoint(savepoints.getLast().getKey());
          model = new TreeMap<>(savepoints.getLast().getValue());
        } else {
          model = runRandomStatement(transaction, model, random, choice == 2);
        }
      }
      if (round == 3) {
        transaction.rollback().join();
      } else {
        transaction.commit().join();
        committed = model;
      }
      assertThat(readCommittedRows()).isEqualTo(committed);
    }
  }

  /** Writes between the steps of a scan, which must see only the earlier statements. */
  private static NavigableMap<Integer, Long> runRandomStatement(
      Transaction transaction,
      NavigableMap<Integer, Long> before,
      SplittableRandom random,
      boolean fails) {
    TreeMap<Integer, Long> after = new TreeMap<>(before);
    int from = random.nextInt(MODEL_KEY_COUNT);
    int to = from + random.nextInt(40);
    boolean reverse = random.nextBoolean();
    NavigableMap<Integer, Long> range = before.subMap(from, true, to, false);
    Runnable statement =
        () -> {
          try (KeyCursor cursor =
              transaction.scan(encodeKey(from), encodeKey(to), reverse, ColumnMasks.ALL, null)) {
            for (var row : (reverse ? range.descendingMap() : range).entrySet()) {
              writeRandomKey(transaction, before, after, random);
              assertThat(cursor.next()).isTrue();
              assertThat(Map.entry(decodeKey(cursor.getKey()), decodeValue(cursor.getValue())))
                  .isEqualTo(row);
            }
            writeRandomKey(transaction, before, after, random);
            assertThat(cursor.next()).isFalse();
          }
          if (fails) {
            throw new ArithmeticException();
          }
        };
    if (fails) {
      assertThatThrownBy(() -> run(transaction, statement)).isInstanceOf(ArithmeticException.class);
      return before;
    }
    run(transaction, statement);
    return after;
  }

  private static void writeRandomKey(
      Transaction transaction,
      Map<Integer, Long> before,
      Map<Integer, Long> after,
      SplittableRandom random) {
    int id = random.nextInt(MODEL_KEY_COUNT);
    byte[] key = encodeKey(id);
    assertThat(decodeValue(transaction.get(key, ColumnMasks.ALL))).isEqualTo(before.get(id));
    LockMode mode = random.nextBoolean() ? LockMode.KEY_SHARE : LockMode.UPDATE;
    assertThat(decodeValue(transaction.getForUpdate(key, mode, ColumnMasks.ALL)))
        .isEqualTo(after.get(id));
    int choice = random.nextInt(5);
    if (choice == 0) {
      transaction.delete(key);
      after.remove(id);
    } else if (choice > 1) {
      after.put(id, random.nextLong());
      transaction.put(key, encodeValue(after.get(id)), ColumnMasks.ALL);
      assertThat(transaction.isWrittenByStatement(key)).isTrue();
    }
  }

  @Test
  void spilledLocksBlockExactlyTheirKeysAndModes() {
    Transaction holder = begin();
    run(
        holder,
        () -> {
          for (int id = 0; id < ROW_COUNT; id += 4) {
            holder.put(encodeKey(id), encodeValue(1), ColumnMasks.ALL);
            holder.getForUpdate(encodeKey(id + 1), LockMode.KEY_SHARE, ColumnMasks.NONE);
          }
        });
    Transaction other = begin();
    assertThat(tryLock(other, 400, LockMode.UPDATE)).isFalse();
    assertThat(tryLock(other, 400, LockMode.KEY_SHARE)).isTrue();
    assertThat(tryLock(other, 401, LockMode.UPDATE)).isTrue();
    assertThat(tryLock(other, 401, LockMode.EXCLUSIVE)).isFalse();
    assertThat(tryLock(other, 402, LockMode.EXCLUSIVE)).isTrue();
    holder.rollback().join();
    assertThat(tryLock(other, 400, LockMode.EXCLUSIVE)).isTrue();
    other.rollback().join();
    assertThat(database.getCoordinator().rows.getEntryCount()).isZero();
    waitUntilFilesAreRemoved();
  }

  @ParameterizedTest
  @EnumSource(Isolation.class)
  void waiterOutlastsLaterSpillsAndUpdatesTheCommittedValue(Isolation isolation) {
    commitValue(5, 100);
    Transaction pin = begin();
    get(pin, -1);
    // The open snapshot keeps this version in its chain, where it becomes obsolete.
    commitValue(5, 200);
    Transaction holder = begin();
    putRows(holder, 0, ROW_COUNT, 7);
    Transaction waiter = database.begin(isolation);
    CompletableFuture<?> waiting = startWaiting(waiter, () -> add(waiter, 5, 1));
    putRows(holder, ROW_COUNT, 2 * ROW_COUNT, 7);
    assertThat(waiting).isNotDone();
    holder.commit().join();
    waiting.join();
    waiter.commit().join();
    pin.rollback();
    assertThat(readCommittedRows()).containsEntry(5, 8L);
  }

  @Test
  void rollbackToASavepointReleasesTheSpilledLocksAfterIt() {
    Transaction holder = begin();
    putRows(holder, 0, ROW_COUNT, 1);
    int savepoint = holder.createSavepoint();
    putRows(holder, ROW_COUNT, 2 * ROW_COUNT, 2);
    Transaction waiter = begin();
    CompletableFuture<?> waiting = startWaiting(waiter, () -> put(waiter, ROW_COUNT, 3));
    holder.rollbackToSavepoint(savepoint);
    waiting.join();
    assertThat(tryLock(waiter, ROW_COUNT + 500, LockMode.EXCLUSIVE)).isTrue();
    assertThat(tryLock(waiter, ROW_COUNT - 1, LockMode.UPDATE)).isFalse();
    holder.commit().join();
    waiter.commit().join();
    assertThat(readCommittedRows()).hasSize(ROW_COUNT + 1).containsEntry(ROW_COUNT, 3L);
  }

  @Test
  void detectsADeadlockThroughASpilledLock() {
    Transaction other = begin();
    put(other, -1, 0);
    Transaction holder = begin();
    putRows(holder, 0, ROW_COUNT, 1);
    CompletableFuture<?> waiting = startWaiting(holder, () -> put(holder, -1, 1));
    assertFails(Reason.DEADLOCK, () -> put(other, 5, 0));
    other.rollback();
    waiting.join();
    holder.rollback().join();
  }

  @Test
  void invalidatesOnlyTheReadsWithinItsWrittenRange() {
    Transaction keyReader = begin();
    Transaction rangeReader = begin();
    Transaction unaffected = begin();
    get(keyReader, 5);
    scan(rangeReader, 10, 20, false);
    scan(unaffected, ROW_COUNT, 2 * ROW_COUNT, false);
    Transaction writer = begin();
    putRows(writer, 0, ROW_COUNT, 1);
    writer.commit().join();

    assertThat(get(keyReader, 6)).isNull();
    put(keyReader, -1, 0);
    put(rangeReader, -2, 0);
    put(unaffected, -3, 0);
    assertFails(Reason.SERIALIZATION_FAILURE, () -> keyReader.commit().join());
    assertFails(Reason.SERIALIZATION_FAILURE, () -> rangeReader.commit().join());
    unaffected.commit().join();
  }

  @Test
  void commitInOrderHasItsPositionOrItsFailureOnReturn() {
    Transaction first = begin();
    Transaction second = begin();
    get(second, 5);
    putRows(first, 0, ROW_COUNT, 1);
    putRows(second, ROW_COUNT, 2 * ROW_COUNT, 1);
    long sequence = database.getCoordinator().history.getLast().sequence;
    database.setStalled(true);

    CompletableFuture<?> commit = first.commitInOrder();
    assertThat(database.getCoordinator().history.getLast().sequence).isEqualTo(sequence + 1);
    assertThat(second.commitInOrder()).isCompletedExceptionally();

    database.setStalled(false);
    commit.join();
    second.rollback().join();
    assertThat(readCommittedRows()).hasSize(ROW_COUNT);
  }

  @Test
  void laterSnapshotWaitsUntilTheCommitIsApplied() {
    Transaction writer = begin();
    putRows(writer, 0, ROW_COUNT, 1);
    CompletableFuture<?> commit = startStalledCommit(writer);
    Transaction reader = begin();
    CompletableFuture<?> readiness = assertWaits(reader, () -> get(reader, 5));
    database.setStalled(false);
    readiness.join();
    reader.setBlocking(true);
    assertThat(get(reader, 5)).isEqualTo(1);
    reader.rollback();
    commit.join();
  }

  @Test
  void failoverBeforeTheCommitRecordIsDurableLeavesNothing() {
    Transaction writer = begin();
    putRows(writer, 0, ROW_COUNT, 1);
    CompletableFuture<?> commit = startStalledCommit(writer);
    database.restartTerm();
    assertFails(Reason.OUTCOME_UNKNOWN, commit::join);
    assertThat(readCommittedRows()).isEmpty();
    waitUntilFilesAreRemoved();
  }

  @Test
  void abortWhileLoggingLeavesNothing() {
    Transaction writer = begin();
    putRows(writer, 0, 60_000, 1);
    long transactionId = writer.revealId();
    CompletableFuture<?> firstEvent = new CompletableFuture<>();
    database.setEventListener(event -> {
      if (event.getStatus() == EventStatus.ACTIVE && firstEvent.complete(null)) {
        database.reportBacklogUntil(new CompletableFuture<>());
        database
            .getCoordinator()
            .shedTransaction(transactionId, new TransactionException(Reason.LOG_FULL, "full"));
      }
    });
    assertFails(Reason.LOG_FULL, () -> writer.commit().join());
    database.waitUntilApplied();
    assertThat(readCommittedRows()).isEmpty();
    waitUntilFilesAreRemoved();
  }

  @Test
  void shortageOfSpaceEndsOnlyBulkLoads() {
    Transaction loader = begin();
    Transaction writer = begin();
    putRows(writer, 0, 1, 1);
    Runnable load =
        () -> {
          StorageLoader batches = loader.createLoader();
          database
              .getCoordinator()
              .shedBulkLoads(new TransactionException(Reason.LOG_FULL, "full"));
          for (int id = 1; id < 50_000; id++) {
            batches.put(encodeKey(id), encodeValue(1));
          }
        };
    assertFails(Reason.LOG_FULL, () -> run(loader, load));
    loader.rollback();
    writer.commit().join();
    assertThat(readCommittedRows()).containsKey(0).doesNotContainKey(49_999);
  }

  /** Reserved keys stay on the heap, so each cursor finds their index to rebuild. */
  @Test
  void forksAdvanceTogetherAfterASpill() throws Exception {
    int messageCount = 300;
    Transaction writer = begin();
    IntFunction<byte[]> encodeMessageKey = id -> ReservedKeys.forMessage(encodeKey(id));
    run(
        writer,
        () ->
            IntStream.range(0, messageCount)
                .forEach(
                    id -> writer.put(encodeMessageKey.apply(id), new byte[1], ColumnMasks.ALL)));
    try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
      Runnable statement =
          () -> {
            try (ForkedReader first = writer.fork();
                ForkedReader second = writer.fork()) {
              List<KeyCursor> cursors =
                  Stream.of(first, second)
                      .map(fork ->
                          fork.scanWithoutValidation(
                              encodeMessageKey.apply(0),
                              encodeMessageKey.apply(messageCount),
                              false))
                      .toList();
              IntStream.range(0, 600)
                  .forEach(id -> writer.put(encodeKey(id), encodeValue(1), ColumnMasks.ALL));
              AtomicInteger startedCount = new AtomicInteger();
              List<CompletableFuture<Integer>> counts =
                  cursors.stream()
                      .map(cursor ->
                          CompletableFuture.supplyAsync(
                              () -> countKeysTogether(cursor, startedCount), threads))
                      .toList();
              assertThat(counts).extracting(CompletableFuture::join).containsOnly(messageCount);
            }
          };
      for (int round = 0; round < 40; round++) {
        run(writer, statement);
      }
    } finally {
      writer.rollback();
    }
  }

  private static int countKeysTogether(KeyCursor cursor, AtomicInteger startedCount) {
    startedCount.incrementAndGet();
    while (startedCount.get() < 2) {
      Thread.onSpinWait();
    }
    int keyCount = 0;
    while (cursor.next()) {
      keyCount++;
    }
    return keyCount;
  }

  @Test
  void startRemovesTheFilesOfACrash() throws IOException {
    database.close();
    Path orphan = Files.createDirectories(directory.resolve("1/undecided/1"));
    Files.writeString(orphan.resolve("000001.sst"), "left by a crash");
    openDatabase();
    assertThat(listTemporaryDirectories()).isEmpty();
  }

  @Test
  void spillLeavesTheEventLoop() {
    Transaction writer = begin();
    writer.setBlocking(false);
    assertThatThrownBy(() -> putRows(writer, 0, 100, 1)).isInstanceOf(WouldBlockException.class);
    assertThat(listTemporaryDirectories()).isEmpty();
    writer.rollback().join();
  }

  @Test
  void scanThatLeavesTheEventLoopReleasesItsIterator() {
    Transaction writer = begin();
    putRows(writer, 0, ROW_COUNT, 1);
    writer.setBlocking(false);
    assertThatThrownBy(() -> scan(writer, 0, 5, false)).isInstanceOf(WouldBlockException.class);
    writer.rollback().join();

    RowStore store = database.getCoordinator().store;
    database.close();
    boolean isFreed = store.isFreed();
    openDatabase();
    assertThat(isFreed).as("no iterator holds the store").isTrue();
  }

  /** Every transaction adds 1 to some rows, and readers check that each pair stays equal. */
  @ParameterizedTest
  @EnumSource(Isolation.class)
  void losesNoUpdateBesideSmallTransactions(Isolation isolation) {
    int pairCount = 60;
    Transaction loader = begin();
    putRows(loader, 0, 2 * pairCount, 0);
    loader.commit().join();
    AtomicLongArray expected = new AtomicLongArray(pairCount);
    AtomicInteger remainingLargeCount = new AtomicInteger(40);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      IntStream.range(0, 6)
          .mapToObj(seed ->
              CompletableFuture.runAsync(
                      () -> {
                        SplittableRandom random = new SplittableRandom(seed);
                        while (remainingLargeCount.get() > 0) {
                          int from = random.nextInt(seed < 2 ? 20 : pairCount);
                          int to = from + (seed < 2 ? 40 : 1);
                          if (tryIncrementPairs(database.begin(isolation), from, to)) {
                            IntStream.range(from, to).forEach(expected::incrementAndGet);
                            remainingLargeCount.addAndGet(seed < 2 ? -1 : 0);
                          }
                        }
                      },
                      threads)
                  .whenComplete((_, _) -> remainingLargeCount.set(0)))
          .toList()
          .forEach(CompletableFuture::join);
    }
    readCommittedRows()
        .forEach((id, value) -> assertThat(value).as("row " + id).isEqualTo(expected.get(id / 2)));
  }

  private static boolean tryIncrementPairs(Transaction transaction, int from, int to) {
    try {
      for (int id = 2 * from; id < 2 * to; id++) {
        add(transaction, id, 1);
      }
      Map<Integer, Long> pair = scan(transaction, 2 * to, 2 * to + 2, false);
      assertThat(pair.get(2 * to)).isEqualTo(pair.get(2 * to + 1));
      transaction.commit().join();
      return true;
    } catch (TransactionException | CompletionException e) {
      assertFails(
          Reason.SERIALIZATION_FAILURE,
          () -> {
            throw e;
          });
      transaction.rollback().join();
      return false;
    }
  }

  private CompletableFuture<?> startStalledCommit(Transaction writer) {
    long sequence = database.getCoordinator().history.getLast().sequence;
    database.setStalled(true);
    CompletableFuture<?> commit = writer.commit();
    while (database.getCoordinator().history.getLast().sequence == sequence) {
      LockSupport.parkNanos(1_000_000);
    }
    return commit;
  }

  private static CompletableFuture<?> startWaiting(Transaction waiter, Runnable statement) {
    List<Thread> threads = new ArrayList<>();
    CompletableFuture<?> result =
        CompletableFuture.runAsync(
            statement, task -> threads.add(Thread.ofPlatform().daemon().start(task)));
    // The request is queued before its deadlock check.
    while (((ReadWriteTransaction) waiter).locks.getBlockingRequest() == null
        || threads.getFirst().getState() != Thread.State.WAITING) {
      assertThat(result).as("the statement must wait").isNotDone();
      LockSupport.parkNanos(1_000_000);
    }
    return result;
  }

  private static boolean tryLock(Transaction transaction, int id, LockMode mode) {
    return transaction.runStatement(() -> transaction.tryLock(encodeKey(id), mode));
  }

  private static void putRows(Transaction transaction, int from, int to, long value) {
    run(
        transaction,
        () -> {
          for (int id = from; id < to; id++) {
            transaction.put(encodeKey(id), encodeValue(value), ColumnMasks.ALL);
          }
        });
  }

  private List<Path> listTemporaryDirectories() {
    try {
      return DurableFiles.listDirectory(directory.resolve("1/undecided"));
    } catch (IOException _) {
      return List.of();
    }
  }

  private void waitUntilFilesAreRemoved() {
    while (!listTemporaryDirectories().isEmpty()) {
      assertThat(Thread.interrupted()).as("the test has timed out").isFalse();
      LockSupport.parkNanos(1_000_000);
    }
  }
}
