package dev.quorate.server.session;

import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryValue;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** A session on a follower, whose writes are forwarded, keeps the roles that it was given. */
class RoleIdentityTest {
  private static final String READ = "SELECT amount FROM salary";
  private static final String WRITE = "UPDATE salary SET amount = 0";
  private static final String RENAME =
      "ALTER ROLE alice RENAME TO former; CREATE USER alice SUPERUSER";

  private TestCluster cluster;
  private Connection administrator;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    administrator = connect("user=quorate");
    execute(administrator, "CREATE TABLE salary AS SELECT 100 AS amount; CREATE USER alice");
  }

  @AfterEach
  void stopCluster() throws SQLException {
    administrator.close();
    cluster.close();
  }

  private Connection connect(String properties) throws SQLException {
    return cluster.connect(TestCluster.FOLLOWER, properties);
  }

  @Test
  void sessionOfADroppedRoleGetsNothingFromItsNamesake() throws SQLException {
    try (Connection session = connect("user=alice")) {
      execute(administrator, "DROP ROLE alice; CREATE USER alice SUPERUSER");
      try (Connection namesake = connect("user=alice")) {
        // These leave cached plans under the same role name.
        execute(namesake, READ);
        execute(namesake, WRITE);
      }

      for (String sql :
          new String[] {READ, WRITE, "SET ROLE alice", "SET SESSION AUTHORIZATION alice"}) {
        assertSqlState("22023", () -> execute(session, sql));
      }
      execute(session, "RESET SESSION AUTHORIZATION");
      assertSqlState("22023", () -> execute(session, READ));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1",
        "RESET SESSION AUTHORIZATION",
        "RESET ROLE",
        "SET TimeZone = 'Asia/Tokyo'; RESET ALL",
        "DISCARD ALL"
      })
  void sessionFollowsTheRenameOfItsRole(String sql) throws SQLException {
    try (Connection session = connect("user=alice")) {
      execute(administrator, RENAME);
      execute(session, sql);

      assertIsRenamedRole(session);
      assertSqlState("42501", () -> execute(session, "SET ROLE alice"));
      assertSqlState("42501", () -> execute(session, "SET SESSION AUTHORIZATION alice"));
      execute(session, "SET SESSION AUTHORIZATION former");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET ROLE alice",
        "SET SESSION AUTHORIZATION alice",
        "BEGIN; DELETE FROM salary; SELECT set_config('ROLE', 'alice', false); COMMIT",
        "BEGIN; SET LOCAL lock_timeout = 1000; SET ROLE alice; SET LOCAL ROLE quorate; COMMIT",
        "SET ROLE alice; RESET ALL"
      })
  void assumedRoleIsHeldUntilItIsNamedAgain(String sql) throws SQLException {
    try (Connection session = connect("user=quorate")) {
      execute(session, sql);
      execute(administrator, RENAME);

      assertIsRenamedRole(session);
      execute(session, "RESET SESSION AUTHORIZATION; SET ROLE alice");
      assertThat(queryValue(session, "SELECT current_user")).isEqualTo("alice");
    }
  }

  @Test
  void roleFromTheStartupPacketIsHeldThroughAReset() throws SQLException {
    try (Connection session = connect("user=quorate&options=-c%20role=alice")) {
      execute(administrator, RENAME);
      execute(session, "SET ROLE quorate; RESET ROLE");

      assertIsRenamedRole(session);
    }
  }

  @Test
  void namesakeCannotInspectOrSignalASession() throws SQLException {
    try (Connection session = connect("user=alice")) {
      int processId = session.unwrap(PGConnection.class).getBackendPID();
      execute(administrator, "ALTER ROLE alice RENAME TO former; CREATE USER alice");

      try (Connection namesake = connect("user=alice")) {
        assertThat(
                queryValue(
                    namesake,
                    "SELECT usename || ' ' || query FROM pg_stat_activity WHERE pid = "
                        + processId))
            .isEqualTo("former <insufficient privilege>");
        assertSqlState(
            "42501", () -> execute(namesake, "SELECT pg_terminate_backend(" + processId + ")"));
      }
    }
  }

  private static void assertIsRenamedRole(Connection session) throws SQLException {
    assertThat(queryValue(session, "SELECT current_user")).isEqualTo("former");
    assertSqlState("42501", () -> execute(session, READ));
    assertSqlState("42501", () -> execute(session, WRITE));
  }
}
