package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A transaction that is not declared READ ONLY, and has only read so far. */
class ReadingTransactionTest extends ScriptedClusterTest {
  private static final String STREAM = "SELECT balance, repeat('x', 1000) FROM account";
  private static final String SUM = "SELECT sum(balance) FROM account";
  private static final String UPDATE = "UPDATE account SET balance = 2 WHERE id = 1";

  private ClientConnection session;

  @BeforeEach
  void createTable() {
    session = connect(FOLLOWER);
    session.query(
        """
        CREATE TABLE account (id serial PRIMARY KEY, balance int);
        INSERT INTO account (balance) SELECT 1 FROM generate_series(1, 1000)
        """);
  }

  @ParameterizedTest
  @ValueSource(strings = {SUM, "TABLE account"})
  void longReadKeepsItsSnapshotThroughAFailover(String query) {
    String result = session.query("BEGIN; " + query);
    queryInOtherSession(UPDATE);
    failOver(true);

    assertThat(session.query(query)).isEqualTo(result);
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
  }

  @ParameterizedTest
  @CsvSource({"SERIALIZABLE, D(1000)", "READ COMMITTED, D(1001)"})
  void streamedReadKeepsItsSnapshotThroughAFailover(String isolation, String expectedRow) {
    assertThat(session.query("BEGIN ISOLATION LEVEL " + isolation + "; " + STREAM))
        .endsWith("C(SELECT 1000)");
    queryInOtherSession("UPDATE account SET balance = 2 WHERE id = 1");
    failOver(true);

    assertThat(session.query(SUM)).startsWith(expectedRow);
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    cluster.assertIdle();
  }

  @ParameterizedTest
  @CsvSource({"0, C(COMMIT)", "1, E(40001)", "500, E(40001)", "1000, E(40001)"})
  void writeAfterAStreamedReadValidatesEachChunk(int changedId, String expectedReply) {
    session.query("BEGIN; " + STREAM);
    queryInOtherSession("UPDATE account SET balance = 2 WHERE id = " + changedId);
    failOver(true);

    assertThat(session.query("UPDATE account SET balance = 0 WHERE id = 2; COMMIT"))
        .isEqualTo(expectedReply);
  }

  /** Each query leaves its first chunk before the rows that would need the coordinator. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "random()",
        "nextval('account_id_seq')",
        "count_tables()",
        "(SELECT sum(random()) FROM generate_series(1, id))"
      })
  void lateEffectDoesNotFailAStreamedRead(String expression) {
    session.query(
        "CREATE FUNCTION count_tables() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM pg_class; END'");

    assertThat(
            session.query(
                "BEGIN; SELECT repeat('x', 1000), CASE WHEN id > 900 THEN %s END FROM account"
                    .formatted(expression)))
        .endsWith("C(SELECT 1000)");
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
  }

  /** The rows after the first chunk use more values than a replay record holds. */
  @ParameterizedTest
  @ValueSource(strings = {"random()", "gen_random_uuid()", "clock_timestamp()"})
  void writeFollowsAStreamedReadOfLateVolatileValues(String expression) {
    session.query(
        """
        BEGIN;
        SELECT repeat('x', 1000), CASE WHEN id > 900 THEN
          (SELECT max(%s::text || n) FROM generate_series(1, id) n) END
        FROM account
        """
            .formatted(expression));

    assertThat(session.query(UPDATE + "; COMMIT")).isEqualTo("C(COMMIT)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SERIALIZABLE", "READ COMMITTED"})
  void streamedReadCanFailOrLoseItsClient(String isolation) {
    String begin = "BEGIN ISOLATION LEVEL " + isolation + "; ";
    String failingQuery = "SELECT repeat('x', 1000), 1 / (900 - id) FROM account";
    assertThat(session.query(begin + failingQuery)).endsWith("E(22012)");
    assertThat(session.query("ROLLBACK; " + begin + "SAVEPOINT s; " + failingQuery))
        .endsWith("E(22012)");
    assertThat(session.query("ROLLBACK TO s; " + UPDATE + "; COMMIT")).isEqualTo("C(COMMIT)");

    session.query(begin);
    session.cancelAtNextOutput();
    assertThat(session.query(STREAM)).endsWith("E(57014)");
    assertThat(session.query("ROLLBACK; " + begin + STREAM)).endsWith("C(SELECT 1000)");
    var _ = session.sendQuery(STREAM);
    session.close();
    cluster.loop.runFor(REQUEST_MICROS);
    cluster.assertIdle();
  }

