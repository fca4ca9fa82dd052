package dev.quorate.replication.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Finds the reasons for a live coordinator to resign. Heartbeats bypass the disk and the bulk
 * connections, so followers cannot tell when those have stopped working.
 */
final class Watchdog {
  private static final long MIN_TRANSFER_BYTES_PER_MILLI = 10_000;

  private final NodeContext node;
  private final FollowerGroup followers;
  private final long startMillis;
  private final StallTimer shippingTimer = new StallTimer();
  private final StallTimer commitTimer = new StallTimer();
  private final StallTimer applyTimer = new StallTimer();
  private long receivedLsn;

  /** Keeps the commit timer running between the end of a backlog and the next write. */
  private long backlogGraceEndMillis;

  Watchdog(NodeContext node, FollowerGroup followers) {
    this.node = node;
    this.followers = followers;
    startMillis = node.nowMillis;
  }

  /** This node's own pause counts: the followers have had the time to replace it. */
  boolean hasLostQuorum() {
    int heardCount =
        followers.countVoters(
            stream -> stream.isResponsive() && (stream.isProven() || stream.unanimous));
    return node.nowMillis - startMillis >= node.settings.electionTimeoutMillis()
        && heardCount + 1 < followers.getMajority();
  }

  /** Returns a description of the stall, if there is one that another node might not have. */
  @Nullable String findStall(boolean ready) {
    long nowMillis = node.nowMillis;
    updateTimers(nowMillis);
    // Clients have already waited for the election, so a takeover gets less time.
    long takeoverTimeoutMillis = node.settings.electionTimeoutMillis();
    long stallTimeoutMillis = node.settings.stallTimeoutMillis();
    long shippingMillis = shippingTimer.getStallMillis(nowMillis) - getTransferAllowanceMillis();
    if (shippingMillis >= (ready ? stallTimeoutMillis / 2 : takeoverTimeoutMillis)) {
      return "no majority received its events for " + shippingMillis + " ms";
    }
    long applyMillis = applyTimer.getStallMillis(nowMillis);
    if (applyMillis >= (ready ? stallTimeoutMillis : takeoverTimeoutMillis)) {
      return "its disk or row store stalled for " + applyMillis + " ms";
    }
    long commitMillis = commitTimer.getStallMillis(nowMillis) - getTransferAllowanceMillis();
    return commitMillis >= stallTimeoutMillis
        ? "nothing committed for " + commitMillis + " ms"
        : null;
  }

  private void updateTimers(long nowMillis) {
    ReplicatedLog log = node.log;
    long writtenLsn = log.getWrittenLsn();
    // A majority that waits for a snapshot would wait for it under any coordinator.
    boolean awaitsSnapshot =
        followers.countVoters(stream -> stream.isResponsive() && !stream.needsSnapshot()) + 1
            < followers.getMajority();
    receivedLsn = followers.getMajorityValue(writtenLsn, FollowerStream::getMatchedLsn);
    shippingTimer.update(nowMillis, receivedLsn < writtenLsn && !awaitsSnapshot, receivedLsn);

    // A stalled disk shows here too, since only durable events are applied.
    long appliedLsn = node.applyFeed.getAppliedLsn();
    boolean trailsMajority =
        followers.getMajorityValue(appliedLsn, FollowerStream::getAppliedLsn) > appliedLsn;
    applyTimer.update(nowMillis, trailsMajority, node.applyFeed.getConsumedLsn());

    // This timer also spans a series of different stalls, each shorter than its own timeout.
    if (trailsMajority && node.applyFeed.isBacklogFull()) {
      backlogGraceEndMillis = nowMillis + node.settings.getHeartbeatIntervalMillis() * 4;
    }
    boolean delaysWrites =
        (log.getCommitLsn() < writtenLsn && !awaitsSnapshot) || nowMillis < backlogGraceEndMillis;
    long syncedLsn = followers.getMajorityValue(log.getDurableLsn(), FollowerStream::getDurableLsn);
    commitTimer.update(nowMillis, delaysWrites, log.getCommitLsn() + syncedLsn);
  }

  /** A huge event shows no progress until all of it has arrived. */
  private long getTransferAllowanceMillis() {
    EventCache cache = node.log.getCache();
    long nextLsn = Math.min(receivedLsn, node.log.getCommitLsn()) + 1;
    return (cache.getBytesFrom(nextLsn) - cache.getBytesFrom(nextLsn + 1))
        / MIN_TRANSFER_BYTES_PER_MILLI;
  }
}
