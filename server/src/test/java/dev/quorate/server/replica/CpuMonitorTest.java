package dev.quorate.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CpuMonitorTest {
  @Test
  void busiestCounterOfEachIntervalDecides() {
    AtomicLong processNanos = new AtomicLong(7_000);
    AtomicLong pauseNanos = new AtomicLong();
    AtomicLong nowNanos = new AtomicLong();
    CpuMonitor monitor = new CpuMonitor(List.of(processNanos::get, pauseNanos::get), nowNanos::get);

    processNanos.addAndGet(30);
    pauseNanos.addAndGet(800);
    nowNanos.addAndGet(1_000);
    assertThat(monitor.measureBusyPercent()).isEqualTo(80);

    processNanos.addAndGet(100);
    nowNanos.addAndGet(1_000);
    assertThat(monitor.measureBusyPercent()).isEqualTo(10);
  }
}
