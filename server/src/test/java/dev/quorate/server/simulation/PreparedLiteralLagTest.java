package dev.quorate.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail("The session detects a schema change by the version that its node has applied")
  void timeLiteralIsReadAgainAfterItsTableChanged() {
    ClientConnection session = connect(FOLLOWER);
    session.query("CREATE TABLE item AS SELECT 1 AS id; SET TIME ZONE 'UTC'");
    session.query("PREPARE s AS SELECT '2026-06-01'::timestamptz FROM item");
    session.query("SET TIME ZONE 'Asia/Tokyo'");
    assertThat(session.query("EXECUTE s")).startsWith("D(2026-06-01 09:00:00+09)");

    alterItemWhileFollowerLags("");
    assertThat(session.query("EXECUTE s")).startsWith("D(2026-06-01 00:00:00+09)");
  }

  private void alterItemWhileFollowerLags(String precedingSql) {
    cluster.getNode(FOLLOWER).applyQueue.stall(5 * REQUEST_MICROS);
    assertThat(queryInOtherSession(precedingSql + "ALTER TABLE item ADD note text"))
        .isEqualTo("C(ALTER TABLE)");
  }
}
