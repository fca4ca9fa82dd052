package dev.quorate.server.replica;

import dev.quorate.transaction.apply.AppliedState;
import dev.quorate.transaction.engine.Database;
import java.time.Duration;

/**
 * Tells the state machine how much of the log the flushed row store still needs. It forces a flush
 * when the store has made none for a while, which bounds the log and the replay after a crash. It
 * also fails the replica once a read has met a damaged block.
 */
final class FlushMonitor {
  private static final Duration MAX_FLUSH_INTERVAL = Duration.ofSeconds(20);

  private final Database database;
  private final ProtocolThread protocolThread;
  private long flushedLsn;
  private long lastFlushNanos = System.nanoTime();

  FlushMonitor(Database database, ProtocolThread protocolThread) {
    this.database = database;
    this.protocolThread = protocolThread;
  }

  void checkFlushedState() {
    database.checkIntact();
    AppliedState flushed = database.getFlushedState();
    if (flushed.appliedLsn() != flushedLsn) {
      flushedLsn = flushed.appliedLsn();
      lastFlushNanos = System.nanoTime();
      protocolThread.submitInput(replica -> replica.onStoreFlushed(flushed.replayLsn()));
    } else if (database.getAppliedState().appliedLsn() == flushedLsn) {
      lastFlushNanos = System.nanoTime();
    } else if (System.nanoTime() - lastFlushNanos > MAX_FLUSH_INTERVAL.toNanos()) {
      database.flush();
    }
  }
}
