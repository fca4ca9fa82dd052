package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** PL/pgSQL through a follower: commits, failovers, cancels, raised codes and cursors. */
class ProceduralCodeTest extends ScriptedClusterTest {
  private static final String COUNT_ROWS = "SELECT count(*) FROM step";

  private ClientConnection session;

  @BeforeEach
  void createProcedure() {
    session = connect(FOLLOWER);
    session.query(
        """
        CREATE TABLE step (number int);
        CREATE TABLE gate AS SELECT 0 AS passes;
        CREATE PROCEDURE run_steps(commits_first boolean) LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO step VALUES (1);
          IF commits_first THEN COMMIT; END IF;
          UPDATE gate SET passes = passes + 1;
          INSERT INTO step VALUES (2);
          COMMIT;
        END $$
        """);
  }

  private ClientConnection lockGate() {
    ClientConnection holder = connect(1);
    holder.query("SET quorate.local_execution = off; BEGIN; SELECT * FROM gate FOR UPDATE");
    return holder;
  }

  @Test
  void procedureThatHasCommittedDoesNotRunAgainAfterAFailover() {
    lockGate();
    var pending = session.sendQuery("CALL run_steps(true)");
    cluster.loop.runFor(REQUEST_MICROS);
    failOver(true);

    assertThat(session.awaitLastReply(pending)).isEqualTo("E(08007)");
    assertThat(queryInOtherSession(COUNT_ROWS)).startsWith("D(1)");
  }

  @Test
  @ExpectedToFail("The only commit is announced like one of several, and is not settled by its ID")
  void procedureThatSkipsItsCommitSurvivesAFailover() {
    session.query(
        """
        CREATE PROCEDURE add_step(commits boolean) LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO step VALUES (1);
          IF commits THEN COMMIT; END IF;
        END $$
        """);
    ClientConnection holder = connect(1);
    holder.query("BEGIN; LOCK step");
    var pending = session.sendQuery("CALL add_step(false)");
    cluster.loop.runFor(REQUEST_MICROS);
    holder.query("ROLLBACK");
    cluster.connections.forEach(connection -> connection.requests.cut());
    cluster.loop.runFor(REQUEST_MICROS);
    failOver(true);

    assertThat(session.awaitLastReply(pending)).isEqualTo("C(CALL)");
    assertThat(queryInOtherSession(COUNT_ROWS)).startsWith("D(1)");
  }

  @Test
  void procedureThatHasNotCommittedRunsAgainAfterAFailover() {
    lockGate();
    var pending = session.sendQuery("CALL run_steps(false)");
    cluster.loop.runFor(REQUEST_MICROS);
    failOver(true);

    assertThat(session.awaitLastReply(pending)).isEqualTo("C(CALL)");
    assertThat(queryInOtherSession(COUNT_ROWS)).startsWith("D(2)");
  }

  @Test
  void conflictAfterACommitRerunsOnlyItsStatement() {
    ClientConnection holder = lockGate();
    var pending = session.sendQuery("CALL run_steps(true)");
    cluster.loop.runFor(REQUEST_MICROS);
    holder.query("UPDATE gate SET passes = 10; COMMIT");

    assertThat(session.awaitLastReply(pending)).isEqualTo("C(CALL)");
    assertThat(session.query("SELECT passes + (" + COUNT_ROWS + ") FROM gate")).startsWith("D(13)");
  }

