package dev.quorate.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outputs of a {@link Replica}. They are called on its thread, must not block, and must not
 * call the replica: a completion is a later input. Lists belong to the callee.
 *
 * <p>The log operations (append, sync, truncate, reset) take effect in the order of the calls. A
 * failed write or sync halts the node; it is never retried.
 */
public interface Effects {
  /** Sends a message, or drops it if the peer is not connected or its queue is full. */
  void send(int recipientId, PeerMessage message);

  /** Returns the cluster version that this node has applied, which limits what it may send. */
  int getClusterVersion();

  /** Writes events, with consecutive LSNs, at the end of the log. */
  void appendToLog(List<LogEvent> events);

  /** Makes all earlier log operations durable, then reports {@link Replica#onLogSynced}. */
  void syncLog(long syncId);

  /** Removes the events after {@code lastKeptLsn}, durably, before any later append is written. */
  void truncateLog(long lastKeptLsn);

  /** Removes all events, durably, before any later append, which follows {@code previous}. */
  void resetLog(LogPosition previous);

  /** Permits the deletion of the events before {@code firstKeptLsn}, oldest first. */
  void trimLog(long firstKeptLsn);

  /**
   * Reads synced events from {@code firstLsn} to at most {@code lastLsn}: at least one, and more up
   * to about {@code maxBytes}. Reports {@link Replica#onLogRead} or {@link Replica#onLogDamaged}.
   */
  void readLog(long readId, long firstLsn, long lastLsn, int maxBytes);

  /**
   * Replaces the metadata atomically and durably, then reports {@link Replica#onMetadataWritten}.
   * At most one write is outstanding.
   */
  void writeMetadata(Metadata metadata);

  /**
   * Stores the mark before returning. It is called once per sync. After a process crash inside the
   * call, the previous mark or the new one is found.
   */
  void writeHighWaterMark(HighWaterMark mark);

  /** Returns the mark that an earlier disk of this node left in cluster {@code clusterId}. */
  @Nullable HighWaterMark readHighWaterMark(long clusterId);

  /**
   * Passes committed, locally durable events to the applier, in order from the store's replay LSN.
   * Reports {@link Replica#onApplied}.
   */
  void apply(List<LogEvent> events);

  /**
   * Transfers a checkpoint of any member's row store to a follower, which passes it to {@link
   * Replica#offerSnapshot}. Reports {@link Replica#onSnapshotTransferEnded}, on failure too.
   */
  void sendSnapshot(int followerId);

  /** Asks for an early flush, because the flushed row store holds the log past its limit. */
  void requestStoreFlush();

  /**
   * Asks a ready coordinator to append the abort of a transaction that holds the log of node {@code
   * nodeId} past its limit. It is repeated until the transaction has ended.
   */
  void requestAbort(MessageBody.AbortRequest request, int nodeId);

  /** The commit LSN advanced. On a ready coordinator, this acknowledges its appended events. */
  void onCommitted(long commitLsn);

  /**
   * Every read round up to {@code readRound} may read at {@code readLsn} once that is applied. On a
   * ready coordinator it also means that a quorum has confirmed the term.
   */
  void onReadConfirmed(long readRound, long readLsn);

  /** The known coordinator changed; {@code coordinatorId} may be this node or none. */
  void onCoordinatorChanged(long term, int coordinatorId);

  /** This node's opening event is committed and applied, so it accepts {@link Replica#append}. */
  void onCoordinatorReady(long term);

  /** Follows {@link #onCoordinatorReady}. The outcome of uncommitted events is now unknown. */
  void onCoordinatorEnded(long term);

  /** Asks this ready coordinator to drain and call {@link Replica#startHandover}. It may fail. */
  void requestSwitchover(int successorId, SwitchoverReason reason);

  /** A handover timed out, and this node remains the coordinator. */
  void onHandoverAbandoned();

  /** The nodes to connect to changed. It is also called once at startup. */
  void onConfigurationChanged(Configuration configuration);

  /** Reports an election, a takeover or a recovery step in one line, for the operator. */
  void logNotice(String message);
}
