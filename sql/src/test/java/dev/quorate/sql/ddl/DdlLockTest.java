package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The table locks of schema changes, which are those of PostgreSQL 15. */
class DdlLockTest extends DatabaseTest {
  @BeforeEach
  void createObjects() {
    session.execute(
        """
        CREATE ROLE dispatcher;
        CREATE SCHEMA archive;
        CREATE SEQUENCE counter;
        CREATE TABLE shipment (id int PRIMARY KEY, note text);
        CREATE TABLE parcel (shipment_id int CONSTRAINT has_shipment REFERENCES shipment);
        ALTER TABLE shipment OWNER TO dispatcher
        """);
    other.execute("SET lock_timeout = 1");
  }

  @Test
  void schemaChangesBlockWriters() {
    for (String statement :
        List.of(
            "ALTER TABLE shipment RENAME TO previous",
            "ALTER TABLE shipment SET SCHEMA archive",
            "ALTER TABLE shipment OWNER TO quorate",
            "ALTER TABLE shipment ENABLE ROW LEVEL SECURITY",
            "ALTER TABLE shipment NO FORCE ROW LEVEL SECURITY",
            "ALTER TABLE shipment SET LOGGED",
            "ALTER TABLE shipment REPLICA IDENTITY FULL",
            "ALTER TABLE shipment ALTER note SET STORAGE PLAIN",
            "ALTER TABLE shipment DROP CONSTRAINT IF EXISTS missing",
            "ALTER TABLE parcel DROP CONSTRAINT has_shipment",
            "DROP TABLE parcel",
            "REASSIGN OWNED BY dispatcher TO quorate")) {
      assertSqlStateDuring(statement, "INSERT INTO shipment VALUES (1)", "55P03");
    }
  }

  @Test
  void lockOfAViewCoversItsTablesAndViews() {
    session.execute(
        """
        CREATE VIEW loaded AS SELECT id FROM shipment WHERE id IN (TABLE parcel);
        CREATE VIEW report AS SELECT id, nextval('counter') FROM loaded
        """);
    for (String statement :
        List.of(
            "INSERT INTO shipment VALUES (1)",
            "DELETE FROM parcel",
            "LOCK report NOWAIT",
            "ALTER VIEW loaded RENAME TO previous",
            "CREATE OR REPLACE VIEW loaded AS SELECT 1 AS id",
            "DROP VIEW report")) {
      assertSqlStateDuring("LOCK report IN SHARE MODE", statement, "55P03");
    }
    assertSqlStateDuring("LOCK report", "SELECT nextval('counter')", "00000");
  }

  @Test
  void optionsOfAViewTakeAnExclusiveLock() {
    session.execute("CREATE VIEW loaded AS SELECT 1 AS id");
    assertSqlStateDuring(
        "ALTER VIEW loaded SET (security_barrier)", "LOCK loaded IN ROW SHARE MODE", "55P03");
  }

  @Test
  void sequenceChangesBlockDraws() {
    for (String action :
        List.of("RENAME TO previous", "SET SCHEMA archive", "OWNER TO dispatcher")) {
      assertSqlStateDuring(
          "ALTER SEQUENCE counter " + action, "SELECT nextval('counter')", "55P03");
    }
  }

  @Test
  void plannerOptionsConflictWithShareLocksButNotWithWriters() {
    for (String action :
        List.of("SET (fillfactor = 70)", "ALTER note SET STATISTICS 5", "SET WITHOUT CLUSTER")) {
      String statement = "ALTER TABLE shipment " + action;
      assertSqlStateDuring(statement, "INSERT INTO shipment VALUES (1)", "00000");
      assertSqlStateDuring(statement, "LOCK shipment IN SHARE MODE", "55P03");
    }
  }

  @Test
  void writerThatWaitedForARenameUsesTheReplacementTable() {
    other.execute("RESET lock_timeout");
    session.execute(
        """
        BEGIN ISOLATION LEVEL READ COMMITTED;
        ALTER TABLE shipment RENAME TO previous;
        CREATE TABLE shipment AS SELECT * FROM previous
        """);
    CompletableFuture<String> insertion = startBlocked("INSERT INTO shipment VALUES (2)");
    session.execute("DROP TABLE previous CASCADE; COMMIT");

    assertThat(insertion.join()).isEqualTo("00000");
    assertThat(session.query("SELECT id FROM shipment")).containsExactly("2");
  }

  @Test
  void lockThatWaitedForARenameCoversTheReplacementTable() {
    lockDuringRename();
    assertThat(session.getSqlState("BEGIN; LOCK shipment NOWAIT")).isEqualTo("55P03");
  }

  @Test
  void lockThatWaitedForARenameReleasesTheRenamedTable() {
    lockDuringRename();
    assertThat(session.getSqlState("BEGIN; LOCK previous NOWAIT")).isEqualTo("00000");
  }

