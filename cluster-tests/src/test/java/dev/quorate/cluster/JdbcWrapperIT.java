package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommitCuttingProxy.Cut;
import java.io.StringReader;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.copy.CopyIn;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PgStatement;
import org.postgresql.ssl.WrappedFactory;

class JdbcWrapperIT {
  private static final String INSERT = "INSERT INTO item VALUES (1)";

  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = LocalCluster.builder(directory).start();
    executeDirectly("CREATE TABLE item (value integer)");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void clearTable() throws Exception {
    cluster.waitUntilCaughtUp();
    executeDirectly("DELETE FROM item");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitSucceedsWhenOnlyItsReplyIsLost(boolean autoCommit) throws Exception {
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection = connect(proxy)) {
      proxy.cutNextCommit(Cut.REPLY);
      insert(connection, autoCommit);

      assertThat(proxy.hasCut()).isTrue();
      assertThat(countItems(connection)).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitIsRetryableWhenItNeverArrived(boolean autoCommit) throws Exception {
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection = connect(proxy)) {
      proxy.cutNextCommit(Cut.REQUEST);
      assertSqlState("40001", () -> insert(connection, autoCommit));
      insert(connection, autoCommit);

      assertThat(countItems(connection)).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @EnumSource(
      value = Cut.class,
      names = {"REQUEST", "REPLY"})
  void queryThatCallsAWritingFunctionGetsItsTrueOutcome(Cut cut) throws Exception {
    executeDirectly(
        "CREATE OR REPLACE FUNCTION add_item() RETURNS void LANGUAGE sql AS '" + INSERT + "'");
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection = connect(proxy);
        Statement statement = connection.createStatement()) {
      proxy.cutNextCommit(cut);
      if (cut == Cut.REQUEST) {
        assertSqlState("40001", () -> statement.execute("SELECT add_item()"));
      } else {
        statement.execute("SELECT add_item()");
      }

      assertThat(proxy.hasCut()).isTrue();
      assertThat(countItems(connection)).isEqualTo(cut == Cut.REQUEST ? 0 : 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reconnectionOutlastsAFailureWhileItRestoresTheSettings(boolean autoCommit) throws Exception {
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection = connect(proxy)) {
      connection.setSchema("public");
      connection.setAutoCommit(autoCommit);
      breakSocket(connection);
      proxy.cutNextSchemaSettings(Integer.MAX_VALUE);
      assertSqlState("08001", () -> insert(connection, autoCommit));

      proxy.cutNextSchemaSettings(2);
      insert(connection, autoCommit);

      assertThat(countItems(connection)).isEqualTo(1);
    }
  }

  @Test
  void queryOfAViewThatWritesIsNeverReportedAsRetryable() throws Exception {
    executeDirectly(
        "CREATE OR REPLACE FUNCTION add_item() RETURNS void LANGUAGE sql AS '" + INSERT + "'");
    // The column's name makes the proxy cut the reply, although the wrapper sends no COMMIT.
    executeDirectly("CREATE VIEW addition AS SELECT add_item()::text AS \"COMMIT\"");
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection = connect(proxy)) {
      proxy.cutNextCommit(Cut.REPLY);
      try {
        connection.createStatement().execute("TABLE addition");
        assertThat(countItems(connection)).isEqualTo(1);
      } catch (SQLException e) {
        assertThat(e.getSQLState() + " with " + countItems(connection) + " rows")
            .isNotEqualTo("40001 with 1 rows");
      }
    } finally {
      executeDirectly("DROP VIEW addition");
    }
  }

  @Test
  void noticeOfADeferredTriggerReachesTheClient() throws Exception {
    executeDirectly(
        """
        CREATE TABLE announced (id int);
        CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN RAISE WARNING 'fired'; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER announce AFTER INSERT ON announced INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION announce()
        """);
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection = connect(proxy);
        Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; INSERT INTO announced VALUES (1); COMMIT");

      assertThat((Throwable) statement.getWarnings()).hasMessage("fired");
    }
  }

  @Test
  void commitInSqlTextIsNeverReportedAsRetryable() throws Exception {
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection = connect(proxy)) {
      connection.setAutoCommit(false);
      proxy.cutNextCommit(Cut.REPLY);

      assertSqlState("08007", () -> connection.createStatement().execute(INSERT + "; COMMIT"));
    }
  }

  @Test
  void callInATransactionGets40001AndTheConnectionMoves() throws Exception {
    executeDirectly("CREATE PROCEDURE insert_one() LANGUAGE sql AS $$" + INSERT + "$$");
    for (String sql : List.of("CALL insert_one()", "DO $$BEGIN CALL insert_one(); END$$")) {
      try (Connection connection = connect();
          Statement statement = connection.createStatement()) {
        connection.setAutoCommit(false);
        statement.execute(sql);
        breakSocket(connection);

        assertSqlState("40001", () -> statement.execute(sql));
        connection.rollback();
        assertThat(countItems(connection)).isZero();
      }
    }
  }

  @Test
  void commitThatFailsAfterAFailoverEndsItsTransaction() throws Exception {
    int victimId = cluster.waitForCoordinator();
    try (Connection connection =
        DriverManager.getConnection(getUrl(cluster.getSqlAddresses().get(victimId % 5)))) {
      connection.setAutoCommit(false);
      connection.createStatement().execute(INSERT);
      // An advisory lock ends with its coordinator, so the transaction cannot be replayed.
      connection.createStatement().execute("SELECT pg_advisory_xact_lock(1)");
      cluster.restart(victimId);
      cluster.waitUntilCaughtUp();

      assertSqlState("40001", connection::commit);
      insert(connection, false);
      assertThat(countItems(connection)).isEqualTo(1);
    }
  }

  @Test
  void autocommitWriteKeepsTheFetchSize() throws Exception {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.setFetchSize(10);
      statement.execute(INSERT);

      assertThat(statement.getFetchSize()).isEqualTo(10);
    }
  }

