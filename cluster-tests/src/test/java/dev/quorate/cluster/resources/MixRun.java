package dev.quorate.cluster.resources;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cli.local.StatusClient;
import dev.quorate.server.NodeStatus;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the loads in seeded orders on a new cluster. Each runs at least once. */
@Command(name = "scripts/resource-test", showDefaultValues = true, sortOptions = false)
public final class MixRun implements Callable<Integer> {
  /** The rows of the table {@code source}, which the loads read and never change. */
  static final int SOURCE_ROW_COUNT = 10_000;

  @Option(names = "--seconds", description = "Start loads for this long.")
  int seconds = 600;

  @Option(names = "--seed", description = "Fixes the order, the nodes and the sizes of the loads.")
  long seed = 1;

  @Option(names = "--loads", split = ",", description = "The kinds of load.")
  List<Load> loads = List.of(Load.values());

  @Option(names = "--concurrency", description = "The number of loads at a time.")
  int concurrency = 3;

  @Option(names = "--size-factor", description = "Multiplies the sizes, which suit 2048 MiB.")
  double sizeFactor = 1;

  @Option(names = "--hold-millis", description = "How long clients stay idle with what they hold.")
  int holdMillis = 5_000;

  @Option(names = "--write-limit-millis", description = "A short write must take less than this.")
  int writeLimitMillis = 1_000;

  @Option(names = "--java-options", description = "Further options of the nodes' JVMs.")
  String javaOptions = "";

  @Option(names = "--nodes", description = "The number of nodes.")
  int nodeCount = 5;

  @Option(names = "--memory-mib", description = "Each node's --memory.")
  int memoryMebibytes = 2_048;

  @Option(
      names = "--control-group",
      description = "A cgroup directory, in which each node gets a group limited to --memory.")
  @Nullable Path controlGroupDirectory;

  @Option(names = "--skip-ledger", description = "Run only the short writers beside the loads.")
  boolean skipsLedger;

  @Option(names = "--sql-port", description = "The port of node 1; 0 for any.")
  int sqlPort;

  @Option(
      names = "--hosts",
      split = ",",
      description =
          "HOST:SQL_PORT of each node of an empty cluster, instead of a new local one. Its password is QUORATE_PASSWORD.")
  List<String> sqlAddresses = List.of();

  @Option(names = "--http", split = ",", description = "Their HOST:HTTP_PORT.")
  List<String> httpAddresses = List.of();

  @Option(names = "--output-directory", description = "Keeps the nodes' logs and data.")
  Path outputDirectory = Path.of("cluster-tests/target/resources");

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean helpRequested;

