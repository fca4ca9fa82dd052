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

/** A replay fails if a lock that its transaction had been granted has had a conflicting holder. */
class ReplayExclusionTest extends ScriptedClusterTest {
  private ClientConnection holder;

  @BeforeEach
  void createTables() {
    holder = connect(FOLLOWER);
    holder.query("CREATE TABLE item (id int PRIMARY KEY, total int); CREATE TABLE event (id int)");
    holder.query("INSERT INTO item VALUES (1, 0), (2, 0)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT FROM item WHERE id = 1 FOR UPDATE | SELECT FROM item FOR KEY SHARE | E(40001)
          SELECT FROM item WHERE id = 1 FOR UPDATE | SELECT FROM item WHERE id = 2 FOR UPDATE | C(COMMIT)
          SELECT FROM item FOR SHARE | BEGIN; SAVEPOINT s; DELETE FROM item; ROLLBACK TO s; END | E(40001)
          SELECT FROM item FOR SHARE | SELECT FROM item FOR SHARE | C(COMMIT)
          SELECT FROM item FOR KEY SHARE | UPDATE item SET total = total + 1 | C(COMMIT)
          UPDATE item SET total = 1 WHERE id = 1 RETURNING id | UPDATE item SET total = 2 | E(40001)
          UPDATE item SET total = 1 WHERE id = 1 RETURNING id | BEGIN; LOCK item IN SHARE MODE; END | E(40001)
          LOCK item IN SHARE MODE | UPDATE item SET total = 2 | E(40001)
          LOCK item IN SHARE MODE | BEGIN; LOCK item IN SHARE MODE; END | C(COMMIT)
          """)
  void replayFailsOnlyAfterAConflictingHolder(
      String lockSql, String otherSql, String expectedReply) {
    for (String mode : List.of("off", "always")) {
      holder.query("SET quorate.local_execution = " + mode);
      for (Runnable fault : List.<Runnable>of(() -> failOver(true), this::closeChannels)) {
        assertThat(holder.query("BEGIN; " + lockSql)).doesNotContain("E(");
        fault.run();
        assertThat(queryInOtherSession(otherSql)).doesNotContain("E(");
        assertThat(holder.query("INSERT INTO event VALUES (1); COMMIT"))
            .as(mode)
            .isEqualTo(expectedReply);
        holder.query("ROLLBACK");
      }
    }
    cluster.assertIdle();
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, always, (SELECT min(id) FROM item WHERE total = 0)",
    "READ COMMITTED, always, (SELECT total + 1 FROM item WHERE id = 1)",
    "SERIALIZABLE, off, (SELECT min(id) FROM item WHERE total = 0)"
  })
  void replayThatLocksOtherRowsFails(String isolation, String mode, String id) {
    holder.query("SET quorate.local_execution = " + mode);
    for (int otherId : new int[] {2, 1}) {
      holder.query(
          "BEGIN ISOLATION LEVEL %s; UPDATE item SET total = 7 WHERE id = %s"
              .formatted(isolation, id));
      failOver(true);
      queryInOtherSession("UPDATE item SET total = 2 - id WHERE id = " + otherId);
      assertThat(holder.query("COMMIT")).isEqualTo(otherId == 1 ? "E(40001)" : "C(COMMIT)");
      holder.query("UPDATE item SET total = 0");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE item SET total = 1 WHERE id = 1 | SELECT id FROM item WHERE total = 0 ORDER BY id LIMIT 1 FOR UPDATE
          UPDATE item SET total = 1 WHERE id = 1 | UPDATE item SET total = 2 WHERE id = 1 AND total = 0
          INSERT INTO item VALUES (70, 0)        | INSERT INTO item VALUES (70, 0) ON CONFLICT (id) DO UPDATE SET total = 2
          INSERT INTO item VALUES (70, 0)        | INSERT INTO item VALUES (70, 0) ON CONFLICT DO NOTHING
          """)
  void statementThatWaitedForARowIsReplayed(String otherSql, String sql) {
    runAfterLockWait(otherSql, sql);
    failOver(true);
    assertThat(holder.query("COMMIT")).isEqualTo("C(COMMIT)");
  }

  @Test
  void replayThatLocksOtherRowsFailsAfterALockWait() {
    holder.query("INSERT INTO item VALUES (70, 0), (71, 0)");
    runAfterLockWait(
        "UPDATE item SET total = 0 WHERE id = 70",
        "UPDATE item SET total = 7 WHERE id = (SELECT min(id) FROM item WHERE id >= 70 AND total = 0)");
    failOver(true);
    queryInOtherSession("UPDATE item SET total = 1 WHERE id = 70");
    assertThat(holder.query("COMMIT")).isEqualTo("E(40001)");
  }

  /** Without a rival, the same statement must be replayed. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | SELECT 1 FROM item WHERE id = %s FOR UPDATE        | DELETE FROM item WHERE id = 1
          true  | SELECT 1 FROM item WHERE id = %s FOR KEY SHARE     | DELETE FROM item WHERE id = 1
          true  | UPDATE item SET total = 7 WHERE id = %s RETURNING 1 | DELETE FROM item WHERE id = 1
          true  | DELETE FROM item WHERE id = %s RETURNING 1         | DELETE FROM item WHERE id = 1
          true  | INSERT INTO item VALUES (%s, 0) ON CONFLICT (id) DO UPDATE SET total = 7 RETURNING 1 | DELETE FROM item WHERE id = 1
          false | INSERT INTO ticket VALUES (%s)                     | DELETE FROM item WHERE id = 1
          false | INSERT INTO item SELECT max(id) + 1, 0 FROM item   | INSERT INTO item VALUES (3, 0)
          """)
  void replayMustTakeEveryKindOfLockOnTheSameKey(boolean locksAtOnce, String sql, String rivalSql) {
    holder.query("CREATE TABLE ticket (item_id int REFERENCES item)");
    for (String mode : List.of("READ COMMITTED,auto", "SERIALIZABLE,off", "SERIALIZABLE,always")) {
      if (!locksAtOnce && mode.endsWith("always")) {
        continue;
      }
      for (boolean hasRival : new boolean[] {false, true}) {
        holder.query(
            "DELETE FROM ticket; DELETE FROM item; INSERT INTO item VALUES (1, 0), (2, 0)");
        holder.query("SET quorate.local_execution = " + mode.split(",", 2)[1]);
        holder.query("BEGIN ISOLATION LEVEL " + mode.split(",", 2)[0]);
        holder.query(sql.replace("%s", "(SELECT min(id) FROM item)"));
        failOver(true);
        queryInOtherSession(hasRival ? rivalSql : "SELECT 1");

        assertThat(holder.query("INSERT INTO event VALUES (1); COMMIT"))
            .as("%s, hasRival = %s", mode, hasRival)
            .isEqualTo(hasRival ? "E(40001)" : "C(COMMIT)");
        holder.query("ROLLBACK");
      }
    }
  }

  private void runAfterLockWait(String otherSql, String sql) {
    ClientConnection other = connect(2);
    other.query("SET quorate.local_execution = off");
    other.query("BEGIN; " + otherSql);
    holder.query("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO event VALUES (1)");
    var waiting = holder.sendQuery(sql);
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(waiting).isNotDone();
    other.query("COMMIT");
    assertThat(holder.awaitLastReply(waiting)).doesNotContain("E(");
  }

  @Test
  void deferredWriteIsReplayedAfterAnotherHolder() {
    holder.query("SET quorate.local_execution = always");
    holder.query("BEGIN; SELECT FROM item WHERE id = 2 FOR UPDATE");
    holder.query("UPDATE item SET total = total + 1 WHERE id = 1");
    failOver(true);
    queryInOtherSession("UPDATE item SET total = total + 1 WHERE id = 1");
    assertThat(holder.query("COMMIT; SELECT total FROM item WHERE id = 1")).startsWith("D(2)");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replayFailsIfAnEarlierCoordinatorKnewTheOtherHolder(boolean losesOnlyChannel) {
    holder.query("BEGIN; SELECT FROM item FOR UPDATE; INSERT INTO event VALUES (1)");
    if (losesOnlyChannel) {
      closeChannels();
    } else {
      failOver(true);
    }
    queryInOtherSession("UPDATE item SET total = 1");
    failOver(true);
    assertThat(holder.query("COMMIT")).isEqualTo("E(40001)");
  }

  @Test
  void transactionIsReplayedAfterEachOfSeveralLosses() {
    holder.query("SET quorate.local_execution = off; BEGIN; SELECT FROM item FOR UPDATE");
    for (Runnable fault :
        List.<Runnable>of(
            () -> failOver(true), () -> failOver(true), this::closeChannels, this::closeChannels)) {
      fault.run();
      assertThat(holder.query("SELECT FROM item")).isEqualTo("D() D() C(SELECT 2)");
    }
  }

  @Test
  void failedCommitIsNotReplayedAfterItsReplyIsLostInAFailover() {
    holder.query("CREATE TABLE part (item_id int REFERENCES item INITIALLY DEFERRED)");
    holder.query("BEGIN; SELECT FROM item WHERE id = 1 FOR UPDATE; INSERT INTO part VALUES (3)");
    cluster.connections.forEach(connection -> connection.replies.cut());
    var commit = holder.sendQuery("COMMIT");
    assertThat(connect(1).query("UPDATE item SET total = 1; INSERT INTO item VALUES (3, 0)"))
        .isEqualTo("C(INSERT 0 1)");
    failOver(true);
    assertThat(holder.awaitLastReply(commit)).isEqualTo("E(40001)");
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT FROM item FOR UPDATE, SELECT FROM item WHERE id = 1 FOR SHARE",
    "SELECT FROM item FOR SHARE, UPDATE item SET total = 1 WHERE id = 1 RETURNING id",
    "LOCK item IN SHARE MODE, UPDATE item SET total = 1 WHERE id = 1 RETURNING id",
    "SELECT FROM item FOR UPDATE, LOCK item IN EXCLUSIVE MODE"
  })
  void laterHolderGetsNoReplyUntilTheRevocationIsDurable(String lockSql, String otherSql) {
    ClientConnection other = connect(1);
    other.query("SET quorate.local_execution = off");
    holder.query("BEGIN; " + lockSql + "; INSERT INTO event VALUES (1)");
    cluster.getTermLog().stall(10 * REQUEST_MICROS);
    closeChannels();
    var lock = other.sendQuery("BEGIN; " + otherSql);
    cluster.loop.runFor(REQUEST_MICROS);

    // A crash would now lose the revocation, and the holder's replay would succeed.
    assertThat(lock).isNotDone();
    assertThat(other.awaitLastReply(lock)).doesNotContain("E(");
    other.query("ROLLBACK");
    failOver(true);
    assertThat(holder.query("COMMIT")).isEqualTo("E(40001)");
  }

  @Test
  void unrelatedLockDoesNotWaitForARevocation() {
    ClientConnection other = connect(1);
    holder.query("BEGIN; SELECT FROM item WHERE id = 1 FOR UPDATE");
    cluster.getTermLog().stall(10 * REQUEST_MICROS);
    closeChannels();
    var lock = other.sendQuery("BEGIN; SELECT FROM item WHERE id = 2 FOR UPDATE");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(lock).isDone();
  }

  /** Process IDs that are equal modulo 256 share a key of the logged revocations. */
  @Test
  void failedCommitsOfOtherSessionsRefuseNoReplay() {
    holder.query("CREATE TABLE part (item_id int REFERENCES item INITIALLY DEFERRED)");
    holder.query("BEGIN; SELECT FROM item WHERE id = 1 FOR UPDATE; INSERT INTO event VALUES (1)");
    for (int count = 0; count < 256; count++) {
      ClientConnection other = connect(FOLLOWER);
      other.query("SET quorate.local_execution = off");
      assertThat(other.query("BEGIN; INSERT INTO part VALUES (3); COMMIT")).isEqualTo("E(23503)");
      other.close();
    }
    failOver(true);
    assertThat(holder.query("COMMIT")).isEqualTo("C(COMMIT)");
  }

  @Test
  void replayThatOmitsARowWrittenAfterALockWaitFails() {
    runAfterLockWait(
        "UPDATE item SET total = 0 WHERE id = 1",
        "WITH reserved AS (UPDATE item SET total = 7 WHERE id + 0 = 1 AND total = 0) SELECT 1");
    failOver(true);
    queryInOtherSession("UPDATE item SET total = 1 WHERE id = 1");
    assertThat(holder.query("COMMIT")).isEqualTo("E(40001)");
  }

  private void closeChannels() {
    List.copyOf(cluster.connections).forEach(connection -> connection.serverEnd.closeNow());
  }
}