  @Test
  void cancelEndsALockWaitAndKeepsEarlierCommits() {
    lockGate();
    var pending = session.sendQuery("CALL run_steps(true)");
    cluster.loop.runFor(REQUEST_MICROS);
    session.cancel();

    assertThat(session.awaitLastReply(pending)).isEqualTo("E(57014)");
    assertThat(session.query(COUNT_ROWS)).startsWith("D(1)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"off", "always"})
  void transactionWithAFunctionAndATriggerIsReplayedOnce(String localExecution) {
    session.query(
        """
        CREATE TABLE audit (id serial PRIMARY KEY, number int);
        CREATE FUNCTION audit_step() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO audit (number) VALUES (NEW.number); RETURN NULL; END $$;
        CREATE TRIGGER audit AFTER INSERT ON step FOR EACH ROW EXECUTE FUNCTION audit_step();
        CREATE FUNCTION add_step(number int) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO step VALUES (number); RETURN number; END $$
        """);
    session.query("SET quorate.local_execution = " + localExecution);
    session.query("BEGIN");
    assertThat(session.query("SELECT add_step(7)")).startsWith("D(7)");
    failOver(false);

    assertThat(session.query("INSERT INTO step VALUES (8)")).isEqualTo("C(INSERT 0 1)");
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(queryInOtherSession("SELECT number FROM audit ORDER BY id"))
        .isEqualTo("D(7) D(8) C(SELECT 2)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE made ()",
        "PERFORM set_config('application_name', 'x', false)",
        "PERFORM FROM pg_class"
      })
  void functionThatAReplayWouldNotRepeatFailsItsTransaction(String statement) {
    session.query(
        "CREATE FUNCTION run() RETURNS void LANGUAGE plpgsql AS $$ BEGIN "
            + statement
            + "; END $$");
    session.query("BEGIN; INSERT INTO step VALUES (1); SELECT run()");
    failOver(false);

    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, FOLLOWER})
  void errorKeepsTheCommittedSettingsAndTemporaryTables(int nodeId) {
    ClientConnection client = connect(nodeId);
    String state =
        "SELECT current_setting('application_name'), to_regclass('kept') IS NOT NULL, to_regclass('undone') IS NOT NULL";

    assertThat(client.query("DO $$ BEGIN SET application_name = first; COMMIT; RAISE 'x'; END $$"))
        .isEqualTo("E(P0001)");
    assertThat(client.query(state)).startsWith("D(first,f,f)");
    assertThat(
            client.query(
                """
                DO $$ BEGIN
                  SET application_name = second; CREATE TEMP TABLE kept AS SELECT 5 AS id; COMMIT;
                  SET application_name = third; CREATE TEMP TABLE undone (); TRUNCATE kept; RAISE 'x';
                END $$
                """))
        .isEqualTo("E(P0001)");
    assertThat(client.query("SET application_name = fourth; SELECT 1 / 0")).isEqualTo("E(22012)");
    assertThat(client.query(state)).startsWith("D(second,t,f)");
    assertThat(client.query("TABLE kept")).startsWith("D(5)");
  }

  @Test
  void cancelKeepsOnlyTheCommittedSettings() {
    lockGate();
    var pending =
        session.sendQuery(
            "DO $$ BEGIN SET application_name = kept; COMMIT; SET application_name = undone; DELETE FROM gate; END $$");
    cluster.loop.runFor(REQUEST_MICROS);
    session.cancel();

    assertThat(session.awaitLastReply(pending)).isEqualTo("E(57014)");
    assertThat(session.query("SHOW application_name")).startsWith("D(kept)");
  }

  @Test
  void failoverKeepsTheCommittedSettings() {
    lockGate();
    var pending =
        session.sendQuery(
            "DO $$ BEGIN SET application_name = kept; COMMIT; DELETE FROM gate; END $$");
    cluster.loop.runFor(REQUEST_MICROS);
    failOver(true);
    session.awaitLastReply(pending);

    assertThat(session.query("SHOW application_name")).startsWith("D(kept)");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, FOLLOWER})
  void failoverKeepsTheCommittedTemporaryTables(int nodeId) {
    ClientConnection client = connect(nodeId);
    client.query("CREATE TEMP TABLE staging AS SELECT 1 AS id");
    lockGate();
    var pending =
        client.sendQuery(
            """
            DO $$ BEGIN
              TRUNCATE staging; INSERT INTO staging VALUES (2); CREATE TEMP TABLE kept AS SELECT 3; COMMIT;
              TRUNCATE staging; CREATE TEMP TABLE undone (); DELETE FROM gate;
            END $$
            """);
    cluster.loop.runFor(REQUEST_MICROS);
    electSuccessor(true);
    assertThat(client.awaitLastReply(pending)).isEqualTo("E(08007)");
    assertThat(client.query("SELECT *, to_regclass('undone') IS NULL FROM staging, kept"))
        .isEqualTo("D(2,3,t) C(SELECT 1)");
  }

