package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The snapshots, rechecks and lock queues of READ COMMITTED, with PostgreSQL's outcomes. */
class ReadCommittedTest extends DatabaseTest {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED;";

  @BeforeEach
  void createTables() {
    session.execute(
        """
        CREATE TABLE stock (id int PRIMARY KEY, quantity int, code int UNIQUE);
        CREATE TABLE purchase (stock_id int REFERENCES stock);
        INSERT INTO stock VALUES (1, 10, 1), (2, 11, 2)
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE stock SET quantity = quantity + 1 | DELETE FROM stock WHERE quantity = 11 | 1:11 2:12
          UPDATE stock SET quantity = quantity + 1 | UPDATE stock SET quantity = quantity + (SELECT sum(quantity) FROM stock) | 1:32 2:33
          UPDATE stock SET quantity = 0; INSERT INTO stock VALUES (3, 0) | UPDATE stock SET quantity = quantity + 1 | 1:1 2:1 3:0
          DELETE FROM stock; INSERT INTO stock VALUES (1, 0) | UPDATE stock SET quantity = 5 WHERE id = 1 | 1:0
          UPDATE stock SET id = id + 10 | UPDATE stock SET quantity = quantity + 1 | 11:11 12:12
          UPDATE stock SET quantity = quantity + 1 | UPDATE stock SET quantity = 0 WHERE quantity IN (SELECT generate_series(1, 11)) | 1:11 2:12
          LOCK stock IN SHARE MODE; INSERT INTO stock VALUES (3, 0) | UPDATE stock SET quantity = 1 | 1:1 2:1 3:1
          DELETE FROM stock WHERE id = 1 | INSERT INTO stock VALUES (1, 5) ON CONFLICT DO NOTHING | 1:5 2:11
          UPDATE stock SET code = 3 WHERE id = 1 | INSERT INTO stock VALUES (3, 5, 1) ON CONFLICT (code) DO UPDATE SET quantity = 0 | 1:10 2:11 3:5
          UPDATE stock SET quantity = 7 | DO $$ BEGIN PERFORM FROM stock FOR UPDATE; INSERT INTO stock SELECT 3, sum(quantity) FROM stock; END $$ | 1:7 2:7 3:14
          """)
  void statementThatWaitsRechecksOnlyItsLockedRows(
      String first, String second, String expectedRows) {
    session.execute(BEGIN + first);
    CompletableFuture<String> sqlState = startBlocked(BEGIN + second + "; COMMIT");
    session.execute("COMMIT");
    assertThat(sqlState.join()).isEqualTo("00000");
    assertThat(
            String.join(" ", session.query("SELECT id || ':' || quantity FROM stock ORDER BY id")))
        .isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT FROM stock FOR UPDATE | INSERT INTO stock VALUES (1) | 23505
          SELECT FROM stock FOR UPDATE | INSERT INTO stock VALUES (1) ON CONFLICT DO NOTHING | 00000
          INSERT INTO stock VALUES (1) ON CONFLICT DO NOTHING | SELECT FROM stock FOR UPDATE NOWAIT | 00000
          SELECT FROM stock FOR KEY SHARE; SAVEPOINT s; DELETE FROM stock; ROLLBACK TO s | SELECT FROM stock FOR SHARE NOWAIT | 00000
          SELECT FROM stock FOR KEY SHARE; SAVEPOINT s; DELETE FROM stock; ROLLBACK TO s | SELECT FROM stock FOR UPDATE NOWAIT | 55P03
          INSERT INTO stock VALUES (3); SELECT FROM stock FOR UPDATE | INSERT INTO purchase VALUES (3) | 23503
          UPDATE stock SET code = -code | SELECT FROM stock FOR KEY SHARE NOWAIT | 55P03
          """)
  void statementDoesNotWait(String first, String second, String expectedSqlState) {
    session.execute(BEGIN + first);
    assertThat(other.getSqlState(BEGIN + second)).isEqualTo(expectedSqlState);
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, DELETE FROM stock, NOWAIT",
    "READ COMMITTED, DELETE FROM stock, SKIP LOCKED",
    "READ COMMITTED, SELECT FROM stock FOR UPDATE, NOWAIT",
    "READ COMMITTED, SELECT FROM stock FOR UPDATE, SKIP LOCKED",
    "SERIALIZABLE, DELETE FROM stock, NOWAIT",
    "SERIALIZABLE, DELETE FROM stock, SKIP LOCKED",
    "SERIALIZABLE, SELECT FROM stock FOR UPDATE, NOWAIT",
    "SERIALIZABLE, SELECT FROM stock FOR UPDATE, SKIP LOCKED"
  })
  void keyShareAlwaysWaitsForAnExclusiveLockOnAnUpdatedRow(
      String isolation, String exclusive, String waitPolicy) {
    String begin = "BEGIN ISOLATION LEVEL " + isolation + ";";
    session.execute(begin + "UPDATE stock SET quantity = 0;" + exclusive);
    CompletableFuture<String> sqlState =
        startBlocked(begin + "SELECT FROM stock FOR KEY SHARE " + waitPolicy);
    session.execute("COMMIT");
    assertThat(sqlState.join()).isEqualTo("00000");
  }

  @Test
  void insertionThatWaitedAndDidNothingKeepsOnlyItsEarlierLock() {
    other.execute(BEGIN + "SELECT FROM stock FOR KEY SHARE");
    session.execute(BEGIN + "UPDATE stock SET quantity = 0");
    CompletableFuture<String> sqlState =
        startBlocked("INSERT INTO stock VALUES (1) ON CONFLICT DO NOTHING");
    session.execute("COMMIT");
    assertThat(sqlState.join()).isEqualTo("00000");
    assertThat(session.getSqlState("SELECT FROM stock FOR SHARE NOWAIT")).isEqualTo("00000");
    assertThat(session.getSqlState("SELECT FROM stock WHERE id = 1 FOR UPDATE NOWAIT"))
        .isEqualTo("55P03");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT FROM stock FOR UPDATE",
        "DO $$ BEGIN UPDATE stock SET quantity = 0 WHERE id = 1; END $$"
      })
  void statementKeepsNoLockOnARowThatWasDeleted(String sql) {
    session.execute(BEGIN + "DELETE FROM stock");
    CompletableFuture<String> sqlState = startBlocked(BEGIN + sql);
    session.execute("COMMIT");
    assertThat(sqlState.join()).isEqualTo("00000");
    assertThat(session.getSqlState("SET lock_timeout = 1; INSERT INTO stock VALUES (1)"))
        .isEqualTo("00000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO purchase VALUES (1) | SELECT FROM stock FOR UPDATE | 00000
          SELECT FROM stock FOR SHARE | UPDATE stock SET quantity = 0 | 00000
          SELECT pg_advisory_xact_lock_shared(1) | SELECT pg_advisory_xact_lock(1) | 55P03
          LOCK stock IN SHARE MODE | LOCK stock | 55P03
          """)
  void onlyARowLockPassesAWaitingRequest(String shared, String exclusive, String expectedSqlState) {
    session.execute(BEGIN + shared);
    CompletableFuture<String> waiter = startBlocked(BEGIN + exclusive);
    try (TestSession third = database.connect()) {
      assertThat(third.getSqlState("SET lock_timeout = 20;" + BEGIN + shared))
          .isEqualTo(expectedSqlState);
    }
    session.execute("COMMIT");
    assertThat(waiter.join()).isEqualTo("00000");
  }

  @Test
  void tableLocksHaveTheConflictsOfPostgresql() {
    String[] modes = {
      "ACCESS SHARE",
      "ROW SHARE",
      "ROW EXCLUSIVE",
      "SHARE UPDATE EXCLUSIVE",
      "SHARE",
      "SHARE ROW EXCLUSIVE",
      "EXCLUSIVE",
      "ACCESS EXCLUSIVE"
    };
    StringBuilder conflicts = new StringBuilder();
    for (String held : modes) {
      session.execute(BEGIN + "LOCK stock IN " + held + " MODE");
      for (String requested : modes) {
        String sqlState = other.getSqlState(BEGIN + "LOCK stock IN " + requested + " MODE NOWAIT");
        conflicts.append(sqlState.replace("55P03", "X").replace("00000", "."));
        other.execute("ROLLBACK");
      }
      conflicts.append(' ');
      session.execute("ROLLBACK");
    }
    assertThat(conflicts)
        .hasToString(".......X ......XX ....XXXX ...XXXXX ..XX.XXX ..XXXXXX .XXXXXXX XXXXXXXX ");
  }

  @Test
  void rerunReleasesTheLocksThatOnlyItsDiscardedAttemptTook() {
    session.execute("BEGIN; UPDATE stock SET quantity = 20 WHERE id = 1");
    CompletableFuture<String> sqlState =
        startBlocked(
            """
            BEGIN;
            WITH locked AS MATERIALIZED (SELECT pg_try_advisory_xact_lock(quantity) FROM stock WHERE id = 1)
            UPDATE stock SET quantity = 0 WHERE id = 1 AND (SELECT * FROM locked)\
            """);
    session.execute("COMMIT");
    assertThat(sqlState.join()).isEqualTo("00000");
    assertThat(session.query("SELECT pg_try_advisory_xact_lock(10), pg_try_advisory_xact_lock(20)"))
        .containsExactly("t|f");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM stock WHERE id = 2 AND (SELECT sum(quantity) FROM stock) > 0",
        "INSERT INTO purchase SELECT id FROM stock WHERE quantity > 0"
      })
  void foreignKeyCheckDoesNotRerunItsStatement(String sql) {
    session.execute("INSERT INTO stock SELECT generate_series(3, 20000), 1");
    // After setval, a statement that needs a rerun gets 40001.
    session.execute("CREATE SEQUENCE ids");
    AtomicBoolean isStopped = new AtomicBoolean();
    CompletableFuture<Integer> updateCount =
        runInBackground(() -> {
          int count = 0;
          for (; !isStopped.get(); count++) {
            other.execute(
                "UPDATE stock SET quantity = quantity + 1 WHERE id = " + (3 + count * 97 % 19_000));
          }
          return count;
        });
    waitUntil(() -> !session.query("SELECT FROM stock WHERE id = 3 AND quantity > 1").isEmpty());
    String sqlState =
        session.getSqlState(BEGIN + sql + " AND (SELECT setval('ids', 1)) = 1; COMMIT");
    isStopped.set(true);
    assertThat(updateCount.join()).isPositive();
    assertThat(sqlState).isEqualTo("00000");
  }
}
