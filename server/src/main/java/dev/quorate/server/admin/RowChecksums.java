package dev.quorate.server.admin;

import dev.quorate.server.admin.Verification.ReplicaChecksum;
import dev.quorate.server.admin.Verification.State;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.server.replica.FreeSpaceGuard;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.server.replica.RateLimiter;
import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.storage.rows.RowStoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the checksum of this node's rows at each checksum request in the log. A newer request
 * cancels an older one. The scan reads every block, so it also finds damage in cold data.
 */
final class RowChecksums implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowChecksums.class);

  /** In bytes of files, so that 2 TB take 17 hours however well the rows compress. */
  private static final long BACKGROUND_BYTES_PER_SECOND = 32 << 20;

  private static final class Scan {
    final long lsn;
    final AtomicLong scannedBytes = new AtomicLong();
    volatile boolean urgent;
    volatile boolean cancelled;
    volatile @Nullable String checksum;

    Scan(long lsn) {
      this.lsn = lsn;
    }
  }

  /** {@code position} is the scanned bytes, or the applied LSN while {@code scanLsn} is 0. */
  private record Progress(long scanLsn, long position) {}

  private final int nodeId;
  private final DataDirectory directory;
  private final LocalReplica replica;
  private final Duration stallTimeout;
  private volatile Scan latestScan = new Scan(0);
  private @Nullable Progress lastProgress;
  private long lastProgressNanos;

  RowChecksums(int nodeId, DataDirectory directory, LocalReplica replica, Duration stallTimeout) {
    this.stallTimeout = stallTimeout;
    this.directory = directory;
    this.nodeId = nodeId;
    this.replica = replica;
  }

  void startScan(long lsn, RowSnapshot rows) {
    latestScan.cancelled = true;
    Scan scan = new Scan(lsn);
    latestScan = scan;
    Thread.ofPlatform().name("checksum").daemon().start(() -> runScan(scan, rows));
  }

  private void runScan(Scan scan, RowSnapshot rows) {
    RateLimiter limiter = new RateLimiter(BACKGROUND_BYTES_PER_SECOND);
    AtomicLong pacedBytes = new AtomicLong();
    FreeSpaceGuard guard = new FreeSpaceGuard(directory::getUsableBytes);
    try (rows) {
      long checksum =
          rows.computeChecksum(
              rowBytes -> {
                if (scan.cancelled) {
                  throw new CancellationException();
                }
                long totalBytes = scan.scannedBytes.addAndGet(rowBytes);
                try {
                  guard.checkSpace(totalBytes);
                } catch (IOException e) {
                  LOGGER.warn("abandoning the checksum at LSN {}: {}", scan.lsn, e.getMessage());
                  scan.cancelled = true;
                }
              },
              fileBytes -> {
                if (!scan.urgent) {
                  limiter.awaitTotal(pacedBytes.addAndGet(fileBytes));
                }
              });
      scan.checksum = "%016x".formatted(checksum);
    } catch (CancellationException e) {
      scan.checksum = null;
    } catch (RowStoreException e) {
      scan.cancelled = true;
      replica.reportFailure(e);
    }
  }

  long getLatestLsn() {
    return latestScan.lsn;
  }

  ReplicaChecksum getChecksum(long lsn, boolean urgent) {
    // The scan starts just after its LSN is applied, so only a later LSN shows that it never will.
    long appliedLsn = replica.getDatabase().getAppliedState().appliedLsn();
    Scan scan = latestScan;
    if (scan.lsn != lsn) {
      boolean hasFailed = appliedLsn > lsn || isStalled(new Progress(0, appliedLsn));
      return new ReplicaChecksum(nodeId, hasFailed ? State.UNAVAILABLE : State.RUNNING, 0, null);
    }
    if (urgent) {
      scan.urgent = true;
    }
    String checksum = scan.checksum;
    boolean hasFailed = scan.cancelled || isStalled(new Progress(lsn, scan.scannedBytes.get()));
    State unfinished = hasFailed ? State.UNAVAILABLE : State.RUNNING;
    return new ReplicaChecksum(
        nodeId, checksum != null ? State.DONE : unfinished, scan.scannedBytes.get(), checksum);
  }

  /** A node that is cut off from the coordinator, or whose disk hangs, still answers polls. */
  private synchronized boolean isStalled(Progress progress) {
    if (!progress.equals(lastProgress)) {
      lastProgress = progress;
      lastProgressNanos = System.nanoTime();
    }
    return System.nanoTime() - lastProgressNanos > stallTimeout.toNanos();
  }

  @Override
  public void close() {
    latestScan.cancelled = true;
  }
}
