package dev.quorate.server.replica;

import java.io.IOException;
import java.util.function.LongSupplier;

/** Ends a long read of old rows before the data that it keeps from deletion fills the disk. */
public final class FreeSpaceGuard {
  private static final long CHECK_INTERVAL_BYTES = 256 << 10;

  private final LongSupplier usableBytes;
  private final long minUsableBytes;
  private long nextCheckBytes;

  public FreeSpaceGuard(LongSupplier usableBytes) {
    this.usableBytes = usableBytes;
    minUsableBytes = usableBytes.getAsLong() / 4;
  }

  /** Throws once three quarters of the free space at the start of the read are used. */
  public void checkSpace(long totalReadBytes) throws IOException {
    if (totalReadBytes >= nextCheckBytes) {
      nextCheckBytes = totalReadBytes + CHECK_INTERVAL_BYTES;
      if (usableBytes.getAsLong() < minUsableBytes) {
        throw new IOException("the free space fell below " + minUsableBytes + " bytes");
      }
    }
  }
}
