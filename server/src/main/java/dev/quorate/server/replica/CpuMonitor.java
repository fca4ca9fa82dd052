package dev.quorate.server.replica;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import dev.quorate.server.os.ThreadPolicy;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Tells the state machine how busy this process is with its own work. On a machine of many cores, a
 * saturated protocol thread or a collection pause uses a small share of them, so each counts too.
 */
final class CpuMonitor {
  static final Duration INTERVAL = Duration.ofMillis(500);

  private final List<LongSupplier> busyNanosCounters;
  private final long[] lastBusyNanos;
  private final LongSupplier nanoClock;
  private long lastSampleNanos;

  CpuMonitor(List<LongSupplier> busyNanosCounters, LongSupplier nanoClock) {
    this.busyNanosCounters = busyNanosCounters;
    this.nanoClock = nanoClock;
    lastBusyNanos = busyNanosCounters.stream().mapToLong(LongSupplier::getAsLong).toArray();
    lastSampleNanos = nanoClock.getAsLong();
  }

  static CpuMonitor forProcess(long protocolThreadId) {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    int processorCount = Runtime.getRuntime().availableProcessors();
    return new CpuMonitor(
        List.of(
            () -> system.getProcessCpuTime() / processorCount,
            () -> ManagementFactory.getThreadMXBean().getThreadCpuTime(protocolThreadId),
            CpuMonitor::sumCollectionPauseNanos),
        System::nanoTime);
  }

  /** Returns a monitor for {@link dev.quorate.replication.Replica#onCoreUsage}. */
  static CpuMonitor forCores() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    int coreCount = countCores();
    return new CpuMonitor(List.of(() -> system.getProcessCpuTime() / coreCount), System::nanoTime);
  }

  /** {@code -XX:ActiveProcessorCount} sizes thread pools, and does not limit the process. */
  private static int countCores() {
    String configuredCount =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("ActiveProcessorCount")
            .getValue();
    int maskCount =
        ThreadPolicy.getAffinity(Math.toIntExact(ProcessHandle.current().pid())).cardinality();
    return Integer.parseInt(configuredCount) > 0 && maskCount > 0
        ? maskCount
        : Runtime.getRuntime().availableProcessors();
  }

  /** ZGC reports its concurrent cycles apart from its pauses. */
  private static long sumCollectionPauseNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().endsWith("Cycles"))
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum());
  }

  /** Returns the largest share of the time since the previous call that any counter has added. */
  long measureBusyPercent() {
    long maxBusyNanos = 0;
    for (int index = 0; index < lastBusyNanos.length; index++) {
      long busyNanos = busyNanosCounters.get(index).getAsLong();
      maxBusyNanos = Math.max(maxBusyNanos, busyNanos - lastBusyNanos[index]);
      lastBusyNanos[index] = busyNanos;
    }
    long elapsedNanos = Math.max(1, nanoClock.getAsLong() - lastSampleNanos);
    lastSampleNanos += elapsedNanos;
    return 100 * maxBusyNanos / elapsedNanos;
  }
}
