package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A READ ONLY transaction that has begun on a replica can still take an ID and advisory locks. */
class ReadOnlyLockTest extends ScriptedClusterTest {
  private static final String BEGIN = "BEGIN READ ONLY; TABLE item";
  private static final String LOCK = "SELECT pg_try_advisory_xact_lock(1)";
  private static final String GRANTED = "D(t) C(SELECT 1)";

  private ClientConnection session;

  @BeforeEach
  void createItem() {
    session = connect(FOLLOWER);
    session.query("CREATE TABLE item AS SELECT 1 AS id; CREATE SEQUENCE s");
  }

  @ParameterizedTest
  @CsvSource({"1, COMMIT", "3, COMMIT", "3, ROLLBACK"})
  void lockLastsUntilTheEndAndKeepsTheSnapshot(int nodeId, String endSql) {
    session = connect(nodeId);
    session.query(BEGIN);
    queryInOtherSession("UPDATE item SET id = 2");
    assertThat(session.query(LOCK)).isEqualTo(GRANTED);
    assertThat(session.query("SELECT txid_current()"))
        .startsWith("D(")
        .isEqualTo(session.query("SELECT txid_current()"));
    assertThat(session.query("TABLE item")).startsWith("D(1)");
    assertThat(queryInOtherSession(LOCK)).startsWith("D(f)");
    assertThat(session.query(endSql)).isEqualTo("C(" + endSql + ")");
    assertThat(session.query("TABLE item")).startsWith("D(2)");
    cluster.assertIdle();
  }

  @ParameterizedTest
  @CsvSource({
    "BEGIN READ ONLY, quorate_idempotency_status(%s) = 'committed'",
    "BEGIN READ ONLY, quorate_idempotency_xact_id(%s) IS NOT NULL",
    "BEGIN, quorate_idempotency_status(%s) = 'committed'",
    "BEGIN, quorate_idempotency_xact_id(%s) IS NOT NULL"
  })
  void idempotencyKeyIsCommittedOnlyWithItsRows(String beginSql, String conditionFormat) {
    String query = "SELECT " + conditionFormat;
    queryInOtherSession("SELECT quorate_set_idempotency_key('earlier')");
    session.query("SET quorate.local_execution = always");
    session.query(beginSql + "; TABLE item");
    queryInOtherSession("SELECT quorate_set_idempotency_key('later'); UPDATE item SET id = 2");

    assertThat(session.query(query.formatted("'earlier'"))).startsWith("D(t)");
    assertThat(session.query(query.formatted("'absent'"))).startsWith("D(f)");
    assertThat(session.query(query.formatted("'later'"))).isEqualTo("E(40001)");
    session.query("ROLLBACK");
    assertThat(session.query(beginSql + "; TABLE item; " + query.formatted("'later'")))
        .startsWith("D(t)");
  }

  @Test
  void rollbackToASavepointReleasesOnlyLaterLocks() {
    session.query(BEGIN + "; SAVEPOINT a; " + LOCK + "; SAVEPOINT b; ROLLBACK TO b");
    assertThat(queryInOtherSession(LOCK)).startsWith("D(f)");
    session.query("ROLLBACK TO a");
    assertThat(queryInOtherSession(LOCK)).isEqualTo(GRANTED);
    assertThat(session.query("SELECT nextval('s')")).isEqualTo("E(25006)");
  }

  @ParameterizedTest
  @CsvSource({"TABLE item", "COMMIT"})
  void lossOfTheLockFailsTheTransaction(String sql) {
    assertThat(session.query(BEGIN + "; " + LOCK)).isEqualTo(GRANTED);
    failOver(false);
    assertThat(session.query(sql)).isEqualTo("E(40001)");
  }

  @ParameterizedTest
  @CsvSource({"SELECT pg_sequence_last_value('s')", "SELECT pg_advisory_unlock_all()"})
  void transactionWithoutALockOrAnIdSurvivesAFailover(String sql) {
    assertThat(session.query(BEGIN + "; " + sql)).endsWith("C(SELECT 1)");
    failOver(false);
    assertThat(session.query("TABLE item; " + sql + "; COMMIT")).isEqualTo("C(COMMIT)");
  }

  @Test
  void replicaKnowsTheAssignedId() {
    String idReply = session.query(BEGIN + "; SELECT txid_current()");
    assertThat(session.query("SELECT txid_current_if_assigned() FROM item")).isEqualTo(idReply);
    assertThat(session.query("COMMIT; SELECT txid_current_if_assigned() IS NULL"))
        .startsWith("D(t)");
  }

