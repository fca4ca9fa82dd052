package dev.quorate.server.replica;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupPacerTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private long wakeUpMicros;
  private int releaseCount;
  private final GroupPacer pacer =
      new GroupPacer(
          channel.eventLoop(), () -> MICROSECONDS.toNanos(wakeUpMicros), () -> releaseCount++);

  @BeforeEach
  void freezeTime() {
    channel.freezeTime();
  }

  @ParameterizedTest
  @CsvSource({"90, 100, 0", "3000, 1, 0", "3000, 2, 500", "150, 100, 800", "3000, 100, 2000"})
  void spacesOnlySharedGroupsOnBusyCores(long wakeUpMicros, int memberCount, long expectedMicros) {
    this.wakeUpMicros = wakeUpMicros;
    pacer.onGroupStarted(memberCount);
    pacer.onAllGroupsCompleted();
    assertThat(measureHoldMicros()).isEqualTo(expectedMicros);
    assertThat(releaseCount).isEqualTo(1);
  }

  @Test
  void groupInFlightHoldsNextOneForOneMillisecond() {
    pacer.onGroupStarted(1);
    advanceTime(600);
    pacer.onAllGroupsCompleted();
    pacer.onGroupStarted(1);
    assertThat(measureHoldMicros()).isEqualTo(1_000);
    assertThat(releaseCount).isEqualTo(2);
  }

  private long measureHoldMicros() {
    long elapsedMicros = 0;
    for (; pacer.isHolding() && elapsedMicros < 10_000; elapsedMicros += 10) {
      advanceTime(10);
    }
    return elapsedMicros;
  }

  private void advanceTime(long micros) {
    channel.advanceTimeBy(micros, MICROSECONDS);
    channel.runPendingTasks();
  }
}
