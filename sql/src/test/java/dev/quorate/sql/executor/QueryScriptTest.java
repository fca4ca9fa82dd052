package dev.quorate.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.error.SqlException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs scripts whose expected results were recorded from PostgreSQL 15. An entry is a statement,
 * and then either {@code ! SQLSTATE}, or {@code # columns} and one {@code > row} for each row. The
 * rows of a statement with no outer ORDER BY are sorted.
 */
class QueryScriptTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {"expressions", "combinations", "access", "joins", "subqueries", "grouping"})
  void resultsMatchPostgresInMemory(String script) throws IOException {
    runScript(script, "SET work_mem = '64MB'; SET plan_cache_mode = force_generic_plan");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"expressions", "combinations", "access", "joins", "subqueries", "grouping"})
  void resultsMatchPostgresInParallel(String script) throws IOException {
    runScript(
        script,
        "SET plan_cache_mode = force_custom_plan; SET parallel_setup_cost = 50; SET work_mem = '1MB'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"access", "joins", "subqueries", "grouping"})
  void resultsMatchPostgresWhenSpilling(String script) throws IOException {
    runScript(script, "SET work_mem = '64kB'");
    assertThat(directory.resolve("temporary"))
        .as("something spilled, and was deleted")
        .isEmptyDirectory();
  }

  private void runScript(String script, String settings) throws IOException {
    SoftAssertions softly = new SoftAssertions();
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      session.execute(readResource("schema.sql"));
      session.execute(settings);
      for (String entry : readResource(script + ".test").split("\n\n")) {
        List<String> lines = entry.lines().toList();
        softly
            .assertThat(formatResult(session, lines.getFirst()))
            .as(lines.getFirst())
            .isEqualTo(lines.subList(1, lines.size()));
      }
    }
    softly.assertAll();
  }

  private static List<String> formatResult(TestSession session, String sql) {
    TestSession.Result result;
    try {
      result = session.execute(sql);
    } catch (SqlException e) {
      return List.of("! " + e.getState().getCode());
    }
    List<String> lines = new ArrayList<>();
    for (List<String> row : result.rows) {
      StringJoiner line = new StringJoiner("|", "> ", "");
      row.forEach(value -> line.add(Objects.requireNonNullElse(value, "NULL")));
      lines.add(line.toString().strip());
    }
    if (!removeParenthesized(sql).contains("ORDER BY")) {
      Collections.sort(lines);
    }
    List<String> header =
        result.columns.stream()
            .map(column -> column.name() + ":" + column.type().getName())
            .toList();
    lines.addFirst(("# " + String.join("|", header)).strip());
    return lines;
  }

  private static String removeParenthesized(String sql) {
    String reduced = sql.replaceAll("\\([^()]*\\)", "");
    return reduced.equals(sql) ? sql : removeParenthesized(reduced);
  }

  static String readResource(String name) throws IOException {
    try (InputStream input = QueryScriptTest.class.getResourceAsStream(name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