  @ParameterizedTest
  @CsvSource({
    "SERIALIZABLE, SELECT pg_advisory_unlock(id) FROM item, D(t)",
    "SERIALIZABLE, SELECT pg_advisory_unlock_all() FROM item, D()",
    "SERIALIZABLE, TABLE unlocked, D(t)",
    "READ COMMITTED, TABLE unlocked, D(t)"
  })
  void unlockReachesTheCoordinator(String isolation, String sql, String expectedReply) {
    session.query("CREATE VIEW unlocked AS SELECT pg_advisory_unlock(1)");
    session.query("BEGIN READ ONLY, ISOLATION LEVEL " + isolation + "; TABLE item");
    session.query("SELECT pg_advisory_lock(1)");
    assertThat(session.query(sql)).startsWith(expectedReply);
    assertThat(queryInOtherSession(LOCK)).isEqualTo(GRANTED);
  }

  @Test
  void queryOfATableCanLock() {
    assertThat(session.query(BEGIN + "; " + LOCK + " FROM item")).isEqualTo(GRANTED);
  }

  @ParameterizedTest
  @CsvSource({"1", "3"})
  void queryLocksTheRowsOfItsSnapshot(int nodeId) {
    String claim = "SELECT id FROM item WHERE pg_try_advisory_xact_lock(-7, id) LIMIT 1";
    ClientConnection holder = connect(2);
    holder.query("INSERT INTO item VALUES (2), (3)");
    holder.query("BEGIN; " + claim);
    session = connect(nodeId);
    session.query(BEGIN);
    queryInOtherSession("DELETE FROM item");

    assertThat(session.query(claim)).isEqualTo("D(2) C(SELECT 1)");
    String lockAll = "SELECT pg_try_advisory_xact_lock(-7, generate_series(1, 3))";
    assertThat(queryInOtherSession(lockAll)).startsWith("D(f) D(f) D(t)");
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(queryInOtherSession(lockAll)).startsWith("D(f) D(t) D(t)");
  }

  @Test
  void queryOfATableWaitsForItsLock() {
    ClientConnection holder = connect(2);
    holder.query("BEGIN; " + LOCK);
    session.query(BEGIN);
    var pending = session.sendQuery("SELECT id, pg_advisory_xact_lock_shared(id) FROM item");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(pending).isNotDone();
    holder.query("COMMIT");
    assertThat(session.awaitLastReply(pending)).isEqualTo("D(1,) C(SELECT 1)");

    failOver(false);
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
  }

  @ParameterizedTest
  @CsvSource({
    "SERIALIZABLE, END",
    "READ COMMITTED, END",
    "SERIALIZABLE, EXCEPTION WHEN OTHERS THEN NULL; END"
  })
  void doBlockCanLock(String isolation, String endSql) {
    session.query("BEGIN READ ONLY, ISOLATION LEVEL " + isolation + "; TABLE item");
    assertThat(
            session.query("DO 'BEGIN PERFORM pg_advisory_xact_lock(id) FROM item; " + endSql + "'"))
        .isEqualTo("C(DO)");
    assertThat(queryInOtherSession(LOCK)).startsWith("D(f)");
    assertThat(session.query("DO 'BEGIN DELETE FROM item; END'")).isEqualTo("E(25006)");
    cluster.assertIdle();
  }

  @ParameterizedTest
  @CsvSource({"pg_advisory_xact_lock_shared", "pg_try_advisory_xact_lock", "pg_advisory_lock"})
  void readCommittedReaderSeesTheCommitOfThePreviousHolder(String functionName) {
    ClientConnection holder = connect(1);
    holder.query("BEGIN; " + LOCK + "; UPDATE item SET id = 2");
    session.query("BEGIN READ ONLY, ISOLATION LEVEL READ COMMITTED; TABLE item");
    cluster.getTermLog().stall(10 * REQUEST_MICROS);
    var commit = holder.sendQuery("COMMIT");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(commit).isNotDone();

    session.query("SELECT " + functionName + "(1)");
    assertThat(session.query("DO 'BEGIN PERFORM 1 / (id - 1) FROM item; END'")).isEqualTo("C(DO)");
    assertThat(session.query("TABLE item")).startsWith("D(2)");
  }

