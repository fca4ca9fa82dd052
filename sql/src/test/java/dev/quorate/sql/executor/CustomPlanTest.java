package dev.quorate.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the plans of long statements: their choice of indexes, and parallel execution. */
class CustomPlanTest {
  private static final String SERIAL = "SET plan_cache_mode = force_generic_plan";
  private static final String PARALLEL = "RESET plan_cache_mode; SET parallel_setup_cost = 200";

  @TempDir static Path directory;
  private static TestDatabase database;
  private TestSession session;

  @BeforeAll
  static void createSchema() {
    database = new TestDatabase(directory);
    try (TestSession owner = database.connect()) {
      owner.execute(
          """
          CREATE TABLE parent (id int PRIMARY KEY, state text, day int, amount numeric, ratio float8);
          CREATE INDEX parent_state ON parent (state);
          CREATE INDEX parent_day ON parent (day);
          CREATE TABLE child (parent_id int, line int, code int, PRIMARY KEY (parent_id, line));
          CREATE TABLE note (total numeric);
          CREATE TABLE document AS SELECT n, string_agg(md5(n || '-' || k), '') AS body
            FROM generate_series(1, 100) n, generate_series(1, 2000) k GROUP BY n;
          INSERT INTO parent SELECT n, CASE WHEN n % 2000 = 0 THEN 'open' ELSE 'closed and archived' END, n / 20,
            nullif(n % 997, 5) / 8.0, 1.0 / n FROM generate_series(1, 20000) n;
          INSERT INTO child SELECT n, line, nullif(n * 31 % 5003, 7)
            FROM generate_series(1, 20000) n, generate_series(1, n % 3) line WHERE n % 1000 < 900
          """);
    }
    // Estimates of files are coarser than those of the write buffer.
    database.getStorage().waitUntilApplied();
    database.getStorage().getDatabase().flush();
  }

  @AfterAll
  static void closeDatabase() {
    database.close();
  }

  @BeforeEach
  void connect() {
    session = database.connect();
  }

