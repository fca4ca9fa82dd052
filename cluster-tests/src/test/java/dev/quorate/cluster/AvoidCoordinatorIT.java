package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.cli.local.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AvoidCoordinatorIT {
  private static final String AVOID = "&options=-c%20quorate.avoid_coordinator=on";

  private final List<Connection> connections = new ArrayList<>();

  @AfterEach
  void closeConnections() throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
  }

  @Test
  void clientsKeepOffTheCoordinatorThroughAFailover(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).nodeCount(3).start()) {
      int coordinatorId = cluster.waitForCoordinator();
      cluster.waitUntilCaughtUp();
      String coordinator = cluster.getSqlAddresses().get(coordinatorId - 1);
      String all = String.join(",", cluster.getSqlAddresses());

      assertThatThrownBy(() -> connectToNode("postgresql", coordinator, AVOID))
          .hasFieldOrPropertyWithValue("SQLState", "57P03");
      assertThat(connectToNode("postgresql", coordinator + "," + all, AVOID))
          .isNotEqualTo(coordinatorId);
      assertThat(connectToNode("quorate", coordinator, "")).isEqualTo(coordinatorId);
      // Both addresses refuse, so the wrapper falls back.
      assertThat(connectToNode("quorate", coordinator + "," + coordinator, ""))
          .isEqualTo(coordinatorId);
      assertThat(connectToNodes(3, all, "&avoidCoordinator=false")).contains(coordinatorId);
      assertThat(connectToNodes(240, all, "")).doesNotContain(coordinatorId);

      cluster.restart(coordinatorId);
      while (cluster.waitForCoordinator() != coordinatorId) {
        Thread.sleep(100);
      }
      for (Connection connection :
          connections.subList(connections.size() - 240, connections.size())) {
        assertThat(getNodeId(connection)).isNotEqualTo(coordinatorId);
      }
    }
  }

  @Test
  void onlyNodeAcceptsTheLogin(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).nodeCount(1).start()) {
      assertThat(connectToNode("postgresql", cluster.getSqlAddresses().getFirst(), AVOID)).isOne();
    }
  }

  private List<Integer> connectToNodes(int count, String addresses, String properties)
      throws SQLException {
    List<Integer> nodeIds = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      nodeIds.add(connectToNode("quorate", addresses, properties));
    }
    return nodeIds;
  }

  private int connectToNode(String scheme, String addresses, String properties)
      throws SQLException {
    connections.add(
        DriverManager.getConnection(
            "jdbc:%s://%s/quorate?user=quorate&socketTimeout=10%s"
                .formatted(scheme, addresses, properties)));
    return getNodeId(connections.getLast());
  }

  private static int getNodeId(Connection connection) throws SQLException {
    try (ResultSet rows =
        connection.createStatement().executeQuery("SELECT quorate_status()::json ->> 'node_id'")) {
      rows.next();
      return rows.getInt(1);
    }
  }
}
