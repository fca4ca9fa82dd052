package dev.quorate.server.session;

import static dev.quorate.server.session.TestCluster.FOLLOWER;
import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.quorate.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.plugin.AuthenticationPlugin;
import org.postgresql.plugin.AuthenticationRequestType;

class LoginTest {
  private static final String SUPERUSER = "user=quorate&password=secret";

  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster =
        new TestCluster(directory, new NodeConfig.Secrets("secret", null, null, null, true), 2);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void exportsTheExpiryOfItsCertificate() {
    double expirySeconds =
        cluster
            .getNode(TestCluster.FOLLOWER)
            .getMeterRegistry()
            .get("quorate.tls.certificate.expiry.timestamp")
            .gauge()
            .value();

    assertThat(Duration.between(Instant.now(), Instant.ofEpochSecond((long) expirySeconds)))
        .isBetween(Duration.ofDays(3649), Duration.ofDays(3650));
  }

  private String queryAs(String properties, String sql) throws SQLException {
    try (Connection connection = cluster.connect(FOLLOWER, properties)) {
      return queryValue(connection, sql);
    }
  }

  @Test
  void scramWorksWithoutTlsAndWithChannelBinding() throws SQLException {
    assertThat(queryAs(SUPERUSER + "&sslmode=disable", "SELECT current_user")).isEqualTo("quorate");
    assertThat(
            queryAs(SUPERUSER + "&sslmode=require&channelBinding=require", "SELECT current_user"))
        .isEqualTo("quorate");
  }

