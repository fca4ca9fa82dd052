package dev.quorate.replication.protocol;

import dev.quorate.replication.Backpressure;
import dev.quorate.replication.ReplicaSettings;
import org.jspecify.annotations.Nullable;

/**
 * Finds the reasons for a live coordinator to resign. Heartbeats bypass the disk and the bulk
 * connections, so followers cannot tell when those have stopped working.
 */
final class Watchdog {
  private static final long MIN_TRANSFER_BYTES_PER_MILLI = 10_000;

  /** Twice a detection, a pre-vote and a vote; then the opening event and the first write. */
  private static final int ROUND_TRIPS_PER_OUTAGE = 7;

  private final ReplicaContext node;
  private final FollowerGroup followers;
  private final long openingLsn;
  private final long startMillis;
  private final Probation probation;
  private final StallTimer shippingTimer = new StallTimer();
  private final StallTimer syncTimer = new StallTimer();
  private final StallTimer commitTimer = new StallTimer();
  private final StallTimer applyTimer = new StallTimer();
  private final StallTimer peersApplyTimer = new StallTimer();

  /** Extends the takeover's timeouts if commits were slow before it, as no node would do better. */
  private final long slowDiskAllowanceMillis;

  /** Whether {@link FailoverHistory#shouldBackOff} held at the start of the term. */
  private final boolean isBackedOff;

  private long receivedLsn;

  /** The sum of the stalls in an urgent takeover, which would otherwise each get a timeout. */
  private long takeoverStallMillis;

  private long lastCheckMillis;

  /** When this node resigns unless it makes progress first. */
  private long resignationMillis = Long.MAX_VALUE;

  /** Whether the followers have applied the opening event, and this node has not. */
  private boolean peersAreReady;

  /** Keeps the commit timer running between the end of a backlog and the next write. */
  private long backlogGraceEndMillis;

  Watchdog(ReplicaContext node, FollowerGroup followers, long openingLsn) {
    this.node = node;
    this.followers = followers;
    this.openingLsn = openingLsn;
    startMillis = node.nowMillis;
    probation = new Probation(node);
    isBackedOff = node.failover.shouldBackOff();
    // A follower may learn of a commit only from the next heartbeat.
    long latencyMillis =
        node.commitLatency.getSustainedMillis() - 2 * node.settings.getHeartbeatIntervalMillis();
    slowDiskAllowanceMillis =
        Math.clamp(2 * latencyMillis, 0, node.settings.electionTimeoutMillis());
  }

  /** This node's own pause counts: the followers have had the time to replace it. */
  boolean hasLostQuorum() {
    int heardCount =
        followers.countVoters(
            stream -> stream.isResponsive() && (stream.isProven() || stream.unanimous));
    return node.nowMillis - startMillis >= node.settings.electionTimeoutMillis()
        && heardCount + 1 < followers.getMajority();
  }

  boolean isIsolated() {
    long timeoutMillis = node.settings.getIsolationTimeoutMillis();
    return node.nowMillis - startMillis >= timeoutMillis + node.roundTrips.getElectionMillis()
        && followers.countVoters(stream -> stream.wasHeardWithin(timeoutMillis)) + 1
            < followers.getMajority();
  }

