package dev.quorate.replication.simulation;

import dev.quorate.replication.LogEvent;
import dev.quorate.replication.Metadata;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.protocol.RecoveredLog;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;

/** A data directory. Its log after {@code syncedLsn} is only in the page cache. */
public final class SimulatedDisk {
  EventList log = new EventList();
  long syncedLsn;
  Metadata metadata = Metadata.EMPTY;
  RowStoreImage flushedStore;
  final TreeSet<Long> damagedLsns = new TreeSet<>();

  SimulatedDisk(RowStoreImage flushedStore) {
    this.flushedStore = flushedStore;
  }

  /** Returns a crash-consistent image. */
  public SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk(flushedStore);
    copy.log = log.copy();
    copy.metadata = metadata;
    copy.syncedLsn = syncedLsn;
    copy.damagedLsns.addAll(damagedLsns);
    copy.truncateAfter(syncedLsn);
    return copy;
  }

  public long getSyncedLsn() {
    return syncedLsn;
  }

  public RecoveredLog recoverLog(ReplicaSettings settings) {
    RecoveredLog recovered = new RecoveredLog(flushedStore.getDescriptor(), settings);
    log.getAll().forEach(recovered::add);
    return recovered;
  }

  public long getFirstLsn() {
    return log.getFirstLsn();
  }

  public void damage(long lsn) {
    damagedLsns.add(lsn);
  }

  /** Returns true if the event is synced, or is part of the flushed row store. */
  boolean hasSynced(LogEvent event) {
    long lsn = event.getLsn();
    return lsn <= flushedStore.getDescriptor().appliedLsn()
        || (lsn <= syncedLsn && log.contains(lsn) && log.get(lsn).equals(event));
  }

  void truncateAfter(long lsn) {
    log.truncateAfter(lsn);
    syncedLsn = Math.min(syncedLsn, lsn);
    damagedLsns.tailSet(lsn, false).clear();
  }

  void trimBefore(long lsn) {
    log.trimBefore(lsn);
    damagedLsns.headSet(lsn).clear();
  }

  void reset(long nextLsn) {
    log.reset(nextLsn);
    syncedLsn = nextLsn - 1;
    damagedLsns.clear();
  }

  void loseUnsyncedWrites(SplittableRandom random) {
    truncateAfter(random.nextLong(syncedLsn, log.getLastLsn() + 1));
  }

  /** Does what opening the real log does: removes what is damaged, and syncs the rest. */
  void open(int nodeId) {
    long replayLsn = flushedStore.getDescriptor().replayLsn();
    Long damagedTailLsn = damagedLsns.ceiling(replayLsn);
    if (damagedTailLsn != null) {
      metadata = metadata.withLostEvents(nodeId);
      truncateAfter(damagedTailLsn - 1);
    }
    if (!damagedLsns.isEmpty()) {
      trimBefore(damagedLsns.last() + 1);
    }
    syncedLsn = log.getLastLsn();
  }

  List<LogEvent> read(long firstLsn, long lastLsn, int maxBytes) {
    List<LogEvent> events = new ArrayList<>();
    long bytes = 0;
    for (long lsn = firstLsn; lsn <= lastLsn && log.contains(lsn) && bytes < maxBytes; lsn++) {
      events.add(log.get(lsn));
      bytes += events.getLast().getEncodedSize();
    }
    return events;
  }
}
