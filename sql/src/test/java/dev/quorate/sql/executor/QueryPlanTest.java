package dev.quorate.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.SqlEngine;
import dev.quorate.sql.StatementDescription;
import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.type.DataType;
import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Transaction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks how many rows a plan reads, which is what choosing an index or a join method is for. */
class QueryPlanTest {
  private static final Pattern ROW_COUNTS = Pattern.compile("actual .* rows=(\\d+) loops=(\\d+)");

  @TempDir static Path directory;
  private static TestDatabase database;
  private static TestSession session;

  @BeforeAll
  static void createSchema() throws IOException {
    database = new TestDatabase(directory);
    session = database.connect();
    session.execute(QueryScriptTest.readResource("schema.sql"));
    session.execute("SET plan_cache_mode = force_generic_plan");
  }

  @AfterAll
  static void closeDatabase() {
    database.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT * FROM item WHERE a = 1 AND b = 2::int8                          | Index Scan using item_pkey
          SELECT * FROM item WHERE a = 1 AND b BETWEEN 2 AND 4                    | Index Scan using item_pkey
          SELECT * FROM item WHERE c = ANY (ARRAY[1, 2])                          | Index Scan using item_c
          SELECT a, b FROM item WHERE c IS NULL                                   | Index Only Scan using item_c
          SELECT * FROM item WHERE c = 1 OR d = 'x'                               | Index Scan using item_d
          SELECT * FROM item WHERE (a, b) IN ((1, 2), (3, 4))                     | Index Scan using item_pkey
          SELECT * FROM item WHERE d LIKE 'abc%'                                  | Index Scan using item_d
          SELECT * FROM item ORDER BY a DESC, b DESC LIMIT 3                      | Index Scan Backward using item_pkey
          SELECT * FROM item WHERE (a, b) > (50, 5) ORDER BY a, b LIMIT 3         | Index Scan using item_pkey
          SELECT rank() OVER (ORDER BY a, b) FROM item LIMIT 3                    | Index Scan using item_pkey
          SELECT (SELECT max(name) FROM emp WHERE dept_id = d.id) FROM dept d WHERE id < 3 | Index Scan using emp_dept
          SELECT min(d), max(c) FROM item                                         | Index Only Scan Backward using item_d
          SELECT * FROM emp WHERE lower(name) = 'bob'                             | Index Scan using emp_name
          SELECT * FROM emp WHERE active AND hired = '2001-01-15'                 | Index Scan using emp_hired
          SELECT * FROM item i, emp e WHERE i.c = e.id AND (e.id = 1 AND b = 1 OR e.id = 2 AND a = 2) | Index Scan using emp_pkey
          SELECT a FROM item UNION ALL SELECT id FROM dept ORDER BY 1 DESC LIMIT 3 | Merge Append
          SELECT * FROM staff WHERE id = 2                                        | Index Scan using dept_pkey
          SELECT * FROM dept d JOIN totals t ON t.dept_id = d.id WHERE d.id = 3   | Index Only Scan using emp_dept
          SELECT * FROM item WHERE c IN (SELECT id FROM emp ORDER BY id LIMIT 2)  | Index Scan using item_c
          SELECT * FROM item i WHERE EXISTS (SELECT FROM emp WHERE id = 1 AND salary = i.c) | Index Scan using item_c
          SELECT * FROM item i JOIN emp e ON i.a = e.id WHERE e.id = 4 ORDER BY b DESC LIMIT 2 | Index Scan Backward using item_pkey
          """)
  void selectiveQueryUsesIndex(String sql, String expectedScan) {
    String plan = explainQuery(sql);
    assertThat(plan).contains(expectedScan).doesNotContain("Seq Scan", "Sort  ");
    assertThat(countRows(plan)).as(plan).isLessThan(200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT count(*) FROM item x JOIN item y ON reverse(x.d) = upper(y.d)
          SELECT count(*) FROM item x WHERE NOT EXISTS (SELECT FROM item y WHERE reverse(y.d) = x.d)
          SELECT count(*) FROM item x WHERE d NOT IN (SELECT reverse(d) FROM item WHERE d > '')
          SELECT sum((SELECT count(*) FROM item y WHERE reverse(y.d) = x.d)) FROM item x
          """)
  void equalityWithoutIndexReadsEachTableOnce(String sql) {
    String plan = explainQuery(sql);
    assertThat(plan.lines().filter(line -> line.contains(" on item")))
        .as(plan)
        .hasSize(2)
        .allMatch(line -> line.endsWith("loops=1)"));
  }

  @Test
  void manyIndexProbesSwitchToHashTable() {
    String sql =
        "SELECT count(*) FROM item x WHERE NOT EXISTS (SELECT FROM item y WHERE y.c = x.a * 100 + x.b)";
    assertThat(explainQuery(sql)).contains("Adaptive Lookup", "using item_c", "Hash Cond");
    assertThat(session.query(sql)).containsExactly("9001");
  }

  @Test
  void limitReadsOnlyTheFirstGroupsOfPartlyOrderedInput() {
    String plan = explainQuery("SELECT * FROM item ORDER BY a DESC, d LIMIT 5");
    assertThat(plan).contains("Incremental Sort");
    assertThat(countRows(plan)).as(plan).isLessThan(200);
  }

  @Test
  void joinOfManyTablesFollowsTheKeys() {
    StringJoiner tables = new StringJoiner(", ");
    StringJoiner conditions = new StringJoiner(" AND ").add("d0.id = 4");
    for (int i = 39; i > 0; i--) {
      tables.add("dept d" + i);
      conditions.add("d" + i + ".id = d" + (i - 1) + ".id");
    }
    String plan = explainQuery("SELECT d39.name FROM " + tables + ", dept d0 WHERE " + conditions);
    assertThat(plan).doesNotContain("Seq Scan");
    assertThat(countRows(plan)).isLessThan(100);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT $1, $2::int + $3                                       | text, int4, int4
          SELECT 1 FROM emp WHERE id = ANY ($1) AND name = $2 LIMIT $3  | _int8, text, int8
          SELECT 1 FROM emp WHERE salary IN ($1, $2) AND hired > $3     | int4, int4, date
          SELECT $1 UNION SELECT budget FROM dept WHERE $2              | numeric, bool
          INSERT INTO note SELECT $1, $2, $3                            | int4, text, float8
          """)
  void parametersTakeTheirTypesFromContext(String sql, String expectedTypes) {
    SqlEngine engine = database.getEngine();
    Transaction transaction = database.getStorage().beginReadOnly(Isolation.SERIALIZABLE);
    StatementDescription description =
        transaction.runStatement(() ->
            engine.describe(engine.prepare(sql, new int[0]), session.getState(), transaction));
    transaction.rollback().join();
    assertThat(description.parameterTypes())
        .extracting(DataType::getName)
        .containsExactly(expectedTypes.split(", "));
  }

  @Test
  void exponentialExpansionIsRefused() {
    String operand = "active";
    for (int i = 0; i < 40; i++) {
      operand = "(" + operand + " BETWEEN false AND true)";
    }
    String sql = "SELECT " + operand + " FROM emp";
    assertThat(session.getSqlState(sql)).isEqualTo("54001");
  }

  private static String explainQuery(String sql) {
    return String.join("\n", session.query("EXPLAIN ANALYZE " + sql));
  }

  /** Returns the number of rows that all operators produced. */
  private static long countRows(String plan) {
    return ROW_COUNTS
        .matcher(plan)
        .results()
        .mapToLong(match -> Long.parseLong(match.group(1)) * Long.parseLong(match.group(2)))
        .sum();
  }
}
