package dev.quorate.replication;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of one node's protocol state machine. One thread makes all calls, in a loop: {@link
 * #tick}, any number of other inputs, then {@link #flush}. An unchecked exception is a broken
 * invariant, and the node must halt.
 */
public interface Replica {
  /** The result of {@link #append} when this node is not the ready coordinator of the term. */
  long NOT_APPENDED = 0;

  /** Advances time. Call it at least every 10 ms, with a monotonic clock of any origin. */
  void tick(long nowMillis);

  /**
   * Issues the batched work: log writes, syncs, messages, acknowledgments, read rounds and
   * deliveries. ACTIVE events alone are held until an event of another status follows, a batch
   * fills or a few milliseconds pass, so the driver need not wake up for them.
   */
  void flush();

  void onMessage(PeerMessage message);

  /**
   * A control or bulk connection from a peer closed, after its last message was passed in. If the
   * peer is the coordinator, a pre-vote starts at once.
   */
  void onConnectionClosed(int peerId);

  /** Appends a transaction's event and returns its LSN, or {@link #NOT_APPENDED}. */
  long append(long term, long transactionId, EventStatus status, byte[] payload);

  /**
   * Makes the last appended event count {@code extraBytes} more than its size in the apply backlog.
   *
   * @param slowsForMinority whether large transactions also slow down for any current follower that
   *     has a full window of such bytes to apply. Such an event is applied on its own, so it adds
   *     nothing to the time that its commit may take
   */
  void addApplyCost(long extraBytes, boolean slowsForMinority);

  /** Returns which new work should wait. It takes constant time. */
  Backpressure getBackpressure();

  /**
   * Returns whether this node, as coordinator or candidate, has not heard a majority for {@link
   * ReplicaSettings#getIsolationTimeoutMillis}, and has followed no coordinator since. Its clients
   * are then better served by another node.
   */
  boolean isIsolated();

  /** Returns whether this node has no coordinator, and a peer's later configuration lacks it. */
  boolean isRemoved();

  /** Returns why this node should serve no session while its peers are faster, or null. */
  @Nullable String findSlowReason();

  Shedding getShedding();

  /**
   * Returns the number of a read round that starts after this call; calls between two flushes share
   * one. It is retried through failovers until {@link Effects#onReadConfirmed} covers it.
   */
  long requestRead();

  /** Completes {@link Effects#syncLog} for {@code syncId} and all lower IDs. */
  void onLogSynced(long syncId);

  void onMetadataWritten();

  /** Completes {@link Effects#readLog}; {@code events} is empty if they were removed meanwhile. */
  void onLogRead(long readId, List<LogEvent> events);

  /**
   * Completes an {@link Effects#readLog} that found the event at {@code damagedLsn} unreadable.
   *
   * @throws MalformedDataException if the repair needs a restart
   */
  void onLogDamaged(long readId, long damagedLsn);

  /** The applier has consumed the delivered events up to {@code lsn}, replayed ones included. */
  void onApplied(long lsn);

  /** The row store is durable with this replay LSN, so that the log before it may be trimmed. */
  void onStoreFlushed(long replayLsn);

  /** Reports the size of the row store and the free space of its disk, which limit the log. */
  void onDiskUsage(long rowBytes, long freeBytes);

  /**
   * Reports the open transactions whose changes this node's disk may not hold, however little log
   * they take. It requests their abort until the next report omits them. {@link
   * TransactionIds#NONE} stands for every bulk load, whose batches have IDs of their own.
   */
  void onSpaceShortage(Set<Long> transactionIds);

  /**
   * Reports for how much of the time this process does its own work, which tells busy from slow.
   */
  void onCpuUsage(long percent);

  /**
   * Reports this process's CPU time as a share of the cores that it can run on. Unlike the above,
   * it never exceeds the share of the time in which the process is not stopped.
   */
  void onCoreUsage(long percent);

  /** Reports how many sessions of this node have asked for a node that does not coordinate. */
  void onAvoidingSessionCount(long sessionCount);

  /** Reports whether logins queue on this node, which throttles the shedding of slow members. */
  void onLoginBacklog(boolean hasBacklog);

  /** Reports whether this process is still compiling the code that a coordinator runs. */
  void onWarmUpState(boolean isWarmingUp);

  /** Sets what this node reports to its peers, instead of {@link Placement#NONE}. */
  void setPlacement(Placement placement);

  /** Returns what a member last reported, to this process or to a coordinator, or null. */
  @Nullable Placement findPlacement(int nodeId);

  /**
   * Reports how this node's storage holds up its sessions. It applies until the next report.
   *
   * @param readStallMillis for how long the oldest read of the row store has been blocked, or 0
   * @param awaitsApplier whether a statement of this coordinator waits for the applier
   */
  void onStorageWaits(long readStallMillis, boolean awaitsApplier);

  /**
   * Reports for how long a sync of a file of the row store has waited, or 0. It tells a hung disk
   * from an applier that is busy, and applies until the next report.
   */
  void onRowDiskWait(long waitMillis);

  /** Holds this node's log from {@code lsn}, up to its size limit, instead of any earlier LSN. */
  void holdLog(long lsn);

  /** Returns the size past which this node trims the log that is held. */
  long getLogLimitBytes();

  /**
   * Holds every node's log from the {@code replayLsn} of the checkpoint that a follower is
   * receiving, during {@link Effects#sendSnapshot}. Returns false if the size limit has overtaken
   * that LSN or soon will, so that the follower needs a newer checkpoint.
   */
  boolean holdLogForSnapshot(int followerId, long replayLsn);

  /** Completes {@link Effects#sendSnapshot}, after the follower's installation or any failure. */
  void onSnapshotTransferEnded(int followerId);

  /**
   * Offers a checkpoint that was received, verified and staged. If the result is true, the driver
   * installs it atomically and durably, after the events already delivered, and then calls {@link
   * #onSnapshotInstalled}. Otherwise the driver deletes it.
   */
  boolean offerSnapshot(SnapshotDescriptor snapshot);

  void onSnapshotInstalled();

  /** Appends a configuration event, and returns its LSN for {@link Effects#onCommitted}. */
  long changeMembership(MembershipChange change) throws RequestRefusedException;

  /**
   * Resigns in favor of a voter as soon as the whole log is committed and durable there. It ends
   * with {@link Effects#onCoordinatorEnded} or {@link Effects#onHandoverAbandoned}. A slow node
   * resigns even if it times out.
   *
   * @param successorId the voter, or {@link Member#NO_NODE} for the most current one
   * @return the successor's node ID
   */
  int startHandover(int successorId) throws RequestRefusedException;

  ReplicaStatus getStatus();

  /** Lists the transaction table's entries whose decision is not known to be committed. */
  List<TransactionEntry> listUndecidedTransactions();
}
