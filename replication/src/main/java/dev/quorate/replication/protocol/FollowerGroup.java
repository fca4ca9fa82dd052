package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Member;
import dev.quorate.replication.ReplicaStatus.FollowerStatus;
import dev.quorate.replication.ReplicaStatus.Source;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The coordinator's streams to the other members, and the quorum arithmetic over them. */
final class FollowerGroup {
  private final ReplicaContext node;
  private final long inheritedConfigurationLsn;

  /** The node that an uncommitted configuration of an earlier term promotes, if any. */
  private final int inheritedPromotedId;

  private List<FollowerStream> streams = new ArrayList<>();
  private List<FollowerStream> voterStreams = new ArrayList<>();
  private long[] values = new long[0];

  FollowerGroup(ReplicaContext node, boolean unanimous) {
    this.node = node;
    rebuild(unanimous);
    inheritedConfigurationLsn = node.log.getIndex().getConfigurationLsn();
    inheritedPromotedId = findPromotedId();
  }

  private int findPromotedId() {
    Configuration previous =
        inheritedConfigurationLsn > node.log.getCommitLsn()
            ? node.log.getIndex().findConfiguration(inheritedConfigurationLsn - 1)
            : null;
    return node.getConfiguration().listVoterIds().stream()
        .filter(voterId -> previous != null && !previous.isVoter(voterId))
        .findFirst()
        .orElse(Member.NO_NODE);
  }

  /**
   * Returns true if {@code stream} must get only committed events, because its follower lacks an
   * earlier term's promotion. The events before that cannot commit first, so it gets them once the
   * rest of a majority has synced them. One lost disk then does not leave it with the best log.
   */
  boolean awaitsOtherCopies(FollowerStream stream) {
    long precedingLsn = inheritedConfigurationLsn - 1;
    if (stream.followerId != inheritedPromotedId
        || node.log.getCommitLsn() >= precedingLsn
        || stream.getMatchedLsn() > precedingLsn) {
      return false;
    }
    int copyCount =
        countVoters(other ->
            other.followerId != inheritedPromotedId && other.getDurableLsn() >= precedingLsn);
    return copyCount + (node.log.getDurableLsn() >= precedingLsn ? 1 : 0) < getMajority() - 1;
  }

  /** Follows a change of the configuration or of the crash vector. */
  void refresh() {
    rebuild(false);
  }

  private void rebuild(boolean unanimous) {
    Configuration configuration = node.getConfiguration();
    List<FollowerStream> rebuilt = new ArrayList<>();
    for (Member member : configuration.members()) {
      int id = member.nodeId();
      if (id == node.nodeId) {
        continue;
      }
      FollowerStream previous = find(id);
      // What an earlier incarnation acknowledged may be gone.
      FollowerStream stream =
          previous != null && previous.incarnation == node.getIncarnation(id)
              ? previous
              : new FollowerStream(node, id, unanimous && member.voter());
      if (member.voter() && previous != null && !voterStreams.contains(previous)) {
        stream.onPromotionAppended(node.log.getIndex().getConfigurationLsn());
      } else if (previous != null) {
        stream.onPromotionAppended(previous.getPromotionLsn());
      }
      stream.setVoter(member.voter());
      rebuilt.add(stream);
    }
    streams = rebuilt;
    voterStreams =
        rebuilt.stream().filter(stream -> configuration.isVoter(stream.followerId)).toList();
    values = new long[voterStreams.size() + 1];
  }

  List<FollowerStream> getStreams() {
    return streams;
  }

  List<FollowerStream> getVoterStreams() {
    return voterStreams;
  }

  @Nullable FollowerStream find(int followerId) {
    for (FollowerStream stream : streams) {
      if (stream.followerId == followerId) {
        return stream;
      }
    }
    return null;
  }

  /** Returns the highest value that a majority has reached, the coordinator included. */
  long getMajorityValue(long ownValue, ToLongFunction<FollowerStream> followerValue) {
    for (int i = 0; i < voterStreams.size(); i++) {
      values[i] = followerValue.applyAsLong(voterStreams.get(i));
    }
    values[values.length - 1] = ownValue;
    Arrays.sort(values);
    return values[values.length - getMajority()];
  }

  /**
   * Returns the highest LSN that a majority has synced. The events before a pending promotion need
   * only a majority of the earlier voters, as if the promotion had been appended after their
   * commit.
   */
  long getMajorityDurableLsn(long ownDurableLsn) {
    long majorityLsn = getMajorityValue(ownDurableLsn, FollowerGroup::getProvenDurableLsn);
    for (FollowerStream promoted : voterStreams) {
      if (promoted.isPromotionPending()) {
        long[] earlierLsns =
            LongStream.concat(
                    LongStream.of(ownDurableLsn),
                    voterStreams.stream()
                        .filter(stream -> stream.followerId != promoted.followerId)
                        .mapToLong(FollowerGroup::getProvenDurableLsn))
                .sorted()
                .toArray();
        long earlierMajorityLsn = earlierLsns[(earlierLsns.length - 1) / 2];
        return Math.max(majorityLsn, Math.min(earlierMajorityLsn, promoted.getPromotionLsn() - 1));
      }
    }
    return majorityLsn;
  }

  private static long getProvenDurableLsn(FollowerStream stream) {
    return stream.isProven() ? stream.getDurableLsn() : 0;
  }

  /**
   * Returns the LSN that at least one responsive follower has applied, and that the appliers of a
   * majority could have reached. By the applied LSNs alone, one hung applier would stop the writes
   * of a coordinator that feeds a bare majority.
   */
  long getAppliedLsn(long ownAppliedLsn) {
    long commitLsn = node.log.getCommitLsn();
    long bestLsn = voterStreams.isEmpty() ? commitLsn : 0;
    for (FollowerStream stream : voterStreams) {
      bestLsn = stream.isResponsive() ? Math.max(bestLsn, stream.getAppliedLsn()) : bestLsn;
    }
    return Math.min(
        bestLsn, getMajorityValue(ownAppliedLsn, stream -> commitLsn - stream.getApplyBacklog()));
  }

  /**
   * Returns the lowest of {@code maxLsn} and the applied LSNs of the current voters that progress.
   */
  long getMinAppliedLsn(long maxLsn) {
    return voterStreams.stream()
        .filter(stream -> !stream.hasStalledApplier())
        .map(FollowerStream::getStatus)
        .filter(follower -> follower.responsive() && follower.source() == Source.MEMORY)
        .mapToLong(FollowerStatus::appliedLsn)
        .reduce(maxLsn, Math::min);
  }

  int getMajority() {
    return values.length / 2 + 1;
  }

  int countVoters(Predicate<FollowerStream> condition) {
    // The watchdog calls this several times for each message, so it allocates no stream.
    int count = 0;
    for (FollowerStream stream : voterStreams) {
      count += condition.test(stream) ? 1 : 0;
    }
    return count;
  }

  /** Returns the lowest LSN that a responsive follower may yet be sent. */
  long getNeededLsn() {
    long lsn = Long.MAX_VALUE;
    for (FollowerStream stream : streams) {
      lsn = Math.min(lsn, stream.getNeededLsn());
    }
    return lsn;
  }

  /** Returns where every node holds the log from, for any member, the coordinator included. */
  long getHeldLsn() {
    // A successor may cut whatever is not committed.
    long lsn = Math.min(node.log.getCommitLsn(), node.log.getDurableLsn()) + 1;
    for (FollowerStream stream : streams) {
      lsn = Math.min(lsn, stream.getHeldLsn());
    }
    return lsn;
  }
}
