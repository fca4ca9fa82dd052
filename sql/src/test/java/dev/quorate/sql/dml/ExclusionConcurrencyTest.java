package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Exclusion constraints under concurrent writers, and on many rows. */
class ExclusionConcurrencyTest extends DatabaseTest {
  private static final String ADD_CONSTRAINT =
      "ALTER TABLE booking ADD EXCLUDE USING gist (room WITH =, during WITH &&) ";
  private static final String COUNT_OVERLAPS =
      "SELECT count(*) FROM booking a JOIN booking b ON a.id < b.id AND a.room = b.room AND a.during && b.during";

  @BeforeEach
  void createTable() {
    session.execute(
        "CREATE EXTENSION btree_gist; CREATE TABLE booking (id serial PRIMARY KEY, room int, during int4range)");
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, COMMIT, 23P01",
    "READ COMMITTED, ROLLBACK, 00000",
    "SERIALIZABLE, COMMIT, 23P01",
    "SERIALIZABLE, ROLLBACK, 00000"
  })
  void insertionWaitsForAnOverlappingOne(String isolation, String end, String expectedState) {
    session.execute(ADD_CONSTRAINT);
    session.execute("BEGIN; INSERT INTO booking (room, during) VALUES (1, '[1,5)')");
    other.execute(
        "BEGIN ISOLATION LEVEL "
            + isolation
            + "; INSERT INTO booking (room, during) VALUES (2, '[1,5)')");
    CompletableFuture<String> blocked =
        startBlocked("INSERT INTO booking (room, during) VALUES (1, '[4,9)')");
    session.execute(end);
    assertThat(blocked.join()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, COMMIT, 00000",
    "READ COMMITTED, ROLLBACK, 23P01",
    "SERIALIZABLE, COMMIT, 00000",
    "SERIALIZABLE, ROLLBACK, 23P01"
  })
  void insertionWaitsForTheDeletionOfAnOverlappingRow(
      String isolation, String end, String expectedState) {
    session.execute(ADD_CONSTRAINT + "; INSERT INTO booking (room, during) VALUES (1, '[1,5)')");
    session.execute("BEGIN; DELETE FROM booking");
    other.execute("BEGIN ISOLATION LEVEL " + isolation);
    CompletableFuture<String> blocked =
        startBlocked("INSERT INTO booking (room, during) VALUES (1, '[4,9)')");
    session.execute(end);
    assertThat(blocked.join()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, NOT DEFERRABLE",
    "SERIALIZABLE, NOT DEFERRABLE",
    "READ COMMITTED, INITIALLY DEFERRED",
    "SERIALIZABLE, INITIALLY DEFERRED"
  })
  void randomWritersLeaveNoOverlap(String isolation, String timing) {
    session.execute(ADD_CONSTRAINT + timing);
    List<CompletableFuture<Integer>> writers =
        IntStream.range(0, 4)
            .mapToObj(seed -> runInBackground(() -> writeRandomly(isolation, new Random(seed))))
            .toList();
    assertThat(writers.stream().mapToInt(CompletableFuture::join).sum()).isPositive();
    assertThat(session.query("SELECT count(*) > 5 FROM booking")).containsExactly("t");
  }

  @ParameterizedTest
  @CsvSource({
    "READ COMMITTED, INITIALLY DEFERRED, id = -id, 23P01",
    "SERIALIZABLE, INITIALLY DEFERRED, id = -id, 23P01",
    "READ COMMITTED, INITIALLY DEFERRED, 'during = int4range(20, 30)', 00000",
    "SERIALIZABLE, INITIALLY DEFERRED, 'during = int4range(20, 30)', 00000"
  })
  void updateCommitsWhileAnOverlappingInsertionWaitsForIt(
      String isolation, String timing, String assignment, String expectedState) {
    session.execute(
        ADD_CONSTRAINT + timing + "; INSERT INTO booking (room, during) VALUES (1, '[1,5)')");
    String begin = "BEGIN ISOLATION LEVEL " + isolation + "; ";
    session.execute(begin + "UPDATE booking SET " + assignment);
    CompletableFuture<String> blocked =
        startBlocked(begin + "INSERT INTO booking (room, during) VALUES (1, '[4,9)'); COMMIT");

    assertThat(session.getSqlState("COMMIT")).isEqualTo("00000");
    assertThat(blocked.join()).isEqualTo(expectedState);
  }

  /** Returns the number of violations that were refused. */
  private int writeRandomly(String isolation, Random random) {
    int violationCount = 0;
    try (TestSession writer = database.connect()) {
      for (int round = 0; round < 150; round++) {
        StringBuilder script = new StringBuilder("BEGIN ISOLATION LEVEL " + isolation + ";");
        int room = random.nextInt(2);
        for (int step = 0; step < 2; step++) {
          int start = random.nextInt(300);
          String range = "int4range(%d, %d)".formatted(start, start + 1 + random.nextInt(12));
          String target = " WHERE room = %d AND during @> %d;".formatted(room, random.nextInt(300));
          script.append(
              switch (random.nextInt(5)) {
                case 0 -> "DELETE FROM booking" + target;
                case 1 -> "UPDATE booking SET during = " + range + target;
                default ->
                    "INSERT INTO booking (room, during) VALUES (" + room + ", " + range + ");";
              });
        }
        String state = writer.getSqlState(script + "COMMIT");
        assertThat(state).isIn("00000", "23P01", "40001", "40P01");
        violationCount += state.equals("23P01") ? 1 : 0;
        writer.getSqlState("ROLLBACK");
        assertThat(writer.query(COUNT_OVERLAPS)).containsExactly("0");
      }
    }
    return violationCount;
  }

  /** A check that read all rows of a room would take minutes here. */
  @Test
  void checksReadOnlyTheNeighboringRanges() {
    String insert =
        "INSERT INTO booking (room, during) SELECT 1, int4range(4 * n + %d, 4 * n + %<d + 1) FROM generate_series(1, 20000) n";
    session.execute(insert.formatted(0));
    session.execute(ADD_CONSTRAINT);
    session.execute(insert.formatted(2));
    assertThat(
            session.getSqlState("INSERT INTO booking (room, during) VALUES (1, '[40001,40003)')"))
        .isEqualTo("23P01");
  }
}
