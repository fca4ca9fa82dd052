package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The locks of keys for which a statement has found no row, or has skipped one. */
class SkippedKeyLockTest extends DatabaseTest {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED;";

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
