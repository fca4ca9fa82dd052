package dev.quorate.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A condition that bounds an index scan selects the same rows as it does without an index. */
class IndexBoundsTest {
  private static final String INTEGERS = "-32768|-2|-1|0|1|2|3|32767";
  private static final String BIG_INTEGERS =
      "|-9223372036854775808|9007199254740992|9007199254740993|9007199254740995|9223372036854775807";
  private static final String FRACTIONS = "|-1.5|0.1|2.5|1e30|-1e30|NaN|Infinity|-Infinity";
  private static final String DATES =
      "-infinity|1999-12-31|2011-12-29|2011-12-30|2011-12-31|2021-03-14|2021-11-07|infinity";
  private static final String TIMES =
      "|2011-12-30 12:00|2011-12-31 12:00|2021-03-14 01:59:59.999999|2021-03-14 02:00"
          + "|2021-03-14 02:30|2021-03-14 03:00|2021-03-14 03:15|2021-03-14 03:30|2021-03-14 04:00"
          + "|2021-11-07 00:59|2021-11-07 01:00|2021-11-07 01:30|2021-11-07 02:00";
  private static final String STRINGS = "|a|a |a  |a\t|a\tb|a b|a!|ab|b";
  private static final Map<String, String> VALUES_BY_TYPE =
      Map.ofEntries(
          Map.entry("int2", INTEGERS),
          Map.entry("int4", INTEGERS),
          Map.entry("int8", INTEGERS + BIG_INTEGERS),
          Map.entry("numeric", INTEGERS + BIG_INTEGERS + FRACTIONS + "|0.10000000000000000001"),
          Map.entry("float4", INTEGERS + FRACTIONS),
          Map.entry("float8", INTEGERS + BIG_INTEGERS + FRACTIONS),
          Map.entry("date", DATES),
          Map.entry("timestamp", DATES + TIMES),
          Map.entry("timestamptz", DATES + TIMES + "|2021-11-07 01:30-04|2021-11-07 01:00-04"),
          Map.entry("time", "00:00|12:00|24:00"),
          Map.entry("interval", "-1 hour|0|12 hours|1 day -12 hours|1 day|100000 years"),
          Map.entry("text", STRINGS),
          Map.entry("varchar", STRINGS),
          Map.entry("name", STRINGS),
          Map.entry("bpchar", STRINGS));

  @TempDir static Path directory;
  private static TestDatabase database;
  private static TestSession session;

  @BeforeAll
  static void openDatabase() throws IOException {
    database = new TestDatabase(directory);
    session = database.connect();
    session.execute("SET plan_cache_mode = force_generic_plan");
  }

  @AfterAll
  static void closeDatabase() {
    database.close();
  }

