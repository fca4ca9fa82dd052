package dev.quorate.replication.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Finds the reasons for a live coordinator to resign. Heartbeats bypass the disk and the bulk
 * connections, so followers cannot tell when those have stopped working.
 */
final class Watchdog {
  private final NodeContext node;
  private final FollowerGroup followers;
  private final long startMillis;
  private final StallTimer commitTimer = new StallTimer();
  private final StallTimer applyTimer = new StallTimer();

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
    ReplicatedLog log = node.log;
    boolean awaitsCommit =
        log.getCommitLsn() < log.getWrittenLsn()
            && followers.countVoters(FollowerStream::isReceivingSnapshot) == 0;
    long majorityDurableLsn =
        followers.getMajorityValue(log.getDurableLsn(), FollowerStream::getDurableLsn);
    commitTimer.update(nowMillis, awaitsCommit, log.getCommitLsn() + majorityDurableLsn);
    if (commitTimer.getStallMillis(nowMillis) >= node.settings.stallTimeoutMillis()) {
      return "nothing committed for " + commitTimer.getStallMillis(nowMillis) + " ms";
    }
    // A stalled disk shows here too, since only durable events are applied.
    long appliedLsn = node.applyFeed.getAppliedLsn();
    boolean trailsMajority =
        followers.getMajorityValue(appliedLsn, FollowerStream::getAppliedLsn) > appliedLsn;
    applyTimer.update(nowMillis, trailsMajority, node.applyFeed.getConsumedLsn());
    long timeoutMillis =
        ready ? node.settings.stallTimeoutMillis() : node.settings.electionTimeoutMillis();
    if (applyTimer.getStallMillis(nowMillis) >= timeoutMillis) {
      return "its disk or row store stalled for " + applyTimer.getStallMillis(nowMillis) + " ms";
    }
    return null;
  }
}
