package dev.quorate.storage.rows;

import static dev.quorate.storage.rows.CompactionPacer.BULK_BYTES_PER_SECOND;
import static dev.quorate.storage.rows.CompactionPacer.UNLIMITED_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionPacerTest {
  private static final long STEADY_BYTES_PER_SECOND = 10 << 20;
  private static final long PACED_BYTES_PER_SECOND = 20 << 20;

  private final CompactionPacer pacer = new CompactionPacer(0);
  private long nowNanos;

  @BeforeEach
  void compactForOneSecond() {
    pacer.recordProgress(2 * PACED_BYTES_PER_SECOND, TimeUnit.SECONDS.toNanos(1));
  }

  @Test
  void rateFollowsTheCostOfAByte() {
    pacer.recordProgress(4 * PACED_BYTES_PER_SECOND, TimeUnit.SECONDS.toNanos(3));
    assertThat(writeFor(11, STEADY_BYTES_PER_SECOND)).isEqualTo(PACED_BYTES_PER_SECOND / 2);
  }

  @Test
  void rateGrowsWithTheBacklog() {
    assertThat(writeFor(11, STEADY_BYTES_PER_SECOND)).isEqualTo(PACED_BYTES_PER_SECOND);
    assertThat(pacer.chooseRate(8L << 30, nowNanos)).isEqualTo(4 * PACED_BYTES_PER_SECOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, BULK_BYTES_PER_SECOND})
  void idleOrLoadingStoreHasNoLimit(long bytesPerSecond) {
    assertThat(writeFor(30, bytesPerSecond)).isEqualTo(UNLIMITED_BYTES_PER_SECOND);
    assertThat(writeFor(11, STEADY_BYTES_PER_SECOND)).isEqualTo(PACED_BYTES_PER_SECOND);
  }

  @Test
  void requestLiftsTheLimitForAWhile() {
    writeFor(11, STEADY_BYTES_PER_SECOND);
    pacer.requestFullSpeed();
    assertThat(writeFor(10, STEADY_BYTES_PER_SECOND)).isEqualTo(UNLIMITED_BYTES_PER_SECOND);
    assertThat(writeFor(1, STEADY_BYTES_PER_SECOND)).isEqualTo(PACED_BYTES_PER_SECOND);
  }

  /** Returns the last rate. */
  private long writeFor(int seconds, long bytesPerSecond) {
    long rate = 0;
    for (int second = 0; second < seconds; second++) {
      pacer.recordWrite(bytesPerSecond);
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      rate = pacer.chooseRate(0, nowNanos);
    }
    return rate;
  }
}
