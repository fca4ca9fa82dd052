package dev.quorate.cli;

import dev.quorate.cli.admin.RestoreCommand;
import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cli.local.PeerNetwork;
import dev.quorate.replication.Placement;
import dev.quorate.server.replica.DataDirectory;
import dev.quorate.server.replica.OfflineDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a local cluster in the foreground. */
@Command(
    name = "dev",
    showDefaultValues = true,
    description = {
      "Runs a cluster on this machine, one process per node, until SIGINT or SIGTERM.",
      "Node N listens on sql-port + N - 1 for SQL, 100 above that for peers and 200 above for HTTP."
    })
final class DevCommand implements Callable<Integer> {
  private static final int MAX_ROUND_TRIP_MILLIS = 300;

  @Option(names = "--data-dir", paramLabel = "DIR", description = "Holds all data and logs.")
  Path dataDirectory = Path.of("data");

  @Option(
      names = "--sql-port",
      paramLabel = "PORT",
      description = "SQL port of node 1; 0 chooses free ports.")
  int sqlPort = LocalCluster.DEFAULT_SQL_PORT;

  @Option(names = "--nodes", paramLabel = "COUNT", description = "Number of nodes.")
  int nodeCount = 5;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "Memory of each node, such as 2g. Default: 15%% of the machine's.")
  @Nullable String memory;

  @Option(
      names = "--zones",
      paramLabel = "[REGION/]ZONE",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      description =
          "Places the nodes in these zones in turn. The first is preferred for the coordinator.")
  List<String> zones = List.of();

  @Option(
      names = "--zone-round-trip",
      paramLabel = "MILLIS",
      description = "Added to each round trip between nodes of different zones.")
  int zoneRoundTripMillis;

  @Parameters(paramLabel = "SERVER_OPTION", description = "After --: options for every node.")
  List<String> serverArguments = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkZoneOptions();
    checkDataDirectory();
    LocalCluster.Builder builder =
        LocalCluster.builder(dataDirectory)
            .nodeCount(nodeCount)
            .sqlPort(sqlPort)
            .memory(memory)
            .serverArguments(this::listServerArguments);
    if (zoneRoundTripMillis > 0) {
      PeerNetwork network = new PeerNetwork();
      network.setRoundTrips(
          (source, target) -> getZone(source).equals(getZone(target)) ? 0 : zoneRoundTripMillis);
      builder.peerRouter(network);
    }
    LocalCluster cluster = builder.start();
    int coordinatorId = cluster.waitForCoordinator();
    for (int nodeId : cluster.getNodeIds()) {
      System.out.printf(
          "node %d  pid %d  SQL %d  HTTP %d  log %s%n",
          nodeId,
          cluster.getProcess(nodeId).pid(),
          cluster.getSqlPort(nodeId),
          cluster.getHttpPort(nodeId),
          cluster.getLogFile(nodeId));
    }
    System.out.printf(
        "Ready. Node %d is the coordinator. Connect to any node, and stop with Ctrl-C:%n"
            + "  psql -h 127.0.0.1 -p %d -U quorate%n",
        coordinatorId, cluster.getSqlPort(1));

    // The others keep running when a node exits, so that a user can try a failover by hand.
    CompletableFuture.allOf(
            cluster.getNodeIds().stream()
                .map(nodeId -> reportExit(cluster, nodeId))
                .toArray(CompletableFuture[]::new))
        .join();
    return 1;
  }

  /** Refuses a directory in which an empty cluster would start beside the user's data. */
  void checkDataDirectory() throws IOException {
    DataDirectory.checkComplete(dataDirectory);
    if (!Files.isDirectory(dataDirectory)) {
      return;
    }
    if (OfflineDisk.isDataDirectory(dataDirectory)) {
      throw new IOException(
          "--data-dir "
              + dataDirectory
              + " is one node's data directory, expected the parent of node1, node2, ...; use"
              + " quorate server, or restore without --node-id");
    }
    if (RestoreCommand.isBackupOrArchive(dataDirectory)) {
      throw new IOException(
          "--data-dir %s is a backup or a log archive; use quorate restore to make a cluster from it"
              .formatted(dataDirectory));
    }
    List<Integer> nodeIds =
        DataDirectory.listEntryNames(dataDirectory).stream()
            .filter(name -> name.matches("node[0-9]{1,9}"))
            .filter(name -> OfflineDisk.isDataDirectory(dataDirectory.resolve(name)))
            .map(name -> Integer.valueOf(name.substring("node".length())))
            .sorted()
            .toList();
    if (!nodeIds.isEmpty() && nodeIds.getFirst() > nodeCount) {
      throw new IOException(
          "--data-dir %s has nodes %s, but --nodes %d starts none of them"
              .formatted(dataDirectory, nodeIds, nodeCount));
    }
  }

  void checkZoneOptions() {
    if (zoneRoundTripMillis < 0 || zoneRoundTripMillis > MAX_ROUND_TRIP_MILLIS) {
      throw new IllegalArgumentException(
          "--zone-round-trip "
              + zoneRoundTripMillis
              + " is not between 0 and "
              + MAX_ROUND_TRIP_MILLIS);
    }
    if (zones.stream().map(this::parsePlacement).distinct().count() < 2
        && zoneRoundTripMillis > 0) {
      throw new IllegalArgumentException("--zone-round-trip needs at least two --zones");
    }
  }

  List<String> listServerArguments(int nodeId) {
    List<String> arguments = new ArrayList<>(serverArguments);
    if (!zones.isEmpty()) {
      Placement placement = parsePlacement(getZone(nodeId));
      if (!placement.region().isEmpty()) {
        arguments.add("--region=" + placement.region());
      }
      arguments.add("--zone=" + placement.zone());
      arguments.add("--coordinator-priority=" + placement.coordinatorPriority());
    }
    return arguments;
  }

  private String getZone(int nodeId) {
    return zones.get((nodeId - 1) % zones.size());
  }

  private Placement parsePlacement(String zone) {
    int slashIndex = zone.indexOf('/');
    if (slashIndex == zone.length() - 1) {
      throw new IllegalArgumentException("--zones entry '" + zone + "' is not [REGION/]ZONE");
    }
    return new Placement(
        zone.substring(0, Math.max(0, slashIndex)),
        zone.substring(slashIndex + 1),
        zone.equals(zones.getFirst()) ? 1 : 0);
  }

  private static CompletableFuture<Void> reportExit(LocalCluster cluster, int nodeId) {
    return cluster
        .getProcess(nodeId)
        .onExit()
        .thenAccept(process -> {
          if (!cluster.isClosed()) {
            System.out.printf(
                "node %d exited with code %d. To restart it:%n  %s%n",
                nodeId, process.exitValue(), formatShellCommand(cluster.getServerCommand(nodeId)));
          }
        });
  }

  /** Returns a line that a POSIX shell splits into {@code arguments}, with no expansion. */
  static String formatShellCommand(List<String> arguments) {
    return arguments.stream().map(DevCommand::quoteArgument).collect(Collectors.joining(" "));
  }

  private static String quoteArgument(String argument) {
    return argument.matches("[\\w@%+=:,./-]+")
        ? argument
        : "'" + argument.replace("'", "'\\''") + "'";
  }
}
