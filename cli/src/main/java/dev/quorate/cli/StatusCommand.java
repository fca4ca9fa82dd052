package dev.quorate.cli;

import dev.quorate.cli.local.StatusClient;
import dev.quorate.server.Json;
import dev.quorate.server.NodeStatus;
import dev.quorate.server.peer.PeerDirectory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Option;

/** Shows the cluster as its nodes report it. */
@Command(
    name = "status",
    description = {
      "Shows each node's role, term and lag, the replica margin and the last takeover.",
      "Exits with 1 if no coordinator is ready."
    })
final class StatusCommand implements Callable<Integer> {
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      split = ",",
      converter = ServerCommand.AddressConverter.class,
      defaultValue = "${env:QUORATE_HTTP:-127.0.0.1:5641,127.0.0.1:5642,127.0.0.1:5643}",
      description = "HTTP addresses of one or more nodes, from which the rest are discovered.")
  List<InetSocketAddress> seedAddresses = List.of();

  @Option(names = "--watch", description = "Refresh every second.")
  boolean watch;

  @Option(names = "--json", description = "Print the nodes' /status objects as one JSON array.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Set<String> addresses = new LinkedHashSet<>();
    seedAddresses.forEach(
        seed -> addresses.add(PeerDirectory.formatAddress(seed.getHostString(), seed.getPort())));
    while (true) {
      List<NodeStatus> statuses = fetchStatuses(addresses);
      if (addresses.addAll(listMemberAddresses(statuses))) {
        continue;
      }
      if (json) {
        System.out.println(Json.format(statuses));
      } else {
        System.out.print(watch && Ansi.AUTO.enabled() ? CLEAR_SCREEN : "");
        System.out.println(
            statuses.isEmpty()
                ? "No node answers at "
                    + String.join(", ", addresses)
                    + ". Give --http a node's --http-port, not its SQL or peer port."
                : StatusTable.format(statuses));
      }
      if (!watch) {
        return StatusTable.findCoordinator(statuses).filter(NodeStatus::ready).isPresent() ? 0 : 1;
      }
      Thread.sleep(1_000);
    }
  }

  /** Asks all addresses at once, and returns one status for each node that answers, by node ID. */
  private static List<NodeStatus> fetchStatuses(Set<String> addresses) {
    List<CompletableFuture<Optional<NodeStatus>>> requests =
        addresses.stream()
            .map(address ->
                CompletableFuture.supplyAsync(
                    () -> StatusClient.fetchStatus(address), Thread::startVirtualThread))
            .toList();
    TreeMap<Integer, NodeStatus> statuses = new TreeMap<>();
    for (CompletableFuture<Optional<NodeStatus>> request : requests) {
      request.join().ifPresent(status -> statuses.put(status.nodeId(), status));
    }
    return List.copyOf(statuses.values());
  }

  private static List<String> listMemberAddresses(List<NodeStatus> statuses) {
    return statuses.stream()
        .flatMap(status -> status.members().stream())
        .map(NodeStatus.Member::httpAddress)
        .filter(Objects::nonNull)
        .toList();
  }
}
