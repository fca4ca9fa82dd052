package dev.quorate.server.execution;

import static dev.quorate.server.execution.FailoverBacklog.DURATION_NANOS;
import static dev.quorate.server.execution.FailoverBacklog.MIN_DELAYED_COUNT;
import static dev.quorate.server.execution.FailoverBacklog.MIN_DELAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FailoverBacklogTest {
  private final FailoverBacklog backlog = new FailoverBacklog();

  private void recordStarts(long term, long waitedNanos, long nowNanos) {
    for (int index = 0; index < MIN_DELAYED_COUNT; index++) {
      backlog.recordStart(term, waitedNanos, nowNanos);
    }
  }

  @Test
  void firstTermHasNoBacklog() {
    recordStarts(1, MIN_DELAY_NANOS, 0);

    assertThat(backlog.isRecent(1, 0)).isFalse();
    assertThat(backlog.isLarge()).isFalse();
  }

  @Test
  void countsOnlyTheDelayedStartsOfARecentTerm() {
    recordStarts(2, MIN_DELAY_NANOS - 1, 0);
    recordStarts(2, MIN_DELAY_NANOS, DURATION_NANOS);

    assertThat(backlog.isLarge()).isFalse();
  }

  @Test
  void endsWithItsDurationOrItsTerm() {
    recordStarts(2, MIN_DELAY_NANOS, 0);
    assertThat(backlog.isLarge()).isTrue();
    assertThat(backlog.isRecent(2, DURATION_NANOS - 1)).isTrue();
    assertThat(backlog.isRecent(2, DURATION_NANOS)).isFalse();

    backlog.recordStart(3, 0, 1);
    assertThat(backlog.isRecent(2, 1)).isFalse();
    assertThat(backlog.isLarge()).isFalse();
  }
}