  /** The cycle exists only because the second writer is queued behind the index build. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queuedSchemaChangeCausesNoDeadlock(boolean isTableWaitLast) {
    other.execute("RESET lock_timeout");
    try (TestSession second = database.connect()) {
      session.execute("BEGIN; INSERT INTO shipment VALUES (1)");
      second.execute("BEGIN; SELECT pg_advisory_xact_lock(1)");
      List<CompletableFuture<String>> results = new ArrayList<>();
      results.add(startBlocked("CREATE INDEX ON shipment (note)"));
      List<Supplier<String>> waits =
          List.of(
              () -> second.getSqlState("INSERT INTO shipment VALUES (2); COMMIT"),
              () -> session.getSqlState("SELECT pg_advisory_xact_lock(1); COMMIT"));
      results.add(runInBackground(waits.get(isTableWaitLast ? 1 : 0)));
      waitUntil(() -> database.countLockWaiters() == 2);

      assertThat(waits.get(isTableWaitLast ? 0 : 1).get()).isEqualTo("00000");
      assertThat(results).map(CompletableFuture::join).containsOnly("00000");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SET LOCAL lock_timeout = 1", "PERFORM set_config('lock_timeout', '1', true)"})
  void doBlockObeysItsOwnLockTimeout(String setting) {
    other.execute("SET lock_timeout = 0");
    session.execute("BEGIN; INSERT INTO shipment VALUES (1)");
    String block = "DO $$ BEGIN " + setting + "; ALTER TABLE shipment ADD weight int; END $$";
    CompletableFuture<String> sqlState = runInBackground(() -> other.getSqlState(block));
    try {
      assertThat(sqlState).succeedsWithin(Duration.ofSeconds(20)).isEqualTo("55P03");
    } finally {
      session.execute("ROLLBACK");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT set_config('lock_timeout', '1', true), nextval('counter')",
        "SELECT set_config('lock_timeout', '1', true), pg_advisory_xact_lock(1)",
        "SELECT set_config('lock_timeout', '1', true), pg_advisory_lock(1)",
        "SELECT FROM shipment WHERE set_config('lock_timeout', '1', true) <> '' FOR UPDATE",
        "SELECT set_config('lock_timeout', '1', true) FROM shipment FOR UPDATE",
        "SELECT set_config(lower('LOCK_TIMEOUT'), '1', true), * FROM shipment WHERE id = 1 FOR SHARE"
      })
  void queryObeysItsOwnLockTimeout(String query) {
    other.execute("SET lock_timeout = 0");
    session.execute("INSERT INTO shipment VALUES (1)");
    session.execute("BEGIN; SELECT pg_advisory_xact_lock(1) FROM shipment FOR UPDATE");
    session.execute("ALTER SEQUENCE counter RESTART");
    CompletableFuture<String> sqlState = runInBackground(() -> other.getSqlState(query));
    try {
      assertThat(sqlState).succeedsWithin(Duration.ofSeconds(10)).isEqualTo("55P03");
    } finally {
      session.execute("ROLLBACK");
      sqlState.join();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE shipment SET note = set_config('lock_timeout', '1', true) WHERE id = 1",
        "UPDATE shipment SET (note) = (SELECT set_config('lock_timeout', '1', true))",
        "SELECT (SELECT set_config('lock_timeout', '1', true)) FROM shipment FOR UPDATE"
      })
  void subqueryOrAssignmentSetsTheLockTimeout(String query) {
    queryObeysItsOwnLockTimeout(query);
  }

  @Test
  void lockingReadThatSetsItsTimeoutEvaluatesItsOutputsInOrder() {
    session.execute("INSERT INTO shipment VALUES (1)");

    assertThat(
            session.query(
                """
                SELECT current_setting('lock_timeout'), set_config('lock_timeout', '5s', true),
                  current_setting('lock_timeout'), 'text', id FROM shipment FOR UPDATE
                """))
        .containsExactly("0|5s|5s|text|1");
  }

  private void lockDuringRename() {
    other.execute("RESET lock_timeout");
    session.execute("BEGIN; ALTER TABLE shipment RENAME TO previous; CREATE TABLE shipment ()");
    CompletableFuture<String> lock = startBlocked("BEGIN; LOCK shipment");
    session.execute("COMMIT");
    assertThat(lock.join()).isEqualTo("00000");
  }

  private void assertSqlStateDuring(String schemaChange, String statement, String expected) {
    session.execute("BEGIN; " + schemaChange);
    assertThat(other.getSqlState("BEGIN; " + statement)).as(schemaChange).isEqualTo(expected);
    other.execute("ROLLBACK");
    session.execute("ROLLBACK");
  }
}
