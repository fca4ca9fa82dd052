package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The locks of keys for which a statement has found no row, or has skipped one. */
class SkippedKeyLockTest extends DatabaseTest {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED;";
  private static final int WAITER_COUNT = 4;

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          INSERT INTO tag VALUES (3) ! INSERT INTO tag VALUES (4) ! INSERT INTO tag VALUES (3), (4) ON CONFLICT DO NOTHING ! UPDATE tag SET n = 1 WHERE id = 3
          DELETE FROM tag WHERE id = 1 ! UPDATE tag SET n = 1 WHERE id = 2 ! UPDATE tag SET n = 2 ! INSERT INTO tag VALUES (1)
          DELETE FROM tag WHERE id = 1 ! UPDATE tag SET n = 1 WHERE id = 2 ! TABLE tag FOR SHARE ! INSERT INTO tag VALUES (1)
          """)
  void skippedKeyIsUnlockedBeforeTheNextWait(
      String firstWrite, String secondWrite, String batch, String laterWrite) {
    session.execute(
        "CREATE TABLE tag (id int PRIMARY KEY, n int); INSERT INTO tag VALUES (1), (2)");
    try (TestSession second = database.connect()) {
      session.execute(BEGIN + firstWrite);
      second.execute(BEGIN + secondWrite);
      CompletableFuture<String> sqlState = startBlocked(BEGIN + batch);
      // The commit grants the first key, so the next waiter is that of the second.
      session.execute("COMMIT");
      waitUntilBlocked(sqlState);

      assertThat(second.getSqlState(laterWrite + "; COMMIT")).isEqualTo("00000");
      assertThat(sqlState.join()).isEqualTo("00000");
    }
  }

  /** The deletion follows the other's queuing as closely as possible. */
  @Test
  void duplicateIsUnlockedBeforeItsWaiterIsQueued() {
    session.execute("CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, n int)");
    for (int round = 0; round < 300; round++) {
      session.execute("DELETE FROM item; INSERT INTO item VALUES (1, 1, 0)");
      session.execute(BEGIN + "UPDATE item SET n = 1 WHERE id = 1");
      CompletableFuture<String> sqlState =
          runInBackground(
              () -> other.getSqlState(BEGIN + "INSERT INTO item VALUES (2, 1, 0); COMMIT"));
      while (database.countLockWaiters() == 0 && !sqlState.isDone()) {
        Thread.onSpinWait();
      }

      assertThat(session.getSqlState("DELETE FROM item WHERE id = 1; COMMIT")).isEqualTo("00000");
      assertThat(sqlState.join()).isEqualTo("00000");
    }
  }

  /** All waiters are granted the lock together, and then each needs it exclusively. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          INSERT INTO item VALUES (5, 5, 0) ! ROLLBACK ! INSERT INTO item VALUES (5, 5, 0) ON CONFLICT DO NOTHING ! 2|0
          DELETE FROM item ! COMMIT ! INSERT INTO item VALUES (#, 1, 0) ON CONFLICT DO NOTHING ! 1|0
          UPDATE item SET n = 1 ! COMMIT ! SELECT ensure_and_count(#) ! 1|5
          UPDATE item SET n = 1 ! COMMIT ! SELECT insert_or_count(#) ! 1|5
          UPDATE item SET n = 1 ! COMMIT ! SELECT count_in_block(#) ! 1|5
          """)
  void insertsThatWaitedForOneWriterDoNotDeadlock(
      String write, String end, String statement, String expectedTotals) {
    session.execute(
        """
        CREATE TABLE item (id int PRIMARY KEY, code int UNIQUE, n int);
        INSERT INTO item VALUES (1, 1, 0);
        CREATE FUNCTION ensure_and_count(new_id int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO item VALUES (new_id, 1, 0) ON CONFLICT (code) DO NOTHING;
          UPDATE item SET n = n + 1 WHERE code = 1; END $$;
        CREATE FUNCTION insert_or_count(new_id int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO item VALUES (new_id, 1, 0);
          EXCEPTION WHEN unique_violation THEN UPDATE item SET n = n + 1 WHERE code = 1; END $$;
        CREATE FUNCTION count_in_block(new_id int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO item VALUES (new_id, 1, 0) ON CONFLICT (code) DO NOTHING;
          BEGIN UPDATE item SET n = n + 1 WHERE code = 1;
          EXCEPTION WHEN division_by_zero THEN NULL; END; END $$
        """);
    session.execute(BEGIN + write);
    List<CompletableFuture<String>> sqlStates = new ArrayList<>();
    for (int index = 0; index < WAITER_COUNT; index++) {
      String sql = BEGIN + statement.replace("#", "10" + index) + "; COMMIT";
      sqlStates.add(
          runInBackground(() -> {
            try (TestSession waiter = database.connect()) {
              return waiter.getSqlState(sql);
            }
          }));
    }
    waitUntil(() -> database.countLockWaiters() == WAITER_COUNT);
    session.execute(end);

    assertThat(sqlStates).map(CompletableFuture::join).containsOnly("00000");
    assertThat(session.query("SELECT count(*), sum(n) FROM item")).containsExactly(expectedTotals);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM account WHERE id = 1 FOR UPDATE",
        "UPDATE account SET balance = 0 WHERE id = 1",
        "DELETE FROM account WHERE id = 1"
      })
  void absentKeyOfAPartitionedTableIsLocked(String statement) {
    session.execute(
        """
        CREATE TABLE account (id int PRIMARY KEY, balance int) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF account FOR VALUES FROM (0) TO (10) PARTITION BY HASH (id);
        CREATE TABLE low_0 PARTITION OF low FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE low_1 PARTITION OF low FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        CREATE TABLE high PARTITION OF account DEFAULT
        """);
    session.execute("BEGIN;" + statement);
    other.execute("SET lock_timeout = 1");

    assertThat(other.getSqlState("INSERT INTO account VALUES (1)")).isEqualTo("55P03");
    assertThat(other.getSqlState("INSERT INTO account VALUES (2)")).isEqualTo("00000");
  }
}
