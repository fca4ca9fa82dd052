package dev.quorate.replication.protocol;

import dev.quorate.replication.LogEvent;
import dev.quorate.replication.LogPosition;
import dev.quorate.replication.MessageBody.Acknowledgment;
import dev.quorate.replication.MessageBody.Append;
import dev.quorate.replication.MessageBody.AppendRejection;
import dev.quorate.replication.ReplicaStatus.FollowerStatus;
import dev.quorate.replication.ReplicaStatus.Source;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's pipeline to one incarnation of one follower. It sends optimistically, from
 * memory, from disk or by snapshot, and rewinds on a rejection. A loss is found with an empty probe
 * rather than a timeout, so a slow follower is never sent the same events twice.
 */
final class FollowerStream {
  final int followerId;
  final long incarnation;

  /** Whether this incarnation took part in a unanimous election of the coordinator. */
  final boolean unanimous;

  private final ReplicaContext node;
  private final LogCursor cursor;

  /** What was held when this stream began. It applies until the follower's log is located. */
  private final long inheritedLsn;

  private final StallTimer applyTimer = new StallTimer();
  private final StallTimer catchUpTimer = new StallTimer();

  private boolean voter;

  /** The LSN of the follower's promotion in this term, or 0. */
  private long promotionLsn;

  private long streamId;
  private long matchedLsn;
  private long durableLsn;
  private long appliedLsn;
  private long round;
  private boolean proven;
  private boolean disconnected;
  private long lastHeardMillis;
  private long lastProgressMillis;
  private long nextSnapshotMillis;
  private long diskShortageEndMillis;
  private @Nullable List<Integer> commandLineIds;

  FollowerStream(ReplicaContext node, int followerId, boolean unanimous) {
    this.node = node;
    this.followerId = followerId;
    this.unanimous = unanimous;
    incarnation = node.getIncarnation(followerId);
    cursor = new LogCursor(node.log, node.settings, node.log.getWrittenLsn() + 1, this::sendEvents);
    inheritedLsn = node.retention.getNeededLsn();
    lastHeardMillis = node.nowMillis;
  }

  void setVoter(boolean voter) {
    this.voter = voter;
  }

  void onPromotionAppended(long lsn) {
    promotionLsn = lsn;
  }

  /** Returns true while the events before the follower's promotion are not all committed. */
  boolean isPromotionPending() {
    return node.log.getCommitLsn() < promotionLsn - 1;
  }

  long getPromotionLsn() {
    return promotionLsn;
  }

  boolean isProven() {
    return proven;
  }

  boolean isResponsive() {
    return wasHeardWithin(node.settings.electionTimeoutMillis());
  }

  boolean wasHeardWithin(long millis) {
    return node.nowMillis - lastHeardMillis < millis;
  }

  void onConnectionClosed() {
    disconnected = true;
    commandLineIds = null;
  }

  /** A follower repeats its request in each heartbeat interval while the shortage lasts. */
  void onDiskLimitExceeded() {
    diskShortageEndMillis = node.nowMillis + node.settings.electionTimeoutMillis();
  }

  boolean isShortOfDiskSpace() {
    return node.nowMillis < diskShortageEndMillis;
  }

  void setCommandLineIds(List<Integer> nodeIds) {
    commandLineIds = nodeIds;
  }

  /** Returns the follower's --cluster, or null if its current connection has not reported it. */
  @Nullable List<Integer> findCommandLineIds() {
    return commandLineIds;
  }

  /** Returns true if a connection has closed since the follower was last heard. */
  boolean isDisconnected() {
    return disconnected;
  }

  /** Returns true if the follower has synced more of the log within the election timeout. */
  boolean isProgressing() {
    return node.nowMillis - lastProgressMillis < node.settings.electionTimeoutMillis();
  }

  boolean needsSnapshot() {
    return cursor.isTrimmed() || isReceivingSnapshot();
  }

  /** Returns true if the follower has received all that was sent, and has not synced it. */
  boolean isWaitingForDisk() {
    return isResponsive() && matchedLsn >= cursor.getNextLsn() - 1 && durableLsn < matchedLsn;
  }

  long getMatchedLsn() {
    return matchedLsn;
  }

  private boolean isReceivingSnapshot() {
    return node.retention.isTransferringTo(followerId);
  }

  long getDurableLsn() {
    return durableLsn;
  }

  long getAppliedLsn() {
    return appliedLsn;
  }

  /**
   * Returns how many committed events wait for the follower's applier. Those that it lacks do not
   * count, nor any of a follower that is not heard: the fault may be this coordinator's.
   */
  long getApplyBacklog() {
    long heldLsn = Math.min(durableLsn, node.log.getCommitLsn());
    return isResponsive() ? Math.max(0, heldLsn - appliedLsn) : 0;
  }

  boolean hasStalledApplier() {
    return applyTimer.getStallMillis(node.nowMillis) >= node.settings.stallTimeoutMillis();
  }

  /** Returns true during a catch-up, unless the follower is stuck, as with a full disk. */
  boolean receivesBulkData() {
    return isResponsive()
        && !isFedFromMemory()
        && catchUpTimer.getStallMillis(node.nowMillis) < 2 * node.settings.stallTimeoutMillis();
  }

