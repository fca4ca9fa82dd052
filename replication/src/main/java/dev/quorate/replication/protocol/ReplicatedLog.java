package dev.quorate.replication.protocol;

import dev.quorate.replication.Effects;
import dev.quorate.replication.EventStatus;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.SnapshotDescriptor;
import dev.quorate.replication.TransactionIds;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The local log and its progress to disk: durable LSN ≤ written LSN ≤ last LSN. Events after the
 * durable LSN are always in the cache.
 */
final class ReplicatedLog {
  /** How long ACTIVE events wait for company before they are written and shipped. */
  private static final long WRITE_DELAY_MILLIS = 5;

  private static final long NEVER = Long.MAX_VALUE;

  private static final class PendingSync {
    final long syncId;
    final long startMillis;
    long lsn;

    PendingSync(long syncId, long startMillis, long lsn) {
      this.syncId = syncId;
      this.startMillis = startMillis;
      this.lsn = lsn;
    }
  }

  private final ReplicaSettings settings;
  private final Effects effects;
  private final ArrayDeque<PendingSync> pendingSyncs = new ArrayDeque<>();

  private LogIndex index;
  private long writtenLsn;
  private long syncRequestedLsn;
  private long durableLsn;
  private long commitLsn;

  /** The highest LSN known to be committed, which a damaged or reset log may not reach. */
  private long knownCommitLsn;

  private boolean syncRequired;
  private long writeDeadlineMillis = NEVER;
  private long syncDeadlineMillis = NEVER;
  private long lastSyncId;
  private long lastReadId;

  /** The lowest cut that may still be queued, until the sync with {@link #cutSyncId} completes. */
  private long pendingCutLsn = NEVER;

  private long cutSyncId;

  ReplicatedLog(RecoveredLog recovered, Effects effects) {
    this.settings = recovered.settings;
    this.effects = effects;
    LogIndex recoveredIndex = recovered.findUsableIndex();
    index = recoveredIndex != null ? recoveredIndex : createEmptyIndex(recovered.store);
    initializePositions();
  }

  /** Discards the log, to continue a snapshot that it does not reach. */
  void reset(SnapshotDescriptor snapshot) {
    index = createEmptyIndex(snapshot);
    pendingSyncs.clear();
    initializePositions();
  }

  private LogIndex createEmptyIndex(SnapshotDescriptor snapshot) {
    effects.resetLog(snapshot.getPositionBeforeReplay());
    return new LogIndex(snapshot.getPositionBeforeReplay(), snapshot, settings);
  }

  private void initializePositions() {
    writtenLsn = getLastLsn();
    syncRequestedLsn = writtenLsn;
    durableLsn = writtenLsn;
    SnapshotDescriptor snapshot = index.snapshot;
    commitLsn =
        getTerms().contains(snapshot.getAppliedPosition())
            ? snapshot.appliedLsn()
            : snapshot.replayLsn() - 1;
    knownCommitLsn = Math.max(knownCommitLsn, snapshot.appliedLsn());
  }

  LogIndex getIndex() {
    return index;
  }

  TermIndex getTerms() {
    return index.terms;
  }

  EventCache getCache() {
    return index.cache;
  }

  LogPosition getEnd() {
    return index.terms.getEnd();
  }

  long getLastLsn() {
    return index.terms.getLastLsn();
  }

  /** Returns the end of the events passed to the disk, which are also the ones to ship. */
  long getWrittenLsn() {
    return writtenLsn;
  }

  long getDurableLsn() {
    return durableLsn;
  }

  long getCommitLsn() {
    return commitLsn;
  }

  /** Returns true if the log lacks events that this node knows to be committed. */
  boolean isBehindKnownCommits() {
    return getLastLsn() < knownCommitLsn || !getTerms().covers(index.snapshot.getAppliedPosition());
  }

  void append(LogEvent event) {
    index.append(event);
    syncRequired |=
        event.getStatus() != EventStatus.ACTIVE || event.getTransactionId() == TransactionIds.NONE;
  }

