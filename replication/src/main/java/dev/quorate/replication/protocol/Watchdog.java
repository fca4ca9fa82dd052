package dev.quorate.replication.protocol;

import dev.quorate.replication.Backpressure;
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
  private final StallTimer peersApplyTimer = new StallTimer();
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
  @Nullable String findStall(boolean ready, Backpressure backpressure) {
    long nowMillis = node.nowMillis;
    updateTimers(nowMillis, ready, backpressure);
    // Clients have already waited for the election, so a takeover gets less time.
    long electionTimeoutMillis = node.settings.electionTimeoutMillis();
    long stallTimeoutMillis = node.settings.stallTimeoutMillis();
    long shippingMillis = shippingTimer.getStallMillis(nowMillis) - getTransferAllowanceMillis();
    if (shippingMillis >= (ready ? electionTimeoutMillis * 3 / 2 : electionTimeoutMillis)) {
      return "no majority received its events for " + shippingMillis + " ms";
    }
    long applyMillis = getApplyStallMillis(nowMillis);
    if (applyMillis >= (ready ? stallTimeoutMillis : electionTimeoutMillis)) {
      return "its disk or row store stalled for " + applyMillis + " ms";
    }
    long commitMillis = commitTimer.getStallMillis(nowMillis) - getTransferAllowanceMillis();
    return commitMillis >= stallTimeoutMillis
        ? "nothing committed for " + commitMillis + " ms"
        : null;
  }

  private void updateTimers(long nowMillis, boolean ready, Backpressure backpressure) {
    ReplicatedLog log = node.log;
    long writtenLsn = log.getWrittenLsn();
    boolean majorityStalled = isMajorityStalled(nowMillis) || (!ready && isAwaitingSnapshot());
    receivedLsn =
        followers.getMajorityValue(
            writtenLsn, stream -> stream.isWaitingForDisk() ? writtenLsn : stream.getMatchedLsn());
    shippingTimer.update(nowMillis, receivedLsn < writtenLsn && !majorityStalled, receivedLsn);

    // A stalled disk shows here too, since only durable events are applied.
    long commitLsn = log.getCommitLsn();
    long peersAppliedLsn = followers.getMajorityValue(commitLsn, FollowerStream::getAppliedLsn);
    peersApplyTimer.update(nowMillis, peersAppliedLsn < commitLsn, peersAppliedLsn);
    boolean trailsPeers =
        peersAppliedLsn > node.applyFeed.getAppliedLsn()
            && !majorityStalled
            && !isMajorityLagging()
            && peersApplyTimer.getStallMillis(nowMillis) < node.settings.stallTimeoutMillis() / 2;
    applyTimer.update(nowMillis, trailsPeers, node.applyFeed.getConsumedLsn());

    // This timer also spans a series of different stalls, each shorter than its own timeout.
    // An applier that is merely slow does not start it: that is what backpressure is for.
    if (backpressure == Backpressure.ALL_WORK
        && getApplyStallMillis(nowMillis) >= node.settings.electionTimeoutMillis() / 2) {
      backlogGraceEndMillis = nowMillis + node.settings.getHeartbeatIntervalMillis() * 4;
    }
    boolean delaysWrites = commitLsn < writtenLsn || nowMillis < backlogGraceEndMillis;
    long syncedLsn = followers.getMajorityValue(log.getDurableLsn(), FollowerStream::getDurableLsn);
    commitTimer.update(nowMillis, delaysWrites && !majorityStalled, commitLsn + syncedLsn);
  }

  /** Returns true if no coordinator could commit, because every majority has a stalled disk. */
  private boolean isMajorityStalled(long nowMillis) {
    boolean ownDiskStalled =
        node.log.getSyncWaitMillis(nowMillis) >= node.settings.electionTimeoutMillis();
    int stalledCount =
        (ownDiskStalled ? 1 : 0)
            + followers.countVoters(stream -> stream.isWaitingForDisk() && !stream.isProgressing());
    return blocksEveryMajority(stalledCount);
  }

  /** Returns true if apply lag would delay writes under a successor too. */
  private boolean isMajorityLagging() {
    long minAppliedLsn = node.log.getCommitLsn() - node.settings.maxApplyLagEvents();
    return blocksEveryMajority(
        1
            + followers.countVoters(
                stream -> stream.isResponsive() && stream.getAppliedLsn() < minAppliedLsn));
  }

  private boolean blocksEveryMajority(int nodeCount) {
    return followers.getVoterStreams().size() + 1 - nodeCount < followers.getMajority();
  }

  /**
   * Returns true if a majority needs a snapshot to finish. That excuses only a takeover: an
   * established coordinator first lets another node try, which may reach other followers.
   */
  private boolean isAwaitingSnapshot() {
    return followers.countVoters(stream -> stream.isResponsive() && !stream.needsSnapshot()) + 1
        < followers.getMajority();
  }

  private long getApplyStallMillis(long nowMillis) {
    return applyTimer.getStallMillis(nowMillis) - node.applyFeed.getAllowanceMillis();
  }

  /** A huge event shows no progress until all of it has arrived. */
  private long getTransferAllowanceMillis() {
    EventCache cache = node.log.getCache();
    long nextLsn = Math.min(receivedLsn, node.log.getCommitLsn()) + 1;
    return (cache.getBytesFrom(nextLsn) - cache.getBytesFrom(nextLsn + 1))
        / MIN_TRANSFER_BYTES_PER_MILLI;
  }
}
