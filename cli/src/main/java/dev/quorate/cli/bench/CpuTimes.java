package dev.quorate.cli.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** This machine's cumulative CPU ticks. Steal is time that the hypervisor gave to other guests. */
record CpuTimes(long totalTicks, long stealTicks) {
  static CpuTimes read() throws IOException {
    String line = Files.readAllLines(Path.of("/proc/stat")).getFirst();
    // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
    long[] ticks = Arrays.stream(line.split(" +"), 1, 9).mapToLong(Long::parseLong).toArray();
    return new CpuTimes(Arrays.stream(ticks).sum(), ticks[7]);
  }

  double getStealPercentSince(CpuTimes start) {
    return 100.0 * (stealTicks - start.stealTicks) / Math.max(1, totalTicks - start.totalTicks);
  }
}
