package dev.quorate.replication.protocol;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether a transaction yields to the followers whose disks it would fill. A follower that
 * is short of space is a faulty node, so it stops no transaction that a majority can still commit.
 */
final class DiskLimitRequests {
  private final ReplicaContext node;
  private final FollowerGroup followers;
  private final Map<Long, Set<Integer>> requesterIdsByTransaction = new HashMap<>();

  /** Followers repeat their requests, so all are forgotten from time to time. */
  private long expiryMillis;

  DiskLimitRequests(ReplicaContext node, FollowerGroup followers) {
    this.node = node;
    this.followers = followers;
  }

  /** Records a request, and returns true if the voters with space are no majority. */
  boolean add(long transactionId, int followerId) {
    if (node.nowMillis >= expiryMillis) {
      expiryMillis = node.nowMillis + node.settings.electionTimeoutMillis();
      requesterIdsByTransaction.clear();
    }
    Set<Integer> requesterIds =
        requesterIdsByTransaction.computeIfAbsent(transactionId, _ -> new HashSet<>());
    requesterIds.add(followerId);
    int healthyFollowerCount =
        followers.countVoters(stream ->
            stream.isResponsive()
                && stream.isProven()
                && !requesterIds.contains(stream.followerId));
    return 1 + healthyFollowerCount < followers.getMajority();
  }
}
