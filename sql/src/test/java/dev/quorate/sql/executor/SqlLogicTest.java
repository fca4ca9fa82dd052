package dev.quorate.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.error.SqlException;
import java.io.IOException;
import java.net.JarURLConnection;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs sqllogictest: one file of each family, or those that match the system property {@code
 * sqllogictest.files}. The expected results are SQLite's. If {@code sqllogictest.oracle} is the
 * JDBC URL of a PostgreSQL server, an entry that fails there in the same way is counted separately.
 */
class SqlLogicTest {
  private static final String DEFAULT_FILES =
      "select[25]|index/(between/10|delete/10|in/10|view/10)/slt_good_0|random/groupby/slt_good_13";

  private enum Outcome {
    PASSED,
    SAME_ERROR_AS_POSTGRES,
    SAME_ANSWER_AS_POSTGRES,
    ERROR,
    WRONG_ANSWER
  }

  private static final Map<Outcome, LongAdder> COUNTS = new ConcurrentSkipListMap<>();

  @TempDir Path directory;
  private Connection oracle;

  @AfterEach
  void closeOracle() throws SQLException {
    if (oracle != null) {
      oracle.close();
    }
  }

  static Stream<String> listFiles() throws IOException {
    String pattern =
        "test/(" + System.getProperty("sqllogictest.files", DEFAULT_FILES) + ")\\.test";
    JarURLConnection corpus =
        (JarURLConnection) ClassLoader.getSystemResource("test/select1.test").openConnection();
    return corpus.getJarFile().stream()
        .map(ZipEntry::getName)
        .filter(name -> name.matches(pattern));
  }

  @AfterAll
  static void printCounts() {
    System.out.println("sqllogictest: " + COUNTS);
  }

  @ParameterizedTest
  @MethodSource("listFiles")
  void resultsMatchCorpus(String file) throws IOException, SQLException {
    String oracleUrl = System.getProperty("sqllogictest.oracle", "");
    if (!oracleUrl.isEmpty()) {
      oracle = DriverManager.getConnection(oracleUrl);
      askOracle(
          new SqlLogicScript.Entry(List.of("statement"), "SET search_path = pg_temp", List.of()));
    }
    List<String> failures = new ArrayList<>();
    try (TestDatabase database = new TestDatabase(directory);
        TestSession session = database.connect()) {
      for (SqlLogicScript.Entry entry : SqlLogicScript.readEntries(file)) {
        List<String> actual = runEntry(entry, session);
        Outcome outcome = classifyResult(entry, actual);
        COUNTS.computeIfAbsent(outcome, _ -> new LongAdder()).increment();
        if (outcome == Outcome.ERROR || outcome == Outcome.WRONG_ANSWER) {
          failures.add(
              outcome + ": " + entry.sql() + " gave " + actual + ", expected " + entry.expected());
        }
      }
    }
    assertThat(failures.subList(0, Math.min(failures.size(), 10)))
        .as("the first of %d failures in %s", failures.size(), file)
        .isEmpty();
  }

  private Outcome classifyResult(SqlLogicScript.Entry entry, List<String> actual)
      throws SQLException {
    boolean isError = !actual.isEmpty() && actual.getFirst().startsWith("SQLSTATE ");
    boolean isPassed =
        entry.isQuery()
            ? actual.equals(entry.expected())
            : isError == entry.header().get(1).equals("error");
    // Every statement also runs on the oracle, which keeps its tables the same.
    boolean matchesOracle =
        oracle != null && (!isPassed || !entry.isQuery()) && askOracle(entry).equals(actual);
    if (isPassed) {
      return Outcome.PASSED;
    }
    if (matchesOracle) {
      return isError ? Outcome.SAME_ERROR_AS_POSTGRES : Outcome.SAME_ANSWER_AS_POSTGRES;
    }
    return isError ? Outcome.ERROR : Outcome.WRONG_ANSWER;
  }

  private static List<String> runEntry(SqlLogicScript.Entry entry, TestSession session) {
    try {
      TestSession.Result result = session.execute(entry.sql());
      return entry.isQuery() ? entry.formatRows(result.rows) : List.of();
    } catch (SqlException e) {
      return List.of("SQLSTATE " + e.getState().getCode());
    }
  }

  private List<String> askOracle(SqlLogicScript.Entry entry) throws SQLException {
    try (Statement statement = oracle.createStatement()) {
      if (!statement.execute(entry.sql()) || !entry.isQuery()) {
        return List.of();
      }
      ResultSet result = statement.getResultSet();
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(new ArrayList<>());
        for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
          rows.getLast().add(result.getString(i));
        }
      }
      return entry.formatRows(rows);
    } catch (SQLException e) {
      if (oracle.isClosed()) {
        throw e;
      }
      return List.of("SQLSTATE " + e.getSQLState());
    }
  }
}