  private final Findings findings = new Findings(System.out);
  private volatile boolean isRunning = true;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new MixRun()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    if (sqlAddresses.size() != httpAddresses.size()) {
      System.err.println("--hosts and --http must list the same number of nodes");
      return CommandLine.ExitCode.USAGE;
    }
    Files.createDirectories(outputDirectory);
    execute(Files.createTempDirectory(outputDirectory, "seed-" + seed + "-"));
    findings.getOutcomeCounts().forEach((load, counts) -> System.out.println(load + " " + counts));
    System.out.println(findings.getViolations().size() + " violations");
    return findings.getViolations().isEmpty() ? 0 : 1;
  }

  Findings execute(Path directory)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    if (!sqlAddresses.isEmpty()) {
      runMix(
          IntStream.range(0, sqlAddresses.size())
              .mapToObj(index ->
                  new NodeAddress(index + 1, sqlAddresses.get(index), httpAddresses.get(index)))
              .toList());
      return findings;
    }

    try (LocalCluster cluster = startCluster(directory)) {
      runMix(
          cluster.getNodeIds().stream()
              .map(id ->
                  new NodeAddress(
                      id,
                      "127.0.0.1:" + cluster.getSqlPort(id),
                      "127.0.0.1:" + cluster.getHttpPort(id)))
              .toList());
      for (int nodeId : cluster.getNodeIds()) {
        checkProcess(nodeId, cluster.getProcess(nodeId));
      }
    }
    return findings;
  }

  private void runMix(List<NodeAddress> nodes)
      throws IOException, SQLException, InterruptedException, ExecutionException {
    try (Connection connection = nodes.getFirst().connect();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE source (id int PRIMARY KEY, body text)");
      statement.execute("INSERT INTO source " + QueryLoads.createRows(SOURCE_ROW_COUNT));
    }
    List<Callable<Boolean>> bystanders = createBystanders(nodes);
    NodeStatus coordinator =
        nodes.stream()
            .flatMap(node -> node.fetchStatus().stream())
            .filter(StatusClient::isCoordinator)
            .findAny()
            .orElseThrow();

    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<Boolean>> results = bystanders.stream().map(threads::submit).toList();
      try {
        runLoads(nodes, coordinator.nodeId());
      } finally {
        isRunning = false;
      }
      for (Future<Boolean> result : results) {
        result.get();
      }
    }
    nodes.forEach(node -> checkStatus(node, coordinator.term()));
  }

  /** A node runs as many long statements at once as it has cores, so it must know its share. */
  private LocalCluster startCluster(Path directory) throws IOException, InterruptedException {
    int coreCount = Math.max(1, Runtime.getRuntime().availableProcessors() / (nodeCount + 1));
    LocalCluster.Builder builder = LocalCluster.builder(directory);
    if (controlGroupDirectory != null) {
      ControlGroups groups = new ControlGroups(controlGroupDirectory);
      groups.createGroups(nodeCount, memoryMebibytes);
      builder.commandPrefix(groups::createCommandPrefix);
    }
    return builder
        .nodeCount(nodeCount)
        .sqlPort(sqlPort)
        .memory(memoryMebibytes + "m")
        .environment(
            "QUORATE_JAVA_OPTIONS", "-XX:ActiveProcessorCount=" + coreCount + " " + javaOptions)
        .start();
  }

  /** Prepares the clients that the loads must not disturb. */
  private List<Callable<Boolean>> createBystanders(List<NodeAddress> nodes)
      throws IOException, SQLException, InterruptedException {
    List<Callable<Boolean>> bystanders = new ArrayList<>();
    if (!skipsLedger) {
      Ledger ledger = new Ledger(nodes, findings);
      ledger.loadTables();
      bystanders.add(() -> {
        ledger.runWorkload(Duration.ofSeconds(seconds), writeLimitMillis);
        return true;
      });
    }
    for (NodeAddress node : nodes) {
      ShortWriter writer = new ShortWriter(node);
      bystanders.add(() -> {
        try (writer) {
          writer.writeWhile(() -> isRunning, writeLimitMillis, findings);
        }
        return true;
      });
    }
    return bystanders;
  }

  private void runLoads(List<NodeAddress> nodes, int coordinatorId) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(seed);
    List<Load> order = new ArrayList<>(loads);
    Semaphore permits = new Semaphore(concurrency);
    long endNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int index = 0; index < order.size() || System.nanoTime() - endNanos < 0; index++) {
        if (index % order.size() == 0) {
          Collections.shuffle(order, random);
        }
        // Half of the loads go to the coordinator and a quarter to one follower, so that they meet.
        int offset =
            random.nextBoolean() ? 0 : random.nextBoolean() ? 1 : random.nextInt(nodes.size());
        int nodeId = (coordinatorId - 1 + offset) % nodes.size() + 1;
        Load load = order.get(index % order.size());
        LoadClient.Execution execution =
            new LoadClient.Execution(
                load,
                "load_" + index,
                nodes.get(nodeId - 1),
                sizeFactor,
                Duration.ofMillis(holdMillis),
                findings);
        LoadClient client = new LoadClient(execution, random.split(), 0);
        String name = "%s (%s) on node %d".formatted(load, execution.tableName(), nodeId);
        permits.acquire();
        threads.execute(() -> {
          try {
            double loadAverage =
                ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
            findings.printEvent("start %s, load average %.0f".formatted(name, loadAverage));
            client.runTask(load.task);
            findings.printEvent("end " + name);
          } finally {
            permits.release();
          }
        });
      }
    }
  }

  private void checkStatus(NodeAddress node, long initialTerm) {
    NodeStatus status = node.fetchStatus().orElse(null);
    if (status == null || !status.ready()) {
      findings.addViolation("node %d is not ready: %s".formatted(node.nodeId(), status));
    } else if (status.term() != initialTerm) {
      findings.addViolation(
          "node %d went from term %d to %d".formatted(node.nodeId(), initialTerm, status.term()));
    }
  }

  private void checkProcess(int nodeId, Process process) throws IOException {
    if (!process.isAlive()) {
      findings.addViolation("node %d exited with %d".formatted(nodeId, process.exitValue()));
      return;
    }

    long peakMebibytes = readPeakResidentKibibytes(process) / 1_024;
    String description =
        "node %d had a peak resident size of %d MiB".formatted(nodeId, peakMebibytes);
    if (peakMebibytes > memoryMebibytes) {
      findings.addViolation(description);
    } else {
      findings.printEvent(description);
    }
  }

  private static long readPeakResidentKibibytes(Process process) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
        .filter(line -> line.startsWith("VmHWM:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .findFirst()
        .orElseThrow();
  }
}
