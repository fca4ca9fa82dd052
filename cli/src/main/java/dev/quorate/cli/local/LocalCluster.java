package dev.quorate.cli.local;

import dev.quorate.server.NodeStatus;
import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Node processes on loopback that can be killed, paused, restarted and wiped. Node N keeps its data
 * in {@code directory/nodeN} and its output in {@code directory/nodeN.log}. Different nodes may be
 * operated on from different threads.
 *
 * <pre>{@code
 * try (LocalCluster cluster = LocalCluster.builder(directory).start()) {
 *   cluster.kill(cluster.waitForCoordinator());
 *   Connection connection = cluster.connect(cluster.waitForCoordinator());
 * }
 * }</pre>
 */
public final class LocalCluster implements AutoCloseable {
  public static final int DEFAULT_SQL_PORT = 5441;

  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final int LOG_TAIL_LINE_COUNT = 20;

  private final Builder options;
  private final PortRange ports;

  /** Nodes that were started and not killed or stopped through this class. */
  private final Map<Integer, Process> processes = new ConcurrentSkipListMap<>();

  private final Set<Integer> pausedNodeIds = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  private LocalCluster(Builder options, PortRange ports) {
    this.options = options;
    this.ports = ports;
  }

  /** Describes a cluster of five 1 GB nodes on free ports, which reuses data in the directory. */
  public static Builder builder(Path directory) {
    return new Builder(directory);
  }

  /** Chooses the loopback port at which one node reaches another, such as that of a proxy. */
  public interface PeerRouter {
    int getPort(int sourceNodeId, int targetNodeId, int targetPeerPort);
  }

  /** The options of a cluster. */
  public static final class Builder {
    private final Path directory;
    private final Map<String, String> environment = new HashMap<>();
    private int nodeCount = 5;
    private int sqlPort;
    private @Nullable String memory = "1g";
    private IntFunction<List<String>> serverArguments = _ -> List.of();
    private IntFunction<Map<String, String>> nodeEnvironment = _ -> Map.of();
    private IntFunction<List<String>> commandPrefix = _ -> List.of();
    private PeerRouter peerRouter = (_, _, targetPeerPort) -> targetPeerPort;

    private Builder(Path directory) {
      this.directory = directory.toAbsolutePath();
    }

    public Builder nodeCount(int nodeCount) {
      if (nodeCount < 1 || nodeCount > PortRange.MAX_NODE_ID) {
        throw new IllegalArgumentException(
            "node count " + nodeCount + " is not between 1 and " + PortRange.MAX_NODE_ID);
      }
      this.nodeCount = nodeCount;
      return this;
    }

    /** Sets the SQL port of node 1; 0 chooses free ports. */
    public Builder sqlPort(int sqlPort) {
      this.sqlPort = sqlPort;
      return this;
    }

    /** Sets each node's {@code --memory}; null leaves the server's default. */
    public Builder memory(@Nullable String memory) {
      this.memory = memory;
      return this;
    }

    public Builder environment(String name, String value) {
      environment.put(name, value);
      return this;
    }

    /** Sets a function from node ID to further environment variables. */
    public Builder nodeEnvironment(IntFunction<Map<String, String>> nodeEnvironment) {
      this.nodeEnvironment = nodeEnvironment;
      return this;
    }

    /** Sets a function from node ID to a command that must exec its arguments. */
    public Builder commandPrefix(IntFunction<List<String>> commandPrefix) {
      this.commandPrefix = commandPrefix;
      return this;
    }

    public Builder peerRouter(PeerRouter peerRouter) {
      this.peerRouter = peerRouter;
      return this;
    }

    /** Sets a function from node ID to further options of {@code quorate server}. */
    public Builder serverArguments(IntFunction<List<String>> serverArguments) {
      this.serverArguments = serverArguments;
      return this;
    }

    /** Starts every node, and returns once all of them follow one coordinator. */
    public LocalCluster start() throws IOException, InterruptedException {
      Files.createDirectories(directory);
      PortRange ports = sqlPort == 0 ? PortRange.reserveFreeRange() : new PortRange(sqlPort, null);
      LocalCluster cluster = new LocalCluster(this, ports);
      Runtime.getRuntime().addShutdownHook(new Thread(cluster::stopGracefully));
      try {
        ports.checkFree(nodeCount);
        for (int nodeId : cluster.getNodeIds()) {
          cluster.start(nodeId, "--bootstrap");
        }
        cluster.waitUntilCaughtUp();
        return cluster;
      } catch (IOException | InterruptedException | RuntimeException e) {
        cluster.close();
        throw e;
      }
    }
  }

  /** Returns the IDs of the initial members, running or not. */
  public List<Integer> getNodeIds() {
    return IntStream.rangeClosed(1, options.nodeCount).boxed().toList();
  }

