package dev.quorate.cluster.subscription;

import static dev.quorate.cluster.Queries.execute;
import static dev.quorate.cluster.Queries.queryRows;
import static dev.quorate.cluster.Queries.queryValue;
import static dev.quorate.cluster.Queries.waitForRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.differential.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A small node subscribes to a publisher that loses, repeats or holds back changes. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class PublisherFaultIT {
  private static final String TABLE = "CREATE TABLE item (id int PRIMARY KEY, content text)";
  private static final String PUBLICATION = "CREATE PUBLICATION pub FOR TABLE item";

  private static PostgresServer postgres;
  private static LocalCluster cluster;

  private Connection source;
  private Connection target;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    postgres = PostgresServer.start("wal_level=logical");
    cluster = LocalCluster.builder(directory).nodeCount(1).memory("768m").start();
  }

  @AfterAll
  static void stopServers() throws Exception {
    cluster.close();
    postgres.close();
  }

  @BeforeEach
  void createTables() throws Exception {
    source = postgres.connect();
    target = cluster.connect(1);
    execute(source, TABLE, PUBLICATION);
    execute(target, TABLE);
  }

  @AfterEach
  void dropObjects() throws Exception {
    execute(target, "DROP SUBSCRIPTION IF EXISTS sub", "DROP TABLE IF EXISTS item, tag");
    execute(source, "DROP PUBLICATION pub", "DROP TABLE IF EXISTS item, tag");
    source.close();
    target.close();
  }

  @Test
  void refusesAndSkipsAValueThatExceedsTheHeap() throws Exception {
    subscribe("");
    waitUntilReady();
    execute(
        source,
        "INSERT INTO item SELECT id, repeat('x', 3000000) FROM generate_series(1, 3) id",
        "INSERT INTO item VALUES (4, repeat(repeat('x', 1000), 220000))",
        "INSERT INTO item VALUES (5, 'y')");
    waitForError("54000.* finished at");
    String error = queryValue(target, "SELECT last_error FROM pg_stat_subscription_stats");
    execute(target, "ALTER SUBSCRIPTION sub SKIP (lsn = '" + error.replaceAll(".* at ", "") + "')");
    waitForRows(
        target,
        "SELECT id, length(content) FROM item",
        "1|3000000",
        "2|3000000",
        "3|3000000",
        "5|1");

    execute(target, "DROP SUBSCRIPTION sub", "TRUNCATE item");
    subscribe("");
    waitForError("54000.* copying");
    execute(source, "DELETE FROM item WHERE id = 4");
    waitForRows(target, "SELECT sum(length(content)) FROM item", "9000001");
  }

  /** A row has an eighth of the budget, so only one copy fits at a time. */
  @Test
  void copiesTablesOfLargeRows() throws Exception {
    execute(
        source,
        "INSERT INTO item SELECT generate_series(1, 3), repeat('x', 24 << 20)",
        "CREATE TABLE tag AS TABLE item",
        "ALTER PUBLICATION pub ADD TABLE tag");
    execute(target, "CREATE TABLE tag (LIKE item)");
    subscribe("");
    waitUntilReady();
    for (String name : new String[] {"item", "tag"}) {
      assertThat(queryValue(target, "SELECT count(content) FROM " + name)).isEqualTo("3");
    }
    // A table is refused at most once, and then copied alone.
    assertThat(queryValue(target, "SELECT sync_error_count <= 2 FROM pg_stat_subscription_stats"))
        .isEqualTo("t");
  }

  @Test
  void noticesAGapBeforeTheFirstStream() throws Exception {
    subscribe("WITH (copy_data = false, enabled = false)");
    execute(
        source,
        "INSERT INTO item VALUES (1)",
        "SELECT pg_drop_replication_slot('sub')",
        "SELECT pg_create_logical_replication_slot('sub', 'pgoutput')");
    execute(target, "ALTER SUBSCRIPTION sub ENABLE");
    waitForError("has discarded");
  }

  /** A second server stands for the first after a restore, since it has the same positions. */
  @Test
  void stopsAtAPublisherThatReusesPositions() throws Exception {
    try (PostgresServer restored = PostgresServer.start("wal_level=logical");
        Connection restoredSource = restored.connect()) {
      execute(
          restoredSource,
          TABLE,
          PUBLICATION,
          "SELECT pg_create_logical_replication_slot('sub', 'pgoutput')",
          "INSERT INTO item VALUES (2)");
      subscribe("WITH (copy_data = false)");
      execute(source, "SELECT pg_switch_wal()", "INSERT INTO item VALUES (1)");
      waitForRows(target, "SELECT id FROM item", "1");
      execute(target, "ALTER SUBSCRIPTION sub CONNECTION '" + restored.getConnectionString() + "'");
      waitForError("before the subscription''s position");
      waitForRows(target, "SELECT subenabled FROM pg_subscription", "f");

      String isBehind =
          "SELECT pg_switch_wal() <= '%s' FROM pg_logical_emit_message(true, '', '')"
              .formatted(queryValue(source, "SELECT pg_current_wal_lsn()"));
      while (queryValue(restoredSource, isBehind).equals("t")) {}
      execute(restoredSource, "INSERT INTO item VALUES (3)");
      execute(target, "ALTER SUBSCRIPTION sub ENABLE");
      waitForError("not those that were applied");
      assertThat(queryRows(target, "SELECT id FROM item")).containsExactly("1");
      execute(target, "ALTER SUBSCRIPTION sub CONNECTION '" + postgres.getConnectionString() + "'");
    }
  }

  @Test
  void copiesATableAgainThatLeftDuringItsCopy() throws Exception {
    execute(source, "INSERT INTO item VALUES (1)");
    try (Connection blocker = cluster.connect(1)) {
      execute(blocker, "BEGIN", "LOCK TABLE item IN SHARE MODE");
      subscribe("");
      waitForRows(source, "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'COPY%'", "1");
      execute(source, "ALTER PUBLICATION pub DROP TABLE item");
      execute(target, "ALTER SUBSCRIPTION sub REFRESH PUBLICATION");
      execute(source, "INSERT INTO item VALUES (2)", "ALTER PUBLICATION pub ADD TABLE item");
      execute(target, "ALTER SUBSCRIPTION sub REFRESH PUBLICATION");
    }
    waitUntilReady();
    assertThat(queryRows(target, "SELECT id FROM item")).containsExactly("1", "2");
  }

  @Test
  void confirmsSynchronousCommitsDuringACopy() throws Exception {
    subscribe("");
    waitUntilReady();
    execute(source, "CREATE TABLE tag (id int)", "ALTER PUBLICATION pub ADD TABLE tag");
    execute(target, "CREATE TABLE tag (id int)");
    try (Connection blocker = cluster.connect(1)) {
      execute(
          source, "ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()");
      waitForRows(source, "SELECT sync_state FROM pg_stat_replication", "sync");
      execute(blocker, "BEGIN", "LOCK TABLE tag IN SHARE MODE");
      execute(target, "ALTER SUBSCRIPTION sub REFRESH PUBLICATION");
      waitForRows(source, "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'COPY%'", "1");
      execute(source, "INSERT INTO item VALUES (1); INSERT INTO tag VALUES (1)");
      assertThat(queryRows(target, "SELECT id FROM item")).containsExactly("1");
    } finally {
      execute(source, "ALTER SYSTEM RESET ALL", "SELECT pg_reload_conf()");
    }
    waitForRows(target, "TABLE tag", "1");
  }

  private void subscribe(String options) throws SQLException {
    execute(
        target,
        "CREATE SUBSCRIPTION sub CONNECTION '%s' PUBLICATION pub %s"
            .formatted(postgres.getConnectionString(), options));
  }

  private void waitUntilReady() throws Exception {
    waitForRows(target, "SELECT DISTINCT srsubstate FROM pg_subscription_rel", "r");
  }

  private void waitForError(String pattern) throws Exception {
    waitForRows(
        target, "SELECT last_error ~ '" + pattern + "' FROM pg_stat_subscription_stats", "t");
  }
}
