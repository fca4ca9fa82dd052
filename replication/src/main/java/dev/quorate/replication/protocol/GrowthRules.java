package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Member;
import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.ObsoleteCommandLineException;
import dev.quorate.replication.RequestRefusedException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Permits a promotion only once the learner is recorded where the rollback of two disks cannot
 * erase it, so that {@link Witnesses} awaits it in every election of an earlier configuration. See
 * journal/evidence-before-growth.md.
 */
public final class GrowthRules {
  /** One more than the number of disks that may be lost at a time. */
  private static final int MIN_COPY_COUNT = 3;

  private GrowthRules() {}

  /**
   * Checks that a node of a grown cluster would await other nodes if its disk were rolled back.
   *
   * @throws ObsoleteCommandLineException if {@code commandLineIds} is too short for {@code log}
   */
  public static void checkStartup(Collection<Integer> commandLineIds, RecoveredLog log) {
    Configuration configuration = log.findConfiguration();
    if (configuration != null
        && configuration.getVoterCount() >= MIN_COPY_COUNT
        && commandLineIds.size() < MIN_COPY_COUNT) {
      throw new ObsoleteCommandLineException(
          ("--cluster lists only nodes %s, but the members are %s. List them all, or an old copy of"
                  + " this data directory could form a second cluster")
              .formatted(commandLineIds.stream().sorted().toList(), configuration.listNodeIds()));
    }
  }

  /** Returns true if a promotion in {@code configuration} depends on each voter's --cluster. */
  static boolean needsCommandLines(Configuration configuration) {
    return configuration.getVoterCount() < MIN_COPY_COUNT;
  }

  static void checkChange(ReplicaContext node, FollowerGroup followers, Configuration changed)
      throws RequestRefusedException {
    Configuration current = node.getConfiguration();
    for (int voterId : changed.listVoterIds()) {
      if (!current.isVoter(voterId)) {
        checkPromotion(node, followers, voterId);
      }
    }
    boolean changesVoters = !changed.listVoterIds().equals(current.listVoterIds());
    for (Member spare : changed.listMembers(Member.Role.SPARE)) {
      // Three voters replace a dead one without its copy, so each one's is checked in advance.
      if (changed.getVoterCount() == MIN_COPY_COUNT
          && (changesVoters || !current.hasRole(spare.nodeId(), Member.Role.SPARE))) {
        checkSyncedCopies(node, followers, changed, spare.nodeId());
      }
    }
  }

  private static void checkPromotion(ReplicaContext node, FollowerGroup followers, int learnerId)
      throws RequestRefusedException {
    Configuration current = node.getConfiguration();
    if (!needsCommandLines(current)) {
      if (current.getVoterCount() > MIN_COPY_COUNT
          || !current.hasRole(learnerId, Member.Role.SPARE)) {
        checkSyncedCopies(node, followers, current, learnerId);
      }
      return;
    }
    checkCommandLine(node.nodeId, node.getCommandLineIds(), learnerId);
    for (FollowerStream stream : followers.getVoterStreams()) {
      List<Integer> commandLineIds = stream.findCommandLineIds();
      if (commandLineIds == null) {
        throw new RequestRefusedException(
            "voter %d has not reported its --cluster; it must be running, at cluster version 4 or later"
                .formatted(stream.followerId));
      }
      checkCommandLine(stream.followerId, commandLineIds, learnerId);
    }
  }

  /** Checks that three voters of {@code electorate} have synced the last configuration. */
  private static void checkSyncedCopies(
      ReplicaContext node, FollowerGroup followers, Configuration electorate, int learnerId)
      throws RequestRefusedException {
    long configurationLsn = node.log.getIndex().getConfigurationLsn();
    List<Integer> unsyncedIds = new ArrayList<>();
    if (node.log.getDurableLsn() < configurationLsn) {
      unsyncedIds.add(node.nodeId);
    }
    for (FollowerStream stream : followers.getStreams()) {
      if (electorate.isVoter(stream.followerId)
          && (!stream.isProven() || stream.getDurableLsn() < configurationLsn)) {
        unsyncedIds.add(stream.followerId);
      }
    }
    if (electorate.getVoterCount() - unsyncedIds.size() < MIN_COPY_COUNT) {
      throw new RequestRefusedException(
          ("%d voters must have synced the configuration with learner %d, and voters %s have not."
                  + " Start them, with an empty data directory if theirs is lost")
              .formatted(MIN_COPY_COUNT, learnerId, unsyncedIds));
    }
  }

  private static void checkCommandLine(int voterId, List<Integer> commandLineIds, int learnerId)
      throws RequestRefusedException {
    if (commandLineIds.size() < MIN_COPY_COUNT || !commandLineIds.contains(learnerId)) {
      throw new RequestRefusedException(
          ("with one or two voters, each needs a --cluster of at least %d nodes that includes"
                  + " learner %d, but that of voter %d lists %s; %s")
              .formatted(
                  MIN_COPY_COUNT,
                  learnerId,
                  voterId,
                  commandLineIds,
                  MembershipChange.Promote.RESTART_HINT));
    }
  }
}
