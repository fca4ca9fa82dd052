package dev.quorate.server.replica;

import dev.quorate.storage.log.DurableFiles;
import java.time.Duration;

/** Tells the state machine the size of the rows and the free space, which limit the log. */
final class DiskMonitor {
  /** A large store has tens of thousands of files. */
  private static final Duration ROW_SIZE_INTERVAL = Duration.ofSeconds(10);

  /** With less, the next flush of the rows is likely to fail. */
  private static final long MIN_FREE_BYTES = 16 << 20;

  private final DataDirectory directory;
  private final ProtocolThread protocolThread;
  private long rowBytes;
  private long nextRowSizeNanos = System.nanoTime();
  private volatile boolean isFull;

  DiskMonitor(DataDirectory directory, ProtocolThread protocolThread) {
    this.directory = directory;
    this.protocolThread = protocolThread;
  }

  boolean isFull() {
    return isFull;
  }

  void reportUsage() {
    if (System.nanoTime() - nextRowSizeNanos >= 0) {
      nextRowSizeNanos = System.nanoTime() + ROW_SIZE_INTERVAL.toNanos();
      rowBytes = DurableFiles.sumFileSizes(directory.getRowsDirectory());
    }
    long reportedRowBytes = rowBytes;
    long freeBytes = directory.getUsableBytes();
    isFull = freeBytes < MIN_FREE_BYTES;
    protocolThread.submitInput(replica -> replica.onDiskUsage(reportedRowBytes, freeBytes));
  }
}
