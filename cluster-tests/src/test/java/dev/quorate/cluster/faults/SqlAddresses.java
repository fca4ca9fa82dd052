package dev.quorate.cluster.faults;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where the clients connect.
 *
 * @param addresses HOST:PORT of each node's SQL listener, in order of node ID from 1
 * @param properties the query string of each JDBC URL
 */
record SqlAddresses(List<String> addresses, String properties) {
  static SqlAddresses of(LocalCluster cluster) {
    return new SqlAddresses(cluster.getSqlAddresses(), "user=quorate");
  }

  List<Integer> getNodeIds() {
    return IntStream.rangeClosed(1, addresses.size()).boxed().toList();
  }

  private String joinAddresses() {
    return String.join(",", addresses);
  }

  /**
   * Returns the URL of a node or of {@link Attempt#WRAPPER}. The socket timeout of a direct client
   * exceeds every pause, so it records what its node answers on waking. TCP keep-alive tells it
   * sooner of a node that lost power and rebooted.
   */
  String getUrl(int nodeId) {
    return nodeId == Attempt.WRAPPER
        ? // Some must be on the coordinator, which most faults hit.
        getDefaultWrapperUrl() + "&avoidCoordinator=false"
        : "jdbc:postgresql://%s/quorate?%s&socketTimeout=30&tcpKeepAlive=true"
            .formatted(addresses.get(nodeId - 1), properties);
  }

  String getDefaultWrapperUrl() {
    return "jdbc:quorate://%s/quorate?%s".formatted(joinAddresses(), properties);
  }

  /** Runs a {@code quorate} command on the cluster, and throws unless it exits with 0. */
  void runCommand(String... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--hosts=" + joinAddresses());
    CommandResult result = CommandResult.runQuorate(command.toArray(String[]::new));
    if (result.exitCode() != 0) {
      throw new IOException("quorate " + command + " failed: " + result);
    }
  }

  Connection connect(int nodeId) throws SQLException {
    return DriverManager.getConnection(getUrl(nodeId));
  }
}
