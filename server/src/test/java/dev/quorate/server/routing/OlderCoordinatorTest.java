package dev.quorate.server.routing;

import static dev.quorate.server.session.TestCluster.COORDINATOR;
import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.session.TestCluster;
import dev.quorate.sql.catalog.ClusterVersion;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A failover in a rolling upgrade can give a session a coordinator of an older release. */
@Timeout(60)
class OlderCoordinatorTest {
  private TestCluster cluster;
  private Connection connection;

  @BeforeEach
  void createTable(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    connection = cluster.connect(FOLLOWER);
    execute(connection, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)");
  }

  @AfterEach
  void closeCluster() throws SQLException {
    connection.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TEMPORARY TABLE item AS SELECT 2 AS id",
        "SET session_replication_role = replica"
      })
  void refusesAWriteWhoseSessionStateWouldBeIgnored(String statement) throws SQLException {
    execute(connection, statement);
    failOverToRelease(ClusterVersion.V1);
    assertSqlState("0A000", () -> execute(connection, "DELETE FROM item"));
    execute(connection, "BEGIN ISOLATION LEVEL READ COMMITTED");
    assertSqlState("0A000", () -> execute(connection, "DELETE FROM item"));
    execute(connection, "ROLLBACK");
    assertThat(queryValue(connection, "SELECT count(*) FROM public.item")).isEqualTo("1");

    failOverToRelease(ClusterVersion.V2);
    assertThat(execute(connection, "DELETE FROM item")).isOne();
  }

  @Test
  void refusesTheStatementsThatTheFirstReleaseAcceptsWithoutEffect() throws SQLException {
    failOverToRelease(ClusterVersion.V1);
    for (String statement :
        List.of(
            "REVOKE DELETE ON item FROM quorate",
            "ALTER ROLE quorate PASSWORD NULL",
            "ALTER TABLE item ADD label text COLLATE \"C\"",
            "ALTER TABLE item ALTER id TYPE text COLLATE \"C\"")) {
      assertSqlState("0A000", () -> execute(connection, statement));
    }
    execute(connection, "GRANT SELECT ON item TO PUBLIC; ALTER TABLE item ADD label text");
  }

  @Test
  void forwardsTheSettingsThatEveryReleaseApplies() throws SQLException {
    execute(
        connection,
        "SET search_path = public; SET lock_timeout = '9s'; SET app.tenant = 7; SET ROLE quorate; SET session_replication_role = origin");
    failOverToRelease(ClusterVersion.V1);
    assertThat(execute(connection, "DELETE FROM item")).isOne();
  }

  @Test
  void firstReleaseExecutesSetConstraintsItself() throws SQLException {
    cluster.getNode(FOLLOWER).setClusterVersion(ClusterVersion.V1);
    failOverToRelease(ClusterVersion.V1);
    execute(connection, "BEGIN; SET CONSTRAINTS ALL DEFERRED");

    assertThat(cluster.database.getCoordinator().getOpenTransactionCount()).isPositive();
    assertThat(execute(connection, "DELETE FROM item")).isOne();
    execute(connection, "COMMIT");
  }

  @Test
  void sessionOfTheFirstReleaseGetsNoTemporaryTable() throws SQLException {
    String creation = "CREATE TEMPORARY TABLE item AS SELECT 2 AS id";
    cluster.getNode(COORDINATOR).setSessionNodeVersion(ClusterVersion.V1);
    failOverToRelease(ClusterVersion.NEWEST);
    assertSqlState("0A000", () -> execute(connection, creation));
    execute(connection, "BEGIN; INSERT INTO item VALUES (3); SAVEPOINT inner_block");
    assertSqlState("0A000", () -> execute(connection, creation));
    execute(connection, "ROLLBACK TO inner_block; INSERT INTO item VALUES (4); COMMIT");
    assertThat(queryValue(connection, "SELECT sum(id) FROM public.item")).isEqualTo("8");

    cluster.getNode(COORDINATOR).setSessionNodeVersion(ClusterVersion.V2);
    failOverToRelease(ClusterVersion.NEWEST);
    assertThat(execute(connection, creation)).isOne();
  }

  private void failOverToRelease(ClusterVersion supportedVersion) throws SQLException {
    cluster.getNode(COORDINATOR).setSupportedVersion(supportedVersion);
    cluster.failOverTo(COORDINATOR);
    // After these two waits for the session's event loop, it has dropped its earlier route.
    cluster.getNode(FOLLOWER).closeForwardingChannels();
    execute(connection, "SELECT 1");
  }
}
