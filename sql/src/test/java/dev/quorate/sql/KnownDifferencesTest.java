package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** PostgreSQL's behavior, in cases where docs/compatibility.md lists a difference. */
class KnownDifferencesTest extends DatabaseTest {

  @Test
  @ExpectedToFail("A rename cannot rewrite the expressions of another session")
  void sequenceOfATemporaryDefaultCanBeRenamed() {
    other.execute("CREATE SEQUENCE counter");
    session.execute("CREATE TEMP TABLE scratch (id bigint DEFAULT nextval('counter'))");

    assertThat(other.getSqlState("ALTER SEQUENCE counter RENAME TO renamed")).isEqualTo("00000");
  }

  @Test
  void procedureCannotCommitAnotherDefinitionOfAnExistingTemporaryTable() {
    session.execute("CREATE TEMP TABLE scratch (id int)");
    session.execute("INSERT INTO scratch VALUES (1)");

    String rewrite = "ALTER TABLE scratch ALTER id TYPE text";
    assertThat(session.getSqlState("DO $$BEGIN " + rewrite + "; COMMIT; PERFORM 1 / 0; END$$"))
        .isEqualTo("0A000");
    assertThat(session.query("SELECT id FROM scratch")).containsExactly("1");
    session.execute(
        "DO $$BEGIN TRUNCATE scratch; CREATE TEMP TABLE batch (id int); COMMIT; ALTER TABLE batch ADD PRIMARY KEY (id); COMMIT; "
            + rewrite
            + "; END$$");
  }

  @Test
  @ExpectedToFail("The parent row would depend on the session's time zone")
  void timestamptzCanReferToADate() {
    session.execute("CREATE TABLE parent (id date PRIMARY KEY)");

    assertThat(session.getSqlState("CREATE TABLE child (id timestamptz REFERENCES parent)"))
        .isEqualTo("00000");
  }

  @Test
  void stableFunctionCanNotify() {
    session.execute(
        "CREATE FUNCTION announce() RETURNS void STABLE LANGUAGE sql AS $$SELECT pg_notify('jobs', '')$$");
    assertThat(session.getSqlState("SELECT announce()")).isEqualTo("00000");
  }

  @Test
  @ExpectedToFail("The lock of an earlier arbiter is kept")
  void skippedInsertKeepsNoLock() {
    session.execute(
        "CREATE TABLE stop (id int PRIMARY KEY, code int UNIQUE); INSERT INTO stop VALUES (1, 1)");
    session.execute(
        "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO stop VALUES (8, 1) ON CONFLICT DO NOTHING");
    other.execute("SET lock_timeout = 1");
    assertThat(other.getSqlState("INSERT INTO stop VALUES (8, 8)")).isEqualTo("00000");
  }

  @Test
  @ExpectedToFail("An upsert keeps the lock of the entry while it waits for the row")
  void upsertThatAwaitedAnInsertDoesNotDeadlockWithADelete() {
    session.execute("CREATE TABLE stop (id int PRIMARY KEY, code int UNIQUE, n int)");
    session.execute("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO stop VALUES (1, 1)");
    String upsert =
        "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO stop VALUES (2, 1) ON CONFLICT (code) DO UPDATE SET n = 1";
    CompletableFuture<String> first = runInBackground(() -> rollBackOnError(other, upsert));
    try (TestSession third = database.connect()) {
      CompletableFuture<String> second = runInBackground(() -> rollBackOnError(third, upsert));
      waitUntil(() -> database.countLockWaiters() == 2);
      session.execute("COMMIT");
      waitUntil(() -> (first.isDone() || second.isDone()) && database.countLockWaiters() == 1);
      String deleteState =
          rollBackOnError(first.isDone() ? other : third, "DELETE FROM stop; COMMIT");

      assertThat(List.of(first.join(), second.join(), deleteState)).containsOnly("00000");
    }
  }

  private static String rollBackOnError(TestSession client, String sql) {
    String sqlState = client.getSqlState(sql);
    if (!sqlState.equals("00000")) {
      client.execute("ROLLBACK");
    }
    return sqlState;
  }

  @Test
  @ExpectedToFail("Only a pending write of the index entry is awaited")
  void duplicateOfAnUpdatedRowWaitsForItsWriter() {
    session.execute(
        "CREATE TABLE stop (id int PRIMARY KEY, code int UNIQUE, n int); INSERT INTO stop VALUES (1, 1)");
    session.execute("BEGIN; UPDATE stop SET n = 1");
    other.execute("SET lock_timeout = 1; SET default_transaction_isolation = 'read committed'");
    assertThat(other.getSqlState("INSERT INTO stop VALUES (8, 1)")).isEqualTo("55P03");
  }

  @Test
  @ExpectedToFail("The commit cannot carry a new definition of a table of the session")
  void procedureCanCommitAfterAlteringATemporaryTable() {
    session.execute("CREATE TEMP TABLE scratch (id int)");
    assertThat(session.getSqlState("DO $$BEGIN ALTER TABLE scratch ADD note text; COMMIT; END$$"))
        .isEqualTo("00000");
  }

  @Test
  @ExpectedToFail("The temporary tables of other sessions are not in the shared catalog")
  void ownerOfATemporaryTableCannotBeDropped() {
    other.execute("CREATE ROLE importer");
    session.execute("SET ROLE importer; CREATE TEMP TABLE scratch (id int)");
    assertThat(other.getSqlState("DROP ROLE importer")).isEqualTo("2BP01");
  }

  @Test
  @ExpectedToFail("pg_shdepend lists only the objects of the current database")
  void sharedDependenciesIncludeOtherDatabases() {
    session.execute("CREATE ROLE biller");
    session.execute("CREATE DATABASE billing OWNER biller");
    try (TestSession billing = database.connectTo("billing", "biller")) {
      billing.execute("CREATE TABLE invoice (id int)");
      String query =
          "SELECT deptype FROM pg_shdepend WHERE classid = 'pg_class'::regclass AND refobjid = 'biller'::regrole";
      assertThat(List.of(billing.query(query), session.query(query))).containsOnly(List.of("o"));
    }
  }

  @Test
  @ExpectedToFail("A publication change takes the cluster's schema lock exclusively")
  void publicationChangeDoesNotBlockTheDdlOfAnotherDatabase() {
    session.execute("CREATE DATABASE billing");
    try (TestSession billing = database.connectTo("billing", "quorate")) {
      session.execute("BEGIN; CREATE PUBLICATION changes FOR ALL TABLES");
      billing.execute("SET lock_timeout = 1");
      assertThat(billing.getSqlState("CREATE TABLE invoice (id int)")).isEqualTo("00000");
    }
  }
}
