package dev.quorate.sql.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.error.SqlException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Inputs that are large enough for helper threads give the result of a serial run. */
class ParallelCopyTest extends DatabaseTest {
  private static final int ROW_COUNT = 30_000;
  private static final int SPECIAL_LINE_NUMBER = 27_000;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int      | -1,5,"a ""b"" c"  | COPY 30000
          int      | -1,5,LONG         | COPY 30000
          positive | -1,5,a            | COPY 30000
          int      | \\.                | COPY 26999
          positive | -1,-5,a           | 23514
          int      | -1,x,a            | 22P02
          int      | -1,5              | 22P04
          int      | -1,5,aCR          | 22P04
          int      | -1,,a             | 23502
          int      | 7,5,a             | 23505
          """)
  void specialLineHasItsSerialResult(String type, String specialLine, String expectedStart) {
    session.execute("CREATE DOMAIN positive AS int CHECK (VALUE > 0)");
    byte[] data = createInput(specialLine.replace("LONG", "é".repeat(100_000)).replace("CR", "\r"));

    checkResult("id int PRIMARY KEY, weight " + type, data, expectedStart);
    if (!expectedStart.equals("23505")) {
      // Helpers pack the rows of a table without indexes.
      checkResult("id int, weight " + type, data, expectedStart);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "weight < 5, 23514",
    "weight <= 5, COPY 30000",
    "1 / (weight - 5) < 9, 22012",
    "now() > '2020-01-01', COPY 30000"
  })
  void checkHasItsSerialResult(String condition, String expectedStart) {
    checkResult(
        "id int, weight int CHECK (" + condition + ")", createInput("-1,5,a"), expectedStart);
  }

  private void checkResult(String columns, byte[] data, String expectedStart) {
    String result = copyRows(columns, data, 4);

    assertThat(result).startsWith(expectedStart).isEqualTo(copyRows(columns, data, 0));
    if (!result.startsWith("COPY")) {
      assertThat(result).contains("line " + SPECIAL_LINE_NUMBER);
    }
  }

  @Test
  void sortThatExceedsItsMemoryKeepsEveryEntry() {
    session.execute(
        """
        SET maintenance_work_mem = '1MB';
        CREATE TABLE item AS SELECT n * 7919 % 100003 AS id, md5(n::text) || repeat('x', 400) AS code
          FROM generate_series(1, 100000) n;
        ALTER TABLE item ADD PRIMARY KEY (id);
        CREATE UNIQUE INDEX ON item (code)
        """);

    assertThat(session.query("SELECT count(*) FROM item")).containsExactly("100000");
    assertThat(
            session.query(
                "SELECT count(*) FROM item a WHERE id = (SELECT id FROM item WHERE code = a.code)"))
        .containsExactly("100000");
    assertThat(session.getSqlState("CREATE UNIQUE INDEX ON item ((id % 100000))"))
        .isEqualTo("23505");
  }

  private static byte[] createInput(String specialLine) {
    StringBuilder input = new StringBuilder();
    for (int number = 1; number <= ROW_COUNT; number++) {
      input.append(
          number == SPECIAL_LINE_NUMBER ? specialLine : number + ",1," + "note".repeat(16));
      input.append('\n');
    }
    return input.toString().getBytes(UTF_8);
  }

  /** Returns the tag and a checksum of the rows, or the error. */
  private String copyRows(String columns, byte[] data, int helperCount) {
    session.execute("SET max_parallel_workers_per_gather = " + helperCount);
    session.execute("BEGIN; CREATE TABLE item (" + columns + " NOT NULL, note text)");
    try {
      String tag = session.copyIn("COPY item FROM STDIN CSV", data).tag;
      List<String> checksum = session.query("SELECT md5(string_agg(item::text, '')) FROM item");
      return tag + checksum;
    } catch (SqlException error) {
      return error.getState().getCode() + error.getMessage() + error.getFields();
    } finally {
      session.execute("ROLLBACK");
    }
  }
}
