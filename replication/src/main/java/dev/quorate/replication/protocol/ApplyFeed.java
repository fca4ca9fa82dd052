package dev.quorate.replication.protocol;

import dev.quorate.replication.Effects;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.SnapshotDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Delivers committed, locally durable events to the applier, except during an installation. */
final class ApplyFeed {
  private static final long MIN_APPLY_BYTES_PER_MILLI = 2_000;

  private final ReplicatedLog log;
  private final ReplicaSettings settings;
  private final LogCursor cursor;
  private final StallTimer stallTimer = new StallTimer();

  /** It trails the store's applied LSN while the applier replays undecided transactions. */
  private long consumedLsn;

  private @Nullable SnapshotDescriptor installingSnapshot;

  ApplyFeed(ReplicatedLog log, long consumedLsn, ReplicaSettings settings, Effects effects) {
    this.log = log;
    this.settings = settings;
    this.consumedLsn = consumedLsn;
    log.getIndex().transactions.forgetCommitSizesThrough(consumedLsn);
    cursor = new LogCursor(log, settings, consumedLsn + 1, effects::apply);
  }

  long getNextLsn() {
    return cursor.getNextLsn();
  }

  long getConsumedLsn() {
    return consumedLsn;
  }

  long getAppliedLsn() {
    return Math.max(consumedLsn, log.getIndex().snapshot.appliedLsn());
  }

  /** Returns how long the applier may show no progress, because a commit is applied as a whole. */
  long getAllowanceMillis() {
    return log.getIndex().transactions.getLargestCommitBytes(getNextLsn() - 1)
        / MIN_APPLY_BYTES_PER_MILLI;
  }

  /** Returns true if the undelivered events are about to outgrow the cache. */
  boolean isBacklogFull() {
    return !cursor.isInMemory()
        || log.getCache().getBytesFrom(getNextLsn()) > settings.maxCacheBytes() / 4 * 3;
  }

  /** Returns true if a takeover by this node would wait for its applier. */
  boolean isLagging(long nowMillis) {
    return log.getCommitLsn() - consumedLsn > settings.maxApplyLagEvents()
        || stallTimer.getStallMillis(nowMillis) > settings.electionTimeoutMillis() / 2;
  }

  void flush(long nowMillis) {
    if (installingSnapshot == null) {
      cursor.feed(Math.min(log.getCommitLsn(), log.getDurableLsn()));
      log.getIndex().transactions.releaseThrough(getNextLsn() - 1);
    }
    stallTimer.update(nowMillis, consumedLsn < getNextLsn() - 1, consumedLsn);
  }

  void onLogRead(long readId, List<LogEvent> events) {
    cursor.onLogRead(readId, events);
  }

  void cancelRead() {
    cursor.seek(getNextLsn());
  }

  void onApplied(long lsn) {
    consumedLsn = lsn;
    cursor.onConsumed(lsn);
    log.getIndex().transactions.forgetCommitSizesThrough(lsn);
  }

  boolean isInstalling() {
    return installingSnapshot != null;
  }

  void startInstallation(SnapshotDescriptor snapshot) {
    installingSnapshot = snapshot;
    cancelRead();
  }

  SnapshotDescriptor finishInstallation() {
    SnapshotDescriptor snapshot = installingSnapshot;
    if (snapshot == null) {
      throw new IllegalStateException("no snapshot is being installed");
    }
    installingSnapshot = null;
    cursor.seek(snapshot.replayLsn());
    onApplied(snapshot.replayLsn() - 1);
    return snapshot;
  }
}
