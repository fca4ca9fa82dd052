package dev.quorate.cluster;

import static dev.quorate.cluster.Queries.execute;
import static dev.quorate.cluster.Queries.queryRows;
import static dev.quorate.cluster.Queries.queryValue;
import static dev.quorate.cluster.Queries.waitForRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.quorate.cli.local.LocalCluster;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The statistics views, postgres_exporter and the Grafana dashboard. */
@Timeout(120)
final class MonitoringIT {
  private static final Pattern METRIC_NAME = Pattern.compile("\\w+(?=\\{)");

  private static LocalCluster cluster;
  private static int coordinatorId;
  private static int followerId;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = LocalCluster.builder(directory).nodeCount(3).start();
    coordinatorId = cluster.waitForCoordinator();
    followerId = coordinatorId % 3 + 1;
    try (Connection connection = cluster.connect(coordinatorId)) {
      execute(
          connection,
          "CREATE USER exporter PASSWORD 'secret' IN ROLE pg_monitor; CREATE ROLE visitor",
          "SELECT pg_create_logical_replication_slot('billing', 'pgoutput')");
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void tableCountersSumTheScansOfAllNodes() throws Exception {
    try (Connection first = cluster.connect(coordinatorId);
        Connection second = cluster.connect(followerId)) {
      execute(
          first,
          "CREATE TABLE item (id int PRIMARY KEY, used int, unused int); CREATE INDEX ON item (used); CREATE INDEX ON item (unused)",
          "INSERT INTO item SELECT i, i, i FROM generate_series(1, 1000) i",
          "ANALYZE item",
          "SELECT pg_stat_reset()",
          "SELECT * FROM item WHERE used = 1",
          "UPDATE item SET unused = 0 WHERE id = 1");
      execute(second, "SELECT * FROM item WHERE used = 2");
      assertThat(
              queryRows(
                  second,
                  "SELECT indexrelname, idx_scan FROM pg_stat_user_indexes WHERE relname = 'item'"))
          .containsExactly("item_pkey|1", "item_unused_idx|0", "item_used_idx|2");
    }
  }

  @Test
  void databaseCountersAreThoseOfTheSessionsNode() throws Exception {
    try (Connection connection = cluster.connect(followerId)) {
      String counters =
          "SELECT xact_commit, xact_rollback, temp_files > 0, temp_bytes > 0 FROM pg_stat_database WHERE datname = 'quorate'";
      execute(
          connection,
          "SET work_mem = '64kB'",
          "SELECT pg_stat_reset()",
          "BEGIN",
          "ROLLBACK",
          "SELECT count(*) FROM (SELECT md5(i::text) FROM generate_series(1, 50000) i ORDER BY 1 OFFSET 1) sorted");
      assertThat(queryValue(connection, counters)).isEqualTo("2|1|t|t");
    }
  }

  @Test
  void monitorSeesOtherRolesButCannotSignalThem() throws Exception {
    try (Connection holder = cluster.connect(followerId);
        Connection observer = cluster.connect(followerId)) {
      String processId = queryValue(holder, "SELECT pg_backend_pid()");
      execute(
          holder,
          "CREATE TABLE locked (id int)",
          "BEGIN",
          "LOCK locked IN SHARE MODE",
          "SELECT pg_advisory_xact_lock(-1, 7)");
      String query = "SELECT query FROM pg_stat_activity WHERE pid = " + processId;
      execute(observer, "SET ROLE visitor");
      assertThat(queryValue(observer, query)).isEqualTo("<insufficient privilege>");
      assertThatThrownBy(() -> execute(observer, "SELECT pg_ls_waldir()"))
          .hasMessageContaining("pg_monitor");
      execute(observer, "SET ROLE exporter");
      assertThat(queryValue(observer, query)).contains("pg_advisory_xact_lock");
      assertThatThrownBy(() -> execute(observer, "SELECT pg_terminate_backend(" + processId + ")"))
          .hasMessageContaining("must be a superuser");
      waitForRows(
          observer,
          "SELECT locktype, database, relation::regclass, classid, objid, objsubid, mode FROM pg_locks WHERE granted AND pid = "
              + processId,
          "advisory|5|null|4294967295|7|2|ExclusiveLock",
          "relation|5|locked|null|null|null|ShareLock",
          "transactionid|null|null|null|null|null|ExclusiveLock");
      assertThat(
              queryValue(
                  holder,
                  "SELECT count(*) FROM pg_locks WHERE transactionid = pg_current_xact_id()::xid"))
          .isEqualTo("1");
      // Later versions of postgres_exporter also read these.
      assertThat(
              queryValue(
                  observer,
                  "SELECT sum(size) > 0, pg_last_xact_replay_timestamp() FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}$'"))
          .isEqualTo("t|null");
    }
  }

  @Test
  void postgresExporterScrapesWithoutErrors(@TempDir Path directory) throws Exception {
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    Path log = directory.resolve("exporter.log");
    ProcessBuilder builder =
        new ProcessBuilder("prometheus-postgres-exporter", "--web.listen-address=127.0.0.1:" + port)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder
        .environment()
        .put(
            "DATA_SOURCE_NAME",
            "postgresql://exporter:secret@127.0.0.1:%d/quorate?sslmode=disable"
                .formatted(cluster.getSqlPort(followerId)));
    Process exporter = builder.start();
    try {
      String page = null;
      while (page == null) {
        assertThat(exporter.isAlive()).as(Files.readString(log)).isTrue();
        try {
          page = NodeMetrics.readPage(port);
        } catch (ConnectException notListening) {
          Thread.sleep(50);
        }
      }
      assertThat(Files.readString(log))
          .doesNotContainIgnoringCase("level=error")
          .doesNotContain("err=");
      assertThat(page)
          .contains(
              "\npg_up 1",
              "\npg_exporter_last_scrape_error 0",
              "\npg_stat_database_xact_commit{",
              "\npg_locks_count{",
              "\npg_database_size_bytes{",
              "\npg_stat_activity_count{",
              "\npg_settings_max_connections{",
              "slot_name=\"billing\"");
    } finally {
      exporter.destroyForcibly().waitFor();
    }
  }

  @Test
  void dashboardUsesOnlyExistingMetrics() throws Exception {
    try (Connection connection = cluster.connect(coordinatorId)) {
      assertThatThrownBy(() -> execute(connection, "SELECT 1 / 0"))
          .hasMessageContaining("division");
    }
    JsonNode dashboard =
        new ObjectMapper().readTree(Path.of("../packaging/grafana-dashboard.json").toFile());
    List<String> names =
        dashboard.findValuesAsText("expr").stream()
            .flatMap(expression -> METRIC_NAME.matcher(expression).results())
            .map(MatchResult::group)
            .toList();
    assertThat(names).hasSizeGreaterThan(dashboard.get("panels").size());
    // The gauges of a slot appear with their next refresh.
    while (!NodeMetrics.readPage(cluster.getHttpPort(coordinatorId)).contains("\"billing\"")) {
      Thread.sleep(50);
    }
    assertThat(
            NodeMetrics.readPage(cluster.getHttpPort(coordinatorId))
                .lines()
                .map(line -> line.replaceFirst("[{ ].*", "")))
        .containsAll(names);
  }
}
