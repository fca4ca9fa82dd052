package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * At SERIALIZABLE, SKIP LOCKED omits only locked rows, and workers conflict only over missed jobs.
 */
class SkipLockedTest extends DatabaseTest {
  private static final String LOCK = " FOR UPDATE SKIP LOCKED";
  private static final String TAKE_JOB =
      "SELECT id FROM job WHERE state = 'ready' ORDER BY priority, id LIMIT %d" + LOCK;

  @BeforeEach
  void createTables() {
    session.execute(
        """
        CREATE TABLE booking (id int PRIMARY KEY, room int, slot int, is_active bool DEFAULT true);
        INSERT INTO booking VALUES (10, 1, 10), (20, 2, 10), (30, 3, 10);
        INSERT INTO booking VALUES (41, 4, 10, false), (42, 4, 10, false);
        CREATE TABLE room (id int PRIMARY KEY, use_count int);
        INSERT INTO room VALUES (1, 0), (4, 0), (9, 0);
        CREATE TABLE job (id serial PRIMARY KEY, priority int, state text DEFAULT 'ready')\
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          WHERE room = 9 | INSERT INTO booking VALUES (1, 9) | WHERE room = 9 | INSERT INTO booking VALUES (2, 9)
          WHERE room = 9 LIMIT 1 | INSERT INTO booking VALUES (1, 9) | WHERE room = 9 LIMIT 1 | INSERT INTO booking VALUES (2, 9)
          WHERE id = 1 | INSERT INTO booking VALUES (2, 9) | WHERE id = 2 | INSERT INTO booking VALUES (1, 9)
          WHERE room = 4 AND is_active | UPDATE booking SET is_active = true WHERE id = 41 | WHERE room = 4 AND is_active | UPDATE booking SET is_active = true WHERE id = 42
          WHERE room = 1 ORDER BY slot LIMIT 1 | INSERT INTO booking VALUES (1, 2, 5) | WHERE room = 2 ORDER BY slot LIMIT 1 | INSERT INTO booking VALUES (2, 1, 5)
          WHERE room = 1 ORDER BY -slot LIMIT 1 | INSERT INTO booking VALUES (1, 2, 50) | WHERE room = 2 ORDER BY -slot LIMIT 1 | INSERT INTO booking VALUES (2, 1, 50)
          WHERE room IN (SELECT id FROM room WHERE id > 5) | INSERT INTO booking VALUES (1, 9) | WHERE room = 9 | INSERT INTO booking VALUES (2, 9)
          """)
  void refusesWriteSkew(
      String firstRead, String firstWrite, String secondRead, String secondWrite) {
    for (String setup : List.of("SELECT", "CREATE INDEX ON booking (room, slot)")) {
      session.execute(
          setup + "; DELETE FROM booking WHERE id < 10; UPDATE booking SET is_active = id < 40");
      session.execute("BEGIN; SELECT id FROM booking " + firstRead + LOCK);
      other.execute("BEGIN; SELECT id FROM booking " + secondRead + LOCK);
      session.execute(firstWrite);
      other.execute(secondWrite);
      session.execute("COMMIT");
      assertThat(other.getSqlState("COMMIT")).as(setup).isEqualTo("40001");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"WHERE id = 9", "WHERE id > 8", "WHERE id = 9 FOR UPDATE"})
  void refusesWriteSkewWithAnOrdinaryRead(String read) {
    session.execute("BEGIN; SELECT id FROM booking WHERE room = 9" + LOCK);
    other.execute(
        "BEGIN; SELECT use_count FROM room "
            + read
            + "; INSERT INTO booking VALUES (1, 9); COMMIT");
    session.execute("UPDATE room SET use_count = 1 WHERE id = 9");
    assertThat(session.getSqlState("COMMIT")).isEqualTo("40001");
  }

  @Test
  void refusesCycleOfThree() {
    try (TestSession third = database.connect()) {
      List<TestSession> writers = List.of(session, other, third);
      for (int index = 0; index < 3; index++) {
        writers
            .get(index)
            .execute("BEGIN; SELECT id FROM booking WHERE room = " + (6 + index) + LOCK);
        writers
            .get(index)
            .execute("INSERT INTO booking VALUES (%d, %d)".formatted(index, 6 + (index + 1) % 3));
      }
      assertThat(writers.stream().map(writer -> writer.getSqlState("COMMIT")))
          .containsExactly("00000", "40001", "00000");
    }
  }

  /** The observer follows the addition and precedes the writer, which precedes the addition. */
  @ParameterizedTest
  @ValueSource(strings = {"WHERE room = 1", "WHERE room = 1 ORDER BY slot LIMIT 1"})
  void refusesCycleThroughAReadOnlyTransaction(String read) {
    session.execute("BEGIN; SELECT id FROM booking " + read + LOCK);
    session.execute("UPDATE room SET use_count = 1 WHERE id = 1");
    other.execute("INSERT INTO booking VALUES (1, 1, 5)");
    assertThat(other.query("SELECT use_count FROM booking b JOIN room r USING (id)"))
        .containsExactly("0");
    assertThat(session.getSqlState("COMMIT")).isEqualTo("40001");
  }

  @Test
  void commitPassesAnUrgentJobThatAnotherWorkerHasTaken() {
    session.execute("INSERT INTO job (priority) VALUES (1)");
    session.execute("BEGIN; " + TAKE_JOB.formatted(1) + "; DELETE FROM job WHERE id = 1");
    other.execute("INSERT INTO job (priority) VALUES (0)");
    assertThat(other.query("BEGIN; " + TAKE_JOB.formatted(1))).containsExactly("2");
    assertThat(session.getSqlState("COMMIT")).isEqualTo("00000");
  }

  @Test
  void seesNoLaterEffectOfAMissedAddition() {
    session.execute("BEGIN; SELECT id FROM booking WHERE room = 9" + LOCK);
    other.execute(
        "BEGIN; INSERT INTO booking VALUES (1, 9); UPDATE room SET use_count = 1 WHERE id = 9; COMMIT");
    assertThat(session.getSqlState("SELECT use_count FROM room WHERE id = 9 FOR UPDATE"))
        .isEqualTo("40001");
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE FROM job, 00000",
    "BEGIN; SELECT FROM job FOR UPDATE, 00000",
    "BEGIN; SELECT FROM job FOR SHARE, 40001",
    "UPDATE job SET priority = 2, 40001"
  })
  void snapshotPassesAnAdditionThatTheScanWouldNotReturn(String laterSql, String expectedState) {
    session.execute("BEGIN; SELECT id FROM job FOR SHARE SKIP LOCKED");
    other.execute(
        "INSERT INTO job (priority) VALUES (1); UPDATE room SET use_count = 1; " + laterSql);
    assertThat(session.getSqlState("UPDATE room SET use_count = use_count + 1; COMMIT"))
        .isEqualTo(expectedState);
  }