  @Test
  @ExpectedToFail("A catalog query moves the transaction to the coordinator")
  void catalogQueryKeepsItsSnapshotThroughAFailover() {
    session.query("BEGIN; SELECT count(*) FROM pg_class");
    failOver(true);

    assertThat(session.query(SUM)).startsWith("D(1000)");
  }

  @ParameterizedTest
  @CsvSource({"SELECT 1, C(COMMIT)", UPDATE + ", E(40001)"})
  void writeAfterALongReadValidatesIt(String concurrentSql, String expectedReply) {
    session.query("BEGIN; " + SUM);
    queryInOtherSession(concurrentSql);

    assertThat(session.query("UPDATE account SET balance = 0 WHERE id = 2; COMMIT"))
        .isEqualTo(expectedReply);
  }

  @Test
  void writeWithATimeoutRepeatsNoLongRead() {
    session.query("SET statement_timeout = '1min'; BEGIN; " + SUM + "; " + SUM);
    var replayedSteps =
        cluster.getCoordinatorNode().server.getExecutionServices().replayCounters().executedSteps();
    double earlierCount = replayedSteps.count();

    assertThat(session.query(UPDATE + "; COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(replayedSteps.count()).isEqualTo(earlierCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT last_value FROM counter",
        "SELECT last_value FROM counter, account WHERE id <= 2",
        "SELECT pg_sequence_last_value('counter') FROM account WHERE id <= 2"
      })
  void cursorOfAStaleSnapshotReadsTheExactPositionOfASequence(String query) {
    session.query("CREATE SEQUENCE counter; SELECT nextval('counter'), nextval('counter')");
    session.query("BEGIN; SELECT balance FROM account WHERE id = 1");
    queryInOtherSession(UPDATE);

    assertThat(session.query("DECLARE c CURSOR FOR " + query)).isEqualTo("C(DECLARE CURSOR)");
    assertThat(session.query("FETCH c")).isEqualTo("D(2) C(FETCH 1)");
    assertThat(session.query("FETCH ALL c")).matches("(D\\(2\\) )?C\\(FETCH [01]\\)");
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    cluster.assertIdle();
  }

  @Test
  void staleSnapshotReadsTheExactPositionOfASequence() {
    String query = "SELECT last_value, is_called FROM counter";
    session.query("CREATE SEQUENCE counter");
    session.query("BEGIN; SELECT balance FROM account WHERE id = 1");
    queryInOtherSession(UPDATE);

    assertThat(session.query(query)).startsWith("D(1,f)");
    queryInOtherSession("SELECT nextval('counter'), nextval('counter')");
    assertThat(session.query(query)).startsWith("D(2,t)");
    assertThat(session.query("SELECT nextval('counter')")).startsWith("D(3)");
    assertThat(session.query(query)).startsWith("D(3,t)");
    assertThat(session.query(UPDATE)).isEqualTo("E(40001)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT txid_current()",
        "SELECT nextval('account_id_seq')",
        "SELECT pg_try_advisory_xact_lock(1)",
        "DO $$ BEGIN PERFORM 1 FROM account; END $$"
      })
  void statementThatWritesNoRowsKeepsAStaleSnapshot(String sql) {
    session.query("BEGIN; " + SUM);
    queryInOtherSession(UPDATE);
    assertThat(session.query(sql + "; " + SUM)).startsWith("D(1000)");
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    cluster.assertIdle();
  }

  @ParameterizedTest
  @CsvSource({"SELECT 1, C(COMMIT)", "INSERT INTO account (balance) VALUES (0), E(40001)"})
  void secondAdvisoryLockKeepsAStaleSnapshot(String lastSql, String expectedReply) {
    session.query("BEGIN; " + SUM + "; SELECT pg_advisory_xact_lock(1)");
    queryInOtherSession(UPDATE);

    assertThat(session.query("SELECT pg_advisory_xact_lock(2); " + SUM)).startsWith("D(1000)");
    assertThat(queryInOtherSession("SELECT pg_try_advisory_xact_lock(2)")).startsWith("D(f)");
    assertThat(session.query(lastSql + "; COMMIT")).isEqualTo(expectedReply);
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT 1, C(COMMIT)",
    "SELECT pg_advisory_xact_lock(1), E(40001)",
    "TABLE advisory_lock, E(40001)",
    "TABLE row_lock, E(40001)",
    "TABLE transaction_id, E(40001)",
    "TABLE idempotency_key, E(40001)",
    "DELETE FROM account WHERE id = 2, E(40001)"
  })
  void lostCommitSucceedsOnlyWithoutWritesAndLocks(String sql, String expectedReply) {
    session.query(
        """
        CREATE VIEW advisory_lock AS SELECT pg_try_advisory_xact_lock(1);
        CREATE VIEW row_lock AS SELECT id FROM account WHERE id = 2 FOR UPDATE;
        CREATE VIEW transaction_id AS SELECT txid_current();
        CREATE VIEW idempotency_key AS SELECT quorate_set_idempotency_key('key') IS NULL;
        SET quorate.local_execution = off
        """);
    assertThat(session.query("BEGIN; " + sql + "; " + SUM)).startsWith("D(");
    queryInOtherSession(UPDATE);
    failOver(true);

    assertThat(session.query("COMMIT")).isEqualTo(expectedReply);
    cluster.assertIdle();
  }

