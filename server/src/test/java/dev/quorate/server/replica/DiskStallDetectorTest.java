package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DiskStallDetectorTest {
  private final DiskStallDetector detector = new DiskStallDetector();

  @Test
  void reportsAStallUntilTheLogAdvances() {
    assertThat(isStalledAt(0, 5, 5)).isFalse();
    assertThat(isStalledAt(249, 5, 6)).isFalse();
    assertThat(isStalledAt(250, 5, 7)).isTrue();
    assertThat(isStalledAt(260, 6, 7)).isFalse();
  }

  @Test
  void reportsNoStallWhileNothingCommits() {
    assertThat(isStalledAt(0, 5, 5)).isFalse();
    assertThat(isStalledAt(10_000, 5, 5)).isFalse();
    assertThat(isStalledAt(10_010, 5, 6)).isFalse();
  }

  private boolean isStalledAt(long nowMillis, long durableLsn, long commitLsn) {
    detector.update(durableLsn, commitLsn, TimeUnit.MILLISECONDS.toNanos(nowMillis));
    return detector.isStalled();
  }
}