  @ParameterizedTest
  @CsvSource({"SERIALIZABLE, D(1)", "READ COMMITTED, D(2)"})
  void tableCanBeLockedAfterAQuery(String isolation, String expectedRow) {
    session.query("BEGIN READ ONLY, ISOLATION LEVEL " + isolation + "; TABLE item");
    queryInOtherSession("UPDATE item SET id = 2");
    assertThat(session.query("LOCK item IN SHARE MODE")).isEqualTo("C(LOCK TABLE)");
    assertThat(session.query("TABLE item")).startsWith(expectedRow);
    ClientConnection writer = connect(2);
    var pending = writer.sendQuery("DELETE FROM item");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(pending).isNotDone();
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(writer.awaitLastReply(pending)).isEqualTo("C(DELETE 1)");
  }

  @ParameterizedTest
  @CsvSource({"TABLE item", "COMMIT"})
  void lossOfATableLockFailsTheTransaction(String sql) {
    assertThat(session.query(BEGIN + "; LOCK item IN SHARE MODE")).isEqualTo("C(LOCK TABLE)");
    failOver(false);
    assertThat(queryInOtherSession("DELETE FROM item")).isEqualTo("C(DELETE 1)");
    assertThat(session.query(sql)).isEqualTo("E(40001)");
  }

  @ParameterizedTest
  @CsvSource({"SERIALIZABLE, 1", "SERIALIZABLE, 3", "READ COMMITTED, 3"})
  void uncontendedTableLockIsTakenAgainAfterAFailover(String isolation, int nodeId) {
    session = connect(nodeId);
    String begin =
        "BEGIN READ ONLY, ISOLATION LEVEL " + isolation + "; TABLE item; LOCK item IN SHARE MODE";
    session.query(begin);
    electSuccessor(true);
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");

    session.query(begin);
    electSuccessor(true);
    assertThat(session.query("TABLE item")).startsWith("D(1)");
    ClientConnection writer = connect(FOLLOWER);
    var pending = writer.sendQuery("DELETE FROM item");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(pending).isNotDone();
    assertThat(session.query("DELETE FROM item")).isEqualTo("E(25006)");
    session.query("ROLLBACK");
    assertThat(writer.awaitLastReply(pending)).isEqualTo("C(DELETE 1)");
    cluster.assertIdle();
  }

  @Test
  void queryOfATableCanTakeTheId() {
    assertThat(session.query(BEGIN + "; SELECT txid_current() FROM item"))
        .startsWith("D(")
        .isEqualTo(session.query("SELECT txid_current()"));
  }

  @Test
  void queryCanTakeManyLocksInRandomOrder() {
    session.query(BEGIN);

    assertThat(
            session.query(
                "SELECT count(pg_advisory_xact_lock(n)) FROM item, (SELECT generate_series(1, 300) n ORDER BY random()) keys"))
        .startsWith("D(300)");
    assertThat(
            queryInOtherSession(
                "SELECT bool_or(pg_try_advisory_xact_lock(n)) FROM generate_series(1, 300) n"))
        .startsWith("D(f)");
    session.query("COMMIT");
    cluster.assertIdle();
  }

  @ParameterizedTest
  @CsvSource({"1, cancel", "3, cancel", "1, close", "3, close"})
  void queryThatWaitsForItsLockCanBeInterrupted(int nodeId, String interruption) {
    ClientConnection holder = connect(2);
    holder.query("BEGIN; " + LOCK);
    session = connect(nodeId);
    session.query(BEGIN);
    var pending = session.sendQuery("SELECT pg_advisory_xact_lock(id) FROM item");
    cluster.loop.runFor(REQUEST_MICROS);

    if (interruption.equals("cancel")) {
      session.cancel();
      assertThat(session.awaitLastReply(pending)).isEqualTo("E(57014)");
    } else {
      session.close();
    }
    holder.query("COMMIT");
    // The close and the commit reach the coordinator in either order.
    cluster.loop.runFor(REQUEST_MICROS);
    cluster.assertIdle();
  }

  @Test
  void queryThatWaitsForItsFirstLockSurvivesAFailover() {
    connect(1).query("BEGIN; " + LOCK);
    session.query(BEGIN);
    var pending = session.sendQuery("SELECT id, pg_advisory_xact_lock(id) FROM item");
    cluster.loop.runFor(REQUEST_MICROS);
    failOver(true);

    assertThat(session.awaitLastReply(pending)).isEqualTo("D(1,) C(SELECT 1)");
    assertThat(queryInOtherSession(LOCK)).startsWith("D(f)");
  }

  @Test
  void queryOfATableCanTakeASessionLock() {
    assertThat(session.query(BEGIN + "; SELECT pg_try_advisory_lock(id) FROM item"))
        .isEqualTo(GRANTED);
  }
}
