package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A literal has PostgreSQL's value in a shared plan and in a prepared statement. */
@Timeout(60)
class LiteralsTest {
  private static final String START_QUERY = "SELECT timestamptz '2026-01-01 00:00'";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    try (WireClient client = connect()) {
      client.query("CREATE TABLE task (duration interval hour)");
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT max(k) FROM (SELECT a + 1 AS k, a FROM generate_series(1, 3) a GROUP BY ROLLUP (a + 1, a)) s WHERE a IS NULL | 4
          SELECT count(*) = count(DISTINCT k) FROM (SELECT floor(random() * 50) AS k FROM generate_series(1, 5000) GROUP BY floor(random() * 50)) s | t
          INSERT INTO task VALUES ('2') RETURNING duration | 02:00:00
          SELECT '2'::interval year | 2 years
          SELECT '01' IN (a + 1, a::text) FROM generate_series(1, 1) a | f
          SELECT count(*) FROM generate_series(0, 1) a WHERE 1 / a > 0 OR 1 = 1 | 2
          """)
  void templateHasTheResultOfTheOriginal(String sql, String expectedRow) throws IOException {
    try (WireClient client = connect()) {
      assertThat(client.query(sql)).startsWith("T D(" + expectedRow + ") C(");
    }
  }

  /** In a transaction that has written, the coordinator analyzes the statement. */
  @ParameterizedTest
  @ValueSource(strings = {"SELECT", "BEGIN; DELETE FROM task WHERE false"})
  void preparedStatementKeepsItsTimeZone(String preamble) throws IOException {
    try (WireClient client = connect()) {
      client.query(preamble);
      client.query("SET timezone = 'Asia/Tokyo'; PREPARE by_sql AS " + START_QUERY);
      client.parse("by_protocol", START_QUERY).add('D', "Sby_protocol").sync();
      client.query("SET timezone = 'UTC'");

      assertThat(client.query("EXECUTE by_sql")).contains("D(2025-12-31 15:00:00+00)");
      assertThat(client.query("EXECUTE by_protocol")).contains("D(2025-12-31 15:00:00+00)");
      assertThat(client.query(START_QUERY)).contains("D(2026-01-01 00:00:00+00)");
    }
  }

  @Test
  void nowIsTheTimeOfTheAnalysis() throws IOException {
    try (WireClient client = connect();
        WireClient other = connect()) {
      client.query("SELECT 1");
      other.query("CREATE TABLE mark AS SELECT now() AS before_parse");
      client
          .parse("s", "SELECT 'now' > before_parse, 'now' < now() FROM mark")
          .add('D', "Ss")
          .sync();

      assertThat(client.query("EXECUTE s")).contains("D(t,t)");
    }
  }

  @Test
  void argumentOfExecuteIsNotRounded() throws IOException {
    try (WireClient client = connect()) {
      client.query(
          "SET extra_float_digits = 0; PREPARE s(int, float8) AS SELECT $1, $2 = 1::float8 / 3");

      assertThat(client.query("EXECUTE s(7, 1::float8 / 3)")).contains("D(7,t)");
    }
  }

  private static WireClient connect() throws IOException {
    return new WireClient(cluster.getPort(TestCluster.FOLLOWER));
  }
}
