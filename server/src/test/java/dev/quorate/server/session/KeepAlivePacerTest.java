package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeepAlivePacerTest {
  @Test
  void intervalGrowsWithTheWaitingSessionsButStaysUnderOneSecond() {
    KeepAlivePacer pacer = new KeepAlivePacer();
    IntStream.range(0, 10_000).forEach(_ -> pacer.addWaitingSession());
    assertThat(Duration.ofNanos(pacer.getIntervalNanos())).hasMillis(700);

    IntStream.range(0, 9_900).forEach(_ -> pacer.removeWaitingSession());
    assertThat(Duration.ofNanos(pacer.getIntervalNanos())).hasMillis(250);
  }
}
