package dev.quorate.transaction.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.WouldBlockException;
import dev.quorate.transaction.control.MemoryLimits;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One table from int keys to long values, and one-statement operations on it. */
@Timeout(120)
abstract class TransactionFixture {
  static final long VALUE_COLUMN = ColumnMasks.of(0);
  static final long OTHER_COLUMN = ColumnMasks.of(1);
  static final long TABLE_ID = 1;

  @TempDir Path directory;
  EmbeddedDatabase database;

  @BeforeEach
  void openDatabase() {
    database = EmbeddedDatabase.open(directory, getMemoryLimits());
  }

  @AfterEach
  void closeDatabase() {
    database.close();
  }

  MemoryLimits getMemoryLimits() {
    return MemoryLimits.forHeap(1L << 30);
  }

  Transaction begin() {
    return database.begin(Isolation.SERIALIZABLE);
  }

  static byte[] encodeKey(int id) {
    return ByteBuffer.allocate(9).put((byte) 1).putInt((int) TABLE_ID).putInt(id).array();
  }

  static int decodeKey(byte[] key) {
    return ByteBuffer.wrap(key).getInt(5);
  }

  static byte[] encodeValue(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  static Long decodeValue(byte[] value) {
    return value == null ? null : ByteBuffer.wrap(value).getLong();
  }

  static void run(Transaction transaction, Runnable statement) {
    transaction.runStatement(() -> {
      statement.run();
      return null;
    });
  }

  static Long get(Transaction transaction, int id) {
    return decodeValue(
        transaction.runStatement(() -> transaction.get(encodeKey(id), VALUE_COLUMN)));
  }

  static void put(Transaction transaction, int id, long value) {
    run(transaction, () -> transaction.put(encodeKey(id), encodeValue(value), ColumnMasks.ALL));
  }

  static void delete(Transaction transaction, int id) {
    run(transaction, () -> transaction.delete(encodeKey(id)));
  }

  /** Runs {@code UPDATE ... SET value = value + delta WHERE id = ...}. */
  static void add(Transaction transaction, int id, long delta) {
    run(
        transaction,
        () -> {
          byte[] key = encodeKey(id);
          long value =
              decodeValue(transaction.getForUpdate(key, LockMode.UPDATE, ColumnMasks.NONE));
          transaction.put(key, encodeValue(value + delta), VALUE_COLUMN);
        });
  }

  static Map<Integer, Long> scan(Transaction transaction, int from, int to, boolean reverse) {
    return transaction.runStatement(() -> {
      Map<Integer, Long> rows = new LinkedHashMap<>();
      try (KeyCursor cursor =
          transaction.scan(encodeKey(from), encodeKey(to), reverse, VALUE_COLUMN, null)) {
        while (cursor.next()) {
          rows.put(decodeKey(cursor.getKey()), decodeValue(cursor.getValue()));
        }
      }
      return rows;
    });
  }

  void commitValue(int id, long value) {
    Transaction transaction = begin();
    put(transaction, id, value);
    transaction.commit().join();
  }

  Map<Integer, Long> readCommittedRows() {
    Transaction reader = database.beginReadOnly(Isolation.SERIALIZABLE);
    try {
      return scan(reader, 0, Integer.MAX_VALUE, false);
    } finally {
      reader.rollback();
    }
  }

  /** Starts {@code statement} in non-blocking mode, and returns the future that it waits for. */
  static CompletableFuture<?> assertWaits(Transaction transaction, Runnable statement) {
    transaction.setBlocking(false);
    WouldBlockException wait = catchThrowableOfType(WouldBlockException.class, statement::run);
    assertThat(wait).as("the statement must wait").isNotNull();
    assertThat(wait.getReadiness()).isNotDone();
    return wait.getReadiness();
  }

  static void assertFails(Reason expected, Runnable action) {
    Throwable thrown = catchThrowable(action::run);
    assertThat(thrown instanceof CompletionException ? thrown.getCause() : thrown)
        .isInstanceOfSatisfying(
            TransactionException.class, e -> assertThat(e.getReason()).isEqualTo(expected));
  }
}
