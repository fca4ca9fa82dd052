package dev.quorate.server.execution;

import static dev.quorate.server.session.TestCluster.assertSqlState;
import static dev.quorate.server.session.TestCluster.execute;
import static dev.quorate.server.session.TestCluster.queryColumn;
import static dev.quorate.server.session.TestCluster.queryValue;
import static dev.quorate.server.session.TestCluster.startInBackground;
import static dev.quorate.server.session.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.session.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that runs more than once has the side effects of one run. */
@Timeout(60)
@ParameterizedClass
@ValueSource(ints = {TestCluster.COORDINATOR, TestCluster.FOLLOWER})
class RerunEffectsTest {
  @Parameter int nodeId;

  private TestCluster cluster;
  private Connection session;
  private Connection holder;

  @BeforeEach
  void createTables(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    session = cluster.connect(nodeId);
    holder = cluster.connect(nodeId);
    execute(
        session,
        """
        CREATE TABLE counter (id int PRIMARY KEY, value bigint);
        CREATE TABLE line (previous_id bigint, id serial, counter_id int REFERENCES counter);
        CREATE SEQUENCE ids;
        INSERT INTO counter VALUES (1, 0), (2, 0);
        SELECT nextval('ids')\
        """);
  }

  @AfterEach
  void close() throws SQLException {
    session.close();
    holder.close();
    cluster.close();
  }

  @Test
  void moveToAWorkerKeepsTheValuesOfLastvalAndCurrval() throws SQLException {
    execute(
        session,
        """
        WITH previous AS MATERIALIZED (SELECT lastval() + currval('ids') AS id, nextval('ids'))
        INSERT INTO line SELECT id FROM previous, generate_series(1, 1000)\
        """);
    assertThat(queryColumn(session, "SELECT DISTINCT previous_id FROM line")).containsExactly("2");
  }

  @Test
  void moveToAWorkerKeepsTheSequencePositionThatIsRead() throws SQLException {
    execute(
        session,
        """
        WITH previous AS MATERIALIZED (SELECT last_value FROM ids)
        INSERT INTO line SELECT last_value, nextval('ids') FROM previous, generate_series(1, 1000)\
        """);
    assertThat(queryColumn(session, "SELECT DISTINCT previous_id FROM line")).containsExactly("1");
  }

  @Test
  void moveToAWorkerRunsSetvalOnce() throws SQLException {
    execute(
        session,
        """
        WITH block AS MATERIALIZED (SELECT setval('ids', nextval('ids') + 999) AS last_id)
        INSERT INTO line SELECT last_id - n FROM block, generate_series(0, 999) n\
        """);
    assertThat(queryValue(session, "SELECT min(previous_id) FROM line")).isEqualTo("2");
  }

  @Test
  void lockWaitKeepsTheValueOfLastval() throws Exception {
    runAfterLockWait(
            "SELECT FROM counter FOR UPDATE",
            "INSERT INTO line (previous_id, counter_id) VALUES (lastval() + 10 * nextval('ids'), 1)")
        .get();
    assertThat(queryValue(session, "SELECT previous_id FROM line")).isEqualTo("21");
  }

  @Test
  void conflictRunsSetConfigOnce() throws Exception {
    execute(session, "SET app.call_count = 0");
    runAfterLockWait(
            "UPDATE counter SET value = 1",
            """
            WITH call AS MATERIALIZED (
              SELECT set_config('app.call_count', (current_setting('app.call_count')::int + 1)::text, false))
            UPDATE counter SET value = (SELECT set_config::int FROM call) WHERE value >= 0\
            """)
        .get();
    assertThat(queryValue(session, "SHOW app.call_count")).isEqualTo("1");
  }

  @Test
  void autocommitRetryKeepsTheValueOfCurrval() throws Exception {
    // The session-level lock forbids a rerun, so the conflict aborts the first transaction.
    runAfterLockWait(
            "UPDATE counter SET value = 1",
            """
            WITH previous AS MATERIALIZED (SELECT currval('ids'), nextval('ids'), pg_advisory_lock(1))
            UPDATE counter SET value = currval FROM previous WHERE value >= 0 AND currval > 0\
            """)
        .get();
    assertThat(queryColumn(session, "SELECT value FROM counter")).containsExactly("1", "1");
  }

  @Test
  void autocommitStatementIsNotRetriedAfterSetval() throws Exception {
    Future<Integer> update =
        runAfterLockWait(
            "UPDATE counter SET value = 1",
            """
            WITH block AS MATERIALIZED (SELECT setval('ids', nextval('ids') + 8))
            UPDATE counter SET value = setval FROM block WHERE value >= 0 AND setval > 0\
            """);
    assertSqlState("40001", update::get);
    assertThat(queryValue(session, "SELECT nextval('ids')")).isEqualTo("11");
  }

  @Test
  void savepointRollbackDiscardsDeferredChecks() throws SQLException {
    execute(
        session,
        """
        CREATE TABLE orphan (counter_id int);
        INSERT INTO orphan VALUES (9);
        ALTER TABLE orphan ADD FOREIGN KEY (counter_id) REFERENCES counter INITIALLY DEFERRED NOT VALID\
        """);
    execute(session, "BEGIN; SAVEPOINT s; INSERT INTO orphan VALUES (9); ROLLBACK TO s; COMMIT");
    execute(
        session,
        "BEGIN; INSERT INTO orphan VALUES (8); SAVEPOINT s; INSERT INTO orphan VALUES (9); ROLLBACK TO s");
    assertSqlState("23503", () -> execute(session, "COMMIT"));
  }

  @Test
  void viewMayFirstCallNextvalAfterItsOutputHasStarted() throws SQLException {
    execute(
        session,
        """
        CREATE VIEW numbered AS
        SELECT CASE WHEN n = 10000 THEN nextval('ids') END, repeat('x', 100) FROM generate_series(1, 10000) n\
        """);
    assertThat(queryColumn(session, "SELECT * FROM numbered")).hasSize(10_000).endsWith("2");
  }

  /** Starts {@code sql}, and commits {@code holderSql} when {@code sql} waits for its locks. */
  private Future<Integer> runAfterLockWait(String holderSql, String sql) throws Exception {
    execute(holder, "BEGIN; " + holderSql);
    Future<Integer> result = startInBackground(() -> execute(session, sql));
    waitUntil(() ->
        cluster.database.getCoordinator().listLocks().stream().anyMatch(lock -> !lock.granted()));
    execute(holder, "COMMIT");
    return result;
  }
}
