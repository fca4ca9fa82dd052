package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A prepared statement's literals on a node that has not yet applied an acknowledged migration. */
class PreparedLiteralLagTest extends ScriptedClusterTest {
  @Test
  void enumLiteralIsReadAgainAfterItsTableChanged() {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TYPE state AS ENUM ('a', 'b'); CREATE TABLE item (id int, state state)");
    session.query("INSERT INTO item VALUES (1, 'a'), (2, 'b')");
    session.query("PREPARE s AS SELECT id FROM item WHERE state = 'a'");
    assertThat(session.query("EXECUTE s")).isEqualTo("D(1) C(SELECT 1)");

    alterItemWhileFollowerLags(
        "ALTER TYPE state RENAME VALUE 'a' TO 'x'; ALTER TYPE state RENAME VALUE 'b' TO 'a';");
    assertThat(session.query("EXECUTE s")).isEqualTo("D(2) C(SELECT 1)");
  }

  @Test
  void timeLiteralIsReadAgainAfterItsTableChanged() {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TABLE item AS SELECT 1 AS id; SET TIME ZONE 'UTC'");
    session.query("PREPARE s AS SELECT '2026-06-01'::timestamptz FROM item");
    session.query("SET TIME ZONE 'Asia/Tokyo'");
    assertThat(session.query("EXECUTE s")).startsWith("D(2026-06-01 09:00:00+09)");

    alterItemWhileFollowerLags("");
    assertThat(session.query("EXECUTE s")).startsWith("D(2026-06-01 00:00:00+09)");
  }

  @Test
  void parseKeepsItsTimeZoneBesideAnUnrelatedChange() {
    ClientConnection session = connect(FOLLOWER);
    queryInOtherSession("CREATE TABLE item (id int)");
    session.query("SET TIME ZONE 'UTC'");
    session.query("TABLE item");
    alterItemWhileFollowerLags("");
    session.addMessage('P', "s", "SELECT '2026-06-01'::timestamptz", (short) 0);
    cluster.loop.runUntil("the statement is prepared", session.sendSync()::isDone);
    session.query("SET TIME ZONE 'Asia/Tokyo'");
    assertThat(executeWithBind(session)).startsWith("D(2026-06-01 09:00:00+09)");
  }

  @Test
  void clockLiteralIsReadAgainAfterItsTableChanged() {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TABLE item AS SELECT 1 AS id");
    session.query("PREPARE s AS SELECT 'Now'::timestamptz = now() FROM item");
    assertThat(session.query("EXECUTE s")).startsWith("D(f)");

    alterItemWhileFollowerLags("");
    assertThat(session.query("EXECUTE s")).startsWith("D(t)");
    assertThat(session.query("EXECUTE s")).startsWith("D(f)");
  }

  @Test
  void timeLiteralIsReadAgainInAForwardedPipeline() {
    ClientConnection session = prepareInEarlierTimeZone();
    alterItemWhileFollowerLags("");
    session.query("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE item SET id = 2");
    session.addExecution("UPDATE item SET id = 3", List.of(), false);
    assertThat(executeWithBind(session)).startsWith("D(2026-06-01 00:00:00+09)");
  }

  @Test
  void olderSnapshotDoesNotHideTheChangeFromLaterTransactions() {
    ClientConnection session = prepareInEarlierTimeZone();
    session.query("BEGIN READ ONLY; SELECT count(*) FROM pg_class");
    queryInOtherSession("ALTER TABLE item ADD note text");
    cluster.loop.runFor(REQUEST_MICROS);
    session.query("EXECUTE s; COMMIT");
    assertThat(session.query("EXECUTE s")).startsWith("D(2026-06-01 00:00:00+09)");
  }

