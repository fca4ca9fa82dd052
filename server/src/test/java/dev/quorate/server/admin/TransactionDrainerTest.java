package dev.quorate.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.engine.EmbeddedDatabase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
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

  /** At least 3 s of polls, and about half of those of the longest measurement. */
  private static final int LATE_POLL_NUMBER = 600;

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
  void overlappingTransactionsDrain() throws Exception {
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

  @Test
  void longMeasurementsCauseOneShortAndOneLongAttempt() {
    List<Long> timeoutsMillis = new ArrayList<>();
    // Each measurement polls once, so it lasts at least this long.
    BooleanSupplier isAborted =
        () -> {
          sleep(Duration.ofMillis(150));
          return false;
        };
    TransactionDrainer drainer =
        new TransactionDrainer(database.getCoordinator(), isAborted) {
          @Override
          boolean attemptDrain(long timeoutMillis) {
            timeoutsMillis.add(timeoutMillis);
            return false;
          }
        };

    assertThat(drainer.tryDrain(Duration.ofMillis(250))).isFalse();

    assertThat(timeoutsMillis).containsExactly(40L, 250L);
  }

  @Test
  void attemptOfTheMaxDelayIsTheLast() {
    assertGivesUpBesideSecondTransaction(Duration.ZERO, Duration.ofMillis(40));
  }

  @Test
  void overlappingTransactionsFarBeyondTheMaxDelayCauseNoLongAttempt() {
    assertGivesUpBesideSecondTransaction(Duration.ofMillis(150), Duration.ofMillis(100));
  }

  @Test
  void attemptsShareOneDeadline() {
    List<Long> timeoutsMillis = new ArrayList<>();
    TransactionDrainer drainer = createFailingDrainer(() -> false, timeoutsMillis);

    assertThat(drainer.tryDrain(Duration.ofMillis(320), Duration.ofMillis(300))).isFalse();

    // Two pauses of 200 ms would precede the third.
    assertThat(timeoutsMillis).hasSizeBetween(1, 2);
  }

  @Test
  void fewOverlappingTransactionsBeyondTheMaxDelayCauseNoLongAttempt() {
    assertThat(listAttemptsBesideOverlappingTransactions(1)).containsOnly(40L);
  }

  @Test
  void backlogBeyondTheMaxDelayCausesOneLongAttempt() {
    assertThat(listAttemptsBesideOverlappingTransactions(TransactionDrainer.MIN_BACKLOG_COUNT))
        .containsExactly(100L);
  }

  /** Every second poll replaces all transactions, and each poll exceeds the max delay. */
  private List<Long> listAttemptsBesideOverlappingTransactions(int transactionCount) {
    List<Transaction> open = new ArrayList<>();
    Runnable replaceTransactions =
        () -> {
          open.forEach(transaction -> transaction.rollback().join());
          open.clear();
          while (open.size() < transactionCount) {
            open.add(beginWrite(open.size()));
          }
        };
    replaceTransactions.run();
    AtomicInteger pollCount = new AtomicInteger();
    BooleanSupplier isAborted =
        () -> {
          sleep(Duration.ofMillis(110));
          if (pollCount.incrementAndGet() % 2 == 0) {
            replaceTransactions.run();
          }
          return false;
        };
    List<Long> timeoutsMillis = new ArrayList<>();
    assertThat(createFailingDrainer(isAborted, timeoutsMillis).tryDrain(Duration.ofMillis(100)))
        .isFalse();
    open.forEach(transaction -> transaction.rollback().join());
    return timeoutsMillis;
  }

  private TransactionDrainer createFailingDrainer(
      BooleanSupplier isAborted, List<Long> timeoutsMillis) {
    return new TransactionDrainer(database.getCoordinator(), isAborted) {
      @Override
      boolean attemptDrain(long timeoutMillis) {
        timeoutsMillis.add(timeoutMillis);
        return false;
      }
    };
  }

  /** The second begins in the first measurement, and ends only if the drainer goes on polling. */
  private void assertGivesUpBesideSecondTransaction(Duration firstDuration, Duration maxDelay) {
    Transaction first = beginWrite(1);
    AtomicReference<Transaction> second = new AtomicReference<>();
    AtomicInteger pollCount = new AtomicInteger();
    BooleanSupplier isAborted =
        () -> {
          if (pollCount.incrementAndGet() == 1) {
            second.set(beginWrite(2));
            sleep(firstDuration);
            first.commit().join();
          } else if (pollCount.get() == LATE_POLL_NUMBER) {
            second.get().commit().join();
          }
          return false;
        };

    assertThat(startDrain(maxDelay, isAborted)).succeedsWithin(TIMEOUT).isEqualTo(false);

    beginWrite(3).commit().join();
    second.get().commit().join();
  }

  private static void sleep(Duration duration) {
    new CompletableFuture<Boolean>()
        .completeOnTimeout(true, duration.toMillis(), TimeUnit.MILLISECONDS)
        .join();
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
