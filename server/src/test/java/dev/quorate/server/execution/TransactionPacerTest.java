package dev.quorate.server.execution;

import static dev.quorate.server.execution.TransactionPacer.COST_PER_ITERATION;
import static dev.quorate.server.execution.TransactionPacer.TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.execution.TransactionPacer.Work;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionPacerTest {
  private final Queue<Runnable> iterations = new ArrayDeque<>();
  private long nowNanos;
  private final TransactionPacer queue =
      new TransactionPacer(iterations::add, iterations::add, () -> nowNanos, () -> 0, 1);

  private List<CompletableFuture<Long>> request(int count, Work work) {
    return Stream.generate(() -> queue.awaitStart(work, 0, null)).limit(count).toList();
  }

  private void runIterations(int count, long durationMillis) {
    for (int index = 0; index < count; index++) {
      nowNanos += Duration.ofMillis(durationMillis).toNanos();
      iterations.remove().run();
    }
  }

  @Test
  void otherTransactionsPassABurstOfOneLongStatement() {
    request(COST_PER_ITERATION, Work.REQUEST);
    List<CompletableFuture<Long>> burst =
        IntStream.range(0, 500)
            .mapToObj(index -> "INSERT INTO t SELECT " + index + " FROM u")
            .map(sql -> new StatementSource(sql, new int[0], 0, null))
            .map(source ->
                queue
                    .awaitStart(Work.REQUEST, 0, createExecute(source))
                    .whenComplete((_, _) -> queue.recordLongStatement(source)))
            .toList();
    CompletableFuture<Long> other =
        queue.awaitStart(
            Work.REQUEST, 0, createExecute(new StatementSource("SELECT 1", new int[0], 0, null)));

    runIterations(1, 1);
    assertThat(other).isCompleted();
    assertThat(burst)
        .filteredOn(CompletableFuture::isDone)
        .hasSize(BurstDetector.MIN_STATEMENT_COUNT + 1);
    runIterations(burst.size() - BurstDetector.MIN_STATEMENT_COUNT - 1, 1);
    assertThat(burst).allSatisfy(start -> assertThat(start).isCompleted());
  }

  private static Request createExecute(StatementSource source) {
    return new Request.Execute(source, null, null, null, 0, 0, null);
  }

  @Test
  void startsABoundedNumberInEachIterationInArrivalOrder() {
    List<CompletableFuture<Long>> starts = request(3 * COST_PER_ITERATION, Work.REQUEST);
    for (int startedCount = COST_PER_ITERATION;
        startedCount < starts.size();
        startedCount += COST_PER_ITERATION) {
      assertThat(starts.subList(0, startedCount)).allMatch(CompletableFuture::isDone);
      assertThat(starts.subList(startedCount, starts.size())).noneMatch(CompletableFuture::isDone);
      runIterations(1, 10);
    }
    assertThat(Duration.ofNanos(starts.getLast().resultNow()).toMillis()).isEqualTo(20);
    assertThat(iterations).isEmpty();
  }

  @Test
  void startsFewerBlocksThanRequests() {
    assertThat(request(COST_PER_ITERATION, Work.BLOCK))
        .filteredOn(CompletableFuture::isDone)
        .hasSize(3);
  }

  @Test
  void transactionThatWaitedElsewhereGoesFirst() {
    List<CompletableFuture<Long>> starts = request(4 * COST_PER_ITERATION, Work.REQUEST);
    CompletableFuture<Long> delayed = queue.awaitStart(Work.REQUEST, 2 * TIMEOUT_NANOS, null);
    runIterations(1, 10);
    assertThat(delayed).isCompleted();
    assertThat(starts.getLast()).isNotDone();
  }

  @Test
  void refusesWhatCannotStartBeforeTheTimeout() {
    CompletableFuture<Long> last = request(100 * COST_PER_ITERATION, Work.REQUEST).getLast();
    runIterations((int) Duration.ofNanos(TIMEOUT_NANOS).toMillis() / 100 - 1, 100);
    assertThat(last).isNotDone();
    runIterations(1, 100);
    assertThat(last.exceptionNow())
        .isInstanceOfSatisfying(
            SqlException.class,
            refusal -> assertThat(refusal.getState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES));
    assertThat(iterations).isEmpty();
  }

  @Test
  void shortQueueAfterASlowElectionRefusesNothing() {
    List<CompletableFuture<Long>> starts =
        Stream.generate(() -> queue.awaitStart(Work.BLOCK, TIMEOUT_NANOS, null)).limit(24).toList();
    runIterations(7, 100);
    assertThat(starts).allMatch(start -> start.state() == CompletableFuture.State.SUCCESS);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 1_000, 2_000})
  void slowIterationsDoNotExtendTheTimeout(int iterationMillis) {
    request(100 * COST_PER_ITERATION, Work.REQUEST);
    // The first one cannot be told from a pause of the process.
    runIterations(1, iterationMillis);
    List<CompletableFuture<Long>> starts = request(100 * COST_PER_ITERATION, Work.REQUEST);
    // A refusal may be late by the length of an ordinary iteration.
    int maxWaitMillis = (int) Duration.ofNanos(TIMEOUT_NANOS).toMillis() + 200;
    runIterations(Math.max(1, maxWaitMillis / iterationMillis), iterationMillis);
    assertThat(starts).allMatch(CompletableFuture::isDone);
  }

  @Test
  void shortIterationsBetweenSlowOnesDoNotExtendTheTimeout() {
    List<CompletableFuture<Long>> starts = request(100 * COST_PER_ITERATION, Work.REQUEST);
    for (int index = 0; index < 4; index++) {
      runIterations(1, 1);
      runIterations(1, 550);
    }
    assertThat(starts).allMatch(CompletableFuture::isDone);
  }

  @Test
  void pauseBetweenSlowIterationsRefusesNothingInEachBacklog() {
    for (int backlogIndex = 0; backlogIndex < 2; backlogIndex++) {
      List<CompletableFuture<Long>> starts = request(5 * COST_PER_ITERATION, Work.REQUEST);
      runIterations(1, 300);
      runIterations(1, 10_000);
      runIterations(1, 300);
      while (!iterations.isEmpty()) {
        runIterations(1, 1);
      }
      assertThat(starts).allMatch(start -> start.state() == CompletableFuture.State.SUCCESS);
    }
  }

  @Test
  void pauseOfTheProcessRefusesNothing() {
    List<CompletableFuture<Long>> starts = request(4 * COST_PER_ITERATION, Work.REQUEST);
    runIterations(1, 10_000);
    runIterations(2, 1);
    assertThat(starts).allMatch(start -> start.state() == CompletableFuture.State.SUCCESS);
  }
}
