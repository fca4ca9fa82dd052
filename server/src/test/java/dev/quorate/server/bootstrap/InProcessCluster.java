package dev.quorate.server.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.replication.CatchUpSettings;
import dev.quorate.replication.Placement;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.server.CloseStack;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.NodeStatus;
import dev.quorate.server.TestPorts;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.server.replica.LocalReplica;
import dev.quorate.transaction.engine.Coordinator;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Replicas with real threads, files and sockets, but no SQL, in this process. */
public final class InProcessCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private record RunningNode(LocalReplica replica, CloseStack resources) {}

  private final Path directory;
  private final CatchUpSettings catchUp;
  private final Map<Integer, InetSocketAddress> addresses = new HashMap<>();
  private final Map<Integer, RunningNode> nodes = new TreeMap<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  public InProcessCluster(Path directory, int nodeCount) throws IOException {
    this(directory, nodeCount, CatchUpSettings.ofFixedRetention(0, 1 << 30));
  }

  public InProcessCluster(Path directory, int nodeCount, CatchUpSettings catchUp)
      throws IOException {
    this.catchUp = catchUp;
    this.directory = directory;
    for (int port : findFreePorts(nodeCount)) {
      addresses.put(addresses.size() + 1, InetSocketAddress.createUnresolved("127.0.0.1", port));
    }
    for (int nodeId : addresses.keySet()) {
      startNode(nodeId);
    }
    addresses.keySet().forEach(this::waitUntilReady);
  }

  static List<Integer> findFreePorts(int portCount) throws IOException {
    List<Integer> ports = new ArrayList<>();
    for (int index = 0; index < portCount; index++) {
      ports.add(TestPorts.findFreePort());
    }
    return ports;
  }

  public void startNode(int nodeId) throws IOException {
    NodeConfig config =
        new NodeConfig(
            nodeId,
            getDataDirectory(nodeId),
            addresses,
            InetAddress.getLoopbackAddress(),
            0,
            0,
            true,
            32 << 20,
            1,
            ReplicaSettings.DEFAULTS.withCatchUp(catchUp),
            NodeConfig.Secrets.NONE,
            Placement.NONE);
    CloseStack resources = new CloseStack();
    DataDirectory dataDirectory = resources.add(DataDirectory.open(config.dataDirectory()));
    dataDirectory.clearTemporaryDirectory();
    LocalReplica replica =
        new LocalReplica(
            config, dataDirectory, new SimpleMeterRegistry(), failures::add, resources);
    nodes.put(nodeId, new RunningNode(replica, resources));
    replica.getVersionBarrier().complete(null);
    replica.start();
  }

  public void stopNode(int nodeId) {
    nodes.remove(nodeId).resources().close();
  }

  public Path getDataDirectory(int nodeId) {
    return directory.resolve("node" + nodeId);
  }

  public LocalReplica getReplica(int nodeId) {
    return nodes.get(nodeId).replica();
  }

  public NodeStatus getStatus(int nodeId) {
    return getReplica(nodeId).requestNodeStatus().join();
  }

  /** Returns the running nodes, the coordinator first. */
  public List<Integer> listNodeIds() {
    Coordinator coordinator = waitForCoordinator();
    List<Integer> nodeIds = new ArrayList<>();
    nodes.forEach((nodeId, node) ->
        nodeIds.add(coordinator.equals(findCoordinator(node)) ? 0 : nodeIds.size(), nodeId));
    return nodeIds;
  }

  public Coordinator waitForCoordinator() {
    List<Coordinator> found = new ArrayList<>();
    waitUntil(
        "a coordinator",
        () -> {
          nodes.values().stream()
              .map(InProcessCluster::findCoordinator)
              .filter(Objects::nonNull)
              .forEach(found::add);
          return !found.isEmpty();
        });
    return found.getFirst();
  }

  private static Coordinator findCoordinator(RunningNode node) {
    return node.replica().getTracker().getView().localCoordinator();
  }

  public void waitUntilReady(int nodeId) {
    waitUntil("node " + nodeId + " to be ready", () -> getStatus(nodeId).ready());
  }

  public void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (failures.isEmpty() && !condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("waiting for " + description).isNegative();
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
    assertThat(failures).isEmpty();
  }

  @Override
  public void close() {
    List.copyOf(nodes.keySet()).forEach(this::stopNode);
    assertThat(failures).isEmpty();
  }
}
