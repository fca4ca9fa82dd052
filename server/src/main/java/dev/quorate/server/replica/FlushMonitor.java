package dev.quorate.server.replica;

import dev.quorate.transaction.apply.AppliedState;
import dev.quorate.transaction.engine.Database;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Tells the state machine how much of the log the flushed row store still needs. It forces a flush
 * when the store has made none for a while, which bounds the log and the replay after a crash. It
 * also fails the replica once a read has met a damaged block, and runs the store's check of
 * compaction.
 */
final class FlushMonitor {
  private static final Duration REQUESTED_FLUSH_INTERVAL = Duration.ofMillis(500);

  /** Random, so that replicas which started together do not flush together. */
  private final Duration maxFlushInterval =
      Duration.ofMillis(ThreadLocalRandom.current().nextLong(16_000, 20_000));

  private final Database database;
  private final ProtocolThread protocolThread;
  private final ThreadCpuClock compactionClock =
      new ThreadCpuClock(CompactionPriority.ROCKSDB_THREAD_NAME);
  private long flushedLsn;
  private long lastFlushNanos = System.nanoTime();
  private volatile boolean isFlushRequested;

  // Sampled here, so that a scrape never waits for RocksDB's mutex.
  private volatile long pendingCompactionBytes;
  private volatile long blockCacheBytes;

  FlushMonitor(Database database, ProtocolThread protocolThread) {
    this.database = database;
    this.protocolThread = protocolThread;
  }

  void registerMetrics(MeterRegistry registry) {
    Gauge.builder("quorate.compaction.pending.bytes", () -> pendingCompactionBytes)
        .description("The row store's estimated compaction backlog")
        .register(registry);
    Gauge.builder("quorate.block.cache.bytes", () -> blockCacheBytes)
        .description("The used part of the row store's block cache")
        .register(registry);
  }

  /** Brings forward the next flush that lets the log be trimmed. Any thread may call it. */
  void requestFlush() {
    isFlushRequested = true;
  }

  void checkFlushedState() {
    database.checkIntact();
    database.checkCompaction(compactionClock.readNanos());
    pendingCompactionBytes = database.getPendingCompactionBytes();
    blockCacheBytes = database.getBlockCacheBytes();
    AppliedState flushed = database.getFlushedState();
    if (flushed.appliedLsn() != flushedLsn) {
      flushedLsn = flushed.appliedLsn();
      isFlushRequested = false;
      lastFlushNanos = System.nanoTime();
      protocolThread.submitInput(replica -> replica.onStoreFlushed(flushed.replayLsn()));
    } else if (database.getAppliedState().appliedLsn() == flushedLsn) {
      lastFlushNanos = System.nanoTime();
    } else if (System.nanoTime() - lastFlushNanos > chooseInterval(flushed).toNanos()) {
      database.flush();
    }
  }

  private Duration chooseInterval(AppliedState flushed) {
    return isFlushRequested && database.getAppliedState().replayLsn() > flushed.replayLsn()
        ? REQUESTED_FLUSH_INTERVAL
        : maxFlushInterval;
  }
}
