package dev.quorate.server.os;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes ZGC commit and map more heap, as {@code -Xms} with {@code -XX:+AlwaysPreTouch} would, but
 * without delaying the start. Even over prefaulted pages, each step of growth takes process-wide
 * locks, on which every allocating thread then waits. See journal/login-storm.md.
 */
public final class HeapExpander {
  /** A safepoint waits for the commit of one array. */
  private static final int ARRAY_BYTES = 32 << 20;

  private static final long PAUSE_MILLIS = 10;

  private static final String SOFT_MAX_OPTION = "SoftMaxHeapSize";
  private static final HotSpotDiagnosticMXBean OPTIONS =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);

  private HeapExpander() {}

  /**
   * Returns when {@code targetBytes} are committed. Its arrays only fill the heap up to that size,
   * so they take nothing from a node that uses as much by itself.
   */
  public static void expandHeap(long targetBytes) throws InterruptedException {
    long softMaxBytes = getSoftMaxBytes();
    try {
      fillHeap(targetBytes, softMaxBytes);
      // The collection is concurrent. The arrays would otherwise count as heap pressure.
      System.gc();
    } finally {
      setSoftMaxBytes(softMaxBytes);
    }
  }

  private static void fillHeap(long targetBytes, long softMaxBytes) throws InterruptedException {
    Runtime runtime = Runtime.getRuntime();
    List<byte[]> arrays = new ArrayList<>();
    try {
      while (runtime.totalMemory() < targetBytes) {
        arrays.add(new byte[ARRAY_BYTES]);
        // Above its soft limit, ZGC would collect without a pause.
        setSoftMaxBytes(
            Math.min(softMaxBytes + (long) arrays.size() * ARRAY_BYTES, runtime.maxMemory()));
        Thread.sleep(PAUSE_MILLIS);
      }
    } finally {
      Reference.reachabilityFence(arrays);
    }
  }

  static long getSoftMaxBytes() {
    return Long.parseLong(OPTIONS.getVMOption(SOFT_MAX_OPTION).getValue());
  }

  private static void setSoftMaxBytes(long bytes) {
    OPTIONS.setVMOption(SOFT_MAX_OPTION, Long.toString(bytes));
  }
}
