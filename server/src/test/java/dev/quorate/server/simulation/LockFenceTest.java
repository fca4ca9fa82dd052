package dev.quorate.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A session that has had a lock sees the commit of its previous holder, on any replica. */
class LockFenceTest extends ScriptedClusterTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; LOCK event IN SHARE MODE",
        "BEGIN; LOCK event IN ROW SHARE MODE",
        "BEGIN; SELECT pg_advisory_xact_lock(1)",
        "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT pg_try_advisory_xact_lock(1)",
        "SELECT pg_advisory_lock(1)",
        "SELECT FROM parent FOR SHARE",
        "BEGIN; SELECT FROM parent FOR SHARE; COMMIT",
        "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM parent FOR SHARE; COMMIT",
        "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM parent FOR SHARE; ROLLBACK"
      })
  void laterReadSeesTheCommitOfThePreviousHolder(String lockSql) {
    assertCommitIsVisibleAfter(lockSql);
  }

  @Test
  @ExpectedToFail(
      value = "The grant of a row lock waits only for the commits whose values it returns",
      withExceptions = AssertionError.class)
  void otherSessionSeesTheCommitWhileARowLockIsHeld() {
    assertCommitIsVisibleAfter(
        "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM parent FOR SHARE");
  }

  private void assertCommitIsVisibleAfter(String lockSql) {
    ClientConnection holder = connect(1);
    ClientConnection session = connect(FOLLOWER);
    ClientConnection reader = connect(FOLLOWER);
    holder.query("CREATE TABLE parent AS SELECT 1 AS id; CREATE TABLE event (id int PRIMARY KEY)");
    holder.query("BEGIN; LOCK event; SELECT pg_advisory_xact_lock(1); TABLE parent FOR UPDATE");
    holder.query("INSERT INTO event VALUES (1)");
    cluster.getTermLog().stall(10 * REQUEST_MICROS);
    var commit = holder.sendQuery("COMMIT");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(commit).isNotDone();

    assertThat(session.query(lockSql)).contains("C(");
    assertThat(reader.query("TABLE event")).isEqualTo("D(1) C(SELECT 1)");
  }
}
