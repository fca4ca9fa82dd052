package dev.quorate.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.engine.Coordinator;
import dev.quorate.transaction.engine.EmbeddedDatabase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransactionDrainerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private EmbeddedDatabase database;
  private Transaction longTransaction;
  private CompletableFuture<Boolean> isDrained;

  /** The second attempt would delay new transactions for longer than {@link #TIMEOUT}. */
  @BeforeEach
  void startDrainBesideALongTransaction(@TempDir Path directory) {
    database = EmbeddedDatabase.open(directory);
    longTransaction = beginWrite(1);
    Coordinator coordinator = database.getCoordinator();
    isDrained =
        CompletableFuture.supplyAsync(
            () -> new TransactionDrainer(coordinator, () -> false).tryDrain(List.of(10, 60_000)),
            Thread::startVirtualThread);
  }

  @AfterEach
  void closeDatabase() {
    database.close();
  }

  @Test
  void transactionThatStaysOpenCausesNoLongAttempt() {
    assertThat(isDrained).succeedsWithin(TIMEOUT).isEqualTo(false);

    beginWrite(2).commit().join();
    longTransaction.commit().join();
  }

  @Test
  void longAttemptFollowsTheEndOfThatTransaction() throws InterruptedException {
    Thread.sleep(300);
    longTransaction.commit().join();

    assertThat(isDrained).succeedsWithin(TIMEOUT).isEqualTo(true);
  }

  @Test
  void abortEndsALongAttemptAndAdmitsTransactions() {
    assertThat(isDrained).succeedsWithin(TIMEOUT);
    long abortNanos = System.nanoTime() + Duration.ofMillis(100).toNanos();
    TransactionDrainer drainer =
        new TransactionDrainer(database.getCoordinator(), () -> System.nanoTime() > abortNanos);

    assertThat(CompletableFuture.supplyAsync(() -> drainer.tryDrain(List.of(60_000, 60_000))))
        .succeedsWithin(TIMEOUT)
        .isEqualTo(false);

    beginWrite(2).commit().join();
    longTransaction.commit().join();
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