  /** Returns a description of the stall, if there is one that another node might not have. */
  @Nullable String findStall(boolean ready, Backpressure backpressure) {
    long nowMillis = node.nowMillis;
    updateTimers(nowMillis, ready, backpressure);
    probation.update(ready);
    // Clients have already waited for the election, so a new coordinator gets less time.
    boolean established = ready && node.log.getCommitLsn() > openingLsn;
    long electionTimeoutMillis = node.settings.electionTimeoutMillis();
    long stallTimeoutMillis = getStallTimeoutMillis();
    long blockingTimeoutMillis =
        Math.min(node.settings.getBlockingStallTimeoutMillis(), stallTimeoutMillis);
    resignationMillis = Long.MAX_VALUE;

    long shippingMillis = shippingTimer.getStallMillis(nowMillis) - getTransferAllowanceMillis();
    if (checkTimeout(
        shippingMillis, chooseTimeoutMillis(established, electionTimeoutMillis * 3 / 2))) {
      return "no majority received its events for " + shippingMillis + " ms";
    }
    long syncMillis = syncTimer.getStallMillis(nowMillis) - getTransferAllowanceMillis();
    if (checkTimeout(
        syncMillis, chooseTimeoutMillis(established, node.settings.stallTimeoutMillis() / 2))) {
      return "no majority synced its events for " + syncMillis + " ms";
    }
    long applyMillis = getApplyStallMillis(nowMillis);
    if (checkTimeout(applyMillis, chooseTimeoutMillis(ready, stallTimeoutMillis))) {
      return "its disk or row store stalled for " + applyMillis + " ms";
    }
    if (backpressure == Backpressure.ALL_WORK && checkTimeout(applyMillis, blockingTimeoutMillis)) {
      return describeBlockingStall(applyMillis);
    }
    // Not through checkTimeout, which would hold back the timestamp whenever a sync is pending.
    long diskMillis =
        Math.min(getUnexcusedStallMillis(nowMillis), node.log.getSyncWaitMillis(nowMillis));
    if (diskMillis >= probation.chooseTimeoutMillis(electionTimeoutMillis / 2, Long.MAX_VALUE)) {
      return "its disk stalled for " + diskMillis + " ms just after a failover";
    }
    long applierWaitMillis = node.awaitsApplier ? nowMillis - node.applierWaitStartMillis : 0;
    long blockedMillis =
        Math.max(node.readStallMillis, Math.min(applierWaitMillis, getDiskStallMillis(nowMillis)));
    long blockedTimeoutMillis =
        probation.chooseTimeoutMillis(electionTimeoutMillis / 2, blockingTimeoutMillis);
    if (blockedMillis >= electionTimeoutMillis / 2
        && hasHealthyMajorityOfFollowers()
        && checkTimeout(blockedMillis, blockedTimeoutMillis)) {
      return describeBlockingStall(blockedMillis);
    }
    if (!established && node.failover.isUrgent()) {
      long stallMillis =
          Math.max(
              Math.max(shippingMillis, syncMillis) - node.roundTrips.getElectionMillis(),
              ready ? 0 : applyMillis);
      takeoverStallMillis += Math.clamp(stallMillis, 0, nowMillis - lastCheckMillis);
      if (checkTimeout(takeoverStallMillis, electionTimeoutMillis + 2 * slowDiskAllowanceMillis)) {
        return "its takeover stalled for " + takeoverStallMillis + " ms in total";
      }
    }
    lastCheckMillis = nowMillis;
    long commitMillis = commitTimer.getStallMillis(nowMillis) - getTransferAllowanceMillis();
    return checkTimeout(commitMillis, stallTimeoutMillis)
        ? "nothing committed for " + commitMillis + " ms"
        : null;
  }

  /** Returns the stall timeout less the time that two elections spend on the network. */
  private long getStallTimeoutMillis() {
    long timeoutMillis = node.settings.stallTimeoutMillis();
    long networkMillis = ROUND_TRIPS_PER_OUTAGE * node.roundTrips.getElectionMillis();
    return Math.max(timeoutMillis / 2, timeoutMillis - networkMillis);
  }

  private static String describeBlockingStall(long stallMillis) {
    return "its disk or row store blocked statements for " + stallMillis + " ms";
  }

  /** Returns true if the followers could elect a successor without this node's disk. */
  private boolean hasHealthyMajorityOfFollowers() {
    return followers.countVoters(
            stream -> stream.isResponsive() && stream.isProven() && !hasStalledDisk(stream))
        >= followers.getMajority();
  }

  private static boolean hasStalledDisk(FollowerStream stream) {
    return stream.isWaitingForDisk() && !stream.isProgressing();
  }

  private long chooseTimeoutMillis(boolean isPastTakeover, long normalMillis) {
    if (isBackedOff) {
      return normalMillis;
    }
    long takeoverMillis = node.settings.electionTimeoutMillis();
    return isPastTakeover
        ? probation.chooseTimeoutMillis(takeoverMillis, normalMillis)
        : Math.min(takeoverMillis + slowDiskAllowanceMillis, normalMillis);
  }

  /** Returns true if the stall has reached its timeout, and otherwise records when it will. */
  private boolean checkTimeout(long stallMillis, long timeoutMillis) {
    resignationMillis = Math.min(resignationMillis, node.nowMillis + timeoutMillis - stallMillis);
    return stallMillis >= timeoutMillis;
  }

  /**
   * Returns the time, held back during a stall so that the followers' deadline is one heartbeat
   * after the resignation. They then campaign on time even if this node dies silently before it.
   */
  long getHeartbeatTimestampMillis() {
    ReplicaSettings settings = node.settings;
    long leadMillis = settings.electionTimeoutMillis() - settings.getHeartbeatIntervalMillis();
    return Math.min(node.nowMillis, resignationMillis - leadMillis);
  }

