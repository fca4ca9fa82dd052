package dev.quorate.server.replica;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** Tells the state machine how much of its processors this process uses. */
final class CpuMonitor {
  static final Duration INTERVAL = Duration.ofMillis(500);

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final int processorCount = Runtime.getRuntime().availableProcessors();
  private final ProtocolThread protocolThread;
  private long lastSampleNanos = System.nanoTime();
  private long lastCpuNanos = system.getProcessCpuTime();

  CpuMonitor(ProtocolThread protocolThread) {
    this.protocolThread = protocolThread;
  }

  void reportUsage() {
    long nowNanos = System.nanoTime();
    long cpuNanos = system.getProcessCpuTime();
    long percent = 100 * (cpuNanos - lastCpuNanos) / (nowNanos - lastSampleNanos) / processorCount;
    lastSampleNanos = nowNanos;
    lastCpuNanos = cpuNanos;
    protocolThread.submitInput(replica -> replica.onCpuUsage(percent));
  }
}
