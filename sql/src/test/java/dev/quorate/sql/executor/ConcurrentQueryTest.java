package dev.quorate.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks what queries tell the transaction layer: their locks, their reads and their progress. */
class ConcurrentQueryTest {
  private static final String CLAIM_JOB =
      "SELECT id FROM job WHERE queue = 1 AND NOT done ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";

  @TempDir Path directory;
  private TestDatabase database;
  private TestSession session;

  @BeforeEach
  void createJobs() {
    database = new TestDatabase(directory);
    session = database.connect();
    session.execute(
        """
        CREATE TABLE job (id int PRIMARY KEY, queue int, done boolean, attempts int);
        CREATE INDEX ON job (queue);
        CREATE TABLE audit (id int);
        INSERT INTO job SELECT n, (n + 4) / 5, false, 0 FROM generate_series(1, 10) n
        """);
  }

  @AfterEach
  void closeDatabase() {
    database.close();
  }

  @Test
  void skipLockedGivesEachWorkerItsOwnRowAndBothCommit() {
    TestSession first = beginTransaction();
    TestSession second = beginTransaction();
    assertThat(first.query(CLAIM_JOB)).containsExactly("1");
    assertThat(second.query(CLAIM_JOB)).containsExactly("2");
    first.execute("UPDATE job SET done = true WHERE id = 1");
    first.execute("COMMIT");
    second.execute("UPDATE job SET done = true WHERE id = 2");
    second.execute("COMMIT");
    assertThat(session.query(CLAIM_JOB)).containsExactly("3");
  }

  @Test
  void skipLockedRechecksRowThatChangedAfterTheSnapshot() {
    TestSession worker = beginTransaction();
    worker.execute("SELECT * FROM audit");
    session.execute("UPDATE job SET done = true WHERE id = 1");
    assertThat(worker.query(CLAIM_JOB)).containsExactly("2");
    worker.close();
  }

  @Test
  void skipLockedIgnoresIndexEntriesThatAreOlderThanTheirRows() {
    TestSession worker = beginTransaction();
    worker.execute("SELECT * FROM audit");
    session.execute("UPDATE job SET queue = 2 WHERE id <= 3");
    assertThat(worker.query(CLAIM_JOB)).containsExactly("4");
    worker.close();
  }

  @Test
  void nowaitFailsOnlyForConflictingLock() {
    TestSession holder = beginTransaction();
    holder.execute("SELECT 1 FROM job WHERE id = 1 FOR SHARE");
    assertThat(session.query("SELECT id FROM job WHERE id = 1 FOR SHARE NOWAIT"))
        .containsExactly("1");
    assertThat(session.getSqlState("SELECT 1 FROM job WHERE id < 3 FOR UPDATE NOWAIT"))
        .isEqualTo("55P03");
    holder.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT done FROM job WHERE id = 1               | UPDATE job SET attempts = 1 WHERE id = 1  | true
          SELECT done FROM job WHERE id = 1               | UPDATE job SET done = true WHERE id = 1   | false
          SELECT count(*) FROM job WHERE attempts > 5     | UPDATE job SET attempts = 5 WHERE id = 1  | true
          SELECT count(*) FROM job WHERE attempts > 5     | UPDATE job SET attempts = 6 WHERE id = 1  | false
          SELECT count(*) FROM job WHERE attempts > 5     | INSERT INTO job VALUES (11, 1, false, 9)  | false
          SELECT done FROM job WHERE queue = 1            | INSERT INTO job VALUES (11, 2, false, 0)  | true
          SELECT done FROM job WHERE queue = 1            | UPDATE job SET queue = 1 WHERE id = 9     | false
          SELECT id FROM job ORDER BY id LIMIT 2          | DELETE FROM job WHERE id = 5              | true
          SELECT max(id) FROM job                         | INSERT INTO job VALUES (11, 2, false, 0)  | false
          SELECT (SELECT count(*) FROM job WHERE id > n AND attempts = n) FROM generate_series(1, 3) n | UPDATE job SET attempts = 1 WHERE id = 9 | false
          """)
  void commitIsValidatedByColumnAndPredicate(
      String read, String concurrentWrite, boolean isCommitted) {
    TestSession reader = beginTransaction();
    reader.execute(read);
    reader.execute("INSERT INTO audit VALUES (1)");
    session.execute(concurrentWrite);
    assertThat(reader.getSqlState("COMMIT")).isEqualTo(isCommitted ? "00000" : "40001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM generate_series(1, 1000000000000)",
        "WITH RECURSIVE n (v) AS (SELECT 1 UNION ALL SELECT v FROM n) SELECT count(*) FROM n",
        "SELECT count(*) FROM generate_series(1, 10000) a, generate_series(1, 10000) b, job, job j"
      })
  void longQueryCanBeCancelled(String sql) throws Exception {
    Transaction transaction = database.getStorage().beginReadOnly(Isolation.SERIALIZABLE);
    SqlEngine engine = database.getEngine();
    SqlException cancellation = new SqlException(SqlState.QUERY_CANCELED, "cancelled");
    CompletableFuture<Throwable> failure =
        CompletableFuture.runAsync(() ->
                transaction.runStatement(() ->
                    engine.execute(
                        engine.parse(sql).getFirst(),
                        session.getState(),
                        transaction,
                        SqlEngine.NO_PARAMETERS,
                        new TestSession.Result())))
            .handle((_, error) -> error);
    // An interrupt before the statement starts has no effect, so it is repeated.
    while (!failure.isDone()) {
      Thread.sleep(50);
      transaction.interrupt(cancellation);
    }
    assertThat(failure.get()).hasCause(cancellation);
    transaction.rollback().join();
  }

  private TestSession beginTransaction() {
    TestSession other = database.connect();
    other.execute("BEGIN");
    return other;
  }

  /** ReadCommittedTest has the exception: a row that was updated and then locked exclusively. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE job SET attempts = 1                               | 00000 | 10
          SELECT * FROM job FOR SHARE                               | 00000 | 10
          DELETE FROM job                                           | 55P03 | 0
          SELECT * FROM job FOR UPDATE; UPDATE job SET attempts = 1 | 55P03 | 0
          """)
  void keyShareHonorsNowaitAndSkipLocked(String holderSql, String nowaitState, int rowCount) {
    session.execute("BEGIN; " + holderSql);
    try (TestSession other = database.connect()) {
      assertThat(other.getSqlState("SELECT id FROM job FOR KEY SHARE NOWAIT"))
          .isEqualTo(nowaitState);
      assertThat(other.query("SELECT id FROM job FOR KEY SHARE SKIP LOCKED")).hasSize(rowCount);
    }
    session.execute("ROLLBACK");
  }
}
