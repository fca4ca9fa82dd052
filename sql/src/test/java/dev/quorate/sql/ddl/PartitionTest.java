package dev.quorate.sql.ddl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pruning, and partitions that change beside other transactions. */
class PartitionTest extends DatabaseTest {
  @Test
  void bothSidesOfAKeyToTheSameTableChangeTheirType() {
    session.execute(
        """
        CREATE TABLE chain (day int, id int, last_day int, last_id int, PRIMARY KEY (day, id),
          FOREIGN KEY (last_day, last_id) REFERENCES chain) PARTITION BY LIST (day);
        CREATE TABLE chain_1 PARTITION OF chain FOR VALUES IN (1);
        CREATE TABLE chain_2 PARTITION OF chain FOR VALUES IN (2);
        INSERT INTO chain VALUES (1, 1, 2, 2), (2, 2, 1, 1);
        ALTER TABLE chain ALTER id TYPE numeric USING id + 10, ALTER last_id TYPE numeric USING last_id + 10
        """);

    assertThat(session.query("TABLE chain")).containsExactly("1|11|2|12", "2|12|1|11");
    assertThat(session.getSqlState("ALTER TABLE chain ALTER id TYPE numeric USING id + 1"))
        .isEqualTo("23503");
  }

  /** The writer precedes the DDL, whose bounds it has missed, and follows its read of total. */
  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE day_1", "ALTER TABLE event DETACH PARTITION day_1"})
  void handledViolationOfTheDefaultPartitionConflictsWithARemovedSibling(String ddl) {
    session.execute("CREATE TABLE day_other PARTITION OF event DEFAULT");
    session.execute(
        """
        BEGIN;
        DO 'BEGIN INSERT INTO day_other VALUES (1, 3, 0);
          EXCEPTION WHEN check_violation THEN INSERT INTO total VALUES (1); END'
        """);
    assertThat(other.query("BEGIN; SELECT count(*) FROM total")).containsExactly("0");
    other.execute(ddl + "; COMMIT");

    assertThat(session.getSqlState("COMMIT")).isEqualTo("40001");
  }

  @BeforeEach
  void createTables() {
    session.execute(
        """
        CREATE TABLE total (n int);
        CREATE TABLE event (day int, id int, n int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
        CREATE TABLE day_1 PARTITION OF event FOR VALUES FROM (1) TO (2);
        CREATE TABLE day_2 (n int, id int NOT NULL, day int NOT NULL);
        ALTER TABLE event ATTACH PARTITION day_2 FOR VALUES FROM (2) TO (3);
        INSERT INTO event VALUES (1, 1, 0), (2, 2, 0)
        """);
    other.execute("SET lock_timeout = 1");
  }

  @Test
  void prunesWhenItPlansAndWhenItRuns() {
    assertThat(String.join("\n", session.query("EXPLAIN SELECT * FROM event WHERE day >= 2")))
        .contains("day_2")
        .doesNotContain("day_1");
    assertThat(
            session.query(
                "EXPLAIN ANALYZE SELECT * FROM event WHERE day = (SELECT max(day) FROM day_2)"))
        .anyMatch(line -> line.contains("day_1") && line.contains("never executed"));
  }

  @Test
  void retentionNeitherWaitsForNorFailsAWriterOfAnotherPartition() {
    session.execute(
        "BEGIN; SELECT * FROM event WHERE day = 2; UPDATE event SET n = 1 WHERE day = 2");
    other.execute("CREATE TABLE day_3 PARTITION OF event FOR VALUES FROM (3) TO (4)");
    other.execute("DROP TABLE day_1");
    session.execute("INSERT INTO event VALUES (2, 3, 0); COMMIT");
    assertThat(session.query("SELECT id, n FROM event")).containsExactly("2|1", "3|0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE day_3 PARTITION OF event FOR VALUES FROM (3) TO (4); INSERT INTO event VALUES (3, 3, 5)",
        "DROP TABLE day_2",
        "TRUNCATE day_2",
        "ALTER TABLE event DETACH PARTITION day_2",
        "UPDATE day_2 SET n = 5",
        "INSERT INTO day_2 VALUES (5, 5, 2)"
      })
  void changeOfThePartitionsThatWereReadFailsAWriter(String change) {
    session.execute("BEGIN; INSERT INTO total SELECT sum(n) FROM event WHERE day >= 2");
    other.execute(change);
    assertThat(session.getSqlState("COMMIT")).isEqualTo("40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO event VALUES (1, 9, 0)",
        "DELETE FROM event WHERE id = 1",
        "SELECT FROM event WHERE id = 1 FOR UPDATE"
      })
  void changeOfAPartitionWaitsForItsWriters(String write) {
    session.execute("BEGIN; " + write);
    assertThat(other.getSqlState("ALTER TABLE event DETACH PARTITION day_1")).isEqualTo("55P03");
    assertThat(other.getSqlState("CREATE INDEX ON day_1 (n)")).isEqualTo("55P03");
  }

  @Test
  void writerWithAnOldSnapshotDoesNotPutTheRowOfANewPartitionInTheDefaultOne() {
    session.execute("CREATE TABLE day_other PARTITION OF event DEFAULT");
    session.execute("BEGIN; SELECT FROM total");
    other.execute("CREATE TABLE day_3 PARTITION OF event FOR VALUES FROM (3) TO (4)");
    session.execute("INSERT INTO event VALUES (3, 3, 0); COMMIT");
    assertThat(session.query("SELECT tableoid::regclass FROM event WHERE id = 3"))
        .containsExactly("day_3");
  }

  @Test
  void readCommittedUpdateFollowsAMovedRow() {
    session.execute("BEGIN; UPDATE event SET day = 2, n = 1 WHERE id = 1");
    try (TestSession waiter = database.connect()) {
      waiter.execute("SET default_transaction_isolation = 'read committed'");
      CompletableFuture<?> update =
          CompletableFuture.runAsync(
              () -> waiter.execute("UPDATE event SET n = n + 10 WHERE id = 1"));
      while (database.countLockWaiters() == 0 && !update.isDone()) {
        Thread.onSpinWait();
      }
      session.execute("COMMIT");
      update.join();
    }
    assertThat(session.query("SELECT day, n FROM event WHERE id = 1")).containsExactly("2|11");
  }

  @Test
  void copyRoutesItsRows() {
    session.copyIn("COPY event FROM STDIN", "1\t5\t6\n2\t7\t8\n".getBytes(UTF_8));
    assertThat(session.query("SELECT * FROM day_2 WHERE id = 7")).containsExactly("8|7|2");
    assertThat(session.query("SELECT * FROM day_1 WHERE id = 5")).containsExactly("1|5|6");
  }
}