  /** Returns the IDs of the nodes that are neither killed, stopped nor paused. */
  public List<Integer> getRunningNodeIds() {
    return processes.keySet().stream().filter(id -> !pausedNodeIds.contains(id)).toList();
  }

  public int getSqlPort(int nodeId) {
    return ports.getSqlPort(nodeId);
  }

  public int getPeerPort(int nodeId) {
    return getSqlPort(nodeId) + PortRange.PEER_OFFSET;
  }

  public int getHttpPort(int nodeId) {
    return getSqlPort(nodeId) + PortRange.HTTP_OFFSET;
  }

  /** Returns HOST:PORT of each initial member's SQL listener, in order of node ID. */
  public List<String> getSqlAddresses() {
    return getNodeIds().stream().map(nodeId -> "127.0.0.1:" + getSqlPort(nodeId)).toList();
  }

  public Path getDataDirectory(int nodeId) {
    return options.directory.resolve("node" + nodeId);
  }

  public Path getLogFile(int nodeId) {
    return options.directory.resolve("node" + nodeId + ".log");
  }

  public String getJdbcUrl(int nodeId) {
    return "jdbc:postgresql://127.0.0.1:" + getSqlPort(nodeId) + "/quorate?user=quorate";
  }

  /** Returns the libpq connection string of a node, for psql and pgbench. */
  public String getConnectionString(int nodeId) {
    return "host=127.0.0.1 port=" + getSqlPort(nodeId) + " user=quorate dbname=quorate";
  }

  public Connection connect(int nodeId) throws SQLException {
    return DriverManager.getConnection(getJdbcUrl(nodeId));
  }

  public Process getProcess(int nodeId) {
    Process process = processes.get(nodeId);
    if (process == null) {
      throw new IllegalStateException("node " + nodeId + " is not running");
    }
    return process;
  }

  /** Returns the command line that runs a node. A node ID past the initial members lists itself. */
  public List<String> getServerCommand(int nodeId) {
    return Launcher.createProcessBuilder(getServerArguments(nodeId)).command();
  }

  private List<String> getServerArguments(int nodeId) {
    String members =
        IntStream.concat(IntStream.rangeClosed(1, options.nodeCount), IntStream.of(nodeId))
            .distinct()
            .mapToObj(id -> id + "=127.0.0.1:" + getRoutedPort(nodeId, id))
            .collect(Collectors.joining(","));
    List<String> arguments = new ArrayList<>();
    arguments.add("server");
    arguments.add("--node-id=" + nodeId);
    arguments.add("--data-dir=" + getDataDirectory(nodeId));
    arguments.add("--cluster=" + members);
    arguments.add("--sql-port=" + getSqlPort(nodeId));
    arguments.add("--http-port=" + getHttpPort(nodeId));
    if (options.memory != null) {
      arguments.add("--memory=" + options.memory);
    }
    arguments.addAll(options.serverArguments.apply(nodeId));
    return arguments;
  }

  private int getRoutedPort(int sourceNodeId, int targetNodeId) {
    int peerPort = getPeerPort(targetNodeId);
    return sourceNodeId == targetNodeId
        ? peerPort
        : options.peerRouter.getPort(sourceNodeId, targetNodeId, peerPort);
  }

