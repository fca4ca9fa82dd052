package dev.quorate.replication.protocol;

import dev.quorate.replication.CatchUpSettings;
import dev.quorate.replication.Effects;
import dev.quorate.replication.MessageBody.AbortRequest;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.replication.TransactionIds;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Decides how much log stays on disk. Beyond a small minimum, the log is held only from where a
 * member, a snapshot or a local reader needs it, and only while the disk has space. See
 * journal/rejoin.md.
 */
final class LogRetention {
  /** Compaction needs up to this part of the rows' size as temporary space. */
  private static final int ROW_BYTES_PER_RESERVED_BYTE = 10;

  private final ReplicatedLog log;
  private final CatchUpSettings settings;
  private final Effects effects;

  /** Short transactions may span the events in flight, however small the limit is. */
  private final long minTransactionLimitBytes;

  /** A transfer outlives the term that started it, because a snapshot is committed state. */
  private final Map<Integer, Long> pinnedLsnsByFollower = new TreeMap<>();

  private long flushedReplayLsn;
  private long firstKeptLsn;
  private long neededLsn;
  private long locallyHeldLsn = Long.MAX_VALUE;
  private long diskLimitBytes = Long.MAX_VALUE;
  private long retainedBytes;
  private long rowBytes;
  private Set<Long> idsShortOfSpace = Set.of();

  LogRetention(ReplicatedLog log, ReplicaSettings settings, Effects effects) {
    this.log = log;
    this.settings = settings.catchUp();
    this.effects = effects;
    minTransactionLimitBytes = 2 * settings.maxInFlightBytes();
    retainedBytes = this.settings.retainedLogBytes();
    flushedReplayLsn = log.getIndex().snapshot.replayLsn();
  }

  void onStoreFlushed(long replayLsn) {
    flushedReplayLsn = Math.max(flushedReplayLsn, replayLsn);
  }

  /**
   * Limits the log to half of the space that it could take. So it never exceeds the space that
   * stays free, however many nodes share the disk. The minimum may use the reserve for compaction.
   */
  void onDiskUsage(long rowBytes, long freeBytes) {
    this.rowBytes = rowBytes;
    long spareBytes = freeBytes - rowBytes / ROW_BYTES_PER_RESERVED_BYTE;
    diskLimitBytes = spareBytes / 2 + log.getIndex().getSizeBytes() / 2;
    retainedBytes =
        Math.min(settings.retainedLogBytes(), freeBytes / 2 + log.getIndex().getSizeBytes() / 2);
  }

  void onSpaceShortage(Set<Long> transactionIds) {
    idsShortOfSpace = transactionIds;
  }

  /** Returns a request for each active transaction that the applier has no space for. */
  List<AbortRequest> listShortageRequests() {
    return idsShortOfSpace.stream()
        .filter(id -> id == TransactionIds.NONE || log.getIndex().transactions.isActive(id))
        .map(id -> new AbortRequest(id, true))
        .toList();
  }

  void holdLocally(long lsn) {
    locallyHeldLsn = lsn;
  }

  /** {@code inheritedLsn} covers a transfer that began under an earlier coordinator. */
  void startSnapshotTransfer(int followerId, long inheritedLsn) {
    pinnedLsnsByFollower.put(followerId, Math.min(flushedReplayLsn, inheritedLsn));
    effects.sendSnapshot(followerId);
  }

  /** Returns whether the log from {@code replayLsn} will outlast an installation. */
  boolean holdForSnapshot(int followerId, long replayLsn) {
    pinnedLsnsByFollower.replace(followerId, replayLsn);
    long safeLsn = log.getIndex().findLsnRetaining(getLimitBytes() - getLimitBytes() / 8);
    return replayLsn > log.getTerms().getBase().lsn()
        && replayLsn >= Math.min(flushedReplayLsn, safeLsn);
  }

  void onSnapshotTransferEnded(int followerId) {
    // The follower needs that log now. The next heartbeat finds out for how long.
    neededLsn = getNeededLsn();
    pinnedLsnsByFollower.remove(followerId);
  }

  boolean isTransferringTo(int followerId) {
    return pinnedLsnsByFollower.containsKey(followerId);
  }

  /** Records where the other members need the log from. It holds through an election. */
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

  /** Returns whether the log from {@code lsn} is still held for a member that is absent. */
  boolean coversAbsence(long absenceMillis, long lsn) {
    return settings.absenceMillis() > 0
        && (absenceMillis < settings.absenceMillis()
            || lsn >= log.getIndex().findLsnRetaining(rowBytes));
  }

  long getLimitBytes() {
    return Math.max(retainedBytes, Math.min(settings.maxLogBytes(), diskLimitBytes));
  }

  /** Returns true if the log from {@code lsn} takes more than its share of the disk. */
  boolean exceedsDiskLimit(long lsn) {
    return exceeds(lsn, Math.max(retainedBytes, diskLimitBytes));
  }

  private boolean exceeds(long lsn, long limitBytes) {
    return lsn < log.getIndex().findLsnRetaining(Math.max(limitBytes, minTransactionLimitBytes));
  }

  /** Returns true if a restart would replay more log than the limit allows. */
  boolean isHeldPastLimit() {
    return exceeds(flushedReplayLsn, getLimitBytes());
  }

  /**
   * Returns a request for each active transaction that holds the log past its limit. A
   * transaction's own events count only toward the limit of the disk.
   */
  List<AbortRequest> listAbortRequests() {
    TransactionTable transactions = log.getIndex().transactions;
    long limitBytes = Math.max(getLimitBytes(), minTransactionLimitBytes);
    return transactions.listActive().stream()
        .takeWhile(entry -> exceeds(entry.firstLsn(), limitBytes))
        .filter(entry ->
            exceedsDiskLimit(entry.firstLsn())
                || exceeds(
                    entry.firstLsn(),
                    limitBytes + transactions.getLoggedBytes(entry.transactionId())))
        .map(entry -> new AbortRequest(entry.transactionId(), exceedsDiskLimit(entry.firstLsn())))
        .toList();
  }

  /**
   * Returns true if a snapshot is being sent, and needs events that were abandoned as damaged. Only
   * a later flush, after the end of the transactions that began before them, can be installed.
   */
  boolean isSnapshotBlocked() {
    return !pinnedLsnsByFollower.isEmpty() && flushedReplayLsn <= log.getTerms().getBase().lsn();
  }

  /** Returns a request for each active transaction whose first event has been abandoned. */
  List<AbortRequest> listDamagedTransactions() {
    return log.getIndex().transactions.listActive().stream()
        .takeWhile(entry -> entry.firstLsn() <= log.getTerms().getBase().lsn())
        .map(entry -> new AbortRequest(entry.transactionId(), false))
        .toList();
  }

  /** Trims the log, sparing what is held up to the size limit. */
  void trim() {
    LogIndex index = log.getIndex();
    // After a restart the first event only tells the term before the second, so one more is kept.
    long heldLsn = Math.min(getNeededLsn() - 1, locallyHeldLsn);
    long lsn =
        Math.min(
            Math.min(flushedReplayLsn, index.findLsnRetaining(retainedBytes)),
            Math.max(heldLsn, index.findLsnRetaining(getLimitBytes())));
    lsn = Math.min(lsn, log.getTrimLimitLsn());
    if (lsn > firstKeptLsn) {
      firstKeptLsn = lsn;
      index.advanceBase(lsn - 1);
      effects.trimLog(lsn);
    }
  }
}
