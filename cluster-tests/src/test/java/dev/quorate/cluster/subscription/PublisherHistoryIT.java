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
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A stream starts again in the publisher's past. That must stop it only after a restore. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class PublisherHistoryIT {
  private static final String LAST_ERROR =
      "SELECT coalesce(last_error, '') FROM pg_stat_subscription_stats";

  private static PostgresServer postgres;
  private static LocalCluster cluster;

  private Connection source;
  private Connection target;

  /** Its locks stand for the duration of a large copy, or of a long catch-up. */
  private Connection blocker;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    postgres = PostgresServer.start("wal_level=logical", "wal_sender_timeout=0");
    cluster = LocalCluster.builder(directory).nodeCount(3).start();
  }

  @AfterAll
  static void stopServers() throws Exception {
    cluster.close();
    postgres.close();
  }

  @BeforeEach
  void createTables() throws Exception {
    source = postgres.connect();
    int followerId = cluster.waitForCoordinator() % 3 + 1;
    target = cluster.connect(followerId);
    blocker = cluster.connect(followerId);
    executeOnBoth(
        """
        CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE draft (LIKE item INCLUDING ALL);
        CREATE TABLE tag (LIKE draft INCLUDING ALL); CREATE TABLE slow (id int)\
        """);
    execute(source, "CREATE TABLE log (line text)", "CREATE PUBLICATION pub FOR TABLE item, draft");
    execute(
        target,
        "CREATE SUBSCRIPTION sub CONNECTION '%s' PUBLICATION pub WITH (copy_data = false)"
            .formatted(postgres.getConnectionString()));
  }

  @AfterEach
  void dropObjects() throws Exception {
    blocker.close();
    execute(target, "DROP SUBSCRIPTION sub");
    execute(source, "DROP PUBLICATION IF EXISTS pub, other");
    executeOnBoth("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    source.close();
    target.close();
  }

  /** The cases are the lost history and the new one: each has a published commit, or none. */
  @ParameterizedTest
  @CsvSource({"item, log", "log, item", "item, item"})
  void stopsAfterARestore(String lostTable, String newTable) throws Exception {
    createBackup();
    execute(source, "SELECT pg_switch_wal()", "INSERT INTO " + lostTable + " VALUES ('1')");
    waitUntilApplied();
    restoreBackup("INSERT INTO " + newTable + " VALUES ('2')");
    assertStops("not those that were applied");
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "tag"})
  void stopsAfterARestoreToBeforeACopy(String newTable) throws Exception {
    execute(source, "ALTER PUBLICATION pub ADD TABLE tag");
    waitUntilApplied();
    createBackup();
    execute(source, "SELECT pg_switch_wal()", "INSERT INTO tag VALUES (1)");
    execute(target, "ALTER SUBSCRIPTION sub REFRESH PUBLICATION");
    waitUntilReady();
    restoreBackup("INSERT INTO " + newTable + " VALUES ('2')");
    assertStops("after its restore");
  }

  @Test
  void stopsAfterARestoreDuringACatchUp() throws Exception {
    interruptCatchUp(true);
    restoreBackup("INSERT INTO item VALUES (2)");
    execute(target, "DELETE FROM tag WHERE id = 0");
    assertStops("after its restore");
  }

  @Test
  void continuesAfterACommitThatOverlapsAChangeOfThePublication() throws Exception {
    execute(source, "ALTER PUBLICATION pub SET TABLE item WHERE (id < 10), draft");
    try (Connection writer = postgres.connect()) {
      execute(writer, "BEGIN", "INSERT INTO item VALUES (10)");
      execute(source, "ALTER PUBLICATION pub SET TABLE item, draft", "INSERT INTO item VALUES (1)");
      waitForRows(
          source,
          "SELECT confirmed_flush_lsn >= '%s' FROM pg_replication_slots"
              .formatted(queryValue(source, "SELECT pg_current_wal_lsn()")),
          "t");
      queryValue(source, "SELECT pg_copy_logical_replication_slot('sub', 'earlier')");
      execute(writer, "COMMIT");
    }
    waitForRows(target, "SELECT id FROM item WHERE id = 10", "10");

    // The slot returns to its position before the confirmation of that commit.
    execute(target, "ALTER SUBSCRIPTION sub DISABLE");
    waitForRows(source, "SELECT slot_name FROM pg_replication_slots WHERE active");
    execute(
        source,
        "SELECT pg_drop_replication_slot('sub')",
        "SELECT pg_copy_logical_replication_slot('earlier', 'sub')",
        "SELECT pg_drop_replication_slot('earlier')");
    execute(target, "ALTER SUBSCRIPTION sub ENABLE");
    assertFollows();
  }

  @Test
  void continuesAnInterruptedCatchUpAfterARestart() throws Exception {
    assertCatchUpSurvivesRestarts();
  }

  private void assertCatchUpSurvivesRestarts() throws Exception {
    interruptCatchUp(false);
    createBackup();
    execute(target, "DELETE FROM tag WHERE id = 0");
    waitUntilReady();
    createBackup();
    assertFollows();
    assertThat(queryRows(target, "TABLE tag")).containsExactly("0", "1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE draft", "ALTER TABLE draft RENAME TO sketch"})
  void catchUpPassesATableThatIsGone(String statement) throws Exception {
    startSlowCopy();
    execute(source, "INSERT INTO draft VALUES (1)", "TRUNCATE draft");
    waitUntilApplied();
    executeOnBoth(statement);
    execute(target, "ALTER SUBSCRIPTION sub REFRESH PUBLICATION");
    execute(blocker, "COMMIT");
    assertFollows();
  }

  @Test
  void catchUpNeverPassesTheChangesOfARenamedCopy() throws Exception {
    startSlowCopy("tag");
    execute(source, "INSERT INTO tag VALUES (1)");
    waitUntilApplied();
    executeOnBoth("ALTER TABLE tag RENAME TO label");
    execute(blocker, "COMMIT");
    waitForRows(
        target, "SELECT last_error ~ 'tag. does not exist' FROM pg_stat_subscription_stats", "t");
  }

  @Test
  void catchUpPassesChangesBeforeAnAddedPublication() throws Exception {
    startSlowCopy();
    execute(source, "INSERT INTO draft VALUES (1)", "CREATE PUBLICATION other FOR TABLE tag");
    waitUntilApplied();
    execute(target, "ALTER SUBSCRIPTION sub ADD PUBLICATION other");
    execute(blocker, "COMMIT");
    assertFollows();
  }

  @Test
  @ExpectedToFail("PostgreSQL cannot decode a change that is older than a publication.")
  void catchUpOfAnEarlierCopyPassesAnAddedPublication() throws Exception {
    startSlowCopy("tag");
    execute(source, "INSERT INTO draft VALUES (1)", "CREATE PUBLICATION other");
    waitUntilApplied();
    execute(target, "ALTER SUBSCRIPTION sub ADD PUBLICATION other");
    execute(blocker, "COMMIT");
    String isReady = "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel";
    waitForRows(target, "SELECT (" + isReady + ") OR (" + LAST_ERROR + ") ~ '42704'", "t");
    assertThat(queryValue(target, isReady)).isEqualTo("t");
  }

  @Test
  void stopsAfterARestoreToBeforeACopyWithoutAMarker() throws Exception {
    connectWithoutMarkers();
    stopsAfterARestoreToBeforeACopy("log");
  }

  @Test
  void continuesAfterARestartThatFollowsACopyWithoutAMarker() throws Exception {
    connectWithoutMarkers();
    assertCatchUpSurvivesRestarts();
  }

  @Test
  void successorEndsTheStreamOfAPausedCoordinator() throws Exception {
    waitUntilApplied();
    String processId = queryValue(source, "SELECT pid FROM pg_stat_replication");
    int coordinatorId = cluster.waitForCoordinator();
    cluster.pause(coordinatorId);
    try {
      waitForRows(source, "SELECT pid FROM pg_stat_replication WHERE pid = " + processId);
      assertFollows();
    } finally {
      cluster.resume(coordinatorId);
    }
  }

  private void connectWithoutMarkers() throws Exception {
    execute(
        source,
        "DROP ROLE IF EXISTS replicator",
        "CREATE ROLE replicator LOGIN REPLICATION IN ROLE pg_read_all_data",
        "REVOKE EXECUTE ON FUNCTION pg_logical_emit_message(bool, text, text) FROM PUBLIC");
    execute(
        target,
        "ALTER SUBSCRIPTION sub CONNECTION '"
            + postgres.getConnectionString()
            + " user=replicator'");
  }

  /** Stops a catch-up by a duplicate in {@code tag}, after one commit and before that of item. */
  private void interruptCatchUp(boolean createsBackup) throws Exception {
    startSlowCopy("tag");
    execute(source, "INSERT INTO tag VALUES (1)", "INSERT INTO tag VALUES (0)");
    execute(target, "INSERT INTO tag VALUES (0)");
    if (createsBackup) {
      createBackup();
    }
    execute(source, "SELECT pg_switch_wal()", "INSERT INTO item VALUES (1)");
    waitUntilApplied();
    execute(blocker, "COMMIT");
    waitForRows(target, "SELECT last_error ~ '23505' FROM pg_stat_subscription_stats", "t");
  }

  /** Copies {@code copiedTables} at once, and {@code slow} when {@link #blocker} commits. */
  private void startSlowCopy(String... copiedTables) throws Exception {
    execute(blocker, "BEGIN", "LOCK TABLE slow IN SHARE MODE");
    for (String table : copiedTables) {
      execute(source, "ALTER PUBLICATION pub ADD TABLE " + table);
    }
    execute(source, "ALTER PUBLICATION pub ADD TABLE slow");
    execute(target, "ALTER SUBSCRIPTION sub REFRESH PUBLICATION");
    waitForRows(target, "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate = 'i'", "1");
    waitForRows(source, "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'COPY%slow%'", "1");
  }

  private void createBackup() throws Exception {
    source.close();
    postgres.createBackup();
    source = postgres.connect();
  }

  /** The subscription next connects when {@code statement} and other writes have passed it. */
  private void restoreBackup(String statement) throws Exception {
    execute(target, "ALTER SUBSCRIPTION sub DISABLE");
    String isBehind =
        "SELECT pg_switch_wal() <= '%s' FROM pg_logical_emit_message(true, '', '')"
            .formatted(queryValue(source, "SELECT pg_current_wal_lsn()"));
    source.close();
    postgres.restoreBackup();
    source = postgres.connect();
    execute(source, statement);
    while (queryValue(source, isBehind).equals("t")) {}
    execute(target, "ALTER SUBSCRIPTION sub ENABLE");
  }

  /** The error must repeat, since a retry must not pass it. */
  private void assertStops(String expectedError) throws Exception {
    execute(source, "INSERT INTO item VALUES (100)");
    for (int attempt = 0; attempt < 2; attempt++) {
      String errorCount =
          queryValue(target, "SELECT apply_error_count FROM pg_stat_subscription_stats");
      waitForRows(
          target,
          """
          SELECT (apply_error_count > %s AND strpos(last_error, '%s') > 0)
            OR EXISTS (SELECT FROM item WHERE id = 100) FROM pg_stat_subscription_stats\
          """
              .formatted(errorCount, expectedError),
          "t");
    }
    assertThat(queryRows(target, "TABLE item")).doesNotContain("100");
  }

  private void assertFollows() throws Exception {
    waitUntilReady();
    execute(source, "INSERT INTO item VALUES (100)");
    waitForRows(target, "SELECT id FROM item WHERE id = 100", "100");
    assertThat(queryValue(target, LAST_ERROR)).doesNotContain("SQLSTATE 55000");
  }

  private void waitUntilApplied() throws Exception {
    waitForRows(
        target,
        "SELECT remote_lsn >= '%s' FROM pg_replication_origin_status"
            .formatted(queryValue(source, "SELECT pg_logical_emit_message(true, '', '')")),
        "t");
  }

  private void waitUntilReady() throws Exception {
    waitForRows(target, "SELECT DISTINCT srsubstate FROM pg_subscription_rel", "r");
  }

  private void executeOnBoth(String sql) throws Exception {
    execute(source, sql);
    execute(target, sql);
  }
}
