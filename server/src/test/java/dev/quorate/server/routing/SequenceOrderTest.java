package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With deferred locks, sequence values follow lock order, and currval is that of a stored row. */
class SequenceOrderTest extends ScriptedClusterTest {
  private static final String UPDATE = "UPDATE stream SET version = version + 1 WHERE id = 1";
  private static final String TOUCH = "UPDATE stream SET version = version WHERE id = 1";
  private static final String LOCK = "SELECT FROM stream WHERE id = 1 FOR UPDATE";
  private static final String APPEND_FIRST = "INSERT INTO event (writer) VALUES ('first')";
  private static final String APPEND_SECOND = "INSERT INTO event (writer) VALUES ('second')";
  private static final String INSERT_KEY = "INSERT INTO stream VALUES (2, 0); ";
  private static final String DELETE_KEY = "; DELETE FROM stream WHERE id = 2";
  private static final String LIST_WRITERS = "SELECT writer FROM event ORDER BY id";

  private ClientConnection session;
  private ClientConnection other;

  @BeforeEach
  void createTables() {
    session = connect(FOLLOWER);
    session.query(
        """
        CREATE TABLE stream (id int PRIMARY KEY, version int);
        INSERT INTO stream VALUES (1, 0);
        CREATE TABLE event (id serial PRIMARY KEY, writer text UNIQUE);
        SET quorate.local_execution = always
        """);
    other = connect(2);
    other.query("SET quorate.local_execution = off");
  }

  @ParameterizedTest
  @ValueSource(strings = {TOUCH, LOCK})
  void valueFollowsAnEarlierHolderThatLeftTheRowUnchanged(String lockingSql) {
    session.query("BEGIN; " + TOUCH + "; " + APPEND_SECOND);
    other.query(lockingSql + "; " + APPEND_FIRST);

    assertThat(session.query("COMMIT; " + LIST_WRITERS)).startsWith("D(first) D(second)");
  }

  @Test
  void valueFollowsTheHolderThatItsStatementWaitedFor() {
    other.query("BEGIN; " + LOCK);
    var pending =
        session.sendQuery(
            "BEGIN; INSERT INTO event (writer) SELECT 'second' FROM stream WHERE id = 1 FOR UPDATE");
    cluster.loop.runFor(REQUEST_MICROS);
    other.query(APPEND_FIRST + "; COMMIT");
    session.awaitLastReply(pending);

    assertThat(session.query("COMMIT; " + LIST_WRITERS)).startsWith("D(first) D(second)");
  }

  @Test
  void valueFollowsAnUpsertThatInsertedTheRowFirst() {
    String upsert = "INSERT INTO stream VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET version = 1; ";
    session.query("BEGIN; " + upsert + APPEND_SECOND);
    other.query(upsert + APPEND_FIRST);

    assertThat(session.query("COMMIT; " + LIST_WRITERS)).startsWith("D(first) D(second)");
  }

