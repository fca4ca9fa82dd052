package dev.quorate.cluster.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A selective query reads about as few rows as in PostgreSQL 15, and returns the same ones. */
final class RowsReadIT {
  private static final int ROW_COUNT = 20_000;
  private static final Pattern SCAN =
      Pattern.compile(
          "(Seq|Index|Index Only|Bitmap Heap) Scan .*actual .*rows=(\\d+) loops=(\\d+)");
  private static final Pattern REMOVED_ROWS = Pattern.compile("Rows Removed by Filter: (\\d+)");

  private static PostgresServer server;
  private static LocalCluster cluster;
  private static Connection postgres;
  private static Connection quorate;

  @BeforeAll
  static void createTables(@TempDir Path directory) throws Exception {
    server = PostgresServer.start();
    cluster = LocalCluster.builder(directory).start();
    postgres = server.connect();
    quorate = DriverManager.getConnection(cluster.getJdbcUrl(1));
    executeOnBoth(
        """
        SET TimeZone = 'America/New_York';
        -- A parallel scan shows rounded averages for each of its loops.
        SET max_parallel_workers_per_gather = 0;
        CREATE TYPE currency AS ENUM ('EUR', 'GBP', 'USD');
        CREATE TABLE posting (
          book int, line int, currency currency, address text, error text, is_sent bool,
          due date, created timestamp, PRIMARY KEY (book, line));
        INSERT INTO posting SELECT n / 19000, n, (enum_range(NULL::currency))[1 + n %% 3],
          'wallet_' || n, CASE WHEN n %% 5000 = 0 THEN 'failed' END, n %% 4000 <> 0,
          date '2020-01-01' + n, timestamp '2020-01-01' + n * interval '1 hour'
          FROM generate_series(1, %d) n;
        CREATE INDEX ON posting (currency, line);
        CREATE INDEX ON posting (address text_pattern_ops);
        CREATE INDEX ON posting (error);
        CREATE INDEX ON posting (is_sent);
        CREATE INDEX ON posting (due);
        CREATE INDEX ON posting (created, line);
        CREATE TABLE archive (line int PRIMARY KEY);
        INSERT INTO archive SELECT line FROM posting;
        CREATE TABLE recent (line int PRIMARY KEY);
        CREATE VIEW both_entries AS TABLE archive UNION ALL TABLE recent;
        CREATE TABLE event (created timestamp) PARTITION BY RANGE (created);
        CREATE TABLE new_event PARTITION OF event FOR VALUES FROM ('2022-04-10') TO (MAXVALUE);
        CREATE TABLE old_event PARTITION OF event FOR VALUES FROM (MINVALUE) TO ('2022-04-10');
        INSERT INTO event SELECT created FROM posting;
        CREATE TABLE invoice (currency currency);
        INSERT INTO invoice VALUES ('EUR'), ('USD');
        ANALYZE
        """
            .formatted(ROW_COUNT));
  }

