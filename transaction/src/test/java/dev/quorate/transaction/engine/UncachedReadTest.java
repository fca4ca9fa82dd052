package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.replication.TransactionIds;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LocalStatementMode;
import dev.quorate.transaction.LocalTransaction;
import dev.quorate.transaction.NeedsCoordinatorException;
import dev.quorate.transaction.Outcome;
import dev.quorate.transaction.SequenceRange;
import dev.quorate.transaction.SequenceState;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.WouldBlockException;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement in non-blocking mode never reads a file. */
class UncachedReadTest extends TransactionFixture {
  private static final int ID = 5_000;
  private static final int RANGE_STRIDE = 8;
  private static final SequenceState STATE = new SequenceState(1, true);

  @BeforeEach
  void storeRowsAndEmptyCaches() {
    // Enough for several blocks, so that opening the store does not cache the middle one.
    Transaction writer = begin();
    for (int id = 0; id < 2 * ID; id++) {
      put(writer, id, id);
    }
    writer.commit().join();
    closeDatabase();
    openDatabase();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movesPointReadToWorker(boolean readOnly) {
    Transaction transaction = readOnly ? database.beginReadOnly(Isolation.SERIALIZABLE) : begin();
    assertBlocksOnce(transaction, () -> get(transaction, ID), (long) ID);
  }

  @Test
  void statementThatMayNotWaitFailsUntilItsRowIsCached() {
    LocalTransaction local = database.getDatabase().beginLocalStatement(LocalStatementMode.CACHED);
    local.setBlocking(false);
    assertThatThrownBy(() -> get(local, ID)).isInstanceOf(NeedsCoordinatorException.class);
    assertThat(local.findUncachedKey()).isEqualTo(encodeKey(ID));

    database.getDatabase().cacheRow(encodeKey(ID));
    assertThat(get(local, ID)).isEqualTo(ID);
    local.rollback().join();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movesScanToWorker(boolean readOnly) {
    Transaction transaction = readOnly ? database.beginReadOnly(Isolation.SERIALIZABLE) : begin();
    assertBlocksOnce(
        transaction, () -> scan(transaction, ID, ID + 1, readOnly), Map.of(ID, (long) ID));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void uncachedBlockBetweenAscendingRangesLeaksNoIterator(boolean readOnly) {
    Transaction transaction = readOnly ? database.beginReadOnly(Isolation.SERIALIZABLE) : begin();
    int cachedEnd = ID + 10;
    scan(transaction, ID - 1_000, cachedEnd, false);
    transaction.setBlocking(false);
    while (catchThrowable(scanRanges(transaction, cachedEnd, 1)) == null) {
      cachedEnd++;
    }
    // The last range starts three rows into the uncached block, so the step toward it fails.
    assertThatThrownBy(scanRanges(transaction, cachedEnd + 3 - 50 * RANGE_STRIDE, 51))
        .isInstanceOfSatisfying(
            WouldBlockException.class, wait -> assertThat(wait.isDiskRead()).isTrue());
    transaction.rollback().join();

    // An open iterator would keep the store open, and its directory locked.
    closeDatabase();
    assertThatCode(this::openDatabase).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movesReadOfSequenceStateToWorker(boolean readOnly) {
    storeSequencesAndEmptyCaches();
    Transaction reader = readOnly ? database.beginReadOnly(Isolation.SERIALIZABLE) : begin();
    assertBlocksOnce(reader, () -> reader.runStatement(() -> reader.getSequenceState(ID)), STATE);
  }

  @Test
  void movesFirstDrawToWorkerAndSkipsNoValue() {
    storeSequencesAndEmptyCaches();
    Transaction writer = begin();
    SequenceRange range = new SequenceRange(1, 1, 1, Long.MAX_VALUE, false);
    Supplier<Long> draw = () -> writer.runStatement(() -> writer.nextSequenceValue(ID, range));
    writer.setBlocking(false);
    assertThatThrownBy(draw::get).isInstanceOf(WouldBlockException.class);
    assertThat(database.getCoordinator().isSequenceCached(ID)).isFalse();

    database.getCoordinator().cacheSequence(ID);
    assertThat(database.getCoordinator().isSequenceCached(ID)).isTrue();
    assertThat(draw.get()).isEqualTo(2);
    writer.rollback().join();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movesReadOfOutcomeToWorker(boolean readOnly) {
    long transactionId = TransactionIds.of(database.getCoordinator().getTerm() + 750, 100);
    // Each term adds a chunk of outcomes, so that opening the store does not cache the middle one.
    IntStream.range(0, 1_500)
        .forEach(id -> {
          database.restartTerm();
          commitValue(id, 0);
        });
    closeDatabase();
    openDatabase();
    Transaction reader = readOnly ? database.beginReadOnly(Isolation.SERIALIZABLE) : begin();
    assertBlocksOnce(
        reader, () -> reader.runStatement(() -> reader.getOutcome(transactionId)), Outcome.ABORTED);
  }

  private void storeSequencesAndEmptyCaches() {
    Transaction writer = begin();
    run(writer, () -> IntStream.range(1, 2 * ID).forEach(id -> writer.setSequenceState(id, STATE)));
    writer.commit().join();
    closeDatabase();
    openDatabase();
  }

  private static ThrowingCallable scanRanges(Transaction transaction, int firstId, int rangeCount) {
    return () ->
        run(
            transaction,
            () -> {
              for (int id = firstId; id < firstId + rangeCount * RANGE_STRIDE; id += RANGE_STRIDE) {
                try (KeyCursor cursor =
                    transaction.scanWithoutValidation(encodeKey(id), encodeKey(id + 1), false)) {
                  assertThat(cursor.next()).isTrue();
                }
              }
            });
  }

  private static void assertBlocksOnce(Transaction transaction, Supplier<?> read, Object expected) {
    transaction.setBlocking(false);
    assertThatThrownBy(read::get)
        .isInstanceOfSatisfying(
            WouldBlockException.class, wait -> assertThat(wait.isDiskRead()).isTrue());
    transaction.allowDiskReads();
    assertThat(read.get()).isEqualTo(expected);
    transaction.setBlocking(false);
    assertThat(read.get()).as("the cached result").isEqualTo(expected);
    transaction.rollback().join();
  }
}
