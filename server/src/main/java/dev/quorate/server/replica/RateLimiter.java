package dev.quorate.server.replica;

import java.util.concurrent.locks.LockSupport;

/** Paces one thread's background work, so that it leaves the disk and the network to commits. */
public final class RateLimiter {
  private static final long STEP_BYTES = 1 << 20;
  private static final double NANOS_PER_SECOND = 1e9;

  private final long bytesPerSecond;
  private long pacedBytes;
  private long stepStartNanos = System.nanoTime();

  public RateLimiter(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Waits until the work done so far is within the rate. A slow period earns no burst. */
  public void awaitTotal(long totalBytes) {
    if (totalBytes - pacedBytes >= STEP_BYTES) {
      long stepNanos = (long) ((totalBytes - pacedBytes) * NANOS_PER_SECOND / bytesPerSecond);
      LockSupport.parkNanos(stepStartNanos + stepNanos - System.nanoTime());
      pacedBytes = totalBytes;
      stepStartNanos = System.nanoTime();
    }
  }
}
