package dev.quorate.server.diagnostics;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryColumn;
import static dev.quorate.server.session.TestCluster.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.session.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class StatementStatisticsTest {
  private TestCluster cluster;
  private Connection administrator;
  private Connection client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    administrator = cluster.connect(COORDINATOR);
    client = cluster.connect(FOLLOWER);
    execute(administrator, "CREATE EXTENSION IF NOT EXISTS pg_stat_statements WITH SCHEMA public");
    execute(administrator, "CREATE TABLE t (k int PRIMARY KEY, v int)");
    execute(administrator, "INSERT INTO t SELECT k, 0 FROM generate_series(1, 10) k");
  }

  @AfterEach
  void stopCluster() throws SQLException {
    client.close();
    administrator.close();
    cluster.close();
  }

  private List<String> queryCounts(String pattern) throws SQLException {
    return queryColumn(
        administrator,
        "SELECT concat_ws(' ', calls, rows, failed_calls) FROM pg_stat_statements"
            + " WHERE query LIKE '"
            + pattern
            + "'");
  }

  @Test
  void sumsEveryProtocolAndNodeInOneRow() throws SQLException {
    execute(administrator, "UPDATE t SET v = 1 WHERE k <= 2");
    try (PreparedStatement update = client.prepareStatement("UPDATE t SET v = ? WHERE k <= ?");
        Connection simple = cluster.connect(FOLLOWER, "user=quorate&preferQueryMode=simple")) {
      update.setInt(1, 2);
      update.setInt(2, 3);
      update.execute();
      execute(simple, "update t set v = -3 where k <= 4");
      execute(simple, "PREPARE p (int) AS UPDATE t SET v = 4 WHERE k <= $1; EXECUTE p (1)");
      assertSqlState("22P02", () -> execute(simple, "UPDATE t SET v = 'x' WHERE k <= 1"));
    }

    assertThat(queryCounts("UPDATE t SET v = $1 WHERE k <= $2")).containsExactly("4 10 1");
    execute(client, "SELECT pg_stat_statements_reset()");
    assertThat(queryCounts("UPDATE%")).isEmpty();
  }

  @Test
  void countsAReplayedStatementOnce() throws SQLException {
    execute(client, "SET quorate.local_execution = always");
    client.setAutoCommit(false);
    execute(client, "UPDATE t SET v = v + 1 WHERE k = 1");
    cluster.failOverTo(COORDINATOR);
    client.commit();

    assertThat(queryCounts("UPDATE%")).containsExactly("1 1 0");
    assertThat(queryCounts("COMMIT")).containsExactly("1 0 0");
  }

  @Test
  void countsASuspendedPortalOnceWithAllItsRows() throws SQLException {
    client.setAutoCommit(false);
    try (PreparedStatement select = client.prepareStatement("SELECT k FROM t ORDER BY k")) {
      select.setFetchSize(3);
      try (ResultSet rows = select.executeQuery()) {
        for (int key = 1; rows.next(); key++) {
          assertThat(rows.getInt(1)).isEqualTo(key);
        }
      }
    }

    assertThat(queryCounts("SELECT k FROM t%")).containsExactly("1 10 0");
  }

  @Test
  void timesAStatementWithItsWaits() throws SQLException {
    execute(client, "SELECT pg_sleep(0.05)");

    assertThat(
            queryValue(
                administrator,
                "SELECT min_exec_time >= 50 AND mean_exec_time = total_exec_time"
                    + " FROM pg_stat_statements WHERE query = 'SELECT pg_sleep($1)'"))
        .isEqualTo("t");
  }

  @Test
  void hidesPasswordsAndTheStatementsOfOtherRoles() throws SQLException {
    execute(client, "CREATE USER reader; CREATE ROLE other PASSWORD 'secret'");

    assertThat(queryColumn(administrator, "SELECT query FROM quorate_activity WHERE node_id = 2"))
        .containsExactly("CREATE ROLE other PASSWORD $1");
    assertThat(queryCounts("CREATE ROLE other PASSWORD $1")).hasSize(1);
    try (Connection reader = cluster.connect(FOLLOWER, "user=reader")) {
      execute(reader, "SELECT 1");
      assertThat(
              queryColumn(
                  reader,
                  "SELECT DISTINCT concat(query, queryid) FROM pg_stat_statements WHERE userid = 10"))
          .containsExactly("<insufficient privilege>");
      assertThat(
              queryColumn(
                  reader,
                  "SELECT DISTINCT usename || ' ' || num_nonnulls(state, backend_start, query_start) FROM quorate_activity"))
          .containsExactlyInAnyOrder("quorate 0", "reader 3");
      assertThat(queryColumn(reader, "SELECT query FROM pg_stat_statements")).contains("SELECT $1");
      assertSqlState("42501", () -> execute(reader, "SELECT pg_stat_statements_reset()"));
      assertSqlState("42501", () -> execute(reader, "CREATE EXTENSION pg_stat_statements"));
    }
  }

  @Test
  void validatesTheLogThreshold() throws SQLException {
    execute(client, "SET log_min_duration_statement = 2000");

    assertThat(queryValue(client, "SHOW log_min_duration_statement")).isEqualTo("2s");
    assertSqlState("22023", () -> execute(client, "SET log_min_duration_statement = -2"));
    assertSqlState("22023", () -> execute(client, "SET log_min_duration_statement = 'slow'"));
  }
}