  @Test
  void insertLosesToATransactionThatInsertedAndDeletedItsKey() {
    String insert = "INSERT INTO stream VALUES (2, 0); ";
    session.query("BEGIN; " + insert + APPEND_SECOND);
    other.query(insert + APPEND_FIRST);
    other.query("DELETE FROM stream WHERE id = 2");

    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"always", "off"})
  void valueFollowsAHolderOfItsInsertedKeyInAFailover(String mode) {
    session.query("SET quorate.local_execution = " + mode);
    session.query("BEGIN; " + INSERT_KEY + APPEND_SECOND);
    failOver(true);
    other.query(INSERT_KEY + APPEND_FIRST + DELETE_KEY);
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
    assertThat(session.query(LIST_WRITERS)).startsWith("D(first)");
  }

  @Test
  void valueFollowsAHolderOfItsInsertedKeyBeforeAFailover() {
    session.query("BEGIN; " + INSERT_KEY + APPEND_SECOND);
    other.query(INSERT_KEY + APPEND_FIRST + DELETE_KEY);
    failOver(true);
    session.query("COMMIT");
    assertThat(session.query(LIST_WRITERS)).startsWith("D(first)");
  }

  @ParameterizedTest
  @CsvSource({"false, C(COMMIT)", "true, E(40001)"})
  void secondFailoverFailsAnInsertOnlyIfItsKeyHadALaterHolder(
      boolean hasLaterHolder, String expectedReply) {
    allowReplayAfterOtherLockHolders();
    other.query(INSERT_KEY + DELETE_KEY);
    session.query("SET quorate.local_execution = off");
    session.query("BEGIN; " + INSERT_KEY + APPEND_SECOND + " RETURNING id");
    electSuccessor(true);
    other.query(hasLaterHolder ? INSERT_KEY + APPEND_FIRST + DELETE_KEY : APPEND_FIRST);
    electSuccessor(true);
    assertThat(session.query("COMMIT")).isEqualTo(expectedReply);
  }

  @Test
  void failoverKeepsAnInsertWhoseKeyHadOnlyAnEarlierHolder() {
    other.query(INSERT_KEY + DELETE_KEY);
    session.query("BEGIN; " + INSERT_KEY + APPEND_SECOND + " RETURNING id");
    other.query("DELETE FROM stream WHERE id = 1");
    failOver(true);
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO stream SELECT max(id), 0 FROM source | SELECT",
        "INSERT INTO stream VALUES (2, 0) | CREATE TABLE unrelated ()"
      })
  void reexecutedInsertFailsOnlyIfItsKeyHadALaterHolder(String insertSql, String otherSql) {
    other.query("CREATE TABLE source AS SELECT 2 AS id");
    other.query(INSERT_KEY + DELETE_KEY);
    session.query("BEGIN; " + insertSql + "; " + APPEND_SECOND);
    other.query(otherSql);
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    other.query("DELETE FROM event" + DELETE_KEY + "; DROP TABLE IF EXISTS unrelated");

    session.query("BEGIN; " + insertSql + "; " + APPEND_SECOND);
    other.query(INSERT_KEY + APPEND_FIRST + DELETE_KEY);
    other.query(otherSql);
    assertThat(session.query("COMMIT")).isEqualTo("E(40001)");
  }

  @ParameterizedTest
  @CsvSource({"false, C(COMMIT)", "true, E(40001)"})
  void lostChannelFailsAnInsertOnlyIfItsKeyHadALaterHolder(
      boolean hasLaterHolder, String expectedReply) {
    other.query(INSERT_KEY + DELETE_KEY);
    session.query("SET quorate.local_execution = off");
    session.query("BEGIN; " + INSERT_KEY + APPEND_SECOND + " RETURNING id");
    List.copyOf(cluster.connections).forEach(connection -> connection.serverEnd.closeNow());
    if (hasLaterHolder) {
      connect(1).query(INSERT_KEY + APPEND_FIRST + DELETE_KEY);
    }
    assertThat(session.query("COMMIT")).isEqualTo(expectedReply);
  }

  @Test
  void valueFollowsTheLockOfAViewInAFailover() {
    allowReplayAfterOtherLockHolders();
    session.query("CREATE VIEW locked_stream AS TABLE stream FOR UPDATE");
    session.query("BEGIN; TABLE locked_stream; " + APPEND_SECOND);
    failOver(true);
    other.query("TABLE locked_stream; " + APPEND_FIRST);
    assertThat(session.query("COMMIT; " + LIST_WRITERS)).startsWith("D(first) D(second)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT", "ALTER SEQUENCE event_id_seq RESTART 50"})
  void lostCommitReplyUndefinesOnlyARedrawnCurrval(String setupSql) {
    session.query("CREATE SEQUENCE tokens; SELECT nextval('tokens'); " + setupSql);
    session.query("BEGIN; " + UPDATE + "; COMMIT");
    session.query("BEGIN; " + UPDATE + "; " + APPEND_SECOND);
    other.query(UPDATE + "; " + APPEND_FIRST);
    cluster.connections.forEach(connection -> connection.replies.cut());
    assertThat(session.query("COMMIT")).isEqualTo("C(COMMIT)");
    assertThat(session.query("SELECT currval('event_id_seq')")).isEqualTo("E(55000)");
    assertThat(session.query("SELECT currval('tokens')")).startsWith("D(1)");
  }

  @Test
  void uncontendedLocksLeaveNoGaps() {
    for (int index = 1; index <= 20; index++) {
      session.query("BEGIN; INSERT INTO stream VALUES (2, 0); " + UPDATE);
      session.query("INSERT INTO event DEFAULT VALUES; DELETE FROM stream WHERE id = 2");
      other.query("INSERT INTO stream VALUES (" + (100 + index) + ", 0)");
      session.query("COMMIT");
    }

    assertThat(session.query("SELECT count(*), max(id) FROM event")).startsWith("D(20,20)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"random()", "nextval('tokens')"})
  void confirmedStatementKeepsTheRedrawnCurrval(String volatileCall) {
    session.query("CREATE SEQUENCE tokens");
    session.query("BEGIN; " + UPDATE + "; " + APPEND_FIRST);
    other.query(UPDATE);
    session.query("INSERT INTO stream VALUES (2, " + volatileCall + ") ON CONFLICT DO NOTHING");

    assertThat(session.query("SELECT id, currval('event_id_seq') FROM event")).startsWith("D(2,2)");
  }

  @Test
  void replayMayDrawOtherRowIds() {
    String upsert =
        "INSERT INTO counter (name, total) VALUES ('a', 1)"
            + " ON CONFLICT (name) DO UPDATE SET total = counter.total + 1";
    session.query("CREATE TABLE counter (id serial, name text UNIQUE, total int)");
    session.query("BEGIN; " + upsert);
    other.query(upsert);

    assertThat(session.query("COMMIT; SELECT total FROM counter")).startsWith("D(2)");
  }

  @Test
  void lastvalFollowsAConfirmedDrawOfTheSameValue() {
    session.query("CREATE SEQUENCE tokens START 500; SELECT nextval('event_id_seq')");
    session.query("SELECT setval('event_id_seq', 1, false), nextval('tokens')");
    session.query("BEGIN; " + UPDATE + "; " + APPEND_FIRST + " RETURNING id");

    assertThat(session.query("SELECT lastval()")).startsWith("D(1)");
  }

  @Test
  void currvalFollowsARedrawFromARestartedSequence() {
    other.query(APPEND_FIRST);
    session.query("BEGIN; " + APPEND_SECOND);
    other.query("TRUNCATE event RESTART IDENTITY");

    assertThat(session.query("SELECT id, currval('event_id_seq') FROM event")).startsWith("D(1,1)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replayThatDrawsOtherValuesThanItsStatementFails(boolean isMatchedLocally) {
    if (isMatchedLocally) {
      session.query(APPEND_FIRST);
    }
    session.query(
        """
        BEGIN;
        MERGE INTO event USING (SELECT 'first' AS name) AS source ON writer = name
        WHEN MATCHED THEN UPDATE SET writer = name
        WHEN NOT MATCHED THEN INSERT (writer) VALUES (name)
        """);
    other.query(isMatchedLocally ? "DELETE FROM event" : APPEND_FIRST);

    assertThat(session.query("SELECT currval('event_id_seq')")).isEqualTo("E(40001)");
  }
}