  @Test
  void checkOfLiteralsDoesNotRunTheReplacedPortal() {
    ClientConnection session = prepareInEarlierTimeZone();
    session.query("CREATE SEQUENCE ids");
    session.query("BEGIN");
    session.addExecution("SELECT nextval('ids') FROM generate_series(1, 9)", List.of(), false, 1);
    assertThat(executeWithBind(session)).startsWith("D(2026-06-01 09:00:00+09)");
    assertThat(session.query("SELECT currval('ids')")).startsWith("D(1)");
  }

  @Test
  void changeAfterTheSnapshotCountsAtTheNextExecution() {
    ClientConnection session = prepareInEarlierTimeZone();
    session.query("BEGIN READ ONLY; SELECT count(*) FROM pg_class");
    queryInOtherSession("ALTER TABLE item ADD note text");
    cluster.loop.runFor(REQUEST_MICROS);

    assertThat(session.query("EXECUTE s")).startsWith("D(2026-06-01 00:00:00+09)");
  }

  @Test
  void unappliedChangeCountsBeforeTheTimeZoneChanges() {
    ClientConnection session = prepareInEarlierTimeZone();
    session.query("SET TIME ZONE 'UTC'");
    session.query("EXECUTE s");
    alterItemWhileFollowerLags("");
    session.query("EXECUTE s");
    session.query("SET TIME ZONE 'Asia/Tokyo'");

    assertThat(session.query("EXECUTE s")).startsWith("D(2026-06-01 09:00:00+09)");
  }

  @Test
  void parseKeepsItsTimeZoneAfterAnUnappliedTypeChange() {
    ClientConnection session = connect(FOLLOWER);
    queryInOtherSession("CREATE TABLE item (created text)");
    session.query("SET TIME ZONE 'UTC'");
    session.query("TABLE item");
    alterItemWhileFollowerLags(
        "ALTER TABLE item ALTER created TYPE timestamptz USING created::timestamptz;");
    session.addMessage('P', "s", "INSERT INTO item VALUES ('2026-06-01')", (short) 0);
    cluster.loop.runUntil("the statement is prepared", session.sendSync()::isDone);
    session.query("SET TIME ZONE 'Asia/Tokyo'");
    executeWithBind(session);

    assertThat(session.query("SELECT created FROM item")).startsWith("D(2026-06-01 09:00:00+09)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"GRANT SELECT ON item TO PUBLIC", "ANALYZE item"})
  void enumLiteralIsReadAgainAfterAnUnappliedCommand(String sql) {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TYPE state AS ENUM ('a', 'b'); CREATE TABLE item (id int, state state)");
    session.query("INSERT INTO item VALUES (1, 'a'), (2, 'b')");
    session.query("PREPARE s AS UPDATE item SET id = id WHERE state = 'a' RETURNING id");
    queryInOtherSession(
        "ALTER TYPE state RENAME VALUE 'a' TO 'x'; ALTER TYPE state RENAME VALUE 'b' TO 'a'");
    assertThat(session.query("EXECUTE s")).startsWith("D(1)");

    cluster.getNode(FOLLOWER).applyQueue.stall(5 * REQUEST_MICROS);
    queryInOtherSession(sql);
    assertThat(session.query("EXECUTE s")).startsWith("D(2)");
  }

  private ClientConnection prepareInEarlierTimeZone() {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TABLE item AS SELECT 1 AS id; SET TIME ZONE 'UTC'");
    session.query("PREPARE s AS SELECT '2026-06-01'::timestamptz FROM item");
    session.query("SET TIME ZONE 'Asia/Tokyo'");
    return session;
  }

  private static String executeWithBind(ClientConnection session) {
    session.addMessage('B', "", "s", (short) 0, (short) 0, (short) 0);
    session.addMessage('E', "", 0);
    return session.awaitLastReply(session.sendSync());
  }

  private void alterItemWhileFollowerLags(String precedingSql) {
    cluster.getNode(FOLLOWER).applyQueue.stall(5 * REQUEST_MICROS);
    assertThat(queryInOtherSession(precedingSql + "ALTER TABLE item ADD note text"))
        .isEqualTo("C(ALTER TABLE)");
  }
}
