package dev.quorate.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement in non-blocking mode never reads a file. */
class UncachedReadTest extends TransactionFixture {
  private static final int ID = 5_000;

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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movesScanToWorker(boolean readOnly) {
    Transaction transaction = readOnly ? database.beginReadOnly(Isolation.SERIALIZABLE) : begin();
    assertBlocksOnce(
        transaction, () -> scan(transaction, ID, ID + 1, readOnly), Map.of(ID, (long) ID));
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
