package dev.quorate.cluster.faults;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import dev.quorate.replication.LogPosition;
import dev.quorate.server.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The steps of {@link FaultInjector} that change the members or the identity of the cluster. */
final class MembershipFaults {
  private final LocalCluster cluster;
  private final SqlAddresses addresses;
  private final FaultShim shim;
  private final History history;
  private String clusterId;
  private int highestNodeId;

  MembershipFaults(LocalCluster cluster, FaultShim shim, History history) {
    this.cluster = cluster;
    this.shim = shim;
    this.history = history;
    addresses = SqlAddresses.of(cluster);
    highestNodeId = cluster.getNodeIds().getLast();
    clusterId = String.valueOf(cluster.getStatus(1).orElseThrow().clusterId());
  }

  /** Returns the ID of a new learner that has caught up. */
  int addLearner() throws IOException, InterruptedException {
    int nodeId = ++highestNodeId;
    shim.addNode(nodeId);
    cluster.start(nodeId);
    addresses.runCommand("member", "add", String.valueOf(nodeId), getAddress(nodeId));
    cluster.waitUntilCaughtUp();
    return nodeId;
  }

  int addSpare() throws IOException, InterruptedException {
    int nodeId = addLearner();
    addresses.runCommand("member", "spare", String.valueOf(nodeId));
    return nodeId;
  }

  void waitForReplacement(int voterId, int spareId) {
    Timing.waitUntil(
        "spare " + spareId + " replaces voter " + voterId,
        () ->
            cluster
                .getStatus(spareId)
                .map(NodeStatus::members)
                .filter(members ->
                    members.stream()
                        .allMatch(member -> member.voter() && member.nodeId() != voterId))
                .isPresent());
  }

  void reverseReplacement(int voterId, int spareId) throws IOException, InterruptedException {
    eraseNode(voterId);
    cluster.start(voterId);
    // The clients' addresses, and so the command's, do not include the spare.
    if (cluster.waitForCoordinator() == spareId) {
      int successorId = voterId % cluster.getNodeIds().size() + 1;
      addresses.runCommand("switchover", "--to=" + successorId);
    }
    addresses.runCommand(
        "member", "replace", String.valueOf(spareId), String.valueOf(voterId), getAddress(voterId));
    eraseNode(spareId);
  }

  /** All nodes must be down. The best log has every commit, so the promises still hold. */
  void recoverFromBestDisk() throws IOException, InterruptedException {
    TreeMap<LogPosition, Integer> nodeIdsByLogEnd = new TreeMap<>();
    for (int nodeId : cluster.getNodeIds()) {
      MatchResult end = runRecover(nodeId, "ends in term (\\d+) at LSN (\\d+)", "--new-cluster");
      nodeIdsByLogEnd.put(
          new LogPosition(Long.parseLong(end.group(1)), Long.parseLong(end.group(2))), nodeId);
      deleteMemoryMark(nodeId);
    }
    int survivorId = nodeIdsByLogEnd.lastEntry().getValue();
    LogPosition logEnd = nodeIdsByLogEnd.lastKey();
    history.disasterRecoveries.add(new History.DisasterRecovery(logEnd.term(), System.nanoTime()));
    clusterId =
        runRecover(
                survivorId,
                "New cluster ID: (\\w+)",
                "--new-cluster",
                "--confirm-lsn=" + logEnd.lsn())
            .group(1);
    cluster.start(survivorId);
    cluster.waitUntilCaughtUp();
    List<Integer> otherIds =
        cluster.getNodeIds().stream().filter(nodeId -> nodeId != survivorId).toList();
    for (int nodeId : otherIds) {
      cluster.wipe(nodeId);
      cluster.start(nodeId);
      addresses.runCommand("member", "add", String.valueOf(nodeId), getAddress(nodeId));
    }
    for (int nodeId : otherIds) {
      addresses.runCommand("member", "promote", "--force", String.valueOf(nodeId));
    }
  }

  private MatchResult runRecover(int nodeId, String expectedPattern, String... options)
      throws IOException, InterruptedException {
    List<String> arguments =
        new ArrayList<>(List.of("recover", "--data-dir=" + cluster.getDataDirectory(nodeId)));
    arguments.addAll(List.of(options));
    CommandResult result = CommandResult.runQuorate(arguments.toArray(String[]::new));
    return Pattern.compile(expectedPattern)
        .matcher(result.output())
        .results()
        .findFirst()
        .orElseThrow(() -> new IOException("quorate " + arguments + " failed: " + result));
  }

  private void eraseNode(int nodeId) throws IOException {
    cluster.wipe(nodeId);
    deleteMemoryMark(nodeId);
  }

  /** Deletes the file with which a node proves its disk current, as a reboot would. */
  void deleteMemoryMark(int nodeId) throws IOException {
    Files.deleteIfExists(Path.of("/dev/shm/quorate-" + clusterId + "-" + nodeId));
  }

  private String getAddress(int nodeId) {
    return "127.0.0.1:" + cluster.getPeerPort(nodeId);
  }
}