  @Test
  void setClientInfoFailsWithItsDeclaredException() throws Exception {
    Connection connection = connect();
    connection.close();

    assertSqlState("08003", () -> connection.setClientInfo("ApplicationName", "closed"));
  }

  @Test
  void restOfALostTransactionCannotCommit() throws Exception {
    try (Connection connection = connect()) {
      connection.setAutoCommit(false);
      Statement statement = connection.createStatement();
      statement.execute(INSERT);
      breakSocket(connection);

      assertSqlState("40001", () -> statement.execute(INSERT));
      assertSqlState("40001", () -> statement.execute(INSERT));
      assertSqlState("40001", connection::commit);
      assertThat(countItems(connection)).isZero();
    }
  }

  @Test
  void settingsAndPreparedStatementsSurviveAReconnection() throws Exception {
    try (Connection connection = connect()) {
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      PreparedStatement insert = connection.prepareStatement("INSERT INTO item VALUES (?)");
      insert.setInt(1, 7);
      breakSocket(connection);

      assertThat(insert.executeUpdate()).isEqualTo(1);
      assertThat(connection.getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "setSchema",
        "setTransactionIsolation",
        "setSavepoint",
        "setClientInfo",
        "getSchema",
        "close"
      })
  void poolLendsNoConnectionWithTheStateOfAFailedBorrower(String firstCall) throws Exception {
    HikariConfig config = new HikariConfig();
    config.setJdbcUrl(getUrl(cluster.getSqlAddresses().getFirst()));
    config.setMaximumPoolSize(1);
    config.setSchema("public");
    try (HikariDataSource pool = new HikariDataSource(config)) {
      try (Connection connection = pool.getConnection()) {
        connection.setSchema("pg_catalog");
        connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        connection.setAutoCommit(false);
        terminateSession(connection);
        switch (firstCall) {
          case "setSchema" -> connection.setSchema("information_schema");
          case "setTransactionIsolation" ->
              connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          case "setSavepoint" -> connection.setSavepoint();
          case "setClientInfo" -> connection.setClientInfo("ApplicationName", "first");
          case "getSchema" -> connection.getSchema();
          default -> {}
        }
      } catch (SQLException e) {
        assertThat(e.getSQLState()).isEqualTo("40001");
      }

      try (Connection connection = pool.getConnection()) {
        assertThat(connection.getAutoCommit()).isTrue();
        assertThat(connection.getSchema()).isEqualTo("public");
        assertThat(connection.getTransactionIsolation())
            .isEqualTo(Connection.TRANSACTION_SERIALIZABLE);
        connection.createStatement().execute(INSERT);
      }
    }
    try (Connection observer = cluster.connect(2)) {
      assertThat(countItems(observer)).isEqualTo(1);
    }
  }

  @Test
  void setterDoesNotHideTheLossOfATransaction() throws Exception {
    try (Connection connection =
        DriverManager.getConnection(getUrl(cluster.getSqlAddresses().getFirst()))) {
      connection.setAutoCommit(false);
      connection.createStatement().execute(INSERT);
      terminateSession(connection);

      connection.setSchema("public");

      assertSqlState("40001", connection::commit);
      // pgjdbc refuses this inside a transaction.
      connection.setReadOnly(true);
      assertThat(countItems(connection)).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, rollback", "false, commit", "true, rollback", "true, commit"})
  void schemaThatMeetsAFailureEndsWithItsTransaction(boolean hasCommittedSchema, String endingCall)
      throws Exception {
    try (Connection connection =
        DriverManager.getConnection(getUrl(cluster.getSqlAddresses().getFirst()))) {
      if (hasCommittedSchema) {
        connection.setSchema("public");
      }
      connection.setAutoCommit(false);
      countItems(connection);
      terminateSession(connection);

      connection.setSchema("information_schema");
      connection.setSchema("pg_catalog");
      assertThat(connection.getSchema()).isEqualTo("pg_catalog");
      if (endingCall.equals("rollback")) {
        connection.rollback();
      } else {
        assertSqlState("40001", connection::commit);
      }

      assertThat(connection.getSchema()).isEqualTo("public");
      insert(connection, false);
      breakSocket(connection);
      assertThat(connection.getSchema()).isEqualTo("public");
    }
  }

  @ParameterizedTest
  @CsvSource({"false, public", "true, pg_catalog"})
  void schemaAfterAReportedLossSurvivesOnlyAsAReset(
      boolean hasCommittedSchema, String expectedSchema) throws Exception {
    try (Connection connection =
        DriverManager.getConnection(getUrl(cluster.getSqlAddresses().getFirst()))) {
      if (hasCommittedSchema) {
        connection.setSchema("public");
      }
      connection.setAutoCommit(false);
      countItems(connection);
      terminateSession(connection);
      connection.setSchema("information_schema");
      assertSqlState("40001", () -> countItems(connection));

      connection.setSchema("pg_catalog");
      connection.rollback();

      assertThat(connection.getSchema()).isEqualTo(expectedSchema);
    }
  }

  @ParameterizedTest
  @CsvSource({"commit, pg_catalog", "rollback, public", "failed commit, public", "none, public"})
  void schemaSurvivesAReconnectionOnlyIfItsTransactionCommitted(
      String ending, String expectedSchema) throws Exception {
    try (Connection connection = connect()) {
      connection.setAutoCommit(false);
      connection.setSchema("pg_catalog");
      switch (ending) {
        case "commit" -> connection.commit();
        case "rollback" -> connection.rollback();
        case "failed commit" -> {
          assertSqlState("22012", () -> connection.createStatement().execute("SELECT 1 / 0"));
          connection.commit();
        }
        default -> {}
      }
      breakSocket(connection);
      connection.rollback();

      assertThat(connection.getSchema()).isEqualTo(expectedSchema);
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void writeToAPausedNodeTimesOut() throws Exception {
    int victimId = cluster.waitForCoordinator() % 5 + 1;
    try (Connection connection =
        DriverManager.getConnection(getUrl(cluster.getSqlAddresses().get(victimId - 1)))) {
      connection.setAutoCommit(false);
      PreparedStatement batch = prepareLargeBatch(connection);
      cluster.pause(victimId);
      try {
        assertSqlState("40001", batch::executeBatch);
      } finally {
        cluster.resume(victimId);
      }
    }
  }

  /**
   * Returns a batch that exceeds the socket buffers, and each of whose statements locks all rows.
   */
  private static PreparedStatement prepareLargeBatch(Connection connection) throws SQLException {
    PreparedStatement update =
        connection.prepareStatement("UPDATE item SET value = length(?::bytea)");
    update.setBytes(1, new byte[1 << 20]);
    for (int index = 0; index < 32; index++) {
      update.addBatch();
    }
    return update;
  }

  /** Sends the 57P01 of a node's restart to a session on node 1. */
  private static void terminateSession(Connection connection) throws Exception {
    int processId = connection.unwrap(BaseConnection.class).getBackendPID();
    try (Connection administrator = cluster.connect(1);
        PreparedStatement terminate =
            administrator.prepareStatement(
                "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = ?")) {
      terminate.setInt(1, processId);
      while (terminate.executeQuery().next()) {
        Thread.sleep(5);
      }
    }
  }

  @Test
  void batchThatGotARetryableErrorIsEmpty() throws Exception {
    try (Connection connection = connect()) {
      connection.setAutoCommit(false);
      PreparedStatement batch = connection.prepareStatement(INSERT);
      countItems(connection);
      breakSocket(connection);
      batch.addBatch();
      assertSqlState("40001", batch::executeBatch);
      connection.rollback();

      batch.addBatch();
      assertThat(batch.executeBatch()).containsExactly(1);
    }
  }

  @Test
  void queryThatSetsAnIdempotencyKeyGetsItsTrueOutcome() throws Exception {
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection = connect(proxy)) {
      proxy.cutNextCommit(Cut.REPLY);
      String claim = "SELECT quorate_set_idempotency_key('claimed')";
      assertThat(connection.createStatement().executeQuery(claim).next()).isTrue();
      assertThat(proxy.hasCut()).isTrue();
      assertSqlState("23505", () -> connection.createStatement().execute(claim));
    }
  }

  /** An application's own factory. */
  public static final class PlainSocketFactory extends WrappedFactory {
    @Override
    public Socket createSocket() {
      return new Socket();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateReplyOfACopyReachesNoLaterQuery(boolean hasOwnFactory) throws Exception {
    int victimId = cluster.waitForCoordinator() % 5 + 1;
    String url =
        getUrl(cluster.getSqlAddresses().get(victimId - 1))
            + (hasOwnFactory ? "&socketFactory=" + PlainSocketFactory.class.getName() : "");
    try (Connection connection = DriverManager.getConnection(url)) {
      CopyIn copy =
          connection.unwrap(BaseConnection.class).getCopyAPI().copyIn("COPY item FROM STDIN");
      cluster.pause(victimId);
      try {
        assertSqlState("08006", copy::endCopy);
      } finally {
        cluster.resume(victimId);
      }
      for (int expected = 1; expected <= 3; expected++) {
        ResultSet rows = connection.createStatement().executeQuery("SELECT " + expected);
        rows.next();
        assertThat(rows.getInt(1)).isEqualTo(expected);
      }
    }
  }

  @Test
  void queryTimeoutDoesNotDelayLeavingAPausedNode() throws Exception {
    int victimId = cluster.waitForCoordinator() % 5 + 1;
    try (Connection connection =
        DriverManager.getConnection(getUrl(cluster.getSqlAddresses().get(victimId - 1)))) {
      Statement statement = connection.createStatement();
      statement.unwrap(PgStatement.class).setQueryTimeoutMs(200);
      cluster.pause(victimId);
      long startNanos = System.nanoTime();
      try {
        assertSqlState("40001", () -> statement.execute("SELECT 1"));
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .isLessThan(Duration.ofSeconds(3));
      } finally {
        cluster.resume(victimId);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void poolWithoutAutocommitNeverRestoresThePreviousSchema(boolean nodeFails) throws Exception {
    HikariConfig config = new HikariConfig();
    config.setJdbcUrl(getUrl(cluster.getSqlAddresses().getFirst()));
    config.setMaximumPoolSize(1);
    config.setAutoCommit(false);
    config.setSchema("public");
    try (HikariDataSource pool = new HikariDataSource(config)) {
      try (Connection connection = pool.getConnection()) {
        connection.setSchema("pg_catalog");
        connection.commit();
        assertThat(connection.getSchema()).isEqualTo("pg_catalog");
      }
      try (Connection connection = pool.getConnection()) {
        if (nodeFails) {
          terminateSession(connection);
          assertSqlState("40001", () -> countItems(connection));
        }
        connection.rollback();
        assertThat(connection.getSchema()).isEqualTo("public");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          false | PERFORM set_config('search_path', 'other, public', false)
          false | PERFORM set_config('app.tenant', 'acme', false)
          false | PERFORM pg_advisory_lock(41)
          false | CREATE TEMP TABLE scratch (id int)
          false | LISTEN jobs
          true  | PERFORM set_config('app.tenant', 'acme', true)
          true  | PERFORM pg_advisory_lock(42); PERFORM pg_advisory_unlock(42)
          true  | PERFORM pg_advisory_xact_lock(43)
          """)
  void connectionMovesOnlyIfItsFunctionLeftNoState(boolean isMovable, String body)
      throws Exception {
    executeDirectly(
        "CREATE OR REPLACE FUNCTION change_session() RETURNS void LANGUAGE plpgsql AS $$BEGIN "
            + body
            + "; END$$");
    for (boolean autoCommit : new boolean[] {false, true}) {
      try (Connection connection = connect()) {
        connection.setAutoCommit(autoCommit);
        connection.createStatement().execute("SELECT change_session()");
        connection.setAutoCommit(true);
        connection.setSchema("public");
        breakSocket(connection);

        if (isMovable) {
          insert(connection, true);
        } else {
          assertSqlState("08003", () -> connection.createStatement().execute(INSERT));
        }
      }
    }
  }

  @Test
  void writeWithAnImmediateEffectIsNeverReportedAsRetryable() throws Exception {
    executeDirectly("CREATE SEQUENCE counter");
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection = connect(proxy);
        Statement statement = connection.createStatement()) {
      proxy.cutNextCommit(Cut.REQUEST);
      assertSqlState(
          "08007", () -> statement.execute("INSERT INTO item SELECT setval('counter', 5)"));
    }
  }

  @Test
  void immediateEffectOfARoutineOrViewIsNeverReportedAsRetryable() throws Exception {
    executeDirectly(
        """
        CREATE SEQUENCE hidden_counter;
        CREATE FUNCTION set_counter() RETURNS int LANGUAGE plpgsql
          AS $$BEGIN RETURN setval('hidden_counter', 5); END$$;
        CREATE VIEW counter_view AS SELECT setval('hidden_counter', 5)::int AS id;
        CREATE TABLE counted (seconds int);
        CREATE FUNCTION count_row() RETURNS trigger LANGUAGE plpgsql
          AS $$BEGIN PERFORM set_counter(), pg_sleep(NEW.seconds); RETURN NULL; END$$;
        CREATE CONSTRAINT TRIGGER count_row AFTER INSERT ON counted INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION count_row()\
        """);
    for (String address : cluster.getSqlAddresses()) {
      try (Connection connection = DriverManager.getConnection(getUrl(address));
          Statement statement = connection.createStatement()) {
        assertThat(statement.executeUpdate("INSERT INTO counted VALUES (0), (0)")).isEqualTo(2);
      }
    }
    for (String sql :
        List.of(
            "SELECT set_counter(), pg_sleep(60)",
            "SELECT id, pg_sleep(60) FROM counter_view",
            "INSERT INTO counted VALUES (60)",
            "INSERT INTO item SELECT set_counter() + length(pg_sleep(60)::text)")) {
      for (String address : cluster.getSqlAddresses()) {
        executeDirectly("SELECT setval('hidden_counter', 1)");
        try (Connection connection = DriverManager.getConnection(getUrl(address));
            Statement statement = connection.createStatement();
            ExecutorService executor = Executors.newSingleThreadExecutor()) {
          int processId = connection.unwrap(BaseConnection.class).getBackendPID();
          Future<?> result =
              executor.submit(() -> assertSqlState("08007", () -> statement.executeUpdate(sql)));
          executeDirectly(
              "DO $$BEGIN WHILE (SELECT last_value FROM hidden_counter) <> 5 LOOP PERFORM pg_sleep(0.01); END LOOP; END$$");
          executeDirectly("SELECT pg_terminate_backend(" + processId + ")");
          result.get();

          assertSqlState("22012", () -> statement.execute("SELECT 1 / 0"));
        }
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "The node does not wait until the wrapper has its notice.",
      withExceptions = AssertionError.class)
  void immediateEffectIsNotReportedAsRetryableIfItsNoticeIsLost() throws Exception {
    executeDirectly(
        """
        CREATE SEQUENCE unnoticed_counter;
        CREATE VIEW unnoticed AS SELECT setval('unnoticed_counter', 5)::int AS id\
        """);
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection = connect(proxy);
        Statement statement = connection.createStatement()) {
      proxy.cutNextEffectNotice();
      assertSqlState("08007", () -> statement.execute("INSERT INTO item TABLE unnoticed"));
    }
  }

  @Test
  void immediateEffectCanReadAViewWithAVolatileFunction() throws Exception {
    executeDirectly(
        """
        CREATE SEQUENCE view_counter;
        CREATE FUNCTION get_seven() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN 7; END$$;
        CREATE VIEW seven AS SELECT get_seven() AS id\
        """);
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      assertThat(statement.execute("SELECT setval('view_counter', id) FROM seven")).isTrue();
      assertThat(statement.execute("SELECT pg_stat_reset() FROM seven")).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "The node refuses the ID after the release, which a rerun would repeat.",
      withExceptions = SQLException.class)
  void queryCanReleaseALockAndTakeAnIdBesideAViewWithAFunction() throws Exception {
    executeDirectly(
        """
        CREATE FUNCTION release_job() RETURNS bool STABLE LANGUAGE plpgsql AS $$
        BEGIN RETURN pg_advisory_unlock(25) AND txid_current() > 0; END$$;
        CREATE VIEW released_job AS SELECT release_job()\
        """);
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      statement.execute("SELECT pg_advisory_lock(25)");
      assertThat(statement.execute("TABLE released_job")).isTrue();
    }
  }

  @Test
  void connectionMovesAfterAnErrorHasUndoneItsSetter() throws Exception {
    try (Connection connection = connect()) {
      connection.setAutoCommit(false);
      connection.setSchema("other");
      assertSqlState("22012", () -> connection.createStatement().execute("SELECT 1 / 0"));
      connection.rollback();
      breakSocket(connection);

      insert(connection, false);
    }
  }

  /** The sequence {@code attempt} counts the runs, of which the first fails with 40001. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | NULL
          false | PERFORM pg_advisory_lock(44)
          false | PERFORM setval('effect', 5)
          false | PERFORM pg_stat_reset()
          """)
  void autocommitCallIsRepeatedOnlyWithoutAnIrreversibleEffect(boolean isRepeated, String body)
      throws Exception {
    executeDirectly(
        """
        DROP SEQUENCE IF EXISTS attempt, effect; CREATE SEQUENCE attempt; CREATE SEQUENCE effect;
        CREATE OR REPLACE FUNCTION start_job() RETURNS void LANGUAGE plpgsql AS $$BEGIN
          %s;
          IF nextval('attempt') = 1 THEN RAISE serialization_failure; END IF;
        END$$\
        """
            .formatted(body));
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      if (isRepeated) {
        statement.execute("SELECT setval('effect', 1)");
        assertThat(statement.execute("SELECT start_job()")).isTrue();
      } else {
        assertSqlState("40001", () -> statement.execute("SELECT start_job()"));
      }
    }
  }

  @Test
  void autocommitWriteThatLosesARaceIsRetried() throws Exception {
    executeDirectly(
        "CREATE TABLE job (id int PRIMARY KEY, state text); INSERT INTO job VALUES (1, 'new')");
    String claim = "UPDATE job SET state = 'claimed' WHERE id = 1 AND state = 'new'";
    try (ExecutorService executor = Executors.newCachedThreadPool();
        Connection holder = cluster.connect(1);
        Connection loser = connectWithDeferredLocks()) {
      holder.setAutoCommit(false);
      holder.createStatement().execute("SELECT FROM job FOR UPDATE; " + claim);
      Future<Integer> rowCount =
          executor.submit(() -> loser.createStatement().executeUpdate(claim));
      waitForLockWait();
      holder.commit();
      assertThat(rowCount.get()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deferredLockWaitOfAnAutocommitWriteCanBeInterrupted(boolean byTimeout) throws Exception {
    executeDirectly(
        "DROP TABLE IF EXISTS gate; CREATE TABLE gate (id int PRIMARY KEY, state text); INSERT INTO gate VALUES (1, 'new')");
    try (ExecutorService executor = Executors.newCachedThreadPool();
        Connection holder = cluster.connect(1);
        Connection waiter = connectWithDeferredLocks()) {
      holder.setAutoCommit(false);
      holder.createStatement().execute("SELECT FROM gate FOR UPDATE");
      Statement statement = waiter.createStatement();
      statement.setQueryTimeout(byTimeout ? 1 : 0);
      Future<?> write =
          executor.submit(() ->
              assertSqlState(
                  "57014", () -> statement.execute("UPDATE gate SET state = 'open' WHERE id = 1")));
      if (!byTimeout) {
        waitForLockWait();
        statement.cancel();
      }
      assertThat(write).succeedsWithin(Duration.ofSeconds(20));
    }
  }

  @Test
  void autocommitWriteWithAConsumedReaderIsNotRetried() throws Exception {
    executeDirectly(
        "CREATE TABLE letter (id int PRIMARY KEY, body text); INSERT INTO letter VALUES (1, '')");
    try (ExecutorService executor = Executors.newCachedThreadPool();
        Connection holder = cluster.connect(1);
        Connection loser = connectWithDeferredLocks()) {
      holder.setAutoCommit(false);
      holder.createStatement().execute("SELECT FROM letter FOR UPDATE; DELETE FROM letter");
      PreparedStatement update = loser.prepareStatement("UPDATE letter SET body = ? WHERE id = 1");
      update.setCharacterStream(1, new StringReader("x".repeat(55_000)));
      Future<?> write = executor.submit(() -> assertSqlState("40001", update::executeUpdate));
      waitForLockWait();
      holder.commit();
      write.get();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void autocommitBatchThatFailsAtItsCommitReportsItsCounts(boolean isLarge) throws Exception {
    executeDirectly(
        "CREATE TABLE IF NOT EXISTS part (id int PRIMARY KEY, parent_id int REFERENCES part DEFERRABLE INITIALLY DEFERRED)");
    try (Connection connection = connect()) {
      Statement batch = connection.createStatement();
      batch.addBatch("INSERT INTO part VALUES (1, 1)");
      batch.addBatch("INSERT INTO part VALUES (2, 3)");

      assertThatThrownBy(isLarge ? batch::executeLargeBatch : batch::executeBatch)
          .isInstanceOfSatisfying(
              BatchUpdateException.class,
              e -> {
                assertThat(e.getSQLState()).isEqualTo("23503");
                assertThat(e.getNextException().getSQLState()).isEqualTo("23503");
                assertThat(e.getUpdateCounts())
                    .containsExactly(Statement.EXECUTE_FAILED, Statement.EXECUTE_FAILED);
              });
    }
  }

  @Test
  void readOnlyAppliesOnlyToTransactionsByDefault() throws Exception {
    try (Connection connection = connect()) {
      connection.setReadOnly(true);
      insert(connection, true);

      assertThat(countItems(connection)).isEqualTo(1);
      assertSqlState("25006", () -> insert(connection, false));
    }
  }

  @Test
  void readOnlyModeAlwaysRefusesAutocommitWritesOnEachNode() throws Exception {
    try (Connection connection =
        DriverManager.getConnection(
            getUrl(cluster.getSqlAddresses().getFirst()) + "&readOnlyMode=always")) {
      connection.setReadOnly(true);
      assertSqlState("25006", () -> insert(connection, true));
      terminateSession(connection);

      assertSqlState("40001", () -> insert(connection, true));
      assertSqlState("25006", () -> insert(connection, true));
    }
  }

  @Test
  void waitForNotificationsKeepsTheSession() throws Exception {
    try (Connection connection = connect()) {
      connection.createStatement().execute("CREATE TEMPORARY TABLE item AS SELECT 1");

      assertThat(connection.unwrap(BaseConnection.class).getNotifications(20)).isEmpty();
      assertThat(countItems(connection)).isEqualTo(1);
    }
  }

  @Test
  void metadataFollowsItsConnection() throws Exception {
    DatabaseMetaData metadata;
    try (Connection connection =
        DriverManager.getConnection(getUrl(cluster.getSqlAddresses().getFirst()))) {
      metadata = connection.getMetaData();
      terminateSession(connection);
      assertThat(metadata.getTables(null, null, "item", null).next()).isTrue();
      assertThat(metadata.getConnection()).isSameAs(connection);

      connection.setAutoCommit(false);
      connection.createStatement().execute(INSERT);
      terminateSession(connection);
      assertSqlState("40001", () -> metadata.getTables(null, null, "item", null));
      assertSqlState("40001", connection::commit);
      assertThat(countItems(connection)).isZero();
    }
    assertThat(metadata.getDatabaseProductName()).isEqualTo("PostgreSQL");
  }

  private static Connection connectWithDeferredLocks() throws Exception {
    return DriverManager.getConnection(
        getUrl(cluster.getSqlAddresses().get(cluster.waitForCoordinator() % 5))
            + "&options=-c%20quorate.local_execution=always");
  }

  private static void waitForLockWait() throws Exception {
    try (Connection observer = cluster.connect(1);
        PreparedStatement query =
            observer.prepareStatement("SELECT FROM quorate_locks WHERE NOT granted")) {
      while (!query.executeQuery().next()) {
        Thread.sleep(5);
      }
    }
  }

  @Test
  void resolvedCommitThatClosesItsConnectionFailsNoBorrower() throws Exception {
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1))) {
      HikariConfig config = new HikariConfig();
      config.setJdbcUrl(getUrl("127.0.0.1:" + proxy.getPort()));
      config.setMaximumPoolSize(1);
      config.setConnectionInitSql("SET statement_timeout = 60000");
      try (HikariDataSource pool = new HikariDataSource(config)) {
        proxy.cutNextCommit(Cut.REPLY);
        insertWithRetries(pool);
        assertThat(proxy.hasCut()).isTrue();
        insertWithRetries(pool);
      }
    }
    try (Connection observer = connect()) {
      assertThat(countItems(observer)).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"setSchema", "setTransactionIsolation", "setAutoCommit"})
  void nodeFailureAfterACommitDoesNotFailThePoolsReset(String failingCall) throws Exception {
    HikariConfig config = new HikariConfig();
    config.setJdbcUrl(getUrl(cluster.getSqlAddresses().getFirst()));
    config.setMaximumPoolSize(1);
    config.setSchema("public");
    config.setConnectionInitSql("SET statement_timeout = 60000");
    try (HikariDataSource pool = new HikariDataSource(config)) {
      try (Connection connection = pool.getConnection()) {
        if (failingCall.equals("setTransactionIsolation")) {
          connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        }
        insert(connection, false);
        if (failingCall.equals("setSchema")) {
          connection.setSchema("pg_catalog");
        }
        if (failingCall.equals("setAutoCommit")) {
          breakSocket(connection);
        } else {
          terminateSession(connection);
        }
      }

      try (Connection connection = pool.getConnection()) {
        assertThat(connection.getAutoCommit()).isTrue();
      }
      insertWithRetries(pool);
    }
    try (Connection observer = connect()) {
      assertThat(countItems(observer)).isEqualTo(2);
    }
  }

  @Test
  void validSettersDuringAnOutageApplyOnTheNextNode() throws Exception {
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection =
            DriverManager.getConnection(
                getUrl("127.0.0.1:" + proxy.getPort()) + "&socketTimeout=30&failoverTimeout=0")) {
      proxy.setRefusesConnections(true);
      breakSocket(connection);

      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      connection.setSchema("pg_catalog");
      connection.setReadOnly(true);
      connection.setNetworkTimeout(Runnable::run, 0);
      connection.setAutoCommit(false);
      assertThat(connection.isValid(1)).isFalse();
      assertSqlState(
          "08001", () -> connection.setTransactionIsolation(Connection.TRANSACTION_NONE));
      assertSqlState("08001", () -> connection.setNetworkTimeout(Runnable::run, -1));
      assertSqlState("08001", () -> connection.setSchema("a\0"));
      assertSqlState("08001", connection::createStatement);
      proxy.setRefusesConnections(false);

      assertThat(connection.getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
      assertThat(connection.getSchema()).isEqualTo("pg_catalog");
      assertThat(connection.isReadOnly()).isTrue();
      assertThat(connection.getNetworkTimeout()).isEqualTo(30_000);
      assertThat(connection.getAutoCommit()).isFalse();
      assertThat(connection.isValid(30)).isTrue();
    }
  }

  @Test
  void schemaResetDuringAnOutageSucceedsAfterARolledBackSchema() throws Exception {
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection =
            DriverManager.getConnection(
                getUrl("127.0.0.1:" + proxy.getPort()) + "&socketTimeout=30&failoverTimeout=0")) {
      connection.setAutoCommit(false);
      connection.setSchema("information_schema");
      connection.rollback();
      proxy.setRefusesConnections(true);
      breakSocket(connection);

      connection.setSchema("pg_catalog");
      proxy.setRefusesConnections(false);

      assertThat(connection.getSchema()).isEqualTo("pg_catalog");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "rollback, false, public",
    "rollback, true, public",
    "commit, false, public",
    "commit, true, pg_catalog",
    "setAutoCommit, false, pg_catalog",
    "setAutoCommit, true, pg_catalog"
  })
  void deferredSchemaEndsWithItsTransaction(
      String endingCall, boolean reconnectsFirst, String expectedSchema) throws Exception {
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection =
            DriverManager.getConnection(
                getUrl("127.0.0.1:" + proxy.getPort()) + "&socketTimeout=30&failoverTimeout=0")) {
      connection.setAutoCommit(false);
      proxy.setRefusesConnections(true);
      breakSocket(connection);
      connection.setSchema("pg_catalog");
      if (reconnectsFirst) {
        proxy.setRefusesConnections(false);
        assertThat(connection.getSchema()).isEqualTo("pg_catalog");
      }

      if (endingCall.equals("rollback")) {
        connection.rollback();
      } else if (endingCall.equals("setAutoCommit")) {
        connection.setAutoCommit(true);
      } else if (reconnectsFirst) {
        connection.commit();
      } else {
        assertSqlState("08001", connection::commit);
      }
      proxy.setRefusesConnections(false);

      assertThat(connection.getSchema()).isEqualTo(expectedSchema);
      breakSocket(connection);
      assertThat(connection.getSchema()).isEqualTo(expectedSchema);
    }
  }

  @Test
  void outageDoesNotHideTheLossOfATransaction() throws Exception {
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection =
            DriverManager.getConnection(
                getUrl("127.0.0.1:" + proxy.getPort()) + "&socketTimeout=30&failoverTimeout=0")) {
      connection.setAutoCommit(false);
      connection.createStatement().execute(INSERT);
      proxy.setRefusesConnections(true);
      breakSocket(connection);

      assertSqlState("08001", connection::clearWarnings);
      assertSqlState("40001", () -> connection.setAutoCommit(true));
    }
  }

  @Test
  void outageAfterACommitDoesNotFailThePoolsReset() throws Exception {
    try (HikariDataSource pool = new HikariDataSource()) {
      Connection connection;
      try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1))) {
        pool.setJdbcUrl(
            getUrl("127.0.0.1:" + proxy.getPort()) + "&socketTimeout=30&failoverTimeout=0");
        pool.setMaximumPoolSize(1);
        connection = pool.getConnection();
        connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        insert(connection, true);
      }
      breakSocket(connection);

      assertThatCode(connection::close).doesNotThrowAnyException();
    }
  }

  @Test
  void setAutoCommitReportsTheLossOfATransactionWithSessionState() throws Exception {
    try (Connection connection = connect()) {
      connection.createStatement().execute("SET statement_timeout = 60000");
      connection.setAutoCommit(false);
      connection.createStatement().execute(INSERT);
      breakSocket(connection);

      assertSqlState("40001", () -> connection.setAutoCommit(true));
      assertThat(connection.isClosed()).isTrue();
    }
  }

  @Test
  void onlyNewWorkIsRetryableAfterAResolvedCommit() throws Exception {
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection = connect(proxy)) {
      connection.createStatement().execute("SET statement_timeout = 60000");
      proxy.cutNextCommit(Cut.REPLY);
      insert(connection, false);

      assertThat(connection.getAutoCommit()).isFalse();
      assertSqlState("08003", connection::isReadOnly);
      assertSqlState("40001", connection::createStatement);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void getterAfterACommitFailsNeitherThatTransactionNorTheNext(boolean readsSchema)
      throws Exception {
    try (Connection connection =
        DriverManager.getConnection(getUrl(cluster.getSqlAddresses().getFirst()))) {
      insert(connection, false);
      terminateSession(connection);
      if (readsSchema) {
        assertThat(connection.getSchema()).isEqualTo("public");
      } else {
        assertThat(connection.getTransactionIsolation())
            .isEqualTo(Connection.TRANSACTION_SERIALIZABLE);
      }

      assertThat(countItems(connection)).isEqualTo(1);
      terminateSession(connection);
      assertSqlState("40001", connection::getSchema);
      assertSqlState("40001", connection::commit);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void enumResultsOfAResolvedAutocommitWriteAreReadable(boolean asGeneratedKeys) throws Exception {
    executeDirectly(
        """
        DROP TABLE IF EXISTS parcel; DROP TYPE IF EXISTS stage; CREATE TYPE stage AS ENUM ('new');
        CREATE TABLE parcel (id serial, stage stage DEFAULT 'new', stages stage[] DEFAULT '{new}')
        """);
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection = connect(proxy)) {
      Statement statement = connection.createStatement();
      String insert = "INSERT INTO parcel DEFAULT VALUES";
      proxy.cutNextCommit(Cut.REPLY);
      ResultSet rows;
      if (asGeneratedKeys) {
        statement.executeUpdate(insert, Statement.RETURN_GENERATED_KEYS);
        rows = statement.getGeneratedKeys();
      } else {
        rows = statement.executeQuery(insert + " RETURNING *");
      }

      assertThat(proxy.hasCut()).isTrue();
      assertThat(rows.next()).isTrue();
      assertThat(rows.getObject("stage")).isEqualTo("new");
      assertThat((Object[]) rows.getArray("stages").getArray()).containsExactly("new");
      // The sequence's value stayed in the lost session, and no other may take its place.
      assertSqlState("55000", () -> statement.execute("SELECT currval('parcel_id_seq')"));
      assertSqlState("55000", () -> statement.execute("SELECT lastval()"));
    }
  }

  @Test
  void autocommitWriteIsPreparedAgainAfterItsResultTypeChanges() throws Exception {
    executeDirectly("CREATE TABLE memo (id serial)");
    try (Connection connection = connect();
        PreparedStatement insert =
            connection.prepareStatement(
                "INSERT INTO memo DEFAULT VALUES", Statement.RETURN_GENERATED_KEYS)) {
      for (int count = 0; count < 10; count++) {
        insert.executeUpdate();
      }
      executeDirectly("ALTER TABLE memo ADD COLUMN body text");

      assertThat(insert.executeUpdate()).isEqualTo(1);
      assertThat(connection.createStatement().executeUpdate("DELETE FROM memo")).isEqualTo(11);
    }
  }

  @Test
  void autocommitUpdateOfAWholeTableSucceedsBesideSteadyInserts() throws Exception {
    executeDirectly("INSERT INTO item VALUES (0)");
    AtomicBoolean running = new AtomicBoolean(true);
    try (ExecutorService executor = Executors.newCachedThreadPool();
        Connection inserter = cluster.connect(1);
        Connection writer = connect()) {
      Future<?> inserts =
          executor.submit(() -> {
            while (running.get()) {
              insert(inserter, true);
            }
            return null;
          });
      try {
        // The sleep makes each attempt long enough for an insert to commit meanwhile.
        String update = "UPDATE item SET value = 2 WHERE value <> 0 OR pg_sleep(0.2)::text = ''";
        assertThat(writer.createStatement().executeUpdate(update)).isPositive();
      } finally {
        running.set(false);
        inserts.get();
      }
    }
  }

  @Test
  void commitComputesNoUnreadRow() throws Exception {
    try (Connection connection = connect()) {
      connection.setAutoCommit(false);
      Statement statement = connection.createStatement();
      statement.execute(INSERT);
      statement.setFetchSize(1);
      statement.executeQuery("SELECT 1 / (3000000 - n) FROM generate_series(1, 3000000) n");
      connection.commit();
      assertThat(countItems(connection)).isEqualTo(1);
    }
  }

  @Test
  void resultOverTheBufferLimitIsNotRetryable() throws Exception {
    try (Connection connection =
        DriverManager.getConnection(
            getUrl(cluster.getSqlAddresses().getFirst()) + "&maxResultBuffer=1000")) {
      assertSqlState(
          "08S01", () -> connection.createStatement().execute("SELECT repeat('x', 5000)"));
      assertThat(countItems(connection)).isZero();
    }
  }

  @Test
  void batchIsNotSilentlyShortened() throws Exception {
    try (Connection connection = connect()) {
      Statement statement = connection.createStatement();
      statement.addBatch(INSERT);
      breakSocket(connection);

      assertSqlState("40001", () -> statement.addBatch(INSERT));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET statement_timeout = 5000",
        "BEGIN",
        "SELECT 1 INTO TEMP item",
        "CREATE TABLE pg_temp.item (value integer)"
      })
  void connectionWithStateFromSqlTextClosesInsteadOfReconnecting(String sql) throws Exception {
    try (Connection connection = connect()) {
      connection.createStatement().execute(sql);
      breakSocket(connection);

      assertSqlState("08003", () -> connection.createStatement().execute(INSERT));
    }
  }

  /** There is one waiter, since a wait for a second holder ends after another test's failover. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longLockWaitIsNotTakenForASilentNode(boolean isLargeBatch) throws Exception {
    executeDirectly(INSERT);
    try (Connection holder = cluster.connect(1);
        Connection waiter = connect();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      holder.setAutoCommit(false);
      holder.createStatement().execute("UPDATE item SET value = 2");
      Future<int[]> rowCounts;
      if (isLargeBatch) {
        waiter.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        rowCounts = executor.submit(prepareLargeBatch(waiter)::executeBatch);
      } else {
        Statement update = waiter.createStatement();
        rowCounts =
            executor.submit(() -> new int[] {update.executeUpdate("UPDATE item SET value = 3")});
      }
      Thread.sleep(2_500);
      holder.commit();

      assertThat(rowCounts.get()).containsOnly(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void poolCommitsExactlyOnceThroughAFailover(boolean pause) throws Exception {
    HikariConfig config = new HikariConfig();
    config.setJdbcUrl(
        getUrl(String.join(",", cluster.getSqlAddresses())) + "&avoidCoordinator=false");
    config.setMaximumPoolSize(10);
    AtomicBoolean running = new AtomicBoolean(true);
    AtomicLong commitCount = new AtomicLong();
    int victimId = cluster.waitForCoordinator();
    try (HikariDataSource pool = new HikariDataSource(config);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<Duration>> clients = new ArrayList<>();
      for (int index = 0; index < 10; index++) {
        clients.add(executor.submit(() -> insertWhile(running, pool, commitCount)));
      }
      try {
        Thread.sleep(1_500);
        if (pause) {
          cluster.pause(victimId);
        } else {
          cluster.kill(victimId);
        }
        Thread.sleep(2_000);
      } finally {
        running.set(false);
      }
      for (Future<Duration> client : clients) {
        assertThat(client.get()).as("longest wait").isLessThan(Duration.ofSeconds(3));
      }
      try (Connection connection = pool.getConnection()) {
        assertThat(countItems(connection)).isPositive().isEqualTo(commitCount.get());
      }
    } finally {
      cluster.restart(victimId);
    }
  }

  /** Runs the documented retry loop, and returns the longest time that one transaction took. */
  private static Duration insertWhile(
      AtomicBoolean running, HikariDataSource pool, AtomicLong commitCount) throws Exception {
    long longestNanos = 0;
    while (running.get()) {
      long startNanos = System.nanoTime();
      insertWithRetries(pool);
      commitCount.incrementAndGet();
      longestNanos = Math.max(longestNanos, System.nanoTime() - startNanos);
    }
    return Duration.ofNanos(longestNanos);
  }

  private static void insertWithRetries(HikariDataSource pool) throws SQLException {
    while (true) {
      try (Connection connection = pool.getConnection()) {
        insert(connection, false);
        break;
      } catch (SQLException e) {
        if (!"40001".equals(e.getSQLState())) {
          throw e;
        }
      }
    }
  }

  private static void insert(Connection connection, boolean autoCommit) throws SQLException {
    connection.setAutoCommit(autoCommit);
    try (Statement statement = connection.createStatement()) {
      assertThat(statement.executeUpdate(INSERT)).isEqualTo(1);
    }
    if (!autoCommit) {
      connection.commit();
    }
  }

  private static long countItems(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT count(*) FROM item")) {
      rows.next();
      return rows.getLong(1);
    }
  }

  private static void breakSocket(Connection connection) throws SQLException {
    connection.unwrap(BaseConnection.class).abort(Runnable::run);
  }

  private static void assertSqlState(String expected, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).as("%s", e).isEqualTo(expected));
  }

  private static void executeDirectly(String sql) throws SQLException {
    try (Connection connection = cluster.connect(1)) {
      connection.createStatement().execute(sql);
    }
  }

  private static String getUrl(String addresses) {
    return "jdbc:quorate://" + addresses + "/quorate?user=quorate&sslmode=disable";
  }

  private static Connection connect() throws SQLException {
    return DriverManager.getConnection(getUrl(String.join(",", cluster.getSqlAddresses())));
  }

  private static Connection connect(CommitCuttingProxy proxy) throws SQLException {
    return DriverManager.getConnection(getUrl("127.0.0.1:" + proxy.getPort()));
  }
}
