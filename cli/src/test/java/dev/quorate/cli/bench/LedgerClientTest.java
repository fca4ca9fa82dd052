package dev.quorate.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.bench.HostMeasurements.HostSample;
import dev.quorate.replication.Placement;
import dev.quorate.replication.ReplicaSettings;
import dev.quorate.server.NodeConfig;
import dev.quorate.server.bootstrap.Node;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class LedgerClientTest {
  private static final LedgerTransaction READ = new LedgerTransaction.Track(1);

  @TempDir Path directory;
  private final Measurements measurements = new Measurements();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsTheLoginsOfAFailureAndOfARebalance(boolean usesWrapper) throws Exception {
    NodeConfig config = createConfig();
    Target target =
        Target.of(List.of("127.0.0.1:" + config.sqlPort(), "localhost:" + config.sqlPort()));
    Workload workload = new Workload();
    workload.useWrapper = usesWrapper;
    workload.driverProperties.put("socketTimeout", "60");
    try (Node node = Node.start(config);
        LedgerClient client =
            new LedgerClient(target, workload, measurements, new HostFailures(_ -> {}), null, 0)) {
      while (!node.getStatus().ready()) {
        Thread.sleep(10);
      }
      execute(
          target,
          "CREATE TABLE shipment AS SELECT 1 AS id, 1 AS location_id;"
              + " CREATE TABLE shipment_event AS SELECT 1 AS shipment_id, 1 AS event_number, 1 AS kind, 1 AS recorded_at");
      client.connectInitially();
      assertThat(client.run(READ)).isTrue();
      assertLoginsAndDisconnects(target, 1, 0);
      HostMeasurements initialHost = client.getHostMeasurements();

      terminateReader(target);
      assertThat(client.run(READ)).isTrue();
      assertLoginsAndDisconnects(target, 1, 1);
      assertThat(client.getHostMeasurements()).isNotSameAs(initialHost);

      client.rebalance();
      assertLoginsAndDisconnects(target, 1, 1);
      if (!usesWrapper) {
        assertThat(client.getHostMeasurements()).isSameAs(initialHost);
      }
    }
  }

  private void assertLoginsAndDisconnects(
      Target target, long expectedLoginCount, long expectedDisconnectCount) {
    Map<String, HostSample> hosts = measurements.takeSample().hosts();
    assertThat(target.hosts).containsAll(hosts.keySet());
    HostSample total = hosts.values().stream().reduce(HostSample::add).orElseThrow();
    assertThat(total.loginCount()).isEqualTo(expectedLoginCount);
    assertThat(total.disconnectCount()).isEqualTo(expectedDisconnectCount);
  }

  private static void terminateReader(Target target) throws SQLException, InterruptedException {
    String sql =
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'SELECT s.location_id%'";
    try (Connection connection = target.connect();
        Statement statement = connection.createStatement()) {
      while (statement.executeQuery(sql).next()) {
        Thread.sleep(10);
      }
    }
  }

  private static void execute(Target target, String sql) throws SQLException {
    try (Connection connection = target.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private NodeConfig createConfig() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket peer = new ServerSocket(0);
        ServerSocket sql = new ServerSocket(0);
        ServerSocket http = new ServerSocket(0)) {
      return new NodeConfig(
          1,
          directory,
          Map.of(1, new InetSocketAddress(loopback, peer.getLocalPort())),
          loopback,
          sql.getLocalPort(),
          http.getLocalPort(),
          true,
          64 << 20,
          10,
          ReplicaSettings.DEFAULTS,
          NodeConfig.Secrets.NONE,
          Placement.NONE);
    }
  }
}
