package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.LogRange;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.SnapshotDescriptor;
import org.jspecify.annotations.Nullable;

/** Indexes the log on disk at startup, one event at a time, for a {@link ReplicaStateMachine}. */
public final class RecoveredLog {
  final SnapshotDescriptor store;
  final ReplicaSettings settings;

  private @Nullable LogIndex index;
  private boolean startsAfterStore;
  private long consumedLsn;

  public RecoveredLog(SnapshotDescriptor store, ReplicaSettings settings) {
    this.store = store;
    this.settings = settings;
    consumedLsn = store.replayLsn() - 1;
  }

  /** Adds the next event, which must be durable. The first one may have any LSN. */
  public void add(LogEvent event) {
    if (index == null) {
      startsAfterStore |= event.getLsn() > store.replayLsn();
      if (startsAfterStore) {
        return;
      }
      index = new LogIndex(chooseBase(event), store, settings);
      if (index.terms.getLastLsn() == event.getLsn()) {
        return;
      }
    }
    index.append(event);
    index.cache.evict(Long.MAX_VALUE, settings.retainedCacheBytes());
  }

  /** Adds the next events without reading them. They must precede the store's replay LSN. */
  public void add(LogRange range) {
    if (range.lastLsn() >= store.replayLsn()) {
      throw new IllegalArgumentException(range + " reaches replayLsn " + store.replayLsn());
    }
    if (index == null) {
      index = new LogIndex(new LogPosition(range.term(), range.firstLsn() - 1), store, settings);
    }
    index.append(range);
  }

  /** Adds the unused end of a segment, which counts toward the log's limits as events do. */
  public void addPadding(long bytes) {
    if (index != null) {
      index.addPadding(bytes);
    }
  }

  /** Records that the applier already has the events up to the store's applied LSN. */
  public void markReplayed() {
    LogIndex usableIndex = findUsableIndex();
    if (usableIndex == null || !usableIndex.terms.contains(store.getAppliedPosition())) {
      throw new IllegalStateException(
          "the log lacks the applied event " + store.getAppliedPosition());
    }
    consumedLsn = store.appliedLsn();
  }

  /** Returns the LSN after which the applier continues. */
  long getConsumedLsn() {
    return consumedLsn;
  }

  /** Where the term before the first event is unknown, that event itself becomes the base. */
  private LogPosition chooseBase(LogEvent first) {
    if (first.getLsn() == store.replayLsn()) {
      return store.getPositionBeforeReplay();
    }
    return first.getLsn() == 1
        ? LogPosition.ORIGIN
        : new LogPosition(first.getTerm(), first.getLsn());
  }

  /** Returns the configuration with which the node starts, or null if its disk has none. */
  @Nullable Configuration findConfiguration() {
    LogIndex usableIndex = findUsableIndex();
    return usableIndex != null
        ? usableIndex.findConfiguration(Long.MAX_VALUE)
        : store.configuration();
  }

  /**
   * Returns null if the log does not continue the row store, as after a crash between installing a
   * snapshot and resetting the log.
   */
  @Nullable LogIndex findUsableIndex() {
    return index != null && index.terms.contains(store.getPositionBeforeReplay()) ? index : null;
  }
}
