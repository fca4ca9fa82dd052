package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.transaction.control.MemoryLimits;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A READ COMMITTED statement whose rows get other keys after its snapshot. */
class MovedRowTest extends DatabaseTest {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED;";
  private static final String SPILL = "UPDATE filler SET id = id;";
  private static final int SPILL_BYTES = 40_000;
  private static final int ROW_COUNT = 12;

  @Override
  protected TestDatabase createDatabase(Path directory) {
    return new TestDatabase(
        directory,
        ClusterVersion.NEWEST,
        MemoryLimits.forHeap(Runtime.getRuntime().maxMemory()).withSpillBytes(SPILL_BYTES));
  }

  /** PostgreSQL gives 40001 for all but the last. Each result is that of a later statement. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          UPDATE job SET note = 'x' ! 11|x
          UPDATE job SET note = 'x' WHERE id = 1 ! 11|first
          UPDATE job_low SET note = 'x' WHERE id = 1 ! 11|first
          DELETE FROM job WHERE note = 'first' ! ''
          DELETE FROM job_low ! 11|first
          SELECT FROM job FOR KEY SHARE ! 11|first
          SELECT FROM job WHERE id = 1 FOR UPDATE ! 11|first
          MERGE INTO job USING (VALUES (1)) v (id) ON job.id = v.id WHEN MATCHED THEN DELETE ! 11|first
          DO $$BEGIN DELETE FROM job; END$$ ! ''
          INSERT INTO job VALUES (1, 'new') ON CONFLICT (id) DO UPDATE SET note = 'x' ! 1|new 11|first
          """)
  void statementRunsAgainForARowThatMovedToAnotherPartition(String sql, String expectedRows) {
    createFiller();
    session.execute(
        """
        CREATE TABLE job (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
        CREATE TABLE job_low PARTITION OF job FOR VALUES FROM (0) TO (10);
        CREATE TABLE job_high PARTITION OF job FOR VALUES FROM (10) TO (20)
        """);
    for (String suffix : List.of("", SPILL)) {
      session.execute("DELETE FROM job; INSERT INTO job VALUES (1, 'first')");
      session.execute(BEGIN + "UPDATE job SET id = 11;" + suffix);
      CompletableFuture<String> sqlState = startBlocked(BEGIN + sql);
      session.execute("COMMIT");

      assertThat(sqlState.join()).as(suffix).isEqualTo("00000");
      assertThat(String.join(" ", other.query("SELECT * FROM job ORDER BY id")))
          .as(suffix)
          .isEqualTo(expectedRows);
      other.execute("ROLLBACK");
    }
  }

  /**
   * Some of the commits spill, and some undo their moves. A new row takes only a key left by one.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void updateReachesExactlyTheSurvivingRowsOfItsSnapshot(long seed) {
    createFiller();
    session.execute("CREATE TABLE item (id int PRIMARY KEY, origin int, matched_origin int)");
    session.execute("INSERT INTO item SELECT n, n FROM generate_series(0, " + ROW_COUNT + ") n");
    session.execute(BEGIN + "SELECT FROM item WHERE id = 0 FOR UPDATE");
    other.startStatementsBlocking();
    CompletableFuture<String> sqlState =
        startBlocked(BEGIN + "UPDATE item SET matched_origin = coalesce(origin, -1); COMMIT");
    SplittableRandom random = new SplittableRandom(seed);
    try (TestSession writer = database.connect()) {
      for (int commit = 0; commit < 6; commit++) {
        writer.execute(BEGIN);
        int spillStep = random.nextInt(10);
        for (int step = 0; step < 6; step++) {
          writer.execute("SAVEPOINT step;" + (step == spillStep ? SPILL : ""));
          changeRandomRow(writer, random);
          if (random.nextInt(5) == 0) {
            writer.execute("ROLLBACK TO step");
          }
        }
        writer.execute("COMMIT");
      }
    }
    session.execute("COMMIT");

    assertThat(sqlState.join()).isEqualTo("00000");
    assertThat(session.query("SELECT * FROM item WHERE origin IS DISTINCT FROM matched_origin"))
        .isEmpty();
  }

  @Test
  void updateReachesEachRowAfterMoreMovesThanAreRecorded() {
    updateAfterManyMoves();

    assertThat(session.query("SELECT count(*) FROM item WHERE price = 10")).containsExactly("0");
  }

  @Test
  @ExpectedToFail("The statement runs again on a new snapshot, which has the new row")
  void updateSkipsANewRowAfterMoreMovesThanAreRecorded() {
    updateAfterManyMoves();

    assertThat(session.query("SELECT price FROM item WHERE id = 'new'")).containsExactly("20");
  }

  private void updateAfterManyMoves() {
    session.execute(
        """
        CREATE TABLE item (id text PRIMARY KEY, price int);
        INSERT INTO item SELECT n || repeat('x', 2000), 10 FROM generate_series(1, 1100) n
        """);
    session.execute(BEGIN + "UPDATE item SET id = id || 'y'; INSERT INTO item VALUES ('new', 20)");
    CompletableFuture<String> sqlState =
        startBlocked(BEGIN + "UPDATE item SET price = price + 1; COMMIT");
    session.execute("COMMIT");
    assertThat(sqlState.join()).isEqualTo("00000");
  }

  private void createFiller() {
    session.execute("CREATE TABLE filler (id int PRIMARY KEY)");
    session.execute("INSERT INTO filler SELECT generate_series(1, 200)");
  }

  private static void changeRandomRow(TestSession writer, SplittableRandom random) {
    List<String> usedIds = writer.query("SELECT id FROM item WHERE id > 0 ORDER BY id");
    List<String> freeIds = new ArrayList<>();
    for (int id = 1; id <= usedIds.size() + 3; id++) {
      freeIds.add("" + id);
    }
    freeIds.removeAll(usedIds);
    String id = usedIds.get(random.nextInt(usedIds.size()));
    int choice = random.nextInt(6);
    if (choice == 0) {
      writer.execute("DELETE FROM item WHERE id = " + id);
      return;
    }
    String newId = freeIds.get(random.nextInt(freeIds.size()));
    writer.execute("UPDATE item SET id = %s WHERE id = %s".formatted(newId, id));
    if (choice == 1) {
      writer.execute("INSERT INTO item VALUES (%s)".formatted(id));
    }
  }
}
