package dev.quorate.cli;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns malloc's free pages to the kernel when the process nears its memory limit. Each glibc
 * arena keeps the cache blocks that were freed in it. A trim locks the arenas in turn, so a process
 * that is below its limit does none. See journal/memory-budget.md.
 */
final class NativeHeapTrimmer implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NativeHeapTrimmer.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** Rows of tens of megabytes can add an eighth of a small node's memory between two checks. */
  private static final int TRIM_PERCENT = 85;

  /** A process that trimming does not shrink spends at most a twentieth of its time on it. */
  private static final int PAUSE_FACTOR = 20;

  private final long thresholdBytes;
  private final Path statusFile;

  NativeHeapTrimmer(long limitBytes, Path statusFile) {
    this.statusFile = statusFile;
    thresholdBytes = limitBytes / 100 * TRIM_PERCENT;
  }

  static void start(long limitBytes) {
    Thread.ofPlatform()
        .name("native-trimmer")
        .daemon()
        .start(new NativeHeapTrimmer(limitBytes, Path.of("/proc/self/status")));
  }

  @Override
  public void run() {
    try {
      while (true) {
        Thread.sleep(CHECK_INTERVAL.plus(trimIfNeeded()));
      }
    } catch (JMException | InterruptedException e) {
      LOGGER.warn("free native memory is no longer returned, so --memory can be exceeded", e);
    }
  }

  /** Returns the additional pause before the next check. */
  Duration trimIfNeeded() throws JMException {
    try {
      if (readAnonymousBytes() <= thresholdBytes) {
        return Duration.ZERO;
      }
    } catch (IOException e) {
      // An overload can briefly take every file descriptor, just when memory matters most.
      LOGGER.debug("cannot read {}; trimming regardless", statusFile, e);
    }
    long startNanos = System.nanoTime();
    trimNativeHeap();
    return Duration.ofNanos(PAUSE_FACTOR * (System.nanoTime() - startNanos));
  }

  /** Mapped files do not count, since the kernel can reclaim them. ZGC's heap is shared memory. */
  private long readAnonymousBytes() throws IOException {
    long bytes = 0;
    for (String line : Files.readAllLines(statusFile)) {
      if (line.startsWith("RssAnon:") || line.startsWith("RssShmem:")) {
        bytes +=
            Long.parseLong(line.substring(line.indexOf(':') + 1).replace("kB", "").strip()) << 10;
      }
    }
    return bytes;
  }

  private static void trimNativeHeap() throws JMException {
    Object report =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "systemTrimNativeHeap",
                null,
                null);
    LOGGER.debug("{}", report);
  }
}