  private boolean isFedFromMemory() {
    return !needsSnapshot() && cursor.isInMemory();
  }

  long getRound() {
    return round;
  }

  /** Returns the first LSN that this stream may yet send, or the maximum if it sends none. */
  long getNeededLsn() {
    if (!isResponsive() || cursor.isTrimmed()) {
      return Long.MAX_VALUE;
    }
    return durableLsn > 0 ? durableLsn + 1 : cursor.getNextLsn();
  }

  /** Returns the first LSN that the follower needs now or on its return, or the maximum if none. */
  long getHeldLsn() {
    long lsn = durableLsn > 0 ? durableLsn + 1 : Math.min(inheritedLsn, cursor.getNextLsn());
    boolean expected =
        isResponsive() || node.retention.coversAbsence(node.nowMillis - lastHeardMillis, lsn);
    return expected && !cursor.isTrimmed() ? lsn : Long.MAX_VALUE;
  }

  void onAcknowledgment(Acknowledgment acknowledgment) {
    if (acknowledgment.matchedLsn() > node.log.getLastLsn()) {
      throw new IllegalStateException(
          "node " + followerId + " sent " + acknowledgment + " beyond " + node.log.getEnd());
    }
    lastHeardMillis = node.nowMillis;
    disconnected = false;
    round = Math.max(round, acknowledgment.round());
    proven |= acknowledgment.proven();
    // These two fall when the follower's process restarts; they affect only the flow.
    matchedLsn = acknowledgment.matchedLsn();
    appliedLsn = acknowledgment.appliedLsn();
    if (acknowledgment.durableLsn() > durableLsn) {
      durableLsn = acknowledgment.durableLsn();
      lastProgressMillis = node.nowMillis;
      cursor.onConsumed(durableLsn);
      if (cursor.getNextLsn() <= durableLsn) {
        cursor.seek(durableLsn + 1);
      }
    }
    applyTimer.update(node.nowMillis, getApplyBacklog() > 0, appliedLsn);
    catchUpTimer.update(node.nowMillis, !isFedFromMemory() && !isReceivingSnapshot(), durableLsn);
  }

  void onRejection(AppendRejection rejection) {
    if (rejection.streamId() == streamId) {
      rewind(rejection.hint());
    }
  }

  /** Continues from the last point at which a log that contains {@code hint} can match. */
  void rewind(LogPosition hint) {
    long boundLsn = Math.min(node.log.getTerms().findMatchBound(hint), node.log.getWrittenLsn());
    streamId++;
    cursor.seek(Math.max(boundLsn, durableLsn) + 1);
  }

  /** Called once per heartbeat interval, with the matched LSN still below what was sent. */
  void probeIfUnconfirmed() {
    if (matchedLsn < cursor.getNextLsn() - 1 && isStreaming()) {
      sendAppend(cursor.getNextLsn() - 1, List.of());
    }
  }

  void onSnapshotTransferEnded() {
    // Whether or not it was installed, the follower's answer to the next append locates its log.
    rewind(node.log.getEnd());
    cursor.seek(Math.max(node.log.getTerms().getBase().lsn(), durableLsn) + 1);
    nextSnapshotMillis = node.nowMillis + node.settings.electionTimeoutMillis();
  }

  void onLogRead(long readId, List<LogEvent> events) {
    cursor.onLogRead(readId, events);
  }

  /**
   * Sends what is due. A learner gets only committed events: with an uncommitted one it could
   * outrank, and so refuse, a candidate that needs its vote, while being unable to campaign. So the
   * first uncommitted event that it gets is its promotion.
   */
  void flush(boolean awaitsOtherCopies) {
    if (isStreaming()) {
      cursor.feed(
          voter && !isPromotionPending() && !awaitsOtherCopies
              ? node.log.getWrittenLsn()
              : node.log.getCommitLsn());
    } else if (isResponsive() && !isReceivingSnapshot() && node.nowMillis >= nextSnapshotMillis) {
      node.effects.logNotice(
          "sending a snapshot to node %d, which needs the trimmed LSN %d"
              .formatted(followerId, cursor.getNextLsn()));
      node.retention.startSnapshotTransfer(followerId, inheritedLsn);
    }
  }

  private boolean isStreaming() {
    return isResponsive() && !needsSnapshot();
  }

  private void sendEvents(List<LogEvent> events) {
    sendAppend(events.getFirst().getLsn() - 1, events);
  }

  private void sendAppend(long previousLsn, List<LogEvent> events) {
    LogPosition previous = node.log.getTerms().getPosition(previousLsn);
    node.send(followerId, new Append(streamId, previous, events, node.log.getCommitLsn()));
  }

  FollowerStatus getStatus() {
    Source source;
    if (needsSnapshot()) {
      source = Source.SNAPSHOT;
    } else {
      source = cursor.isInMemory() ? Source.MEMORY : Source.DISK;
    }
    return new FollowerStatus(followerId, isResponsive(), proven, durableLsn, appliedLsn, source);
  }
}