  @AfterAll
  static void stopServers() throws IOException, SQLException {
    try (PostgresServer _ = server;
        LocalCluster _ = cluster) {
      postgres.close();
      quorate.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "posting WHERE (book, line) > (0, 18000) ORDER BY book, line LIMIT 20",
        "posting WHERE (book, line) < (0, 100) ORDER BY book DESC, line DESC LIMIT 20",
        "posting WHERE (book, line) BETWEEN (0, 18990) AND (1, 19010) ORDER BY book, line LIMIT 15",
        "posting WHERE (created, line) > ('2021-01-01', 5) ORDER BY created, line LIMIT 20",
        "archive WHERE line > 1 AND line > 19990",
        "posting WHERE created < timestamptz '2020-01-02'",
        "posting WHERE created = timestamptz '2021-03-14 03:00'",
        "posting WHERE created > now() + interval '100 years'",
        "posting WHERE created IN (timestamptz '2021-01-01', timestamptz '2021-07-01')",
        "posting WHERE due BETWEEN timestamp '2021-01-01 12:00' AND timestamptz '2021-01-09'",
        "posting WHERE address LIKE 'wallet\\_1777%' OR address LIKE 'wallet\\_1888%'",
        "posting WHERE starts_with(address, 'wallet_1777')",
        "posting WHERE address ~ '^wallet_1777'",
        "event WHERE created > timestamptz '2022-04-12'",
        "posting WHERE error IS NOT NULL",
        "posting WHERE is_sent IS FALSE",
        "archive WHERE line = coalesce(77, line)",
        "(SELECT min(line), max(line) FROM both_entries) s",
        "(SELECT line, row_number() OVER (ORDER BY line) n FROM archive) s WHERE n BETWEEN 21 AND 40",
        "(SELECT due, rank() OVER (ORDER BY due DESC) n FROM posting) s WHERE n < 4",
        "(SELECT (SELECT max(line) FROM posting WHERE currency = i.currency) FROM invoice i) s",
        "invoice i, LATERAL (SELECT address FROM posting WHERE currency = i.currency"
            + " ORDER BY line DESC LIMIT 1) s"
      })
  void selectiveQueryReadsFewRows(String fromClause) throws SQLException {
    assertFewRowsAreRead("SELECT * FROM " + fromClause);
  }

  @Test
  void planCountsUncommittedRows() throws SQLException {
    executeOnBoth(
        """
        CREATE TABLE staged (batch int, reference int);
        CREATE INDEX ON staged (batch);
        CREATE INDEX ON staged (reference);
        INSERT INTO staged VALUES (0, 0)
        """);
    executeOnBoth("BEGIN; INSERT INTO staged SELECT 1, line FROM archive; ANALYZE staged");
    try {
      assertFewRowsAreRead("SELECT * FROM staged WHERE reference = 77 AND batch = 1");
    } finally {
      executeOnBoth("ROLLBACK");
    }
  }

  @Test
  void rowsThatAFilterRejectsAreCounted() throws SQLException {
    String query = "SELECT * FROM archive WHERE line % 100 = 0";
    assertThat(countReadRows(quorate, query))
        .isEqualTo(countReadRows(postgres, query))
        .isEqualTo(ROW_COUNT);
  }

  private static void assertFewRowsAreRead(String query) throws SQLException {
    long expectedCount = countReadRows(postgres, query);
    assertThat(expectedCount).as("rows that PostgreSQL reads").isLessThan(ROW_COUNT / 100);
    assertThat(countReadRows(quorate, query)).isLessThanOrEqualTo(2 * expectedCount + 5);
    String sorted = "SELECT r::text FROM (" + query + ") r ORDER BY 1";
    assertThat(queryLines(quorate, sorted)).isEqualTo(queryLines(postgres, sorted));
  }

  /** Sums the rows that the table scans of {@code query} return or reject. */
  private static long countReadRows(Connection connection, String query) throws SQLException {
    long rowCount = 0;
    long loopCount = 0;
    for (String line : queryLines(connection, "EXPLAIN ANALYZE " + query)) {
      Matcher scan = SCAN.matcher(line);
      Matcher removed = REMOVED_ROWS.matcher(line);
      if (line.contains("(actual ")) {
        boolean isScan = scan.find() && !line.contains("Bitmap Index Scan");
        loopCount = isScan ? Long.parseLong(scan.group(3)) : 0;
        rowCount += isScan ? loopCount * Long.parseLong(scan.group(2)) : 0;
      } else if (removed.find()) {
        rowCount += loopCount * Long.parseLong(removed.group(1));
      }
    }
    return rowCount;
  }

  private static List<String> queryLines(Connection connection, String query) throws SQLException {
    List<String> lines = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        lines.add(rows.getString(1));
      }
    }
    return lines;
  }

  private static void executeOnBoth(String sql) throws SQLException {
    for (Connection connection : List.of(postgres, quorate)) {
      try (Statement statement = connection.createStatement()) {
        statement.execute(sql);
      }
    }
  }
}
