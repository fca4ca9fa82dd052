package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.codec.KeySpace;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.Transaction;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an empty database and two sessions. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public abstract class DatabaseTest {
  protected TestDatabase database;
  protected TestSession session;
  protected TestSession other;

  @BeforeEach
  final void openDatabase(@TempDir Path directory) {
    database = createDatabase(directory);
    session = database.connect();
    other = database.connect();
  }

  @AfterEach
  final void closeDatabase() {
    session.close();
    other.close();
    database.close();
  }

  protected TestDatabase createDatabase(Path directory) {
    return new TestDatabase(directory);
  }

  protected static <T> CompletableFuture<T> runInBackground(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
  }

  /**
   * Starts {@code sql} in {@link #other}, waits until it waits for a lock, and gives its SQLSTATE.
   */
  protected CompletableFuture<String> startBlocked(String sql) {
    CompletableFuture<String> sqlState = runInBackground(() -> other.getSqlState(sql));
    waitUntilBlocked(sqlState);
    return sqlState;
  }

  /** Waits until a lock is awaited, and asserts that {@code statement} has not ended. */
  protected void waitUntilBlocked(CompletableFuture<?> statement) {
    waitUntil(() ->
        statement.isDone()
            || database.getStorage().getCoordinator().listLocks().stream()
                .anyMatch(lock -> !lock.granted()));
    assertThat(statement).isNotDone();
  }

  protected static void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(Thread.interrupted()).isFalse();
      LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
    }
  }

  protected Catalog readCatalog() {
    return readInTransaction(database.getEngine()::getCatalog);
  }

  protected <T> T readInTransaction(Function<Transaction, T> reader) {
    Transaction transaction = database.getStorage().beginReadOnly(Isolation.SERIALIZABLE);
    try {
      return transaction.runStatement(() -> reader.apply(transaction));
    } finally {
      transaction.rollback().join();
    }
  }

  protected long countKeys(KeySpace space, int firstId, int endId) {
    return readInTransaction(transaction -> {
      long count = 0;
      try (KeyCursor cursor =
          transaction.scanWithoutValidation(
              space.getPrefix(firstId), space.getPrefix(endId), false)) {
        while (cursor.next()) {
          count++;
        }
      }
      return count;
    });
  }
}