  /** Starts a node that is not running, and returns without waiting for it. */
  public void start(int nodeId, String... extraArguments) throws IOException {
    if (processes.containsKey(nodeId)) {
      throw new IllegalStateException("node " + nodeId + " is already running");
    }
    List<String> arguments = getServerArguments(nodeId);
    arguments.add("--exit-with-parent");
    arguments.addAll(List.of(extraArguments));
    ProcessBuilder builder =
        Launcher.createProcessBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile(nodeId).toFile()));
    builder.command().addAll(0, options.commandPrefix.apply(nodeId));
    builder.environment().putAll(options.environment);
    builder.environment().putAll(options.nodeEnvironment.apply(nodeId));
    processes.put(nodeId, builder.start());
  }

  /** Sends SIGKILL to a node, if it is running, and waits for it to exit. */
  public void kill(int nodeId) {
    Process process = processes.remove(nodeId);
    pausedNodeIds.remove(nodeId);
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }

  /** Sends SIGTERM to a node, waits for it to exit and returns its exit code. */
  public int stop(int nodeId) throws IOException, InterruptedException {
    Process process = getProcess(nodeId);
    // Process.destroy would also close the node's stdin, which means that its parent has exited.
    process.toHandle().destroy();
    boolean exited = process.waitFor(STOP_TIMEOUT);
    kill(nodeId);
    if (!exited) {
      throw new IOException("node " + nodeId + " did not exit after SIGTERM" + readLogTail(nodeId));
    }
    return process.exitValue();
  }

  /** Kills a node, if it is running, and starts it again. */
  public void restart(int nodeId) throws IOException {
    kill(nodeId);
    start(nodeId);
  }

  /** Freezes a node with SIGSTOP. Its connections stay open and silent. */
  public void pause(int nodeId) throws IOException, InterruptedException {
    pausedNodeIds.add(nodeId);
    sendSignal(nodeId, "STOP");
    // The other threads go on serving requests until the main thread is scheduled to stop them.
    Path statusFile = Path.of("/proc", Long.toString(getProcess(nodeId).pid()), "status");
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    while (!Files.readString(statusFile).contains("State:\tT")) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException("node " + nodeId + " did not stop within " + STOP_TIMEOUT);
      }
      Thread.sleep(1);
    }
  }

  public void resume(int nodeId) throws IOException, InterruptedException {
    sendSignal(nodeId, "CONT");
    pausedNodeIds.remove(nodeId);
  }

  private void sendSignal(int nodeId, String signal) throws IOException, InterruptedException {
    String command = "kill -" + signal + " " + getProcess(nodeId).pid();
    if (new ProcessBuilder("sh", "-c", command).start().waitFor() != 0) {
      throw new IOException(
          "cannot send SIG" + signal + " to node " + nodeId + readLogTail(nodeId));
    }
  }

  /** Kills a node, if it is running, and deletes its data directory. */
  public void wipe(int nodeId) throws IOException {
    kill(nodeId);
    DurableFiles.deleteRecursively(getDataDirectory(nodeId));
  }

  /** Returns a node's status, or nothing if it does not answer within a second. */
  public Optional<NodeStatus> getStatus(int nodeId) {
    return StatusClient.fetchStatus("127.0.0.1:" + getHttpPort(nodeId));
  }

  /** Waits until a running node is coordinator in the highest term, and returns its ID. */
  public int waitForCoordinator() throws IOException, InterruptedException {
    return waitForStatus("a coordinator", this::findCoordinator).nodeId();
  }

  /** Waits until every running node follows the coordinator and has applied all it committed. */
  public void waitUntilCaughtUp() throws IOException, InterruptedException {
    long commitLsn = waitForStatus("a coordinator", this::findCoordinator).commitLsn();
    for (int nodeId : getRunningNodeIds()) {
      waitForStatus(
          "node " + nodeId + " to apply LSN " + commitLsn,
          () -> getStatus(nodeId).filter(s -> s.ready() && s.appliedLsn() >= commitLsn));
    }
  }

  private Optional<NodeStatus> findCoordinator() {
    return getRunningNodeIds().stream()
        .flatMap(nodeId -> getStatus(nodeId).stream())
        .max(Comparator.comparingLong(NodeStatus::term).thenComparing(StatusClient::isCoordinator))
        .filter(status -> StatusClient.isCoordinator(status) && status.ready());
  }

  private NodeStatus waitForStatus(String description, Supplier<Optional<NodeStatus>> probe)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    while (true) {
      checkNoNodeExited();
      Optional<NodeStatus> result = probe.get();
      if (result.isPresent()) {
        return result.get();
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        StringBuilder message = new StringBuilder("timed out waiting for " + description);
        for (int nodeId : processes.keySet()) {
          message.append(readLogTail(nodeId));
        }
        throw new IOException(message.toString());
      }
      Thread.sleep(50);
    }
  }

  /** Fails, quoting its log, if a node has exited without being killed or stopped by this class. */
  public void checkNoNodeExited() throws IOException {
    for (Map.Entry<Integer, Process> entry : processes.entrySet()) {
      int nodeId = entry.getKey();
      Process process = entry.getValue();
      if (!process.isAlive() && process.equals(processes.get(nodeId))) {
        throw new IOException(
            "node " + nodeId + " exited with code " + process.exitValue() + readLogTail(nodeId));
      }
    }
  }

  private String readLogTail(int nodeId) throws IOException {
    List<String> lines = Files.readAllLines(getLogFile(nodeId));
    List<String> tail =
        lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size());
    return "\n--- " + getLogFile(nodeId) + "\n" + String.join("\n", tail);
  }

  public boolean isClosed() {
    return closed;
  }

  /** Stops the nodes when this JVM exits. A paused node cannot handle SIGTERM, so it is killed. */
  private void stopGracefully() {
    closed = true;
    pausedNodeIds.forEach(this::kill);
    processes.values().forEach(process -> process.toHandle().destroy());
    try {
      for (Process process : processes.values()) {
        process.waitFor(STOP_TIMEOUT);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    processes.keySet().forEach(this::kill);
  }

  /** Kills every node. The directory stays. */
  @Override
  public void close() throws IOException {
    closed = true;
    processes.values().forEach(Process::destroyForcibly);
    processes.keySet().forEach(this::kill);
    ports.close();
  }
}
