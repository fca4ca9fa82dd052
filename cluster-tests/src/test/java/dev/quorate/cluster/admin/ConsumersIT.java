package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.differential.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real consumers follow the ledger through kills of the coordinator and of their own node. */
class ConsumersIT {
  static final List<String> TABLES =
      List.of("account", "shipment", "shipment_event", "ledger_entry");

  private static final Path SCHEMA =
      Path.of(System.getProperty("quorate.home"), "benchmarks/ledger/schema.sql");

  @TempDir Path directory;

  @Test
  void debeziumRecvlogicalAndASubscriberEqualTheTables() throws Exception {
    try (LocalCluster cluster = AdminCommands.startCluster(directory.resolve("cluster"));
        PostgresServer postgres = PostgresServer.start("wal_retrieve_retry_interval=200ms");
        Connection subscriber = postgres.connect();
        Statement subscription = subscriber.createStatement()) {
      runSql(cluster, 1, Files.readString(SCHEMA));
      subscription.execute(Files.readString(SCHEMA));
      runSql(cluster, 1, "CREATE PUBLICATION ledger FOR TABLE " + String.join(", ", TABLES));
      int coordinatorId = cluster.waitForCoordinator();
      List<Integer> nodeIds =
          List.of(coordinatorId % 3 + 1, (coordinatorId + 1) % 3 + 1, coordinatorId);
      String ports =
          nodeIds.stream()
              .map(nodeId -> "" + cluster.getSqlPort(nodeId))
              .collect(Collectors.joining(","));
      String source =
          "host=127.0.0.1,127.0.0.1,127.0.0.1 port=" + ports + " user=quorate dbname=quorate";

      // pg_recvlogical copies nothing, so it starts with empty tables. The others copy under load.
      try (RecvlogicalProcess recvlogical = new RecvlogicalProcess(source, directory);
          LedgerWriters writers = new LedgerWriters(cluster);
          DebeziumConsumer debezium =
              new DebeziumConsumer(cluster.getSqlPort(nodeIds.getFirst()), directory)) {
        subscription.execute(
            "CREATE SUBSCRIPTION subscriber CONNECTION '" + source + "' PUBLICATION ledger");
        AdminCommands.waitUntilTrue(() ->
            queryRows(subscriber, "SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r'")
                .isEmpty());
        PairWriters.waitUntil(debezium::isStreaming);
        waitUntilConfirmed(cluster, nodeIds.getFirst());

        cluster.kill(coordinatorId);
        writers.waitForCommits();
        waitUntilConfirmed(cluster, nodeIds.getFirst());
        cluster.start(coordinatorId);
        cluster.waitUntilCaughtUp();

        cluster.kill(nodeIds.getFirst());
        writers.waitForCommits();
        debezium.restart(cluster.getSqlPort(nodeIds.get(1)));
        waitUntilConfirmed(cluster, coordinatorId);
        writers.stop();
        waitUntilConfirmed(cluster, coordinatorId);

        Map<String, Map<List<String>, List<String>>> received = recvlogical.readTables();
        try (Connection connection = cluster.connect(coordinatorId)) {
          for (String table : TABLES) {
            String query = "SELECT " + LedgerWriters.COLUMNS_BY_TABLE.get(table) + " FROM " + table;
            Set<List<String>> expected = queryRows(connection, query);
            assertThat(expected).hasSizeGreaterThan(50);
            assertThat(queryRows(subscriber, query))
                .as("subscriber's " + table)
                .isEqualTo(expected);
            assertThat(debezium.getRows(table)).as("Debezium's " + table).isEqualTo(expected);
            assertThat(Set.copyOf(received.get("public." + table).values()))
                .as("pg_recvlogical's " + table)
                .isEqualTo(queryRows(connection, "SELECT * FROM " + table));
          }
        }
      }
      subscription.execute("DROP SUBSCRIPTION subscriber");
      assertThat(
              runSql(
                  cluster,
                  coordinatorId,
                  "SELECT string_agg(slot_name, ' ') FROM pg_replication_slots"))
          .isEqualTo("debezium recvlogical");
    }
  }

  /** Waits until all three consumers have confirmed the commits that precede the call. */
  private static void waitUntilConfirmed(LocalCluster cluster, int nodeId) throws SQLException {
    String position = runSql(cluster, nodeId, "SELECT pg_current_wal_lsn()");
    String query =
        "SELECT count(*) FROM pg_replication_slots WHERE active AND confirmed_flush_lsn > '"
            + position
            + "'";
    AdminCommands.waitUntilTrue(() -> {
      // Debezium confirms a transaction only when it receives a later one.
      runSql(cluster, nodeId, "UPDATE account SET balance = balance WHERE id = 0");
      return runSql(cluster, nodeId, query).equals("3");
    });
  }

  private static Set<List<String>> queryRows(Connection connection, String query)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return Set.copyOf(AdminCommands.readRows(statement.executeQuery(query)));
    }
  }
}