  /** The coordinator fails at each point of the block's commits. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoverLeavesCommittedTemporaryRowsOrEndsTheSession(boolean keepsTail) {
    Set<String> replies = new HashSet<>();
    for (long delayMicros = 0; !replies.contains("D(3) C(SELECT 1)"); delayMicros += 250) {
      ClientConnection client = connect(FOLLOWER);
      client.query("CREATE TEMP TABLE staging AS SELECT 1 AS id");
      var pending =
          client.sendQuery(
              """
              DO $$ BEGIN
                TRUNCATE staging; INSERT INTO staging VALUES (2); COMMIT;
                TRUNCATE staging; INSERT INTO staging VALUES (3);
              END $$
              """);
      cluster.loop.runFor(delayMicros);
      boolean isAnswered = pending.isDone();
      failOver(keepsTail);
      client.awaitLastReply(pending);
      String reply = client.query("TABLE staging");
      assertThat(reply).matches("D\\([123]\\) C\\(SELECT 1\\)|E\\(57P01\\)");
      if (isAnswered || !reply.startsWith("D(3)")) {
        replies.add(reply);
      }
    }
    assertThat(replies).contains("E(57P01)", "D(2) C(SELECT 1)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE scratch ADD note text DEFAULT 'a' | 2, 8 | D(1,7,a) D(2,8,a)
          ALTER TABLE scratch DROP amount | 2 | D(1) D(2)
          ALTER TABLE scratch ALTER amount TYPE numeric(3, 1) | 2, 8 | D(1,7.0) D(2,8.0)
          ALTER TABLE scratch ADD PRIMARY KEY (id) | 2, 8 | D(1,7) D(2,8)
          CREATE INDEX ON scratch (id) | 2, 8 | D(1,7) D(2,8)
          """)
  void errorKeepsTheCommittedAlterationOfATemporaryTable(
      String change, String values, String expectedRows) {
    for (int nodeId : new int[] {1, FOLLOWER}) {
      ClientConnection client = connect(nodeId);
      client.query("CREATE TEMP TABLE scratch AS SELECT 1 AS id, 7 AS amount");

      assertThat(
              client.query(
                  """
                  DO $$ BEGIN
                    %s; COMMIT;
                    INSERT INTO scratch VALUES (%s); COMMIT;
                    ALTER TABLE scratch ALTER id TYPE text USING 'undone' || id; PERFORM 1 / 0;
                  END $$
                  """
                      .formatted(change, values)))
          .isEqualTo("E(22012)");
      assertThat(client.query("SELECT * FROM scratch WHERE id IN (1, 2) ORDER BY id"))
          .isEqualTo(expectedRows + " C(SELECT 2)");
    }
  }

  /** The coordinator fails at each point of a commit that rewrites the table. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoverLeavesAnAlteredTemporaryTableWholeOrEndsTheSession(boolean keepsTail) {
    Set<String> replies = new HashSet<>();
    boolean isAnswered = false;
    for (long delayMicros = 0; !isAnswered; delayMicros += 250) {
      ClientConnection client = connect(FOLLOWER);
      client.query("CREATE TEMP TABLE staging AS SELECT 1 AS id");
      var pending =
          client.sendQuery(
              """
              DO $$ BEGIN
                ALTER TABLE staging ALTER id TYPE text USING 'a' || id; COMMIT;
                UPDATE staging SET id = 'b';
              END $$
              """);
      cluster.loop.runFor(delayMicros);
      isAnswered = pending.isDone();
      failOver(keepsTail);
      client.awaitLastReply(pending);
      String reply = client.query("TABLE staging");
      assertThat(reply).matches("D\\((1|a1|b)\\) C\\(SELECT 1\\)|E\\(57P01\\)");
      replies.add(reply);
    }
    assertThat(replies).contains("E(57P01)", "D(a1) C(SELECT 1)");
  }

  @Test
  void cancelAtAnIntermediateReplyKeepsOnlyTheCommittedState() {
    session.query("CREATE TEMP TABLE batch AS SELECT 0 AS id; SET job.batch = 0");
    String state =
        "SELECT current_setting('job.batch')::int = id AND id = (%s) FROM batch"
            .formatted(COUNT_ROWS);
    for (long delayMicros = 0; delayMicros < 10_000; delayMicros += 250) {
      var pending =
          session.sendQuery(
              """
              DO $$ BEGIN LOOP
                INSERT INTO step VALUES (1);
                PERFORM set_config('job.batch', count(*)::text, false) FROM step;
                TRUNCATE batch;
                INSERT INTO batch SELECT count(*) FROM step;
                RAISE NOTICE 'each commit sends an intermediate reply';
                COMMIT;
              END LOOP; END $$
              """);
      cluster.loop.runFor(1_000 + delayMicros);
      session.cancel();
      assertThat(session.awaitLastReply(pending)).isEqualTo("E(57014)");
      assertThat(session.query(state)).as("after %d us", delayMicros).startsWith("D(t)");
    }
  }

  /** The server acts on each of these codes when the error is its own. */
  @ParameterizedTest
  @ValueSource(strings = {"40001", "08007", "57P01", "57014", "25006", "LG001"})
  void raisedCodeOnlyReachesTheClient(String code) {
    session.query("CREATE SEQUENCE attempts");

    assertThat(
            session.query(
                "DO $$ BEGIN PERFORM nextval('attempts'); RAISE SQLSTATE '" + code + "'; END $$"))
        .isEqualTo("E(" + code + ")");
    assertThat(session.query("SELECT nextval('attempts')")).startsWith("D(2)");
  }