  private void updateTimers(long nowMillis, boolean ready, Backpressure backpressure) {
    ReplicatedLog log = node.log;
    long writtenLsn = log.getWrittenLsn();
    int stalledCount = countStalledDisks(nowMillis);
    boolean majorityStalled = blocksEveryMajority(stalledCount) || (!ready && isAwaitingSnapshot());
    receivedLsn =
        followers.getMajorityValue(
            writtenLsn, stream -> stream.isWaitingForDisk() ? writtenLsn : stream.getMatchedLsn());
    shippingTimer.update(nowMillis, receivedLsn < writtenLsn && !majorityStalled, receivedLsn);

    // One stalled disk stops commits only if this node reaches a bare majority. The other voters
    // are then probably healthy, unless their connections have closed.
    long commitLsn = log.getCommitLsn();
    long syncedLsn = followers.getMajorityValue(log.getDurableLsn(), FollowerStream::getDurableLsn);
    boolean mayHaveHealthyMajority =
        !majorityStalled
            && !blocksEveryMajority(stalledCount + followers.countVoters(this::isPresumedDown));
    syncTimer.update(
        nowMillis, commitLsn < writtenLsn && mayHaveHealthyMajority, commitLsn + syncedLsn);

    // A stalled disk shows here too, since only durable events are applied.
    long peersAppliedLsn = followers.getAppliedLsn(commitLsn);
    peersApplyTimer.update(nowMillis, peersAppliedLsn < commitLsn, peersAppliedLsn);
    boolean trailsPeers =
        peersAppliedLsn > node.applyFeed.getAppliedLsn()
            && !majorityStalled
            && !isMajorityLagging()
            && peersApplyTimer.getStallMillis(nowMillis) < node.settings.stallTimeoutMillis() / 2;
    // Once its peers could serve, neither slow progress nor a large commit excuses a takeover.
    peersAreReady = !ready && peersAppliedLsn >= openingLsn;
    applyTimer.update(nowMillis, trailsPeers, peersAreReady ? -1 : node.applyFeed.getConsumedLsn());

    // This timer also spans a series of different stalls, each shorter than its own timeout.
    // An applier that is merely slow does not start it: that is what backpressure is for. But once
    // a stall has started it, only progress that lets a write commit restarts it.
    boolean stallContinues =
        nowMillis < backlogGraceEndMillis
            && trailsPeers
            && node.applyFeed.getAllowanceMillis() == 0;
    if (backpressure == Backpressure.ALL_WORK
        && (stallContinues
            || getApplyStallMillis(nowMillis) >= node.settings.electionTimeoutMillis() / 2)) {
      backlogGraceEndMillis = nowMillis + node.settings.getHeartbeatIntervalMillis() * 4;
    }
    boolean delaysWrites = commitLsn < writtenLsn || nowMillis < backlogGraceEndMillis;
    commitTimer.update(nowMillis, delaysWrites && !majorityStalled, commitLsn + syncedLsn);
  }

  /**
   * After several failed terms, a successor is unlikely to reach a voter that this one never has.
   */
  private boolean isPresumedDown(FollowerStream stream) {
    return stream.isDisconnected()
        || (isBackedOff && !stream.wasHeardWithin(node.nowMillis - startMillis));
  }

  private int countStalledDisks(long nowMillis) {
    boolean ownDiskStalled =
        node.log.getSyncWaitMillis(nowMillis) >= node.settings.electionTimeoutMillis();
    return (ownDiskStalled ? 1 : 0) + followers.countVoters(Watchdog::hasStalledDisk);
  }

  /** Returns true if apply lag would delay writes under a successor too. */
  private boolean isMajorityLagging() {
    long maxBacklog = node.settings.maxApplyLagEvents();
    return blocksEveryMajority(
        1 + followers.countVoters(stream -> stream.getApplyBacklog() > maxBacklog));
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
    return Math.max(getUnexcusedStallMillis(nowMillis), getDiskStallMillis(nowMillis));
  }

  private long getUnexcusedStallMillis(long nowMillis) {
    return applyTimer.getStallMillis(nowMillis)
        - (peersAreReady ? 0 : node.applyFeed.getAllowanceMillis());
  }

  /** Returns for how long the applier has stalled with a disk. No commit's size excuses that. */
  private long getDiskStallMillis(long nowMillis) {
    return Math.min(
        applyTimer.getStallMillis(nowMillis),
        Math.max(node.log.getSyncWaitMillis(nowMillis), node.rowDiskWaitMillis));
  }

  /** A huge event shows no progress until all of it has arrived. */
  private long getTransferAllowanceMillis() {
    EventCache cache = node.log.getCache();
    long nextLsn = Math.min(receivedLsn, node.log.getCommitLsn()) + 1;
    return (cache.getBytesFrom(nextLsn) - cache.getBytesFrom(nextLsn + 1))
        / MIN_TRANSFER_BYTES_PER_MILLI;
  }
}
