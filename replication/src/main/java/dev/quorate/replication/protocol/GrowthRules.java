package dev.quorate.replication.protocol;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.Member;
import dev.quorate.replication.MembershipChange;
import dev.quorate.replication.ObsoleteCommandLineException;
import dev.quorate.replication.RequestRefusedException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /**
   * Returns the configuration that must precede {@code changed}, if three voters would promote a
   * learner, or make it a spare, that their elections do not await. {@link #checkChange} then
   * requires that all three have synced it.
   */
  static @Nullable Configuration findRequiredIntent(Configuration current, Configuration changed) {
    if (current.getVoterCount() != MIN_COPY_COUNT) {
      return null;
    }
    for (Member learner : current.listMembers(Member.Role.LEARNER_WITHOUT_INTENT)) {
      if (changed.isVoter(learner.nodeId())
          || changed.hasRole(learner.nodeId(), Member.Role.SPARE)) {
        return current.withMember(learner.withRole(Member.Role.LEARNER));
      }
    }
    return null;
  }

  /**
   * Returns true if these rules have kept {@code nodeId} from becoming a voter without a sign in
   * the best log of the three voters of {@code configuration}, or in {@code commandLine}.
   *
   * <p>Two of the three may have removed the third and promoted the learner. It is then in their
   * --cluster, which {@link #checkCommandLine} has kept from being the three voters and itself.
   */
  static boolean excludesPromotion(
      Configuration configuration, Configuration commandLine, int nodeId) {
    return configuration.getVoterCount() == MIN_COPY_COUNT
        && configuration.hasRole(nodeId, Member.Role.LEARNER_WITHOUT_INTENT)
        && (commandLine.findMember(nodeId) == null
            || (commandLine.members().size() == MIN_COPY_COUNT + 1
                && commandLine.listNodeIds().containsAll(configuration.listVoterIds())));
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
    checkCommandLine(node, node.nodeId, node.getCommandLineIds(), learnerId);
    for (FollowerStream stream : followers.getVoterStreams()) {
      List<Integer> commandLineIds = stream.findCommandLineIds();
      if (commandLineIds == null) {
        throw new RequestRefusedException(
            "voter %d has not reported its --cluster; it must be running, at cluster version 4 or later"
                .formatted(stream.followerId));
      }
      checkCommandLine(node, stream.followerId, commandLineIds, learnerId);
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

  private static void checkCommandLine(
      ReplicaContext node, int voterId, List<Integer> commandLineIds, int learnerId)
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
    // The crash vector names every former voter.
    if (commandLineIds.size() == MIN_COPY_COUNT + 1
        && commandLineIds.stream().allMatch(id -> node.getIncarnation(id) != 0)) {
      throw new RequestRefusedException(
          ("with one or two voters, a --cluster of four nodes that have all run could be that of"
                  + " three former voters and learner %d, and that of voter %d lists %s; %s and no"
                  + " former one, and with three nodes or at least five")
              .formatted(
                  learnerId, voterId, commandLineIds, MembershipChange.Promote.RESTART_HINT));
    }
  }
}
