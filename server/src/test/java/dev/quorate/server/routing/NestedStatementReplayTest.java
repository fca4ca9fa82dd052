package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement of a routine prevents a replay only if it would as the client's own. */
class NestedStatementReplayTest extends ScriptedClusterTest {
  private static final String DEPOSIT = "UPDATE account SET balance = balance + 1 WHERE id = 1";

  private ClientConnection session;

  @BeforeEach
  void createTables() {
    session = connect(FOLLOWER);
    runInSession(
        """
        CREATE TABLE account (id int PRIMARY KEY, balance int, parent_id int REFERENCES account DEFERRABLE);
        INSERT INTO account VALUES (1, 0), (2, 0);
        CREATE TABLE audit (id int, balance int)
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SET LOCAL lock_timeout = '20s'    | SHOW lock_timeout | D(20s) | C(COMMIT)
          SET lock_timeout = '20s'          | SHOW lock_timeout | D(20s) | C(COMMIT)
          RESET lock_timeout                | SHOW lock_timeout | D(0)   | C(COMMIT)
          LOCK audit IN SHARE MODE          | SELECT 1          | D(1)   | C(COMMIT)
          NOTIFY deposits                   | SELECT 1          | D(1)   | C(COMMIT)
          SET CONSTRAINTS ALL DEFERRED      | INSERT INTO account VALUES (3, 0, 9) | C(INSERT | E(23503)
          CREATE TEMPORARY TABLE scratch () | SELECT 1          | E(40001) | E(40001)
          TRUNCATE audit                    | SELECT 1          | E(40001) | E(40001)
          """)
  void utilityStatementKeepsItsEffect(
      String sql, String probe, String expectedReply, String expectedCommitReply) {
    createFunction(sql + "; " + DEPOSIT);
    for (String mode : new String[] {"always", "off"}) {
      runInSession("SET lock_timeout = '5s'; SET quorate.local_execution = " + mode);
      runInSession("BEGIN; SELECT deposit()");
      failOver(true);

      assertThat(session.query(probe)).as(mode).startsWith(expectedReply);
      assertThat(session.query("COMMIT")).as(mode).isEqualTo(expectedCommitReply);
    }
    assertThat(session.query("SELECT balance FROM account WHERE id = 1"))
        .startsWith(expectedCommitReply.equals("C(COMMIT)") ? "D(2)" : "D(0)");
  }

  /** The session keeps the settings of the first execution. */
  @ParameterizedTest
  @CsvSource({"0, always", "0, off", "1, always", "1, off"})
  void replayThatRunsAnotherSettingFails(int settingBalance, String mode) {
    createFunction(
        """
        IF (SELECT balance FROM account WHERE id = 2) = %d THEN SET LOCAL lock_timeout = '20s'; END IF;
        %s\
        """
            .formatted(settingBalance, DEPOSIT));
    runInSession("SET quorate.local_execution = " + mode);
    runInSession("BEGIN; SELECT deposit()");
    failOver(true);
    queryInOtherSession("UPDATE account SET balance = 1 WHERE id = 2");

    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
  }

  @Test
  void settingOfTheCoordinatorsExecutionReachesTheSession() {
    createFunction(
        DEPOSIT
            + "; IF (SELECT balance FROM account WHERE id = 1) > 1 THEN SET app.owner = x; END IF");
    runInSession("SET quorate.local_execution = always; SET app.owner = y");
    runInSession("BEGIN; TABLE audit");
    queryInOtherSession(DEPOSIT);
    runInSession("SELECT deposit()");
    runInSession("COMMIT");

    assertThat(session.query("SHOW app.owner")).startsWith("D(x)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"always", "off"})
  void transitionTableIsReplayed(String mode) {
    createAuditTrigger();
    runInSession("SET quorate.local_execution = " + mode);
    runInSession("BEGIN; " + DEPOSIT);
    failOver(true);

    assertThat(session.query("COMMIT; TABLE audit")).isEqualTo("D(1,1) C(SELECT 1)");
  }

  @Test
  void concurrentWritesGiveTheirTransitionTablesTheCommittedRows() {
    createAuditTrigger();
    runInSession("SET quorate.local_execution = always");
    runInSession("BEGIN; " + DEPOSIT);
    ClientConnection other = connect(2);
    var deposit = other.sendQuery(DEPOSIT);
    cluster.loop.runFor(REQUEST_MICROS);
    runInSession("COMMIT");

    assertThat(other.awaitLastReply(deposit)).isEqualTo("C(UPDATE 1)");
    assertThat(session.query("TABLE audit ORDER BY 2")).isEqualTo("D(1,1) D(1,2) C(SELECT 2)");
  }

  private void createAuditTrigger() {
    runInSession(
        """
        CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO audit SELECT id, balance FROM new_rows; RETURN NULL; END $$;
        CREATE TRIGGER write_audit AFTER UPDATE ON account REFERENCING NEW TABLE AS new_rows
        EXECUTE FUNCTION write_audit()
        """);
  }

  private void createFunction(String body) {
    runInSession(
        "CREATE FUNCTION deposit() RETURNS void LANGUAGE plpgsql AS $$ BEGIN %s; END $$"
            .formatted(body));
  }

  private void runInSession(String sql) {
    assertThat(session.query(sql)).as(sql).doesNotContain("E(");
  }
}
