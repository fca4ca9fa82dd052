package dev.quorate.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.simulation.ClientConnection;
import dev.quorate.server.simulation.ScriptedClusterTest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT FROM parent FOR SHARE",
        "SELECT FROM parent FOR UPDATE SKIP LOCKED",
        "SELECT FROM parent WHERE id = 1 FOR UPDATE",
        "SELECT FROM parent WHERE id = 1 FOR KEY SHARE NOWAIT",
        "TABLE locked_parent",
        "UPDATE parent SET total = 1 WHERE id = 1; SELECT FROM parent WHERE id = 1 FOR UPDATE",
        "INSERT INTO event SELECT 2 FROM parent WHERE id = 1 FOR SHARE"
      })
  void otherSessionSeesTheCommitWhileARowLockIsHeld(String lockSql) {
    assertCommitIsVisibleDuring("TABLE parent FOR UPDATE", lockSql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT FROM parent FOR SHARE",
        "SELECT FROM parent WHERE id = 1 FOR UPDATE",
        "SELECT FROM parent WHERE id = 3 FOR UPDATE"
      })
  void lockingReadWaitsForTheCommitOfATableLockHolder(String lockSql) {
    assertCommitIsVisibleDuring("LOCK parent IN EXCLUSIVE MODE", lockSql);
  }

  @ParameterizedTest
  @CsvSource({
    "TABLE parent FOR UPDATE, ROLLBACK",
    "UPDATE parent SET total = 2, ROLLBACK",
    "LOCK parent IN SHARE MODE, ROLLBACK",
    "TABLE parent FOR UPDATE, ROLLBACK TO before_write; ROLLBACK",
    "TABLE parent FOR UPDATE, ROLLBACK TO before_write; COMMIT"
  })
  void readAfterARolledBackWriteSeesTheCommit(String holderSql, String endSql) {
    ClientConnection holder = connect(1);
    ClientConnection session = connect(FOLLOWER);
    createTables(holder);
    session.query("SET quorate.local_execution = off");
    for (String isolation : List.of("READ COMMITTED", "SERIALIZABLE")) {
      holder.query("DELETE FROM event");
      var _ = startStalledCommit(holder, holderSql);

      session.query("BEGIN ISOLATION LEVEL " + isolation + "; SAVEPOINT before_write");
      assertThat(session.query("UPDATE parent SET total = 1 WHERE id = 1"))
          .isEqualTo("C(UPDATE 1)");
      assertThat(session.query(endSql)).doesNotContain("E(");
      assertThat(session.query("TABLE event")).as(isolation).isEqualTo("D(1) C(SELECT 1)");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO child VALUES (1)",
        "TRUNCATE parent CASCADE",
        "ALTER TABLE parent ADD note text"
      })
  void readAfterARolledBackImplicitLockSeesTheCommit(String sql) {
    ClientConnection holder = connect(1);
    ClientConnection session = connect(FOLLOWER);
    createTables(holder);
    var _ = startStalledCommit(holder, "TABLE parent FOR UPDATE");

    session.query("BEGIN ISOLATION LEVEL READ COMMITTED");
    assertThat(session.query(sql + "; ROLLBACK")).endsWith("C(ROLLBACK)");
    assertThat(session.query("TABLE event")).isEqualTo("D(1) C(SELECT 1)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "SERIALIZABLE"})
  void readAfterARollbackSeesTheCommitDespiteASchemaChange(String isolation) {
    ClientConnection holder = connect(1);
    ClientConnection session = connect(FOLLOWER);
    createTables(holder);
    session.query("SET quorate.local_execution = off");
    holder.query("BEGIN ISOLATION LEVEL READ COMMITTED; LOCK parent; INSERT INTO event VALUES (1)");
    session.query("BEGIN ISOLATION LEVEL " + isolation);
    var insert = session.sendQuery("INSERT INTO parent VALUES (2, 0)");
    cluster.loop.runFor(REQUEST_MICROS);
    queryInOtherSession("CREATE TABLE unrelated ()");
    assertThat(insert).isNotDone();
    cluster.getTermLog().stall(10 * REQUEST_MICROS);
    var _ = holder.sendQuery("COMMIT");

    assertThat(session.awaitLastReply(insert)).contains("C(INSERT 0 1)");
    session.query("ROLLBACK");
    assertThat(session.query("TABLE event")).isEqualTo("D(1) C(SELECT 1)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TABLE parent FOR UPDATE | UPDATE parent SET total = 1 WHERE id = 1
          TABLE parent FOR KEY SHARE | DELETE FROM parent WHERE id = 1
          UPDATE parent SET total = 2 | UPDATE parent SET total = total + 1 WHERE id = 1
          UPDATE parent SET total = 2 | INSERT INTO parent VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET total = 1
          TABLE parent FOR UPDATE | INSERT INTO child VALUES (1)
          LOCK parent IN SHARE MODE | INSERT INTO parent VALUES (2, 0)
          TABLE parent FOR UPDATE | TRUNCATE parent CASCADE
          TABLE parent FOR UPDATE | ALTER TABLE parent ADD note text
          """)
  void otherSessionSeesTheCommitWhileAWriteHoldsTheLock(String holderSql, String writeSql) {
    // A deferred write holds no lock.
    assertCommitIsVisibleDuring(holderSql, writeSql, List.of("off"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE parent SET total = 1 WHERE id = 1 RETURNING id",
        "UPDATE parent SET total = 1 WHERE id = 1; SELECT FROM child WHERE id = 1"
      })
  void otherSessionSeesTheCommitOnceALocalWriteHasItsLock(String sql) {
    assertCommitIsVisibleDuring("TABLE parent FOR UPDATE", sql);
  }

  @Test
  void holderDoesNotCommitAfterItsWaiterHasHadTheLockInAFailover() {
    ClientConnection holder = connect(2);
    ClientConnection session = connect(FOLLOWER);
    createTables(holder);
    session.query("SET quorate.local_execution = off");
    var commit = startStalledCommit(holder, "TABLE parent FOR UPDATE");
    var read =
        session.sendQuery("BEGIN; UPDATE parent SET total = 1 WHERE id = 1; ROLLBACK; TABLE event");
    cluster.loop.runFor(REQUEST_MICROS);
    cluster.depose();
    cluster.crashCoordinator();

    cluster.loop.runFor(REQUEST_MICROS);
    electSuccessor(false);

    assertThat(List.of(holder.awaitLastReply(commit), session.awaitLastReply(read)))
        .isIn(List.of("C(COMMIT)", "D(1) C(SELECT 1)"), List.of("E(40001)", "C(SELECT 0)"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"off", "always"})
  void successfulTryLockSeesTheCommitOfThePreviousHolder(String mode) {
    ClientConnection holder = connect(1);
    ClientConnection session = connect(FOLLOWER);
    createTables(holder);
    session.query("SET quorate.local_execution = " + mode);
    holder.query("BEGIN; SELECT pg_advisory_xact_lock(1); INSERT INTO event VALUES (1)");
    assertThat(session.query("BEGIN; SELECT pg_try_advisory_xact_lock(1)")).startsWith("D(f)");
    holder.query("COMMIT");

    assertThat(session.query("SELECT pg_try_advisory_xact_lock(1)")).startsWith("D(t)");
    assertThat(session.query("TABLE event")).isEqualTo("D(1) C(SELECT 1)");
  }

  @Test
  void rollbackOfAnUncontendedWriteDoesNotWaitForTheCommit() {
    ClientConnection holder = connect(1);
    ClientConnection session = connect(FOLLOWER);
    createTables(holder);
    session.query("SET quorate.local_execution = off");
    var commit = startStalledCommit(holder, "SELECT FROM parent WHERE id = 1 FOR UPDATE");

    session.query("BEGIN; INSERT INTO parent VALUES (2, 0)");
    assertThat(session.query("ROLLBACK")).isEqualTo("C(ROLLBACK)");
    assertThat(commit).isNotDone();
  }

  private void assertCommitIsVisibleDuring(String holderSql, String lockSql) {
    assertCommitIsVisibleDuring(holderSql, lockSql, List.of("off", "always"));
  }

  private void assertCommitIsVisibleDuring(String holderSql, String lockSql, List<String> modes) {
    ClientConnection holder = connect(1);
    createTables(holder);
    ClientConnection reader = connect(FOLLOWER);
    for (String mode : modes) {
      for (String isolation : List.of("READ COMMITTED", "SERIALIZABLE")) {
        ClientConnection session = connect(FOLLOWER);
        session.query("SET quorate.local_execution = " + mode);
        holder.query("DELETE FROM event");
        var _ = startStalledCommit(holder, holderSql);

        session.query("BEGIN ISOLATION LEVEL " + isolation);
        assertThat(session.query(lockSql)).contains("C(").doesNotContain("E(");
        assertThat(reader.query("TABLE event"))
            .as("%s, local_execution = %s", isolation, mode)
            .isEqualTo("D(1) C(SELECT 1)");
        session.query("ROLLBACK");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "off, UPDATE parent SET total = 1 WHERE id = 2 RETURNING id",
    "always, UPDATE parent SET total = 1 WHERE id = 2 RETURNING id",
    "always, UPDATE parent SET total = 1 WHERE id = 1",
    "off, SELECT FROM parent WHERE id = 2 FOR UPDATE",
    "always, SELECT FROM parent WHERE id = 2 FOR UPDATE"
  })
  void deferredWriteAndUncontendedLockDoNotWaitForTheCommit(String mode, String sql) {
    ClientConnection holder = connect(1);
    ClientConnection session = connect(FOLLOWER);
    createTables(holder);
    holder.query("INSERT INTO parent VALUES (2, 0)");
    session.query("SET quorate.local_execution = " + mode);
    var commit = startStalledCommit(holder, "SELECT FROM parent WHERE id = 1 FOR UPDATE");

    session.query("BEGIN");
    assertThat(session.query(sql)).contains("C(");
    assertThat(commit).isNotDone();
  }

  @Test
  void parseUnderASessionLockSeesTheSchemaOfThePreviousHolder() {
    ClientConnection holder = connect(1);
    ClientConnection session = connect(FOLLOWER);
    createTables(holder);
    var _ = startStalledCommit(holder, "SELECT pg_advisory_xact_lock(1); CREATE TABLE note ()");

    session.addExecution("SELECT pg_advisory_lock(1)", List.of(), false);
    session.addExecution("TABLE note", List.of(), true);
    assertThat(session.awaitLastReply(session.sendSync())).contains("C(SELECT 0)");
  }

  private void assertCommitIsVisibleAfter(String lockSql) {
    ClientConnection holder = connect(1);
    ClientConnection session = connect(FOLLOWER);
    ClientConnection reader = connect(FOLLOWER);
    createTables(holder);
    var _ =
        startStalledCommit(
            holder, "LOCK event; SELECT pg_advisory_xact_lock(1); TABLE parent FOR UPDATE");

    assertThat(session.query(lockSql)).contains("C(");
    assertThat(reader.query("TABLE event")).isEqualTo("D(1) C(SELECT 1)");
  }

  private static void createTables(ClientConnection session) {
    session.query(
        """
        CREATE TABLE parent (id int PRIMARY KEY, total int);
        INSERT INTO parent VALUES (1, 0);
        CREATE TABLE child (id int PRIMARY KEY REFERENCES parent);
        CREATE VIEW locked_parent AS SELECT id FROM parent FOR SHARE;
        CREATE TABLE event (id int PRIMARY KEY)
        """);
  }

  /** Inserts an event under the locks of {@code lockSql}, and returns the pending commit. */
  private CompletableFuture<ClientConnection.Response> startStalledCommit(
      ClientConnection holder, String lockSql) {
    holder.query("BEGIN; " + lockSql);
    holder.query("INSERT INTO event VALUES (1)");
    cluster.getTermLog().stall(10 * REQUEST_MICROS);
    var commit = holder.sendQuery("COMMIT");
    cluster.loop.runFor(REQUEST_MICROS);
    assertThat(commit).isNotDone();
    return commit;
  }
}
