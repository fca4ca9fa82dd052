package dev.quorate.server.replica;

import dev.quorate.replication.LogEvent;
import java.io.IOException;
import java.util.List;

/**
 * Keeps this node's log for one local reader, such as an archiver. Thread-safe.
 *
 * <p>The hold is not durable: set it before {@link LocalReplica#start}. It yields to the log's size
 * limit, and a snapshot installation discards the log, so a reader must expect a gap.
 */
public final class LogHold {
  private final ReplicaStorage storage;
  private volatile long firstLsn = Long.MAX_VALUE;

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

  long getFirstLsn() {
    return firstLsn;
  }

  /**
   * Reads committed events from {@code fromLsn}, up to about {@code maxBytes}. The result is empty
   * if this node has not applied that event yet.
   *
   * @throws IOException if the event is damaged, or no longer in the log
   */
  public List<LogEvent> readEvents(long fromLsn, int maxBytes) throws IOException {
    long appliedLsn = storage.database().getAppliedState().appliedLsn();
    List<LogEvent> events = storage.log().readEvents(fromLsn, appliedLsn, maxBytes);
    long logFirstLsn = storage.log().getFirstLsn();
    if (events.isEmpty() && fromLsn < logFirstLsn) {
      throw new IOException("LSN " + fromLsn + " is trimmed; the log begins at " + logFirstLsn);
    }
    return events;
  }
}
