package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** The snapshots, locks and savepoints of a routine's statements hold on every route. */
@Timeout(120)
class RoutineStatementTest extends ScriptedClusterTest {
  private ClientConnection session;

  private void openSession(int nodeId) {
    session = connect(nodeId);
    run(
        """
        CREATE TABLE job (id int PRIMARY KEY, version int);
        INSERT INTO job VALUES (1, 0);
        CREATE FUNCTION open_jobs(jobs refcursor) RETURNS void LANGUAGE plpgsql AS $$
        BEGIN OPEN jobs FOR SELECT generate_series(1, 5); END $$;
        SET quorate.local_execution = always
        """);
  }

  @CartesianTest
  void queryAfterALockHasTheSnapshotOfItsLevel(
      @CartesianTest.Values(ints = {1, FOLLOWER}) int nodeId,
      @CartesianTest.Values(strings = {"READ COMMITTED", "SERIALIZABLE"}) String level,
      @CartesianTest.Values(
              strings = {"PERFORM pg_advisory_xact_lock_shared(1)", "LOCK job IN SHARE MODE"})
          String lock) {
    openSession(nodeId);
    run(
        """
        CREATE FUNCTION count_after_lock() RETURNS bigint LANGUAGE plpgsql AS $$
        BEGIN %s; RETURN (SELECT count(*) FROM job); END $$
        """
            .formatted(lock));
    run("BEGIN ISOLATION LEVEL " + level + " READ ONLY; TABLE job");
    ClientConnection holder = connect(2);
    holder.query("BEGIN; SELECT pg_advisory_xact_lock(1); INSERT INTO job VALUES (2); LOCK job");

    var call = session.sendQuery("SELECT count_after_lock(), (SELECT count(*) FROM job)");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(call).isNotDone();
    assertThat(holder.query("COMMIT")).isEqualTo("C(COMMIT)");

    assertThat(session.awaitLastReply(call))
        .startsWith(level.equals("SERIALIZABLE") ? "D(1,1)" : "D(2,1)");
    run("COMMIT");
    cluster.assertIdle();
  }

  @ParameterizedTest
  @EnumSource
  void functionCanLockBesideATransactionId(TransactionRoute route) {
    openSession(FOLLOWER);
    run(
        """
        CREATE FUNCTION lock_jobs() RETURNS int LANGUAGE plpgsql AS $$
        BEGIN LOCK job IN SHARE MODE; RETURN 1; END $$
        """);
    route.begin(session, connect(2));

    assertThat(session.query("TABLE job; SELECT lock_jobs(), txid_current()")).startsWith("D(1,");

    var update = connect(2).sendQuery("UPDATE job SET version = 7");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(update).isNotDone();
    run("COMMIT");
    cluster.loop.runUntil("the update ends", update::isDone);
  }

