package dev.quorate.server.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.execution.AdmissionGate.Permit;
import dev.quorate.server.execution.TransactionPacer.Work;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QueueDeadlineTest {
  private static final long STEP_NANOS = Duration.ofMillis(100).toNanos();

  private long waitedNanos;

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000, 2_100, 2_400})
  void longestWaitsOfAllQueuesStayUnderThreeSeconds(int sessionNodeMillis) {
    assertThat(waitInAllQueues(sessionNodeMillis)).isLessThanOrEqualTo(Duration.ofMillis(2_700));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000, 1_700})
  void longestWaitsOfSaturatedQueuesStayUnderTwoSeconds(int sessionNodeMillis) {
    assertThat(waitInAllQueues(sessionNodeMillis)).isLessThan(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @CsvSource({"0, 1700", "1000, 1700", "1690, 2390", "2300, 2400"})
  void waitForTheStartLeavesTimeForRows(int queuedMillis, int expectedMillis) {
    assertThat(QueueDeadline.getRowDeadlineNanos(Duration.ofMillis(queuedMillis).toNanos()))
        .isEqualTo(Duration.ofMillis(expectedMillis).toNanos());
  }

  private Duration waitInAllQueues(int sessionNodeMillis) {
    waitedNanos = Duration.ofMillis(sessionNodeMillis).toNanos();
    waitForTimeoutOfPacer();
    waitForTimeoutOfGate();
    return Duration.ofNanos(waitedNanos);
  }

  private void waitForTimeoutOfPacer() {
    Queue<Runnable> iterations = new ArrayDeque<>();
    TransactionPacer pacer =
        new TransactionPacer(iterations::add, iterations::add, () -> waitedNanos, () -> 0, 1);
    CompletableFuture<Long> last = null;
    for (int count = 0; count < 100 * TransactionPacer.COST_PER_ITERATION; count++) {
      last = pacer.awaitStart(Work.REQUEST, waitedNanos, null);
    }
    while (!last.isCompletedExceptionally()) {
      waitedNanos += STEP_NANOS;
      iterations.remove().run();
    }
  }

  private void waitForTimeoutOfGate() {
    Queue<Runnable> ticks = new ArrayDeque<>();
    AdmissionGate gate = new AdmissionGate(1, ticks::add);
    Permit holder = gate.acquire(0).resultNow();
    CompletableFuture<Permit> waiter = gate.acquire(waitedNanos);
    while (!waiter.isCompletedExceptionally()) {
      waitedNanos += STEP_NANOS;
      holder.renewForIdleTime();
      ticks.remove().run();
    }
  }
}
