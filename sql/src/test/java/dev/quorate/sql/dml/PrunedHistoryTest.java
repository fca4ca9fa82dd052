package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.control.MemoryLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A READ COMMITTED statement that has outlasted the history of its rows. */
class PrunedHistoryTest extends DatabaseTest {
  private static final int PRUNING_COMMIT_COUNT = 20;

  @Override
  protected TestDatabase createDatabase(Path directory) {
    MemoryLimits limits = MemoryLimits.forHeap(Runtime.getRuntime().maxMemory());
    return new TestDatabase(
        directory,
        ClusterVersion.NEWEST,
        new MemoryLimits(limits.transactionBytes(), limits.budget(), 1_000, Duration.ZERO));
  }

  /** The results are PostgreSQL's: the statement keeps its snapshot, and so skips new rows. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          DELETE FROM item WHERE id = 2; INSERT INTO item VALUES (4, 10) ! 1|11 3|11 4|10
          UPDATE item SET price = 20 WHERE id = 2; INSERT INTO item VALUES (4, 10); UPDATE item SET id = 5 WHERE id = 4 ! 1|11 2|21 3|11 5|10
          UPDATE item SET id = 20 WHERE id = 2 ! 1|11 3|11 20|11
          UPDATE item SET id = 20 WHERE id = 2; INSERT INTO item VALUES (2, 100) ! 1|11 2|100 3|11 20|11
          UPDATE item SET id = 20 WHERE id = 2; INSERT INTO item VALUES (2, 10) ! 1|11 2|10 3|11 20|11
          UPDATE item SET id = 20 WHERE id = 2; UPDATE item SET id = 30 WHERE id = 20; INSERT INTO item VALUES (20, 10) ! 1|11 3|11 20|10 30|11
          DELETE FROM item WHERE id = 2; UPDATE item SET id = 2, price = 30 WHERE id = 3; INSERT INTO item VALUES (4, 10) ! 1|11 2|31 4|10
          """)
  void updateReachesEachRowThatExistedThroughout(String change, String expectedRows) {
    session.execute(
        """
        CREATE TABLE item (id int PRIMARY KEY, price int);
        INSERT INTO item VALUES (1, 10), (2, 10), (3, 10);
        CREATE TABLE filler (padding text)
        """);
    session.execute("BEGIN; SELECT FROM item WHERE id = 1 FOR UPDATE");
    other.startStatementsBlocking();
    CompletableFuture<String> sqlState =
        startBlocked(
            "BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE item SET price = price + 1; COMMIT");
    try (TestSession writer = database.connect()) {
      writer.execute(change);
      for (int count = 0; count < PRUNING_COMMIT_COUNT; count++) {
        writer.execute("INSERT INTO filler VALUES (repeat('x', 1000)); SELECT count(*) FROM item");
      }
    }
    session.execute("ROLLBACK");

    assertThat(sqlState.join()).isEqualTo("00000");
    assertThat(String.join(" ", session.query("TABLE item"))).isEqualTo(expectedRows);
  }
}