  @CartesianTest
  void rollbackToUndoesOnlyLaterCursors(
      @CartesianTest.Values(ints = {1, FOLLOWER}) int nodeId,
      @CartesianTest.Enum TransactionRoute route,
      @CartesianTest.Values(strings = {"SELECT 1", "SELECT pg_advisory_xact_lock(1)"})
          String between) {
    openSession(nodeId);
    route.begin(session, connect(2));
    run("SAVEPOINT first; SELECT open_jobs('earlier'); SAVEPOINT second");
    run(between);
    run("SELECT open_jobs('middle'); SAVEPOINT third; SELECT open_jobs('later')");

    run("ROLLBACK TO third; SELECT open_jobs('later')");
    assertThat(session.query("SELECT open_jobs('middle')")).isEqualTo("E(42P03)");
    run("ROLLBACK TO second; SELECT open_jobs('middle')");
    assertThat(session.query("SELECT open_jobs('earlier')")).isEqualTo("E(42P03)");
    run("ROLLBACK TO first; SELECT open_jobs('earlier'); COMMIT");
    cluster.assertIdle();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, FOLLOWER})
  void rollbackToQueuesNoFiredTriggerAgain(int nodeId) {
    openSession(nodeId);
    run(
        """
        CREATE SEQUENCE firings;
        CREATE FUNCTION count_firing() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN PERFORM nextval('firings'); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER checks AFTER INSERT ON job DEFERRABLE INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION count_firing()
        """);

    run(
        """
        BEGIN; INSERT INTO job VALUES (2); SAVEPOINT first; SET CONSTRAINTS ALL IMMEDIATE;
        SAVEPOINT second; ROLLBACK TO second; COMMIT
        """);

    assertThat(session.query("SELECT nextval('firings')")).startsWith("D(2)");
  }

  @Test
  void repeatedCallOnTheCoordinatorKeepsTheCursorsOfAReader() {
    openSession(FOLLOWER);
    run("BEGIN READ ONLY; SELECT open_jobs('jobs')");
    var connections = List.copyOf(cluster.connections);
    connections.forEach(connection -> connection.requests.cut());
    var call = session.sendQuery("SELECT pg_advisory_xact_lock(1)");
    cluster.loop.runFor(REQUEST_MICROS);
    connections.forEach(connection -> connection.serverEnd.closeNow());

    assertThat(session.awaitLastReply(call)).endsWith("C(SELECT 1)");
    assertThat(session.query("FETCH jobs")).startsWith("D(1)");
  }

  @Test
  void rollbackKeepsTheCursorOfAForLoop() {
    openSession(FOLLOWER);

    run(
        """
        DO $$ DECLARE numbers CURSOR FOR SELECT generate_series(3, 6) AS id; BEGIN
          FOR number IN numbers LOOP
            INSERT INTO job VALUES (number.id);
            IF number.id % 2 = 0 THEN COMMIT; ELSE ROLLBACK; END IF;
          END LOOP;
          OPEN numbers;
        END $$
        """);

    assertThat(session.query("SELECT id FROM job")).startsWith("D(1) D(4) D(6) C");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RETURN (SELECT version FROM job WHERE id = 1)",
        "RETURN (SELECT sum(version) FROM job)",
        "RETURN 0",
        "IF (SELECT version FROM job WHERE id = 1) > 0 THEN DELETE FROM job; END IF; RETURN 0"
      })
  void readerOfAVolatileFunctionCommitsAtItsSnapshot(String body) {
    openSession(FOLLOWER);
    run("CREATE FUNCTION get_version() RETURNS int LANGUAGE plpgsql AS 'BEGIN " + body + "; END'");
    for (String lastQuery : List.of("SELECT 0", "SELECT 0 FROM pg_sleep(0)")) {
      queryInOtherSession("UPDATE job SET version = 0");
      run("BEGIN; TABLE job");
      queryInOtherSession("UPDATE job SET version = 1");

      assertThat(session.query("SELECT get_version()")).startsWith("D(0)");
      run(lastQuery);
      assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
      assertThat(session.query("TABLE job")).startsWith("D(1,1)");
    }
    cluster.assertIdle();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LOCK job IN ROW EXCLUSIVE MODE",
        "LOCK job IN ACCESS SHARE MODE",
        "PERFORM FROM job FOR SHARE"
      })
  void readerHoldsTheLockAndTheSettingOfItsFunction(String lock) {
    openSession(FOLLOWER);
    run(
        """
        CREATE FUNCTION lock_jobs() RETURNS int LANGUAGE plpgsql AS $$
        BEGIN %s; RETURN (SELECT version FROM job WHERE id = 1); END $$;
        CREATE FUNCTION set_name() RETURNS int LANGUAGE plpgsql AS $$
        BEGIN SET test.name = 'kept'; RETURN (SELECT version FROM job WHERE id = 1); END $$
        """
            .formatted(lock));
    // The first execution compiles the functions.
    for (int count = 0; count < 2; count++) {
      run("BEGIN; SELECT lock_jobs()");
      var locking = connect(2).sendQuery("BEGIN; LOCK job; COMMIT");
      cluster.loop.runFor(REQUEST_MICROS);
      assertThat(locking).isNotDone();
      run("COMMIT; SET test.name = ''");
      cluster.loop.runUntil("the lock is granted", locking::isDone);
      run("BEGIN; SELECT set_name(); COMMIT");
      assertThat(session.query("SHOW test.name")).startsWith("D(kept)");
    }
  }

  @Test
  void writerIsValidatedAgainstTheReadsOfItsVolatileFunction() {
    openSession(FOLLOWER);
    run("CREATE FUNCTION get_version() RETURNS int RETURN (SELECT version FROM job WHERE id = 1)");
    assertThat(session.query("BEGIN; SELECT get_version()")).startsWith("D(0)");
    queryInOtherSession("UPDATE job SET version = 1");

    assertThat(session.query("INSERT INTO job VALUES (2, 0); COMMIT")).isEqualTo("E(40001)");
  }

  @Test
  void streamedQueryCanCallAVolatileFunction() {
    openSession(FOLLOWER);
    run(
        """
        CREATE FUNCTION count_jobs() RETURNS bigint RETURN (SELECT count(*) FROM job);
        CREATE FUNCTION get_price(id int) RETURNS int STABLE LANGUAGE plpgsql AS $$
        BEGIN IF id = 900 THEN RETURN count_jobs(); END IF; RETURN 0; END $$
        """);

    assertThat(
            session.query(
                "SELECT repeat('x', 1000), get_price(id) FROM generate_series(1, 900) id"))
        .endsWith(",1) C(SELECT 900)");
  }

  @CartesianTest
  void expressionAfterALockSeesTheTableOfItsHolder(
      @CartesianTest.Values(strings = {"READ WRITE", "READ ONLY"}) String mode) {
    openSession(FOLLOWER);
    run(
        """
        CREATE FUNCTION is_migrated() RETURNS boolean LANGUAGE plpgsql AS $$
        BEGIN PERFORM pg_advisory_xact_lock(1); RETURN to_regclass('task') IS NOT NULL; END $$
        """);
    run("BEGIN ISOLATION LEVEL READ COMMITTED " + mode + "; SELECT 1");
    ClientConnection holder = connect(2);
    holder.query("BEGIN; SELECT pg_advisory_xact_lock(1); CREATE TABLE task ()");

    var call = session.sendQuery("SELECT is_migrated()");
    cluster.loop.runFor(REQUEST_MICROS);
    holder.query("COMMIT");

    assertThat(session.awaitLastReply(call)).startsWith("D(t)");
  }

  @CartesianTest
  void resultAfterALockHasTheNameOfANewTable(
      @CartesianTest.Values(strings = {"READ WRITE", "READ ONLY"}) String mode,
      @CartesianTest.Values(
              strings = {
                "plpgsql AS $$ BEGIN PERFORM wait_for_lock(); RETURN to_regclass('task'); END $$",
                """
                plpgsql AS $$ DECLARE name text; BEGIN
                PERFORM wait_for_lock(); SELECT to_regclass('task') INTO name; RETURN name; END $$
                """,
                "plpgsql AS $$ BEGIN PERFORM wait_for_lock(); RETURN get_name(); END $$",
                "sql AS $$ SELECT wait_for_lock(); SELECT to_regclass('task') $$"
              })
          String body) {
    String change =
        """
        CREATE TABLE task ();
        CREATE FUNCTION get_constant() RETURNS text IMMUTABLE RETURN 'task';
        CREATE FUNCTION get_name() RETURNS text IMMUTABLE LANGUAGE sql
        AS 'SELECT get_constant() FROM (VALUES (1)) one'
        """;

    assertThat(callDuringChange(mode, body, change)).startsWith("D(task)");
  }

  @Test
  void rowVariableAfterALockHasTheNewColumnType() {
    String body =
        """
        plpgsql AS $$ DECLARE found_job job%ROWTYPE; BEGIN
        PERFORM wait_for_lock(); SELECT * INTO found_job FROM job; RETURN found_job.version; END $$
        """;

    assertThat(
            callDuringChange(
                "READ ONLY", body, "ALTER TABLE job ALTER version TYPE numeric USING 0.25"))
        .startsWith("D(0.25)");
  }

  /** Commits {@code change} while a function with {@code body} waits in wait_for_lock(). */
  private String callDuringChange(String mode, String body, String change) {
    openSession(FOLLOWER);
    run("CREATE FUNCTION wait_for_lock() RETURNS void RETURN pg_advisory_xact_lock(1)");
    run("CREATE FUNCTION get_result() RETURNS text LANGUAGE " + body);
    run("BEGIN ISOLATION LEVEL READ COMMITTED " + mode + "; SELECT 1");
    ClientConnection holder = connect(2);
    assertThat(holder.query("BEGIN; SELECT pg_advisory_xact_lock(1); " + change))
        .doesNotContain("E(");
    if (mode.equals("READ WRITE")) {
      run("INSERT INTO job VALUES (2)");
    }
    // pg_sleep makes the attempt blocking, so that it does not start again after the wait.
    var call = session.sendQuery("SELECT get_result() FROM pg_sleep(0)");
    cluster.loop.runFor(REQUEST_MICROS);
    holder.query("COMMIT");
    return session.awaitLastReply(call);
  }

  @Test
  void handlerSeesNoErrorOfAPlaceholder() {
    openSession(FOLLOWER);
    run(
        """
        CREATE SEQUENCE counter;
        CREATE FUNCTION draw_number() RETURNS int LANGUAGE plpgsql AS $$
        BEGIN RETURN nextval('counter'); EXCEPTION WHEN others THEN RETURN sign(nextval('counter')); END $$
        """);

    for (int number = 1; number <= 4; number++) {
      assertThat(session.query("BEGIN; SELECT draw_number()")).startsWith("D(" + number + ")");
      run("COMMIT");
    }
  }

  @Test
  void staleReaderDrawsSequenceValuesInFewRoundTrips() {
    openSession(FOLLOWER);
    run("CREATE SEQUENCE counter");
    TransactionRoute.STALE.begin(session, connect(2));

    var draw = session.sendQuery("SELECT count(nextval('counter')) FROM generate_series(1, 2000)");
    // A simulated round trip takes about 300 microseconds.
    cluster.loop.runFor(REQUEST_MICROS);
    boolean isDoneInTime = draw.isDone();

    assertThat(session.awaitLastReply(draw)).startsWith("D(2000)");
    assertThat(isDoneInTime).as("answered within %d microseconds", REQUEST_MICROS).isTrue();
    assertThat(session.query("SELECT currval('counter'), version FROM job"))
        .startsWith("D(2000,0)");
    run("COMMIT");
    cluster.assertIdle();
  }

  @Test
  void staleReaderCommitsNoWriteOfALaterDefinition() {
    openSession(FOLLOWER);
    run(
        """
        CREATE SEQUENCE counter; CREATE DOMAIN ticket AS bigint;
        CREATE FUNCTION delete_jobs() RETURNS boolean LANGUAGE sql AS 'DELETE FROM job; SELECT true'
        """);
    TransactionRoute.STALE.begin(session, connect(2));
    queryInOtherSession("ALTER DOMAIN ticket ADD CHECK (delete_jobs())");

    session.query("SELECT nextval('counter')::ticket");
    session.query("COMMIT");

    assertThat(session.query("TABLE job")).startsWith("D(1,1)");
    cluster.assertIdle();
  }

  private void run(String sql) {
    assertThat(session.query(sql)).as(sql).doesNotContain("E(");
  }
}
