package dev.quorate.server.execution;

import static dev.quorate.server.execution.OverloadDetector.DURATION_NANOS;
import static dev.quorate.server.execution.OverloadDetector.MIN_OPEN_COUNT;
import static dev.quorate.server.execution.OverloadDetector.MIN_ROW_WAITER_COUNT;
import static dev.quorate.server.execution.OverloadDetector.ONSET_NANOS;
import static dev.quorate.server.execution.OverloadDetector.SLOW_TRANSACTION_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
  private final OverloadDetector detector = new OverloadDetector();

  private void startTransactions(int count) {
    for (int index = 0; index < count; index++) {
      detector.recordStart();
    }
  }

  /** Replaces one transaction in each tenth of the onset, and returns the time of the last. */
  private long replaceTransactions(long durationNanos) {
    for (int step = 0; step <= 10; step++) {
      detector.recordEnd(durationNanos, step * ONSET_NANOS / 10);
      detector.recordStart();
    }
    return ONSET_NANOS;
  }

  @Test
  void lastsForItsDurationAfterTheLastSlowTransaction() {
    startTransactions(MIN_OPEN_COUNT);
    long nowNanos = replaceTransactions(SLOW_TRANSACTION_NANOS);
    assertThat(detector.isOverloaded(nowNanos + DURATION_NANOS - 1)).isTrue();
    assertThat(detector.isOverloaded(nowNanos + DURATION_NANOS)).isFalse();
  }

  @Test
  void congestionNeedsAnOverloadAndManyRowWaiters() {
    detector.addRowWaiters(MIN_ROW_WAITER_COUNT);
    assertThat(detector.detectCongestion(0)).isFalse();

    detector.addRowWaiters(-1);
    startTransactions(MIN_OPEN_COUNT);
    long nowNanos = replaceTransactions(SLOW_TRANSACTION_NANOS);
    assertThat(detector.detectCongestion(nowNanos)).isFalse();

    detector.addRowWaiters(1);
    assertThat(detector.detectCongestion(nowNanos)).isTrue();
  }

  @Test
  void congestionOutlastsItsWaitersByItsDuration() {
    startTransactions(MIN_OPEN_COUNT);
    long nowNanos = replaceTransactions(SLOW_TRANSACTION_NANOS);
    detector.addRowWaiters(MIN_ROW_WAITER_COUNT);
    assertThat(detector.detectCongestion(nowNanos)).isTrue();
    detector.addRowWaiters(-MIN_ROW_WAITER_COUNT);
    detector.recordEnd(SLOW_TRANSACTION_NANOS, nowNanos + ONSET_NANOS);

    assertThat(detector.detectCongestion(nowNanos + DURATION_NANOS - 1)).isTrue();
    assertThat(detector.detectCongestion(nowNanos + DURATION_NANOS)).isFalse();
    assertThat(detector.isOverloaded(nowNanos + DURATION_NANOS)).isTrue();
  }

  @Test
  void fewSlowTransactionsAreNoOverload() {
    startTransactions(MIN_OPEN_COUNT - 1);
    assertThat(detector.isOverloaded(replaceTransactions(SLOW_TRANSACTION_NANOS))).isFalse();
  }

  @Test
  void manyFastTransactionsAreNoOverload() {
    startTransactions(10 * MIN_OPEN_COUNT);
    assertThat(detector.isOverloaded(replaceTransactions(SLOW_TRANSACTION_NANOS - 1))).isFalse();
  }

  @Test
  void queueThatDrainsIsNoOverload() {
    int count = 10 * MIN_OPEN_COUNT;
    startTransactions(count);
    for (int index = 0; index < count; index++) {
      long nowNanos = index * 10L * ONSET_NANOS / count;
      detector.recordEnd(SLOW_TRANSACTION_NANOS + nowNanos, nowNanos);
      assertThat(detector.isOverloaded(nowNanos)).isFalse();
    }
  }
}
