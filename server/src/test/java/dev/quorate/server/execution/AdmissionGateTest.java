package dev.quorate.server.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdmissionGateTest {
  @Test
  void admitsWaitersInOrderAndSkipsThoseThatLeft() {
    AdmissionGate gate = new AdmissionGate(1, Duration.ofHours(1));
    assertThat(gate.acquire()).isCompletedWithValue(true);
    CompletableFuture<Boolean> canceled = gate.acquire();
    CompletableFuture<Boolean> second = gate.acquire();
    CompletableFuture<Boolean> third = gate.acquire();

    canceled.complete(false);
    gate.release();

    assertThat(second).isCompletedWithValue(true);
    assertThat(third).isNotDone();
  }

  @Test
  void refusesAfterTheQueueTimeoutAndLosesNoPermit() {
    AdmissionGate gate = new AdmissionGate(1, Duration.ofMillis(10));
    assertThat(gate.acquire().join()).isTrue();
    assertThat(gate.acquire().join()).isFalse();

    gate.release();

    assertThat(gate.acquire().join()).isTrue();
  }
}
