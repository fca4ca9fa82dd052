package dev.quorate.cli.admin;

import dev.quorate.cli.local.StatusClient;
import dev.quorate.replication.Member;
import dev.quorate.replication.MembershipChange;
import dev.quorate.server.NodeStatus;
import dev.quorate.server.PlacementRules;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Changes the cluster's membership, one node at a time. */
@Command(
    name = "member",
    description = "Lists, adds, promotes, removes or replaces members, and marks spares.")
public final class MemberCommand {
  private static final String REFUSED = "55000";
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  static final class CatchUpOptions {
    @Option(
        names = "--timeout",
        paramLabel = "SECONDS",
        description = "How long to wait for the learner to catch up. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 86_400;

    long computeDeadlineNanos() {
      return System.nanoTime() + Duration.ofSeconds(timeoutSeconds).toNanos();
    }
  }

  static final class ForceOption {
    @Option(
        names = "--force",
        description = "Proceed even if one zone's or region's loss would then leave no majority.")
    boolean isSet;

    /** Omits a false argument, which a node of an earlier release does not accept. */
    void callFunction(AdminConnection connection, String name, int nodeId) throws SQLException {
      if (isSet) {
        connection.callFunction(name, nodeId, true);
      } else {
        connection.callFunction(name, nodeId);
      }
    }
  }

  @Command(name = "list", description = "Lists the members.")
  void listMembers(@Mixin ClusterOptions cluster) throws SQLException, IOException {
    try (AdminConnection connection = cluster.connect()) {
      NodeStatus status = connection.fetchStatus();
      for (NodeStatus.Member member : status.members()) {

        System.out.printf(
            "%-4d %-11s %s%n",
            member.nodeId(),
            Objects.equals(status.coordinatorId(), member.nodeId())
                ? "coordinator"
                : member.describeRole(),
            member.peerAddress());
      }
    }
  }

  @Command(name = "add", description = "Adds a learner, which serves sessions but does not vote.")
  void addLearner(
      @Parameters(paramLabel = "N", description = "The new node's ID.") int nodeId,
      @Parameters(paramLabel = "HOST:PORT", description = "Its peer address.") String address,
      @Mixin ClusterOptions cluster)
      throws SQLException, IOException {
    try (AdminConnection connection = cluster.connect()) {
      connection.callFunction("quorate_add_learner", nodeId, address);
      System.out.println("Node " + nodeId + " is a learner.");
    }
  }

  @Command(name = "spare", description = "Lets a learner replace a voter that stays dead.")
  void setSpare(
      @Parameters(paramLabel = "N", description = "The learner's ID.") int nodeId,
      @Option(names = "--clear", description = "Make it an ordinary learner again.") boolean clears,
      @Mixin ClusterOptions cluster)
      throws SQLException, IOException {
    try (AdminConnection connection = cluster.connect()) {
      connection.callFunction("quorate_set_spare", nodeId, !clears);
      System.out.println("Node " + nodeId + (clears ? " is a learner." : " is a spare."));
    }
  }

  @Command(name = "promote", description = "Makes a learner a voter, once it has caught up.")
  void promoteLearner(
      @Parameters(paramLabel = "N", description = "The learner's ID.") int nodeId,
      @Mixin CatchUpOptions catchUp,
      @Mixin ForceOption force,
      @Mixin ClusterOptions cluster)
      throws SQLException, IOException, InterruptedException {
    promoteInsteadOf(Member.NO_NODE, nodeId, catchUp, force, cluster);
  }

  /**
   * Fails if {@code oldNodeId}, unless it is {@link Member#NO_NODE}, is removed during the wait.
   */
  private static void promoteInsteadOf(
      int oldNodeId, int nodeId, CatchUpOptions catchUp, ForceOption force, ClusterOptions cluster)
      throws SQLException, IOException, InterruptedException {
    long deadlineNanos = catchUp.computeDeadlineNanos();
    ProgressPrinter progress = new ProgressPrinter();
    try (AdminConnection connection = cluster.connect(StatusClient::isCoordinator)) {
      for (NodeStatus status = connection.fetchStatus();
          !findMember(status, nodeId).voter();
          status = connection.fetchStatus()) {
        if (oldNodeId != Member.NO_NODE
            && status.members().stream().noneMatch(member -> member.nodeId() == oldNodeId)) {
          throw new SQLException(
              "node %d has been removed meanwhile, perhaps for a spare, so node %d stays a learner"
                  .formatted(oldNodeId, nodeId),
              REFUSED);
        }
        try {
          force.callFunction(connection, "quorate_promote_learner", nodeId);
        } catch (SQLException e) {
          if (!isTransientRefusal(e) || System.nanoTime() - deadlineNanos > 0) {
            throw e;
          }
          progress.printProgress(
              String.valueOf(e.getMessage()).replaceFirst("^ERROR:", "waiting:")
                  + describeLag(findMember(connection.fetchStatus(), nodeId)));
          Thread.sleep(RETRY_INTERVAL);
        }
      }
      System.out.println("Node " + nodeId + " is a voter.");
    }
  }

  @Command(name = "remove", description = "Removes a member. A coordinator hands over first.")
  void removeMember(
      @Parameters(paramLabel = "N", description = "The member's ID.") int nodeId,
      @Mixin ForceOption force,
      @Mixin ClusterOptions cluster)
      throws SQLException, IOException {
    try (AdminConnection connection = cluster.connect(status -> status.nodeId() != nodeId)) {
      NodeStatus status = connection.fetchStatus();
      if (Objects.equals(status.coordinatorId(), nodeId)) {
        if (!force.isSet) {
          checkPlacement(status.members(), Member.NO_NODE, nodeId);
        }
        connection.callFunction("quorate_switchover");
      }
      force.callFunction(connection, "quorate_remove_member", nodeId);
      System.out.println("Node " + nodeId + " is removed; stop it and delete its data directory.");
    }
  }

  @Command(name = "replace", description = "Adds and promotes a new node, then removes an old one.")
  void replaceMember(
      @Parameters(paramLabel = "OLD", description = "The ID of the member to remove.")
          int oldNodeId,
      @Parameters(paramLabel = "NEW", description = "The new node's ID.") int newNodeId,
      @Parameters(paramLabel = "HOST:PORT", description = "Its peer address.") String address,
      @Mixin CatchUpOptions catchUp,
      @Mixin ForceOption force,
      @Mixin ClusterOptions cluster)
      throws SQLException, IOException, InterruptedException {
    if (oldNodeId == newNodeId) {
      throw new IllegalArgumentException(
          "OLD and NEW must be different node IDs, but both are " + newNodeId);
    }
    NodeStatus status;
    try (AdminConnection connection = cluster.connect()) {
      status = connection.fetchStatus();
    }
    // A repeated command continues where an interrupted one stopped.
    boolean isAdded =
        status.members().stream()
            .anyMatch(
                member -> member.nodeId() == newNodeId && member.peerAddress().equals(address));
    if (isAdded && status.members().stream().noneMatch(member -> member.nodeId() == oldNodeId)) {
      System.out.printf(
          "Node %d is not a member, and node %d is already a %s.%n",
          oldNodeId, newNodeId, findMember(status, newNodeId).describeRole());
      return;
    }
    boolean voter = findMember(status, oldNodeId).voter();
    if (!isAdded) {
      addLearner(newNodeId, address, cluster);
    }
    if (voter && !force.isSet && PlacementRules.hasLocations(status.members())) {
      // Only the result counts: the extra voter of the step between can unbalance the zones.
      checkPlacement(waitForPlacement(newNodeId, catchUp, cluster), newNodeId, oldNodeId);
      force.isSet = true;
    }
    if (voter) {
      promoteInsteadOf(oldNodeId, newNodeId, catchUp, force, cluster);
    }
    removeMember(oldNodeId, force, cluster);
  }

  private static List<NodeStatus.Member> waitForPlacement(
      int learnerId, CatchUpOptions catchUp, ClusterOptions cluster)
      throws SQLException, IOException, InterruptedException {
    long deadlineNanos = catchUp.computeDeadlineNanos();
    ProgressPrinter progress = new ProgressPrinter();
    try (AdminConnection connection = cluster.connect(StatusClient::isCoordinator)) {
      while (true) {
        List<NodeStatus.Member> members = connection.fetchStatus().members();
        if (!PlacementRules.awaitsPlacement(members, learnerId)) {
          return members;
        }
        String reason = "node " + learnerId + " has not yet reported its zone";
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(reason);
        }
        progress.printProgress("waiting: " + reason);
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  private static void checkPlacement(List<NodeStatus.Member> members, int promotedId, int removedId)
      throws SQLException {
    String violation = PlacementRules.findViolation(members, promotedId, removedId);
    if (violation != null) {
      throw new SQLException(violation, REFUSED);
    }
  }

  private static boolean isTransientRefusal(SQLException error) {
    return REFUSED.equals(error.getSQLState())
        && !String.valueOf(error.getMessage()).contains(MembershipChange.Promote.RESTART_HINT)
        && !String.valueOf(error.getMessage()).contains(PlacementRules.FORCE_HINT);
  }

  private static String describeLag(NodeStatus.Member learner) {
    if (!learner.connected()) {
      return "; node " + learner.nodeId() + " does not answer at " + learner.peerAddress();
    }
    Long lagEvents = learner.lagEvents();
    return lagEvents == null || lagEvents == 0
        ? ""
        : "; node " + learner.nodeId() + " lacks " + lagEvents + " events";
  }

  private static NodeStatus.Member findMember(NodeStatus status, int nodeId) {
    return status.members().stream()
        .filter(member -> member.nodeId() == nodeId)
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "node %d is not a member; the members are %s"
                    .formatted(
                        nodeId,
                        status.members().stream().map(NodeStatus.Member::nodeId).toList())));
  }
}