  @AfterEach
  void disconnect() {
    session.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT * FROM parent WHERE state = 'closed and archived' AND day BETWEEN 5 AND 6 | using parent_day
          SELECT * FROM parent WHERE state = 'open' AND day > 5                            | using parent_state
          SELECT * FROM parent WHERE state = 'closed and archived' ORDER BY day LIMIT 5    | using parent_day
          SELECT sum(amount) FROM parent WHERE day > 5                                     | Seq Scan
          """)
  void indexIsChosenByTheSizeOfItsRange(String sql, String expectedScan) {
    assertThat(explainQuery(sql)).contains(expectedScan);
  }

  @Test
  void parameterValuesChooseTheIndex() {
    SqlStatement explain =
        database
            .getEngine()
            .prepare(
                "EXPLAIN SELECT * FROM parent WHERE state LIKE $1 AND ($2::int IS NULL OR day = $2)",
                new int[0]);
    assertThat(session.execute(explain, "op%", null).formatRows().toString())
        .contains("parent_state");
    assertThat(session.execute(explain, "c%", 7L).formatRows().toString()).contains("parent_day");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM parent",
        "SELECT id FROM parent WHERE amount > 100 ORDER BY id DESC",
        "SELECT id FROM parent ORDER BY amount DESC, id LIMIT 70 OFFSET 3",
        "SELECT count(*), count(amount), sum(day), avg(day), avg(amount), min(state) FROM parent",
        "SELECT count(*), sum(day), avg(day), count(DISTINCT day) FROM parent WHERE amount < 0",
        "SELECT sum(ratio), array_agg(id) FROM parent",
        "SELECT state, count(*), sum(id::int8) FILTER (WHERE id % 2 = 0) FROM parent GROUP BY 1 ORDER BY 1",
        "SELECT line, count(DISTINCT code), count(code), avg(code) FROM child GROUP BY 1 ORDER BY 1",
        "SELECT code, max(parent_id) FROM child GROUP BY 1 ORDER BY 1",
        "SELECT line, code % 3, count(*) FROM child GROUP BY ROLLUP (1, 2) ORDER BY 1, 2, 3",
        "SELECT id FROM parent EXCEPT SELECT code FROM child ORDER BY 1",
        "SELECT day FROM parent EXCEPT ALL SELECT parent_id FROM child ORDER BY 1 DESC",
        "SELECT day FROM parent UNION ALL SELECT parent_id FROM child ORDER BY 1",
        "SELECT id, amount, count(code) FROM parent LEFT JOIN child ON parent_id = id GROUP BY 1 ORDER BY 1",
        "SELECT id, parent_id, line FROM parent JOIN child ON code = day ORDER BY 1, 2, 3",
        "SELECT count(id), count(line) FROM (SELECT * FROM parent WHERE day < 9) p FULL JOIN child ON code = id",
        "SELECT id, parent_id, line FROM parent FULL JOIN child ON code = id AND day > line ORDER BY 1, 2, 3",
        "SELECT line, count(*), count(id), sum(day) FROM parent FULL JOIN child ON code = id GROUP BY 1 ORDER BY 1",
        "SELECT id, code FROM child FULL JOIN parent ON code = id ORDER BY 2 DESC, 1 LIMIT 40",
        "SELECT id FROM parent WHERE NOT EXISTS (SELECT FROM child WHERE parent_id = id AND line = 2)",
        "SELECT id FROM parent WHERE amount > (SELECT avg(amount) FROM parent) AND id NOT IN (SELECT line FROM child)"
      })
  void parallelResultEqualsSerialResult(String sql) {
    // The transaction's own writes must reach every partition.
    for (String start :
        List.of(
            "",
            "BEGIN; DELETE FROM child WHERE code % 40 = 0; UPDATE parent SET amount = 3 WHERE id % 90 = 0")) {
      session.execute(start);
      session.execute(SERIAL);
      List<String> expected = session.query(sql);
      session.execute(PARALLEL);
      assertThat(explainQuery(sql)).contains("Gather");
      for (String workMemory : List.of("64kB", "16MB")) {
        session.execute("SET work_mem = '" + workMemory + "'");
        assertThat(session.query(sql)).isEqualTo(expected);
      }
    }
  }

  @Test
  void keysWithALongCommonPrefixArePartitioned() {
    session.execute(PARALLEL);
    assertThat(explainQuery("ANALYZE SELECT id FROM parent WHERE state = 'closed and archived'"))
        .containsPattern("Scan .* loops=\\d\\d+");
  }

  @Test
  void longListIsPartitioned() {
    session.execute(PARALLEL);
    String ids =
        IntStream.range(0, 300)
            .mapToObj(n -> String.valueOf(2 + 3 * n))
            .collect(Collectors.joining(", "));
    String sql = "SELECT count(*), sum(line) FROM child WHERE parent_id IN (" + ids + ")";
    assertThat(explainQuery(sql)).contains("Gather");
    assertThat(session.query(sql)).containsExactly("600|900");
  }

  @Test
  void fewLargeRowsAreNotTakenForMany() {

    assertThat(explainQuery("SELECT max(body) FROM document"))
        .contains("rows=1000")
        .doesNotContain("Gather");
  }

  @Test
  void firstErrorInScanOrderIsReported() {
    session.execute(PARALLEL);
    String sql = "SELECT sum(CASE WHEN id > 9000 THEN (id || 'x')::int END) FROM parent";
    assertThat(explainQuery(sql)).contains("Gather");
    assertThatThrownBy(() -> session.execute(sql)).hasMessageContaining("9001x");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM parent WHERE random() < 2",
        "SELECT id FROM parent FOR UPDATE",
        "SELECT id FROM parent WHERE amount > 1 LIMIT 3",
        "WITH c AS MATERIALIZED (SELECT 1 AS n) SELECT id FROM parent WHERE amount > (SELECT n FROM c)"
      })
  void statementThatCannotBePartitionedRunsSerially(String sql) {
    session.execute(PARALLEL);
    assertThat(explainQuery(sql)).doesNotContain("Gather");
  }

  @Test
  void parallelReadsAreValidated() {
    session.execute(PARALLEL);
    String sql = "INSERT INTO note SELECT sum(ratio::numeric) FROM parent";
    assertThat(explainQuery(sql)).contains("Gather");
    try (TestSession other = database.connect()) {
      session.execute("BEGIN; " + sql);
      other.execute("UPDATE parent SET amount = amount + 1 WHERE id = 15000");
      assertThat(session.getSqlState("COMMIT")).isEqualTo("00000");

      session.execute("BEGIN; " + sql);
      other.execute("UPDATE parent SET ratio = ratio + 1 WHERE id = 15000");
      assertThat(session.getSqlState("COMMIT")).isEqualTo("40001");
    }
  }

  @Test
  void predicateOfAScanWithManyPartitionsIsKeptForValidation() {
    session.execute("SET parallel_setup_cost = 0");
    session.execute("BEGIN; INSERT INTO note SELECT sum(amount) FROM parent WHERE ratio > 0.5");
    try (TestSession other = database.connect()) {
      other.execute("UPDATE parent SET amount = amount + 1 WHERE id = 15001");
    }
    assertThat(session.getSqlState("COMMIT")).isEqualTo("00000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE child SET parent_id = parent_id + 20000 WHERE code % 7 = 1 RETURNING *",
        "DELETE FROM child USING parent WHERE id = parent_id AND amount = 2 RETURNING id, line",
        "INSERT INTO child SELECT parent_id + 1000, line + 2, code FROM child RETURNING *"
      })
  void parallelScanOfAWriteDoesNotSeeItsWrites(String sql) {
    session.execute(SERIAL + "; BEGIN");
    List<String> expected = session.query(sql).stream().sorted().toList();
    session.execute("ROLLBACK; " + PARALLEL + "; SET work_mem = '64kB'; BEGIN");
    assertThat(explainQuery(sql)).contains("Gather");
    assertThat(session.query(sql).stream().sorted().toList()).isNotEmpty().isEqualTo(expected);
  }

  @Test
  @Timeout(60)
  void nestedRepetitionOfSubqueriesIsPlannedQuickly() {
    String condition = "true";
    for (int depth = 0; depth < 40; depth++) {
      condition = "(SELECT " + condition + ") BETWEEN true AND true";
    }
    session.execute(PARALLEL);
    assertThat(session.query("SELECT count(*) FROM parent WHERE day < 0 OR " + condition))
        .containsExactly("20000");
  }

  @Test
  void interruptStopsEveryThread() {
    session.execute(PARALLEL);
    String sql =
        "SELECT count(*) FROM parent a, parent b, child c WHERE a.day + b.day + c.code < 0";
    assertThat(explainQuery(sql)).contains("Gather");
    session.setTransactionDecorator(transaction -> {
      AtomicInteger checkCount = new AtomicInteger();
      transaction.setThrottle(() -> {
        if (checkCount.incrementAndGet() == 200) {
          transaction.interrupt(new SqlException(SqlState.QUERY_CANCELED, "canceled"));
        }
      });
      return transaction;
    });
    assertThat(session.getSqlState(sql)).isEqualTo("57014");
  }

  private String explainQuery(String sql) {
    return String.join("\n", session.query("EXPLAIN " + sql));
  }
}
