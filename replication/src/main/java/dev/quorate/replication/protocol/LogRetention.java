package dev.quorate.replication.protocol;

import dev.quorate.replication.Effects;
import dev.quorate.replication.ReplicaSettings;
import java.util.Map;
import java.util.TreeMap;

/** Decides how much log stays on disk, and tracks the snapshots that will need it. */
final class LogRetention {
  private final ReplicatedLog log;
  private final ReplicaSettings settings;
  private final Effects effects;

  /** A transfer outlives the term that started it, because a snapshot is committed state. */
  private final Map<Integer, Long> pinnedLsnsByFollower = new TreeMap<>();

  private long flushedReplayLsn;
  private long firstKeptLsn;
  private long neededLsn;

  LogRetention(ReplicatedLog log, ReplicaSettings settings, Effects effects) {
    this.log = log;
    this.settings = settings;
    this.effects = effects;
    flushedReplayLsn = log.getIndex().snapshot.replayLsn();
  }

  void onStoreFlushed(long replayLsn) {
    flushedReplayLsn = Math.max(flushedReplayLsn, replayLsn);
  }

  void startSnapshotTransfer(int followerId) {
    pinnedLsnsByFollower.put(followerId, flushedReplayLsn);
    effects.sendSnapshot(followerId);
  }

  void onSnapshotTransferEnded(int followerId) {
    pinnedLsnsByFollower.remove(followerId);
  }

  boolean isTransferringTo(int followerId) {
    return pinnedLsnsByFollower.containsKey(followerId);
  }

  /** Records where the laggards need the log from. It holds through an election. */
  void setNeededLsn(long lsn) {
    neededLsn = lsn;
  }

  long getNeededLsn() {
    long lsn = Math.min(neededLsn, log.getLastLsn() + 1);
    for (long pinnedLsn : pinnedLsnsByFollower.values()) {
      lsn = Math.min(lsn, pinnedLsn);
    }
    return lsn;
  }

  /** Trims the log, sparing what laggards need up to the size limit. */
  void trim() {
    LogIndex index = log.getIndex();
    long lsn =
        Math.min(
            Math.min(flushedReplayLsn, index.findLsnRetaining(settings.retainedLogBytes())),
            Math.max(getNeededLsn(), index.findLsnRetaining(settings.maxLogBytes())));
    if (lsn > firstKeptLsn) {
      firstKeptLsn = lsn;
      index.advanceBase(lsn - 1);
      effects.trimLog(lsn);
    }
  }
}
