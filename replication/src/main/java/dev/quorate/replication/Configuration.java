package dev.quorate.replication;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's identity and membership: the payload of a {@link EventStatus#CONFIGURATION} event.
 * A node uses the last one in its log, committed or not.
 *
 * @param clusterId minted by the first coordinator; {@link #NO_CLUSTER} in a command-line list
 * @param members sorted by node ID
 */
public record Configuration(long clusterId, List<Member> members) {
  public static final long NO_CLUSTER = 0;

  private static final int FORMAT_VERSION = 1;

  public Configuration {
    members = members.stream().sorted(Comparator.comparingInt(Member::nodeId)).toList();
    if (members.stream().map(Member::nodeId).distinct().count() != members.size()) {
      throw new IllegalArgumentException("duplicate node ID in " + members);
    }
    if (members.stream().noneMatch(Member::voter)) {
      throw new IllegalArgumentException("no voter in " + members);
    }
  }

  public @Nullable Member findMember(int nodeId) {
    for (Member member : members) {
      if (member.nodeId() == nodeId) {
        return member;
      }
    }
    return null;
  }

  public List<Integer> listNodeIds() {
    return members.stream().map(Member::nodeId).toList();
  }

  public List<Integer> listVoterIds() {
    return members.stream().filter(Member::voter).map(Member::nodeId).toList();
  }

  public List<Member> listMembers(Member.Role role) {
    return members.stream().filter(member -> member.role() == role).toList();
  }

  public boolean hasRole(int nodeId, Member.Role role) {
    Member member = findMember(nodeId);
    return member != null && member.role() == role;
  }

  public boolean isVoter(int nodeId) {
    Member member = findMember(nodeId);
    return member != null && member.voter();
  }

  /** Returns the number of voters whose node ID satisfies {@code condition}. */
  public int countVoters(IntPredicate condition) {
    int count = 0;
    for (Member member : members) {
      if (member.voter() && condition.test(member.nodeId())) {
        count++;
      }
    }
    return count;
  }

  public int getVoterCount() {
    return countVoters(_ -> true);
  }

  public int getMajority() {
    return getVoterCount() / 2 + 1;
  }

  public boolean hasMajority(IntPredicate condition) {
    return countVoters(condition) >= getMajority();
  }

  /** Returns a copy in which {@code member} is added, or replaces the one with its node ID. */
  public Configuration withMember(Member member) {
    List<Member> changed = new ArrayList<>(members);
    changed.removeIf(existing -> existing.nodeId() == member.nodeId());
    changed.add(member);
    return new Configuration(clusterId, changed);
  }

  public Configuration withoutMember(int nodeId) {
    return new Configuration(
        clusterId, members.stream().filter(member -> member.nodeId() != nodeId).toList());
  }

  public Configuration withoutPlacements() {
    return new Configuration(
        clusterId, members.stream().map(member -> member.withPlacement(Placement.NONE)).toList());
  }

  /** Returns whether it has a role or a placement that earlier releases cannot decode. */
  public boolean needsClusterVersion4() {
    return members.stream()
        .anyMatch(member ->
            !member.equals(new Member(member.nodeId(), member.address(), member.voter())));
  }

  public byte[] encode() {
    return Wire.encodeRecord(FORMAT_VERSION, out -> out.putConfiguration(this));
  }

  public static Configuration decode(ByteBuffer source) {
    return Wire.decodeRecord("configuration", FORMAT_VERSION, source, WireReader::getConfiguration);
  }
}
