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

  private final int nodeId;
  private final DataDirectory directory;
  private final LocalReplica replica;
  private volatile Scan latestScan = new Scan(0);

  RowChecksums(int nodeId, DataDirectory directory, LocalReplica replica) {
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
    FreeSpaceGuard guard = new FreeSpaceGuard(directory::getUsableBytes);
    try (rows) {
      long checksum =
          rows.computeChecksum(rowBytes -> {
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
            if (!scan.urgent) {
              limiter.awaitTotal(totalBytes);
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
    boolean passed = replica.getDatabase().getAppliedState().appliedLsn() > lsn;
    Scan scan = latestScan;
    if (scan.lsn != lsn) {
      return new ReplicaChecksum(nodeId, passed ? State.UNAVAILABLE : State.RUNNING, 0, null);
    }
    if (urgent) {
      scan.urgent = true;
    }
    String checksum = scan.checksum;
    State unfinished = scan.cancelled ? State.UNAVAILABLE : State.RUNNING;
    return new ReplicaChecksum(
        nodeId, checksum != null ? State.DONE : unfinished, scan.scannedBytes.get(), checksum);
  }

  @Override
  public void close() {
    latestScan.cancelled = true;
  }
}