  @ParameterizedTest
  @CsvSource({
    "UTC, int2 int4 int8 numeric float4 float8",
    "UTC, text varchar name bpchar",
    "UTC, time interval",
    "America/New_York, date timestamp timestamptz",
    "Pacific/Apia, date timestamp timestamptz"
  })
  void everyPairOfComparableTypesBoundsAnIndex(String timeZone, String typeNames) {
    session.execute("SET TimeZone = '" + timeZone + "'");
    for (String columnType : typeNames.split(" ")) {
      createTables("SELECT a FROM " + selectValues(columnType, "a"), "a");
      for (String valueType : typeNames.split(" ")) {
        String values = selectValues(valueType, "v");
        String label = columnType + " and " + valueType;
        for (String condition : List.of("a = v", "a < v", "a <= v", "v < a", "v <= a")) {
          assertSameRows(values, condition, label);
        }
        // With these pairs, any number of column values can equal one element of a list.
        if (!label.matches("(int8|numeric) and float.|varchar and bpchar")) {
          assertSameRows(values, "a = ANY (ARRAY[v, NULL])", label);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a, b, c",
        "a DESC, b DESC, c DESC",
        "a, b DESC, c",
        "a NULLS FIRST, b NULLS FIRST"
      })
  void rowComparisonSelectsTheSameRows(String keys) {
    String triples =
        "(SELECT nullif(n %% 4, 0) %s, nullif(n / 4 %% 4, 0) %s, nullif(n / 16, 0) %s"
            + " FROM generate_series(0, 47) n) s";
    createTables("SELECT * FROM " + triples.formatted("a", "b", "c"), keys);
    for (String operator : List.of("<", "<=", ">", ">=")) {
      for (String condition :
          List.of(
              "(a, b, c) ? (x, y, z)",
              "(x, y) ? (a, b)",
              "(a, c) ? (x, z)",
              "a = z AND (a, b) ? (x, y)",
              "a IN (1, 3) AND (a, b, c) ? (x, y, z)",
              "a = x AND (b, c) ? (y, z)",
              "(a, b) ? (x, y) AND (a, b) < (y, z)",
              "a ? x AND a ? y AND a > z",
              "a > x OR (a = x AND b ? y)",
              "a < x OR (a = x AND b < y) OR (a = x AND b = y AND c ? z)",
              "a >= x AND (a > x OR b ? y OR c = z)")) {
        assertSameRows(triples.formatted("x", "y", "z"), condition.replace("?", operator), keys);
      }
    }
  }

  @Test
  void patternSelectsTheSameRows() {
    createTables("SELECT unnest('{a,ab,abb,ac,AB,a_b,a%,a.b,b,xab,\"x\nab\"}'::text[]) a", "a");
    for (String condition :
        List.of(
            "a LIKE 'a\\_%'",
            "a LIKE 'a\\%'",
            "a LIKE 'a_'",
            "starts_with(a, 'ab')",
            "a ^@ 'a%'",
            "a ~ '^ab?'",
            "a ~ '^(ab)b*$'",
            "a ~ '^a\\.'",
            "a ~ '^a(b|c)'",
            "(a = 'ab') IS TRUE")) {
      assertSameRows("(SELECT) s", condition, "text");
    }
    for (String pattern : List.of("^a|b", "(?i)^ab", "(?n)^ab", "^a{0}b", "ab")) {
      assertThat(session.query("SELECT a FROM indexed WHERE a ~ '" + pattern + "' ORDER BY a"))
          .isEqualTo(session.query("SELECT a FROM plain WHERE a ~ '" + pattern + "' ORDER BY a"));
    }
  }

  @Test
  void limitOfARankSelectsTheSameRows() {
    createTables("SELECT n % 3 a, n / 7 b FROM generate_series(1, 40) n", "a, b");
    for (String function : List.of("row_number", "rank", "dense_rank")) {
      for (String partition : List.of("", "PARTITION BY a")) {
        String ranked =
            "SELECT a, b, %s() OVER (%s ORDER BY b, a) r, count(*) OVER (%2$s ORDER BY b, a) FROM indexed"
                .formatted(function, partition);
        for (String condition :
            List.of("r < 4", "r = 3", "5 >= r AND a = 1", "r > 3", "r <= b", "r < 4 AND a = r")) {
          String query = "SELECT a, b, r, count FROM (%s %s) s WHERE %s ORDER BY 1, 2, 3";
          assertThat(session.query(query.formatted(ranked, "", condition)))
              .as("%s WHERE %s", ranked, condition)
              .isEqualTo(session.query(query.formatted(ranked, "OFFSET 0", condition)));
        }
      }
    }
  }

  private static String selectValues(String type, String name) {
    return "unnest(string_to_array('%s', '|')::%s[] || NULL::%2$s) %s"
        .formatted(Objects.requireNonNull(VALUES_BY_TYPE.get(type)), type, name);
  }

  private static void createTables(String query, String keys) {
    Stream.of(
            "DROP TABLE IF EXISTS plain, indexed",
            "CREATE TABLE plain AS " + query,
            "CREATE TABLE indexed AS " + query,
            "CREATE INDEX ON indexed (" + keys + ")")
        .forEach(session::execute);
  }

  /** Compares the rows that satisfy {@code condition}, for each row of {@code outerRows}. */
  private static void assertSameRows(String outerRows, String condition, String label) {
    String query =
        "SELECT *, ARRAY(SELECT t::text FROM $table t WHERE %s ORDER BY 1) FROM %s"
            .formatted(condition, outerRows);
    String indexedQuery = query.replace("$table", "indexed");
    assertThat(String.join("\n", session.query("EXPLAIN " + indexedQuery)))
        .as("%s: %s", label, condition)
        .contains("Index Cond");
    assertThat(session.query(indexedQuery))
        .as("%s: %s", label, condition)
        .isEqualTo(session.query(query.replace("$table", "plain")));
  }
}
