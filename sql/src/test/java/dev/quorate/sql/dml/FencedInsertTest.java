package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.function.FunctionRegistry;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.Extension;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FencedInsertTest extends DatabaseTest {
  private static final String QUERY =
      " SELECT id, CASE id WHEN 3000 THEN pause(weight) ELSE weight END FROM item";
  private static final String UPDATE = "UPDATE item SET weight = weight + 1 WHERE id IN (1, 3000)";
  private static final String TOTALS = "SELECT count(*), sum(weight) FROM ";

  private final CompletableFuture<Void> pauseStart = new CompletableFuture<>();
  private final CompletableFuture<Void> pauseEnd = new CompletableFuture<>();

  @BeforeEach
  void createTables() {
    database.addExtension(
        new Extension() {
          @Override
          public void defineFunctions(FunctionRegistry.Builder builder) {
            builder
                .define("pause(int4) int4")
                .markVolatile()
                .asUnary((context, value) -> {
                  ExecutionContext.from(context).requireBlocking();
                  pauseStart.complete(null);
                  while (!pauseEnd.isDone()) {
                    ExecutionContext.from(context).chargeWork(1);
                    LockSupport.parkNanos(1_000_000);
                  }
                  return value;
                });
          }
        });
    session.execute(
        """
        CREATE TABLE item (id int PRIMARY KEY, weight int);
        INSERT INTO item SELECT n, 0 FROM generate_series(1, 3000) n;
        CREATE TABLE archive (id int PRIMARY KEY, weight int);
        CREATE TABLE parted (id int, weight int) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF parted DEFAULT;
        CREATE TABLE child (id int REFERENCES item, weight int);
        CREATE TEMP TABLE scratch (id int, weight int)
        """);
    session.allowFences();
  }

  @AfterEach
  void endPause() {
    pauseEnd.complete(null);
  }

  /** Returns once the INSERT has read all of its source, and that has changed. */
  private CompletableFuture<String> startInsert(String target, String clause) {
    CompletableFuture<String> state =
        runInBackground(() -> session.getSqlState("INSERT INTO " + target + QUERY + clause));
    CompletableFuture.anyOf(pauseStart, state).join();
    assertThat(state).isNotDone();
    try (TestSession writer = database.connect()) {
      writer.execute(UPDATE);
    }
    return state;
  }

  private String finishInsert(CompletableFuture<String> state) {
    pauseEnd.complete(null);
    return state.join();
  }

  @ParameterizedTest
  @ValueSource(strings = {"archive", "parted", "part", "scratch"})
  void insertHasTheRowsOfItsSnapshot(String target) {
    assertThat(finishInsert(startInsert(target, ""))).isEqualTo("00000");
    assertThat(session.query(TOTALS + target)).containsExactly("3000|0");
    database.failOver();
    assertThat(other.getSqlState("BEGIN READ ONLY; TABLE archive; TABLE parted; COMMIT"))
        .isEqualTo("00000");
  }

  @Test
  void upsertMayReadItsTarget() {
    other.execute("INSERT INTO archive VALUES (1, 10), (2, 20)");
    String clause =
        " WHERE id NOT IN (SELECT id FROM archive WHERE weight = 20) ON CONFLICT (id) DO UPDATE SET weight = archive.weight + 5";
    assertThat(finishInsert(startInsert("archive", clause))).isEqualTo("00000");
    assertThat(other.query(TOTALS + "archive")).containsExactly("3000|35");
  }

  @Test
  void targetWithAForeignKeyIsValidatedAsUsual() {
    String state = finishInsert(startInsert("child", ""));
    assertThat(state + " " + other.query(TOTALS + "child"))
        .isIn("40001 [0|null]", "00000 [3000|2]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE parted",
        "TABLE part",
        "INSERT INTO part SELECT 0, 0 WHERE false",
        "CREATE TABLE copy AS TABLE parted",
        "COPY part TO STDOUT"
      })
  void insertYieldsToAUserOfItsTarget(String sql) {
    CompletableFuture<String> state = startInsert("part", "");
    other.execute(sql);
    assertThat(state.join()).isEqualTo("40001");

    assertThat(other.getSqlState("BEGIN READ ONLY; TABLE parted; COMMIT")).isEqualTo("00000");
    pauseEnd.complete(null);
    session.execute("INSERT INTO part" + QUERY);
    assertThat(other.query(TOTALS + "parted")).containsExactly("3000|2");
  }

  @Test
  void readCommittedReaderNeitherWaitsNorStopsTheInsert() {
    CompletableFuture<String> state = startInsert("archive", "");
    other.execute("BEGIN ISOLATION LEVEL READ COMMITTED");
    other.getState().setTransactionModes("read committed", false, true);
    assertThat(other.query("SELECT count(*) FROM archive")).containsExactly("0");
    assertThat(finishInsert(state)).isEqualTo("00000");
  }

  @Test
  void readerOfALaterSourceNeverMissesTheRows() {
    CompletableFuture<String> state = startInsert("archive", "");
    assertThat(other.query("BEGIN; " + TOTALS + "item")).containsExactly("3000|2");
    assertThat(finishInsert(state)).isEqualTo("00000");

    assertThat(other.query(TOTALS + "archive")).containsExactly("3000|0");
  }

  @Test
  void earlierReaderOfTheTargetCannotWriteTheSource() {
    other.execute("BEGIN; TABLE archive");
    CompletableFuture<String> state = startInsert("archive", "");
    assertThat(other.getSqlState("UPDATE item SET weight = 7 WHERE id = 2; COMMIT"))
        .isEqualTo("40001");
    assertThat(finishInsert(state)).isEqualTo("00000");
  }

  @Test
  void fenceOfAFailedCoordinatorHasNoEffect() {
    CompletableFuture<String> state = startInsert("archive", "");
    database.failOver();
    assertThat(finishInsert(state)).isNotEqualTo("00000");
    assertThat(other.query("BEGIN READ ONLY; SELECT count(*) FROM archive")).containsExactly("0");
  }
}
