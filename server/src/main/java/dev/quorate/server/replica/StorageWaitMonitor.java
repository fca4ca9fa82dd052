package dev.quorate.server.replica;

import dev.quorate.storage.log.DurableFiles;
import dev.quorate.transaction.engine.Database;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Tells the state machine how statements wait for this node's storage, which no LSN shows. */
final class StorageWaitMonitor {
  static final Duration INTERVAL = Duration.ofMillis(50);

  /** A busy host delays samples. A longer gap is a pause of the process, which is no stall. */
  private static final long MAX_INTERVAL_MILLIS = 200;

  /** Longer than for the log, because busy disks can delay reads on every node at once. */
  private static final long READ_STALL_MILLIS = 500;

  private final Database database;
  private final ProtocolThread protocolThread;
  private final ApplyThread applyThread;
  private final CoordinatorTracker tracker;
  private final DiskProbe rowDiskProbe;
  private long sampledApplyingLsn;
  private long lastSampleNanos = System.nanoTime();
  private volatile boolean isReadStalled;

  StorageWaitMonitor(
      Database database,
      ProtocolThread protocolThread,
      ApplyThread applyThread,
      CoordinatorTracker tracker) {
    this.applyThread = applyThread;
    this.tracker = tracker;
    rowDiskProbe = new DiskProbe(() -> DurableFiles.syncPath(database.getProbeFile()));
    this.database = database;
    this.protocolThread = protocolThread;
  }

  boolean isReadStalled() {
    return isReadStalled;
  }

  void reportWaits() {
    long nowNanos = System.nanoTime();
    long elapsedMillis =
        Math.min(TimeUnit.NANOSECONDS.toMillis(nowNanos - lastSampleNanos), MAX_INTERVAL_MILLIS);
    lastSampleNanos = nowNanos;
    long stallMillis = database.getReadMonitor().sampleStallMillis(elapsedMillis);
    isReadStalled = stallMillis >= READ_STALL_MILLIS;
    boolean isCapacityAwaited = database.isStoreCapacityAwaited();
    boolean isApplySlow = isCoordinatorApplySlow();
    long rowDiskWaitMillis =
        rowDiskProbe.sampleWaitMillis(elapsedMillis, isApplySlow || isCapacityAwaited);
    // Such a write has logged nothing, and the applier still advances, as with a blocked read.
    long blockedMillis = Math.max(stallMillis, isCapacityAwaited ? rowDiskWaitMillis : 0);
    protocolThread.submitInput(replica -> {
      replica.onStorageWaits(blockedMillis, database.hasApplierWaiters());
      replica.onRowDiskWait(rowDiskWaitMillis);
    });
  }

  /** Returns true if this node coordinates, and is still applying the batch of the last call. */
  private boolean isCoordinatorApplySlow() {
    long previousLsn = sampledApplyingLsn;
    sampledApplyingLsn = applyThread.getApplyingLsn();
    return previousLsn != 0
        && previousLsn == sampledApplyingLsn
        && tracker.getView().localCoordinator() != null;
  }
}
