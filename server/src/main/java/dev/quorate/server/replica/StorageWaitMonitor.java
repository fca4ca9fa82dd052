package dev.quorate.server.replica;

import dev.quorate.transaction.engine.Database;
import java.time.Duration;

/** Tells the state machine how statements wait for this node's storage, which no LSN shows. */
final class StorageWaitMonitor {
  static final Duration INTERVAL = Duration.ofMillis(50);

  /** Longer than for the log, because busy disks can delay reads on every node at once. */
  private static final long READ_STALL_MILLIS = 500;

  private final Database database;
  private final ProtocolThread protocolThread;
  private volatile boolean isReadStalled;

  StorageWaitMonitor(Database database, ProtocolThread protocolThread) {
    this.database = database;
    this.protocolThread = protocolThread;
  }

  boolean isReadStalled() {
    return isReadStalled;
  }

  void reportWaits() {
    long stallMillis = database.getReadMonitor().sampleStallMillis(INTERVAL.toMillis());
    isReadStalled = stallMillis >= READ_STALL_MILLIS;
    protocolThread.submitInput(
        replica -> replica.onStorageWaits(stallMillis, database.hasApplierWaiters()));
  }
}