  @Test
  void handlerDoesNotHideACursorOfTheCoordinator() {
    session.query(
        """
        CREATE FUNCTION open_numbers() RETURNS refcursor LANGUAGE plpgsql AS $$
        DECLARE numbers refcursor := 'numbers';
        BEGIN OPEN numbers FOR SELECT generate_series(1, 2); RETURN numbers; END $$;
        CREATE FUNCTION fetch_number(numbers refcursor) RETURNS int LANGUAGE plpgsql AS $$
        DECLARE number int;
        BEGIN FETCH numbers INTO number; RETURN number;
        EXCEPTION WHEN invalid_cursor_name THEN RETURN 0; END $$
        """);
    for (String isolation : new String[] {"SERIALIZABLE", "READ COMMITTED", "READ COMMITTED"}) {
      session.query("BEGIN ISOLATION LEVEL " + isolation);
      session.query("SELECT open_numbers()");
      assertThat(session.query("SELECT fetch_number('numbers')")).startsWith("D(1)");
      assertThat(session.query("SELECT fetch_number('numbers')")).startsWith("D(2)");
      session.query("COMMIT");
    }
  }

  @Test
  void cursorThatReadsThroughAFunctionTakesNoLaterSnapshotInAFailover() {
    session.query(
        "CREATE FUNCTION get_passes(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN passes * $1 FROM gate; END'");
    session.query(
        """
        BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO step VALUES (1);
        DECLARE c CURSOR FOR SELECT get_passes(n) FROM generate_series(0, 2) n; FETCH c
        """);
    queryInOtherSession("UPDATE gate SET passes = 1");
    failOver(true);
    assertThat(session.query("FETCH c")).isEqualTo("E(40001)");
  }

  @Test
  void volatileFunctionInACorrelatedSubqueryRunsOnce() {
    session.query(
        "CREATE FUNCTION take_steps() RETURNS SETOF int LANGUAGE sql AS 'DELETE FROM step RETURNING number'");
    session.query("INSERT INTO step VALUES (1), (2), (2)");
    assertThat(
            session.query(
                "SELECT (SELECT count(*) FROM take_steps() s WHERE s = n) FROM generate_series(1, 2) n"))
        .isEqualTo("D(1) D(2) C(SELECT 2)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEGIN", "BEGIN READ ONLY"})
  void clientFetchesFromTheCursorOfAFunction(String begin) {
    session.query(
        """
        CREATE FUNCTION open_numbers() RETURNS refcursor STABLE LANGUAGE plpgsql AS $$
        DECLARE numbers refcursor := 'numbers';
        BEGIN OPEN numbers FOR SELECT generate_series(1, 4); MOVE numbers; RETURN numbers; END $$
        """);
    session.query(begin);

    assertThat(session.query("SELECT open_numbers()")).startsWith("D(numbers)");
    assertThat(session.query("FETCH 2 FROM numbers")).isEqualTo("D(2) D(3) C(FETCH 2)");
    assertThat(session.query("CLOSE numbers")).isEqualTo("C(CLOSE CURSOR)");
    assertThat(session.query("FETCH numbers")).isEqualTo("E(34000)");
  }
}
