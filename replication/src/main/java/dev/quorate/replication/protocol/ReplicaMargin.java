package dev.quorate.replication.protocol;

/** Tracks which replicas are current: those that hold what was committed a moment ago. */
final class ReplicaMargin {
  private final ReplicaContext node;
  private final FollowerGroup followers;

  /** The commit LSN of one to two sample intervals ago. */
  private long referenceLsn;

  private long sampledLsn;
  private long nextSampleMillis;
  private int currentCount;
  private boolean catchUpUrgent;

  ReplicaMargin(ReplicaContext node, FollowerGroup followers, long openingLsn) {
    this.node = node;
    this.followers = followers;
    referenceLsn = openingLsn;
    sampledLsn = openingLsn;
  }

  void update() {
    if (node.nowMillis >= nextSampleMillis) {
      nextSampleMillis = node.nowMillis + node.settings.electionTimeoutMillis() / 2;
      referenceLsn = sampledLsn;
      sampledLsn = Math.max(sampledLsn, node.log.getCommitLsn());
    }
    int ownCount = node.log.getDurableLsn() >= referenceLsn ? 1 : 0;
    currentCount = ownCount + followers.countVoters(this::isCurrent);
    // Delaying work helps only a laggard that is in fact catching up.
    catchUpUrgent =
        currentCount <= followers.getMajority()
            && followers.countVoters(stream -> !isCurrent(stream) && isCatchingUp(stream)) > 0;
  }

  private static boolean isCatchingUp(FollowerStream stream) {
    return stream.isResponsive() && stream.isProgressing();
  }

  boolean isCurrent(FollowerStream stream) {
    return stream.isResponsive() && stream.isProven() && stream.getDurableLsn() >= referenceLsn;
  }

  /**
   * Returns whether at most one voter is short of disk space, behind or down, and the others are
   * more than a majority. A voter whose disk has filled may request nothing, but is behind.
   */
  boolean toleratesDiskShortage() {
    int healthyCount =
        followers.countVoters(stream -> isCurrent(stream) && !stream.isShortOfDiskSpace());
    int faultyCount = followers.getVoterStreams().size() - healthyCount;
    return faultyCount == 0 || (faultyCount == 1 && healthyCount + 1 > followers.getMajority());
  }

  int getCurrentCount() {
    return currentCount;
  }

  boolean isCatchUpUrgent() {
    return catchUpUrgent;
  }
}
