package dev.quorate.server.execution;

import static dev.quorate.server.session.TestCluster.execute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.session.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which READ COMMITTED replies wait for a quorum to confirm that the coordinator is current. */
class ReadCommittedConfirmationTest {
  private static final String INCREMENT = "UPDATE t SET n = n + 1 WHERE id = 1";

  private TestCluster cluster;
  private Connection session;

  @BeforeEach
  void startTransaction(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory);
    session = cluster.connect(TestCluster.FOLLOWER);
    execute(
        session,
        "CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0), m serial); INSERT INTO t VALUES (1, 0)");
    // The statement that loads the coordinator's catalog scans it, and so has a round of its own.
    execute(session, "UPDATE t SET n = 0");
    execute(session, "BEGIN ISOLATION LEVEL READ COMMITTED");
  }

  @AfterEach
  void stopCluster() throws SQLException {
    session.close();
    cluster.close();
  }

  private int countRounds(String sql) throws SQLException {
    int earlierCount = cluster.database.getConfirmationCount();
    execute(session, sql);
    return cluster.database.getConfirmationCount() - earlierCount;
  }

  @Test
  void writesByKeyShareTheRoundOfTheFirstStatement() throws SQLException {
    assertThat(countRounds(INCREMENT)).isOne();
    assertThat(countRounds(INCREMENT)).isZero();
    assertThat(countRounds("INSERT INTO t VALUES (2, 0) RETURNING m")).isZero();
    assertThat(countRounds("DELETE FROM t WHERE id = 2")).isZero();
  }

  @Test
  void writeThatShowsWhetherAnotherRowExistsHasItsOwnRound() throws SQLException {
    execute(session, "INSERT INTO t VALUES (2, 0)");
    for (String sql :
        List.of(
            INCREMENT + " RETURNING EXISTS (SELECT FROM t WHERE id = 2)",
            INCREMENT + " RETURNING EXISTS (SELECT FROM t WHERE id = 9)",
            "INSERT INTO t VALUES (3, 0) RETURNING (SELECT count(*) FROM t WHERE id = 2)")) {
      assertThat(countRounds(sql)).as(sql).isOne();
    }
  }

  @Test
  void foreignKeyCheckSharesTheRound() throws SQLException {
    execute(session, "COMMIT; CREATE TABLE child (id int PRIMARY KEY, t_id int REFERENCES t)");
    execute(session, "INSERT INTO child VALUES (1, 1)");
    execute(session, "BEGIN ISOLATION LEVEL READ COMMITTED");
    execute(session, INCREMENT);

    assertThat(countRounds("INSERT INTO child VALUES (2, 1)")).isZero();
  }

  @Test
  @ExpectedToFail("A locked key counts as one that the write itself needs")
  void writeThatShowsWhetherALockedRowExistsHasItsOwnRound() throws SQLException {
    execute(session, "INSERT INTO t VALUES (2, 0)");

    assertThat(countRounds(INCREMENT + " RETURNING EXISTS (SELECT FROM t WHERE id = 2 FOR UPDATE)"))
        .isOne();
  }

  @Test
  void everyReplyThatCanShowAStoredValueHasItsOwnRound() throws SQLException {
    execute(session, INCREMENT);
    for (String sql :
        List.of(
            "SELECT FROM t WHERE id = 1",
            "SELECT n FROM t WHERE id = 1 FOR UPDATE",
            INCREMENT + " RETURNING n",
            INCREMENT + " AND n > 0",
            "UPDATE t SET n = 0 WHERE id = 9",
            "UPDATE t SET n = 0",
            "INSERT INTO t SELECT 3, n FROM t WHERE id = 1")) {
      assertThat(countRounds(sql)).as(sql).isOne();
    }
  }
}