  /** Returns true if {@code lsn} is above the previous commit LSN. */
  boolean advanceCommit(long lsn) {
    if (lsn <= commitLsn) {
      return false;
    }
    commitLsn = lsn;
    knownCommitLsn = Math.max(knownCommitLsn, lsn);
    return true;
  }

  void truncateAfter(long lsn) {
    if (lsn < writtenLsn) {
      pendingCutLsn = Math.min(pendingCutLsn, lsn);
      cutSyncId = lastSyncId + 1;
      effects.truncateLog(lsn);
    }
    index.truncateAfter(lsn);
    writtenLsn = Math.min(writtenLsn, lsn);
    syncRequestedLsn = Math.min(syncRequestedLsn, lsn);
    durableLsn = Math.min(durableLsn, lsn);
    commitLsn = Math.min(commitLsn, lsn);
    // A sync in progress says nothing about the events that will replace the cut ones.
    for (PendingSync sync : pendingSyncs) {
      sync.lsn = Math.min(sync.lsn, lsn);
    }
  }

  /** Writes and syncs what is due. Only a deciding event is in a hurry. */
  void flush(long nowMillis) {
    long lastLsn = getLastLsn();
    if (syncRequestedLsn == lastLsn) {
      syncRequired = false;
      writeDeadlineMillis = NEVER;
      syncDeadlineMillis = NEVER;
      return;
    }
    syncDeadlineMillis =
        Math.min(syncDeadlineMillis, nowMillis + settings.getHeartbeatIntervalMillis());
    boolean syncDue =
        syncRequired
            || nowMillis >= syncDeadlineMillis
            || getCache().getBytesFrom(syncRequestedLsn + 1) >= settings.maxBatchBytes();
    if (writtenLsn < lastLsn) {
      writeDeadlineMillis = Math.min(writeDeadlineMillis, nowMillis + WRITE_DELAY_MILLIS);
      if (syncDue || nowMillis >= writeDeadlineMillis) {
        List<LogEvent> events = getCache().slice(writtenLsn + 1, lastLsn, Long.MAX_VALUE);
        writtenLsn = lastLsn;
        writeDeadlineMillis = NEVER;
        effects.appendToLog(events);
      }
    }
    if (syncDue) {
      syncRequestedLsn = lastLsn;
      syncRequired = false;
      syncDeadlineMillis = NEVER;
      pendingSyncs.addLast(new PendingSync(++lastSyncId, nowMillis, lastLsn));
      effects.syncLog(lastSyncId);
    }
  }

  /** A trim takes effect at once, so it must not remove the position of a queued cut. */
  long getTrimLimitLsn() {
    return pendingCutLsn;
  }

  void onSynced(long syncId) {
    if (syncId >= cutSyncId) {
      pendingCutLsn = NEVER;
    }
    while (!pendingSyncs.isEmpty() && pendingSyncs.getFirst().syncId <= syncId) {
      durableLsn = Math.max(durableLsn, pendingSyncs.removeFirst().lsn);
    }
  }

  /** Returns the age of the oldest outstanding sync, or 0. */
  long getSyncWaitMillis(long nowMillis) {
    return pendingSyncs.isEmpty() ? 0 : nowMillis - pendingSyncs.getFirst().startMillis;
  }

  /** Starts reading evicted events from disk, up to {@code lastLsn}, and returns the read's ID. */
  long startRead(long firstLsn, long lastLsn) {
    long lastEvictedLsn = getCache().getFirstLsn() - 1;
    effects.readLog(
        ++lastReadId, firstLsn, Math.min(lastLsn, lastEvictedLsn), settings.maxBatchBytes());
    return lastReadId;
  }

  /** Shrinks the cache, keeping the events from {@code neededLsn} on while they fit. */
  void evict(long neededLsn) {
    getCache().evict(Math.min(neededLsn, durableLsn + 1), settings.retainedCacheBytes());
    getCache().evict(durableLsn + 1, settings.maxCacheBytes());
  }
}
