package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DiskProbeTest {
  @Test
  void reportsTheAgeOfASyncUntilItEnds() {
    Semaphore syncPermits = new Semaphore(0);
    DiskProbe probe = new DiskProbe(syncPermits::acquireUninterruptibly);
    assertThat(probe.sampleWaitMillis(50, false)).isZero();
    assertThat(probe.sampleWaitMillis(50, true)).isZero();
    assertThat(probe.sampleWaitMillis(50, true)).isEqualTo(50);
    assertThat(probe.sampleWaitMillis(60, false)).isEqualTo(110);

    syncPermits.release();
    while (probe.sampleWaitMillis(50, false) > 0) {
      Thread.onSpinWait();
    }
    assertThat(probe.sampleWaitMillis(50, false)).isZero();
  }
}
