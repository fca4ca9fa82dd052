package dev.quorate.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.engine.EmbeddedDatabase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransactionDrainerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** An attempt of this length would outlast {@link #TIMEOUT}. */
  private static final Duration MAX_DELAY = Duration.ofMinutes(1);

  private EmbeddedDatabase database;

  @BeforeEach
  void openDatabase(@TempDir Path directory) {
    database = EmbeddedDatabase.open(directory);
  }

  @AfterEach
  void closeDatabase() {
    database.close();
  }

  @Test
  void transactionThatStaysOpenCausesNoLongAttempt() {
    Transaction longTransaction = beginWrite(1);

    assertThat(startDrain(MAX_DELAY, () -> false)).succeedsWithin(TIMEOUT).isEqualTo(false);

    beginWrite(2).commit().join();
    longTransaction.commit().join();
  }

  @Test
  void longAttemptFollowsTheEndOfThatTransaction() throws InterruptedException {
    Transaction longTransaction = beginWrite(1);
    CompletableFuture<Boolean> isDrained = startDrain(MAX_DELAY, () -> false);
    Thread.sleep(300);
    longTransaction.commit().join();

    assertThat(isDrained).succeedsWithin(TIMEOUT).isEqualTo(true);
  }

  /** One of them is always open for at least 150 ms more, as under thousands of remote clients. */
  @Test
  void overlappingTransactionsDrainInOneLongAttempt() throws Exception {
    AtomicBoolean isStopped = new AtomicBoolean();
    try (ExecutorService clients = Executors.newCachedThreadPool()) {
      try {
        for (int key = 1; key <= 6; key++) {
          int clientKey = key;
          var _ =
              clients.submit(() -> {
                while (!isStopped.get()) {
                  Transaction transaction = beginWrite(clientKey);
                  Thread.sleep(200 + 10 * clientKey);
                  transaction.commit().join();
                }
                return null;
              });
          Thread.sleep(35);
        }

        assertThat(startDrain(MAX_DELAY, () -> false)).succeedsWithin(TIMEOUT).isEqualTo(true);
        assertThat(database.getCoordinator().getOpenTransactionCount()).isZero();
      } finally {
        isStopped.set(true);
        database.getCoordinator().resume();
      }
    }
  }

  @Test
  void abortEndsAnAttemptAndAdmitsTransactions() {
    // The first poll follows the listing of open transactions, so the second is in the attempt.
    AtomicReference<Transaction> longTransaction = new AtomicReference<>();
    AtomicInteger pollCount = new AtomicInteger();
    BooleanSupplier isAborted =
        () -> pollCount.incrementAndGet() > 1 || longTransaction.getAndSet(beginWrite(1)) != null;

    assertThat(startDrain(MAX_DELAY, isAborted)).succeedsWithin(TIMEOUT).isEqualTo(false);

    // Each of the four waits polls once.
    assertThat(pollCount).hasValue(4);
    beginWrite(2).commit().join();
    longTransaction.get().commit().join();
  }

  private CompletableFuture<Boolean> startDrain(Duration maxDelay, BooleanSupplier isAborted) {
    TransactionDrainer drainer = new TransactionDrainer(database.getCoordinator(), isAborted);
    return CompletableFuture.supplyAsync(
        () -> drainer.tryDrain(maxDelay), Thread::startVirtualThread);
  }

  private Transaction beginWrite(int key) {
    Transaction transaction = database.begin(Isolation.SERIALIZABLE);
    transaction.runStatement(() -> {
      transaction.put(new byte[] {1, (byte) key}, new byte[] {1}, ColumnMasks.ALL);
      return true;
    });
    return transaction;
  }
}
