package dev.quorate.transaction.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class ApplyWaitersTest {
  private final Queue<CompletableFuture<?>> timers = new ArrayDeque<>();
  private final ApplyWaiters waiters =
      new ApplyWaiters(Duration.ofSeconds(1), (wait, _) -> timers.add(wait));

  @Test
  void setsOneTimerForManyWaits() {
    for (long lsn = 1; lsn <= 100; lsn++) {
      CompletableFuture<?> wait = waiters.awaitApplied(completedFuture(lsn));
      assertThat(wait).isNotDone();
      waiters.advanceTo(lsn);
      assertThat(wait).isCompleted();
    }
    assertThat(timers).hasSize(1);
    runTicks(1);
    assertThat(timers).isEmpty();
  }

  @Test
  void failsEachWaitAfterItsOwnTimeout() {
    CompletableFuture<?> first = waiters.awaitApplied(completedFuture(2L));
    runTicks(3);
    CompletableFuture<?> second = waiters.awaitApplied(completedFuture(1L));
    runTicks(ApplyWaiters.TICKS_PER_TIMEOUT - 3);
    assertThat(first).isNotDone();
    runTicks(1);
    assertThat(first.exceptionNow()).isInstanceOf(TimeoutException.class);
    assertThat(second).isNotDone();
    runTicks(3);
    assertThat(second).isCompletedExceptionally();
    assertThat(timers).isEmpty();

    waiters.advanceTo(1);
    assertThat(waiters.isOverdue()).isTrue();
    waiters.advanceTo(2);
    assertThat(waiters.isOverdue()).isFalse();
  }

  private void runTicks(int count) {
    for (int number = 0; number < count; number++) {
      timers.remove().completeExceptionally(new TimeoutException());
    }
  }
}