  @Test
  void queryOfATableCanLockAfterAStaleRead() {
    session.query("BEGIN; " + SUM);
    queryInOtherSession(UPDATE);
    assertThat(session.query("SELECT pg_try_advisory_xact_lock(id) FROM account WHERE id = 2"))
        .startsWith("D(t)");
    assertThat(queryInOtherSession("SELECT pg_try_advisory_xact_lock(2)")).startsWith("D(f)");
    assertThat(session.query(SUM)).startsWith("D(1000)");
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    cluster.assertIdle();
  }

  @Test
  void queryOfATableCanDrawAfterAStaleRead() {
    session.query("BEGIN; " + SUM);
    queryInOtherSession(UPDATE);
    assertThat(session.query("SELECT nextval('account_id_seq') FROM account WHERE id = 2"))
        .startsWith("D(1001)");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, FOLLOWER})
  void streamedStaleQueryDrawsOneValueForEachRow(int nodeId) {
    session = connect(nodeId);
    session.query("BEGIN; " + SUM);
    queryInOtherSession(UPDATE);

    assertThat(session.query("SELECT repeat('x', 1000), nextval('account_id_seq') FROM account"))
        .endsWith("x,2000) C(SELECT 1000)");
    assertThat(session.query("SELECT currval('account_id_seq')")).startsWith("D(2000)");
    assertThat(session.query(SUM)).startsWith("D(1000)");
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    cluster.assertIdle();
  }

  @Test
  void staleQueryThatOnlyDrawsSurvivesAFailover() {
    session.query("BEGIN; " + SUM);
    queryInOtherSession(UPDATE);
    session.query("SELECT nextval('account_id_seq') FROM account WHERE id = 2");
    failOver(true);

    assertThat(session.query(SUM)).startsWith("D(1000)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        UPDATE,
        "SELECT quorate_set_idempotency_key('key')",
        "SELECT quorate_set_idempotency_key('key') FROM account WHERE id = 2",
        "SELECT pg_advisory_xact_lock(id) FROM account WHERE id = 2 FOR UPDATE",
        "DO $$ BEGIN " + UPDATE + "; EXCEPTION WHEN OTHERS THEN NULL; END $$"
      })
  void writeFailsOnAStaleSnapshot(String sql) {
    session.query("BEGIN; " + SUM);
    queryInOtherSession(UPDATE);
    session.query("SELECT pg_sleep(0)");
    assertThat(session.query(sql)).isEqualTo("E(40001)");
  }
}
