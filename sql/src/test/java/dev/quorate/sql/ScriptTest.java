package dev.quorate.sql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.runtime.Notice;
import dev.quorate.transaction.TransactionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs scripts whose results were recorded from PostgreSQL 15. A line is a statement, unless it
 * ends within {@code $$}. The indented lines after it are its INFO messages, its rows and its
 * count, or its SQLSTATE.
 */
class ScriptTest {
  private static final Path SCRIPTS = Path.of("src/test/resources/dev/quorate/sql/scripts");
  private static final String INDENT = "  ";

  static List<Path> listScripts() throws IOException {
    try (Stream<Path> files = Files.list(SCRIPTS)) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listScripts")
  void matchesPostgresql(Path script, @TempDir Path directory) throws IOException {
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      runScript(script, database, session);
    }
  }

  static void runScript(Path script, TestDatabase database, TestSession session)
      throws IOException {
    List<String> lines = Files.readAllLines(script);
    SoftAssertions assertions = new SoftAssertions();
    for (int index = 0; index < lines.size(); index++) {
      String sql = lines.get(index);
      if (sql.startsWith("--") || sql.startsWith(INDENT)) {
        continue;
      }
      while (sql.split("\\$\\$", -1).length % 2 == 0) {
        sql = String.join("\n", sql, lines.get(++index));
      }
      List<String> expected =
          lines.stream()
              .skip(index + 1L)
              .takeWhile(line -> line.startsWith(INDENT))
              .map(line -> line.substring(INDENT.length()))
              .toList();
      assertions
          .assertThat(String.join("; ", run(session, sql)))
          .as("line %d: %s", index + 1, sql)
          .isEqualTo(String.join("; ", expected));
      if (index % 3 == 0) {
        database.switchEngine();
      }
    }
    assertions.assertAll();
  }

  static List<String> run(TestSession session, String sql) {
    try {
      TestSession.Result result = session.execute(sql);
      List<String> output = new ArrayList<>();
      result.notices.stream()
          .filter(notice -> notice.severity() == Notice.Severity.INFO)
          .forEach(notice -> output.addAll(("INFO " + notice.message()).lines().toList()));
      output.addAll(result.formatRows());
      if (result.tag.matches("(INSERT|UPDATE|DELETE|MERGE) .*")
          || (result.tag.startsWith("SELECT") && result.columns.isEmpty())) {
        output.add(result.tag);
      }
      return output;
    } catch (SqlException e) {
      return List.of("ERROR " + e.getCode());
    } catch (TransactionException e) {
      return List.of("ERROR " + e.getReason().getSqlState());
    }
  }
}
