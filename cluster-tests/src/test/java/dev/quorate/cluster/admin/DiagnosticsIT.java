package dev.quorate.cluster.admin;

import static dev.quorate.cluster.NodeMetrics.readMetric;
import static dev.quorate.cluster.admin.AdminCommands.listFollowerIds;
import static dev.quorate.cluster.admin.AdminCommands.readLog;
import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** The diagnostics that cross nodes or leave the process. */
@Timeout(120)
class DiagnosticsIT {
  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static int coordinatorId;
  private static List<Integer> followerIds;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = AdminCommands.startCluster(directory);
    coordinatorId = cluster.waitForCoordinator();
    followerIds = listFollowerIds(cluster);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }

  @Test
  void lockViewNamesTheTableTheKeyAndTheSession() throws Exception {
    int holderId = followerIds.getFirst();
    int waiterId = followerIds.getLast();
    runSql(
        cluster,
        coordinatorId,
        "CREATE TABLE stock (site text, lot numeric, code int UNIQUE, PRIMARY KEY (site, lot));"
            + " INSERT INTO stock VALUES ('north', 1.50, 7)");
    String commitCountName = "quorate_commit_duration_seconds_bucket{le=\"+Inf\"}";
    double commitCount = readMetric(cluster, waiterId, commitCountName);
    try (Connection holder = cluster.connect(holderId);
        Statement statement = holder.createStatement()) {
      statement.execute(
          "BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE stock SET code = 8;"
              + " SELECT pg_advisory_lock(3, -4)");
      int holderPid = holder.unwrap(PGConnection.class).getBackendPID();
      FutureTask<String> waiter =
          new FutureTask<>(() -> runSql(cluster, waiterId, "DELETE FROM stock"));
      Thread.ofPlatform().daemon().start(waiter);
      String blockers = "SELECT pg_blocking_pids(pid) FROM quorate_locks WHERE NOT granted";
      waitUntil(() -> ("{" + holderPid + "}").equals(runSql(cluster, holderId, blockers)));

      assertThat(
              runSql(
                      cluster,
                      waiterId,
                      "SELECT string_agg(concat_ws(' ', locktype, relation, index_name, key_text), '|')"
                          + " FROM quorate_locks WHERE pid = "
                          + holderPid)
                  .split("\\|", -1))
          .containsExactlyInAnyOrder(
              "tuple stock (site, lot)=(north, 1.50)",
              "tuple stock stock_code_key (code)=(7)",
              "tuple stock stock_code_key (code)=(8)",
              "advisory 3, -4");
      assertThat(
              runSql(
                  cluster, waiterId, "SELECT state FROM quorate_activity WHERE pid = " + holderPid))
          .isEqualTo("idle in transaction");
      assertThat(runSql(cluster, waiterId, "SELECT pg_terminate_backend(" + holderPid + ")"))
          .isEqualTo("t");
      waiter.get();
    }

    assertThat(readMetric(cluster, waiterId, commitCountName)).isEqualTo(commitCount + 1);
    assertThat(readMetric(cluster, waiterId, "quorate_statement_duration_seconds_count"))
        .isGreaterThan(3);
    assertThat(readMetric(cluster, coordinatorId, "quorate_lock_wait_seconds_bucket{le=\"+Inf\"}"))
        .isPositive();
  }

  @Test
  void requestWaitIncludesTheTimeInTheSocket() throws Exception {
    int nodeId = followerIds.getFirst();
    try (Connection connection = cluster.connect(nodeId);
        Statement statement = connection.createStatement()) {
      FutureTask<Boolean> query = new FutureTask<>(() -> statement.execute("SELECT pg_sleep(0.2)"));
      cluster.pause(nodeId);
      Thread.ofPlatform().daemon().start(query);
      Thread.sleep(2_500);
      cluster.resume(nodeId);
      query.get();
    }

    assertThat(readMetric(cluster, nodeId, "quorate_request_wait_max_seconds")).isGreaterThan(2);
  }

  @Test
  void logsSlowStatementsWithoutPasswords() throws Exception {
    int nodeId = followerIds.getFirst();
    runSql(
        cluster,
        nodeId,
        "SET log_min_duration_statement = '1h'; SELECT 'below the threshold';"
            + " SET log_min_duration_statement = 0; CREATE ROLE clerk PASSWORD 'secret';"
            + " SET log_min_duration_statement = 20; SELECT pg_sleep(0.02)");

    waitUntil(() -> readLog(cluster, nodeId).contains("statement: \"SELECT pg_sleep(0.02)\""));
    assertThat(readLog(cluster, nodeId))
        .contains("CREATE ROLE clerk PASSWORD $1")
        .doesNotContain("'secret'", "below the threshold");
  }

  @Test
  void logsTheChosenKindsOfStatement() throws Exception {
    int nodeId = followerIds.getFirst();
    runSql(
        cluster,
        nodeId,
        "SET log_statement = ddl; CREATE TABLE audited (id int); INSERT INTO audited VALUES (1);"
            + " SET log_statement = mod; TABLE audited; INSERT INTO audited VALUES (2);"
            + " SET log_statement = 'all'; SELECT max(id) FROM audited");

    waitUntil(() -> readLog(cluster, nodeId).contains("SELECT max(id) FROM audited"));
    assertThat(readLog(cluster, nodeId))
        .contains("CREATE TABLE audited", "audited VALUES (2)")
        .doesNotContain("audited VALUES (1)", "\"TABLE audited");
  }

  @Test
  void statisticsCoverTheNodesThatAnswer() throws Exception {
    for (int nodeId : cluster.getNodeIds()) {
      runSql(cluster, nodeId, "SELECT " + nodeId + " AS marker");
    }
    String calls = "SELECT calls FROM pg_stat_statements WHERE query = 'SELECT $1 AS marker'";
    assertThat(runSql(cluster, followerIds.getFirst(), calls)).isEqualTo("3");

    int pausedId = followerIds.getLast();
    cluster.pause(pausedId);
    try (Connection connection = cluster.connect(coordinatorId);
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(calls)) {
      assertThat(rows.next()).isTrue();
      assertThat(rows.getInt(1)).isEqualTo(2);
      assertThat(statement.getWarnings().getMessage()).contains("omits node " + pausedId);
    } finally {
      cluster.resume(pausedId);
      cluster.waitUntilCaughtUp();
    }
  }
}
