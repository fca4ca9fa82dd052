package dev.quorate.server.execution;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;

class WorkerThrottleTest {
  private static final long SLICE_NANOS = 1_000_000;
  private static final long DURATION_NANOS = 10_000 * SLICE_NANOS;

  /** Returns the average number of workers that compute, in simulated time, with a limit of 4. */
  private static double simulateWorkers(int workerCount) {
    WorkerThrottle throttle = new WorkerThrottle(4, 0);
    PriorityQueue<Long> sliceEnds =
        new PriorityQueue<>(Collections.nCopies(workerCount, SLICE_NANOS));
    long workNanos = 0;
    for (long now = sliceEnds.remove(); now <= DURATION_NANOS; now = sliceEnds.remove()) {
      workNanos += SLICE_NANOS;
      sliceEnds.add(now + throttle.chargeTime(SLICE_NANOS, now) + SLICE_NANOS);
    }
    return (double) workNanos / DURATION_NANOS;
  }

  @Test
  void workersWithinTheLimitNeverPause() {
    assertThat(simulateWorkers(4)).isEqualTo(4.0);
  }

  @Test
  void manyWorkersShareTheLimit() {
    assertThat(simulateWorkers(800)).isBetween(3.9, 4.2);
  }
}
