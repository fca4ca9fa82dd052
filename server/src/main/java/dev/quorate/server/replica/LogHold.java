package dev.quorate.server.replica;

import dev.quorate.replication.LogEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Keeps this node's log for the archiver and for replication slots. Thread-safe.
 *
 * <p>The hold is not durable: set it before {@link LocalReplica#start}. It yields to the log's size
 * limit, and a snapshot installation discards the log, so a reader must expect a gap.
 */
public final class LogHold {
  private final ReplicaStorage storage;
  private volatile long firstLsn = Long.MAX_VALUE;
  private volatile long slotLsn = Long.MAX_VALUE;

  LogHold(ReplicaStorage storage) {
    this.storage = storage;
  }

  /** Holds the log from {@code lsn} on, and releases what precedes it. */
  public void holdFrom(long lsn) {
    firstLsn = lsn;
  }

  public void release() {
    firstLsn = Long.MAX_VALUE;
  }

  /** Holds the log from {@code lsn} for replication slots, whatever {@link #holdFrom} holds. */
  public void holdForSlots(long lsn) {
    slotLsn = lsn;
  }

  long getFirstLsn() {
    return Math.min(firstLsn, slotLsn);
  }

  /** Returns the argument of {@link #holdFrom}, or the maximum after {@link #release}. */
  public long getArchiveLsn() {
    return firstLsn;
  }

  public boolean isHeld() {
    return getFirstLsn() != Long.MAX_VALUE;
  }

  /** Is {@link #getSlotLogDirectory} for the archive. */
  public Path getArchiveLogDirectory() {
    return storage.directory().getArchiveLogDirectory();
  }

  /** Returns where the events that slots need, and that precede this log, are copied to. */
  public Path getSlotLogDirectory() {
    return storage.directory().getSlotLogDirectory();
  }

  /** Returns a number that changes whenever a snapshot has replaced the log. */
  public int getResetCount() {
    return storage.log().getResetCount();
  }

  public boolean isTrimmed(long lsn) {
    return lsn < storage.log().getFirstLsn();
  }

  /** Returns the disk space of this node's log from {@code lsn} on. */
  public long getSizeBytesFrom(long lsn) {
    return storage.log().getSizeBytesFrom(lsn);
  }

  /**
   * Reads committed events from {@code fromLsn}, up to about {@code maxBytes}. The result is empty
   * if this node has not applied that event yet, or is replacing its log.
   *
   * @throws IOException if the event is damaged, or no longer in the log
   */
  public List<LogEvent> readEvents(long fromLsn, int maxBytes) throws IOException {
    return readEvents(fromLsn, maxBytes, _ -> {});
  }

  /** {@code beforeRead} gets the size to be read. */
  public List<LogEvent> readEvents(long fromLsn, int maxBytes, LongConsumer beforeRead)
      throws IOException {
    long appliedLsn = storage.database().getAppliedState().appliedLsn();
    // The applied LSN may be an installed snapshot's, while the old log has uncommitted events.
    if (storage.log().isResetPending()) {
      return List.of();
    }
    List<LogEvent> events = storage.log().readEvents(fromLsn, appliedLsn, maxBytes, beforeRead);
    long logFirstLsn = storage.log().getFirstLsn();
    if (events.isEmpty() && fromLsn < logFirstLsn) {
      throw new IOException("LSN " + fromLsn + " is trimmed; the log begins at " + logFirstLsn);
    }
    return events;
  }
}