  @Test
  void returnsRowsInTheOrderOfOneSnapshot() {
    session.execute("INSERT INTO job (priority) VALUES (1), (2); BEGIN; SELECT 1");
    other.execute("UPDATE job SET priority = 3 WHERE id = 1");
    assertThat(session.query(TAKE_JOB.formatted(1))).containsExactly("2");
  }

  @Test
  void workersThatAddLaterJobsDoNotConflict() {
    session.execute("INSERT INTO job (priority) VALUES (1), (1)");
    assertThat(session.query("BEGIN; " + TAKE_JOB.formatted(1))).containsExactly("1");
    assertThat(other.query("BEGIN; " + TAKE_JOB.formatted(1))).containsExactly("2");
    session.execute(
        "UPDATE job SET priority = 0 WHERE id = 1; INSERT INTO job (priority) VALUES (1); COMMIT");
    other.execute(
        "DELETE FROM job WHERE id = 2; INSERT INTO job (priority) VALUES (1); UPDATE room SET use_count = 1");
    assertThat(other.getSqlState("COMMIT")).isEqualTo("00000");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "10, false", "10, true"})
  void priorityQueueRunsEachJobOnce(int batchSize, boolean hasIndex) {
    if (hasIndex) {
      session.execute("CREATE INDEX ON job (state, priority, id)");
    }
    List<CompletableFuture<List<String>>> workers =
        IntStream.range(0, 4).mapToObj(_ -> runInBackground(() -> runWorker(batchSize))).toList();
    List<String> takenIds = workers.stream().flatMap(worker -> worker.join().stream()).toList();
    assertThat(takenIds)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(
            session.query("SELECT id FROM job WHERE state = 'done'"));
  }

  private List<String> runWorker(int batchSize) {
    List<String> takenIds = new ArrayList<>();
    try (TestSession worker = database.connect()) {
      for (int round = 0; round < 100; round++) {
        worker.execute(
            "INSERT INTO job (priority) SELECT use_count + %d FROM room WHERE id = 1"
                .formatted(round % 3));
        List<String> ids = worker.query("BEGIN; " + TAKE_JOB.formatted(batchSize));
        ids.forEach(id -> worker.execute("UPDATE job SET state = 'done' WHERE id = " + id));
        String state = worker.getSqlState("COMMIT");
        assertThat(state).isIn("00000", "40001");
        if (state.equals("00000")) {
          takenIds.addAll(ids);
        }
      }
    }
    return takenIds;
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "10, false", "10, true"})
  void queueWithABacklogRunsEachJobOnceWithoutFailures(int batchSize, boolean hasIndex) {
    if (hasIndex) {
      session.execute("CREATE INDEX ON job (state, priority, id)");
    }
    int jobCount = 4 * 25 * batchSize;
    session.execute(
        "INSERT INTO job (priority) SELECT n % 3 FROM generate_series(1, " + jobCount + ") n");
    List<CompletableFuture<List<String>>> workers =
        IntStream.range(0, 4)
            .mapToObj(_ -> runInBackground(() -> drainBacklog(batchSize)))
            .toList();
    assertThat(workers.stream().flatMap(worker -> worker.join().stream()))
        .hasSize(jobCount)
        .containsExactlyInAnyOrderElementsOf(
            session.query("SELECT id FROM job WHERE state = 'done'"));
  }

  /** Each round also adds a job that sorts after the backlog. */
  private List<String> drainBacklog(int batchSize) {
    List<String> takenIds = new ArrayList<>();
    try (TestSession worker = database.connect()) {
      for (int round = 0; round < 25; round++) {
        worker.execute("INSERT INTO job (priority) VALUES (3)");
        for (String id : worker.query("BEGIN; " + TAKE_JOB.formatted(batchSize))) {
          worker.execute("UPDATE job SET state = 'done' WHERE id = " + id);
          takenIds.add(id);
        }
        worker.execute("COMMIT");
      }
    }
    return takenIds;
  }
}
