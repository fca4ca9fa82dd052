package dev.quorate.cli;

import dev.quorate.cli.local.StatusClient;
import dev.quorate.replication.Placement;
import dev.quorate.server.NodeStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Formats the nodes' statuses for {@code quorate status}. */
final class StatusTable {
  private static final String ROW = "%-5s %-22s %-12s %5s %12s %12s %10s %10s  %s";

  /** The only release whose status has no version. */
  private static final String FIRST_VERSION = "0.1.0";

  private StatusTable() {}

  /** Returns the coordinator of the highest term; a deposed one may not know it yet. */
  static Optional<NodeStatus> findCoordinator(List<NodeStatus> statuses) {
    return statuses.stream()
        .filter(StatusClient::isCoordinator)
        .max(Comparator.comparingLong(NodeStatus::term));
  }

  static String format(List<NodeStatus> statuses) {
    Optional<NodeStatus> coordinator = findCoordinator(statuses);
    NodeStatus reference =
        coordinator.orElseGet(() ->
            statuses.stream().max(Comparator.comparingLong(NodeStatus::commitLsn)).orElseThrow());
    Map<Integer, NodeStatus.Member> members = new TreeMap<>();
    reference.members().forEach(member -> members.put(member.nodeId(), member));
    Map<Integer, NodeStatus> answers = new TreeMap<>();
    statuses.forEach(status -> answers.put(status.nodeId(), status));
    TreeSet<Integer> nodeIds = new TreeSet<>(members.keySet());
    nodeIds.addAll(answers.keySet());

    List<String> lines = new ArrayList<>();
    lines.add(
        ROW.formatted(
            "NODE",
            "PEER ADDRESS",
            "ROLE",
            "TERM",
            "COMMIT LSN",
            "APPLIED LSN",
            "LOG LAG",
            "IN FLIGHT",
            "VERSION"));
    for (int nodeId : nodeIds) {
      lines.add(formatRow(nodeId, members.get(nodeId), answers.get(nodeId)));
    }
    if (members.values().stream()
        .anyMatch(
            member -> member.placement() != null && !member.placement().equals(Placement.NONE))) {
      appendPlacements(lines, nodeIds, members);
    }
    lines.add("");
    long voterCount = members.values().stream().filter(NodeStatus.Member::voter).count();
    lines.add(
        coordinator.isEmpty()
            ? "No coordinator answers."
            : "Replica margin: %d of %d voters are current, and a commit needs %d."
                .formatted(reference.replicaMargin(), voterCount, voterCount / 2 + 1));
    Integer clusterVersion = reference.clusterVersion();
    if (clusterVersion != null) {
      lines.add(describeClusterVersion(clusterVersion, reference.members()));
    }
    Objects.requireNonNullElse(reference.upgradeNotices(), List.<String>of())
        .forEach(notice -> lines.add("Upgrade: " + notice));
    if (reference.lastTakeover() != null) {
      lines.add("Last takeover: " + reference.lastTakeover());
    }
    for (NodeStatus status : statuses) {
      if (coordinator.isPresent() && !members.containsKey(status.nodeId())) {
        // Nothing tells a node of its removal, so its own reason is a silent coordinator.
        lines.add("Node " + status.nodeId() + " is not a member: it was removed, or never added.");
      } else if (status.waitingReason() != null) {
        lines.add("Node " + status.nodeId() + " is not ready: " + status.waitingReason());
      }
    }
    return String.join("\n", lines);
  }

  /** Adds columns to the header and to the row of each of {@code nodeIds}. */
  private static void appendPlacements(
      List<String> lines, Iterable<Integer> nodeIds, Map<Integer, NodeStatus.Member> members) {
    String format =
        "%-" + lines.stream().mapToInt(String::length).max().orElseThrow() + "s  %-14s %-14s %8s";
    lines.set(0, format.formatted(lines.getFirst(), "REGION", "ZONE", "PRIORITY"));
    int lineIndex = 1;
    for (int nodeId : nodeIds) {
      Optional<Placement> placement =
          Optional.ofNullable(members.get(nodeId)).map(NodeStatus.Member::placement);
      lines.set(
          lineIndex,
          format.formatted(
              lines.get(lineIndex),
              formatCell(placement.map(Placement::region)),
              formatCell(placement.map(Placement::zone)),
              formatCell(placement.map(Placement::coordinatorPriority))));
      lineIndex++;
    }
  }

  private static String formatCell(Optional<?> value) {
    return value.map(Object::toString).filter(text -> !text.isEmpty()).orElse("-");
  }

  private static String describeClusterVersion(int version, List<NodeStatus.Member> members) {
    int nextVersion =
        members.stream()
            .mapToInt(member -> Objects.requireNonNullElse(member.supportedClusterVersion(), 0))
            .reduce(version, Math::max);
    List<Integer> awaitedIds =
        members.stream()
            .filter(member -> !member.connected() || !member.supportsClusterVersion(nextVersion))
            .map(NodeStatus.Member::nodeId)
            .toList();
    return nextVersion > version
        ? "Cluster version: %d. Version %d waits for nodes %s to be upgraded and connected."
            .formatted(version, nextVersion, awaitedIds)
        : "Cluster version: " + version + ".";
  }

  private static String formatRow(
      int nodeId, NodeStatus.@Nullable Member member, @Nullable NodeStatus status) {
    String address = member == null ? "(not a member)" : member.peerAddress();
    Object lag = member == null || member.lagEvents() == null ? "-" : member.lagEvents();
    if (status == null) {
      return ROW.formatted(nodeId, address, "unreachable", "-", "-", "-", lag, "-", "-");
    }
    String role =
        member != null && !member.voter() && status.role().equals("follower")
            ? member.describeRole()
            : status.role();
    return ROW.formatted(
        nodeId,
        address,
        role,
        status.term(),
        status.commitLsn(),
        status.appliedLsn(),
        lag,
        status.inFlightTransactions(),
        Objects.requireNonNullElse(status.version(), FIRST_VERSION));
  }
}