  @Test
  void sessionStartsWithTheStoredSettingsOfItsRole() throws SQLException {
    try (Connection connection = cluster.connect(FOLLOWER, SUPERUSER)) {
      execute(
          connection,
          """
          CREATE USER app PASSWORD 'app';
          ALTER ROLE app SET default_transaction_isolation = 'read committed';
          ALTER ROLE app SET role = missing;
          ALTER DATABASE quorate SET lock_timeout = '3s'
          """);
    }
    try (Connection app = cluster.connect(FOLLOWER, "user=app&password=app")) {
      assertThat(app.getWarnings().getMessage()).contains("role \"missing\" does not exist");
      assertThat(app.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
      assertThat(queryValue(app, "SELECT current_setting('lock_timeout'), pg_current_xact_id()"))
          .isEqualTo("3s");
    }
    assertThat(queryAs(SUPERUSER + "&options=-c%20lock_timeout=1s", "SHOW lock_timeout"))
        .isEqualTo("1s");
  }

  /** The driver asks for the password after the server has looked up the role. */
  public static final class InterruptingPlugin implements AuthenticationPlugin {
    private static final ScopedValue<Callable<?>> ACTION = ScopedValue.newInstance();

    @Override
    public char[] getPassword(AuthenticationRequestType type) {
      assertThatNoException().isThrownBy(ACTION.get()::call);
      return "app".toCharArray();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "ALTER ROLE app NOLOGIN, 28000",
    "ALTER ROLE app PASSWORD 'other', 28000",
    "DROP ROLE app; CREATE USER app SUPERUSER, 28000",
    "REVOKE CONNECT ON DATABASE quorate FROM PUBLIC, 42501"
  })
  void lockoutDuringThePasswordExchangeRefusesTheLogin(String lockout, String expectedState)
      throws SQLException {
    try (Connection connection = cluster.connect(TestCluster.COORDINATOR, SUPERUSER)) {
      execute(connection, "CREATE USER app PASSWORD 'app'");
      String properties =
          "user=app&sslmode=disable&authenticationPluginClassName="
              + InterruptingPlugin.class.getName();
      ScopedValue.where(
              InterruptingPlugin.ACTION,
              () -> {
                execute(connection, lockout);
                return lockout;
              })
          .run(() -> assertSqlState(expectedState, () -> queryAs(properties, "SELECT 1")));
    }
  }

  @Test
  void wrongPasswordAndUnknownUserFailAlike() {
    assertSqlState("28P01", () -> queryAs("user=quorate&password=wrong", "SELECT 1"));
    assertSqlState("28P01", () -> queryAs("user=nobody&password=secret", "SELECT 1"));
  }

  @Test
  void roleNeedsItsOwnPasswordAndPermissionToLogIn() throws SQLException {
    try (Connection connection = cluster.connect(TestCluster.COORDINATOR, SUPERUSER)) {
      execute(
          connection,
          "CREATE USER app PASSWORD 'app'; CREATE USER blank; CREATE ROLE team PASSWORD 'team'");
    }
    assertThat(queryAs("user=app&password=app", "SELECT current_user")).isEqualTo("app");
    assertSqlState("28P01", () -> queryAs("user=blank&password=secret", "SELECT 1"));
    assertSqlState("28000", () -> queryAs("user=team&password=team", "SELECT 1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"NULL", "''"})
  void removalOfThePasswordDoesNotRestoreTheConfiguredOne(String password) throws SQLException {
    try (Connection connection = cluster.connect(FOLLOWER, SUPERUSER)) {
      execute(connection, "ALTER ROLE quorate PASSWORD 'rotated'");
      execute(connection, "ALTER ROLE quorate PASSWORD " + password);

      assertSqlState("28P01", () -> queryAs(SUPERUSER, "SELECT 1"));
      assertSqlState("28P01", () -> queryAs("user=quorate&password=rotated", "SELECT 1"));
      assertThat(
              queryValue(connection, "SELECT rolpassword FROM pg_authid WHERE rolname = 'quorate'"))
          .isNull();
      execute(connection, "ALTER ROLE quorate PASSWORD 'again'");
      assertThat(queryAs("user=quorate&password=again", "SELECT 1")).isEqualTo("1");
    }
  }

  @Test
  void startupOptionsSetParameters() throws SQLException {
    assertThat(
            queryAs(
                SUPERUSER + "&options=-c%20lock_timeout=5s%20--search-path=a,%5C%20b",
                "SHOW search_path"))
        .isEqualTo("a, b");
    assertSqlState("42704", () -> queryAs(SUPERUSER + "&options=-c%20unknown=1", "SELECT 1"));
  }

  @Test
  void isolatedNodeRefusesLoginsAsSoonAsItHasNoCoordinator() throws Exception {
    cluster.getNode(FOLLOWER).setIsolated(true);
    assertThat(queryAs(SUPERUSER, "SELECT 1")).isEqualTo("1");

    cluster.announceElection(false);
    assertSqlState("57P03", () -> queryAs(SUPERUSER, "SELECT 1"));
  }

  @Test
  void nodeWithoutACoordinatorRefusesLoginsUntilItHasOne() throws Exception {
    cluster.announceElection(false);
    assertSqlState(
        "57P03", () -> TestCluster.waitUntil(() -> queryAs(SUPERUSER, "SELECT 1").isEmpty()));

    cluster.announceCoordinator(TestCluster.COORDINATOR);
    assertThat(queryAs(SUPERUSER, "SELECT 1")).isEqualTo("1");
  }

  @Test
  void showReportsTheConnectionLimit() throws SQLException {
    assertThat(queryAs(SUPERUSER, "SHOW max_connections")).isEqualTo("2");
    try (Connection connection = cluster.connect(FOLLOWER, SUPERUSER)) {
      execute(connection, "RESET ALL; BEGIN");
      assertThat(queryValue(connection, "SELECT current_setting('max_connections')"))
          .isEqualTo("2");
      assertSqlState("55P02", () -> execute(connection, "SET max_connections = 3"));
    }
  }

  @Test
  void showIsSuperuserFollowsTheCurrentRole() throws SQLException {
    try (Connection connection = cluster.connect(FOLLOWER, SUPERUSER)) {
      assertThat(queryValue(connection, "SHOW is_superuser")).isEqualTo("on");
      execute(connection, "CREATE ROLE app; SET ROLE app");
      assertThat(queryValue(connection, "SHOW is_superuser")).isEqualTo("off");
    }
  }

  @Test
  void preparedStatementsBeyondTheMemoryLimitAreRefused() throws SQLException {
    // A character is estimated at 4 bytes, so two such statements fit and three do not.
    String query = " AS SELECT '" + "x".repeat(25_000_000) + "' IS NULL";
    try (Connection connection = cluster.connect(FOLLOWER, SUPERUSER)) {
      execute(connection, "PREPARE first" + query);
      execute(connection, "PREPARE second" + query);
      assertSqlState("54000", () -> execute(connection, "PREPARE third" + query));
      execute(connection, "DEALLOCATE first");
      execute(connection, "PREPARE third" + query);
      assertThat(queryValue(connection, "EXECUTE third")).isEqualTo("f");
    }
  }

  @Test
  void clientThatIsStillSendingARefusedMessageGetsTheError() throws SQLException {
    String query = "SELECT '" + "x".repeat(70_000_000) + "'";
    try (Connection connection = cluster.connect(FOLLOWER, SUPERUSER)) {
      assertSqlState("54000", () -> execute(connection, query));
    }
  }

  @Test
  void otherDatabaseIsRefused() {
    String url = "jdbc:postgresql://127.0.0.1:" + cluster.getPort(FOLLOWER) + "/other?" + SUPERUSER;

    assertSqlState("3D000", () -> DriverManager.getConnection(url).close());
  }

  @Test
  void connectionBeyondTheLimitIsRefused() throws SQLException {
    try (Connection first = cluster.connect(FOLLOWER, SUPERUSER);
        Connection second = cluster.connect(FOLLOWER, SUPERUSER)) {
      assertSqlState("53300", () -> queryAs(SUPERUSER, "SELECT 1"));
      // The refusal precedes the password exchange.
      assertSqlState("53300", () -> queryAs("user=quorate&password=wrong", "SELECT 1"));
      assertThat(first.isValid(5) && second.isValid(5)).isTrue();
    }
  }
}
