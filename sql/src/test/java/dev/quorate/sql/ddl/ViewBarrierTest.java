package dev.quorate.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No error or side effect of a query depends on a row that a view hides from its reader. */
class ViewBarrierTest extends DatabaseTest {
  @BeforeEach
  void createViews() {
    session.execute(
        """
        CREATE TABLE rate (id int PRIMARY KEY, tenant_id int, note text);
        CREATE INDEX rate_note ON rate (lower(note));
        CREATE TABLE member (tenant_id int PRIMARY KEY);
        INSERT INTO rate VALUES (1, 1, '10'), (2, 2, 'secret');
        INSERT INTO member VALUES (1);
        CREATE VIEW filtered AS SELECT * FROM rate WHERE tenant_id = 1;
        CREATE VIEW joined AS SELECT rate.* FROM rate JOIN member USING (tenant_id);
        CREATE VIEW tested AS SELECT * FROM rate r
          WHERE NOT EXISTS (SELECT FROM member m WHERE m.tenant_id < r.tenant_id);
        CREATE VIEW grouped AS SELECT id, note FROM rate GROUP BY id, note HAVING max(tenant_id) = 1;
        CREATE VIEW nested AS TABLE filtered UNION TABLE joined;
        CREATE VIEW computed AS
          WITH rows AS (SELECT id, note::int AS note FROM rate JOIN member USING (tenant_id)) TABLE rows;
        CREATE SEQUENCE observed MINVALUE 0;
        CREATE USER reader;
        GRANT ALL ON filtered, joined, tested, grouped, nested, computed, observed TO reader
        """);
    other.execute("SET ROLE reader");
  }

  @ParameterizedTest
  @ValueSource(strings = {"filtered", "joined", "tested", "grouped", "nested", "computed"})
  void outerConditionDoesNotSeeAHiddenRow(String view) {
    for (String mode : List.of("force_generic_plan", "force_custom_plan")) {
      other.execute("SET plan_cache_mode = " + mode);
      for (String clause :
          List.of(
              "WHERE note::int > 0",
              "WHERE id IN (1, 2) AND note::int > 0 ORDER BY note::int LIMIT 5",
              "WHERE id = 1 OR 1 / 0 = 1",
              "WHERE CASE WHEN id = 2 THEN 1 / 0 END IS NULL",
              "WHERE note::int IN (SELECT 10)",
              "WHERE EXISTS (SELECT FROM generate_series(10, 11) n WHERE n = note::int)",
              "JOIN generate_series(1, 2) n ON n = id AND n < note::int",
              "WHERE setval('observed', id) > 0")) {
        String sql = "SELECT id FROM " + view + " " + clause;
        assertThat(other.query(sql)).as(sql).containsExactly("1");
      }
      assertThat(other.query("SELECT currval('observed')")).containsExactly("1");
    }
  }

  @Test
  void errorOfAComparedValueDoesNotDependOnAHiddenRow() {
    String sql = "SELECT FROM tested WHERE id = 2 AND note = '%s' AND tenant_id = 1 / 0";

    assertThat(other.getSqlState(sql.formatted("secret")))
        .isEqualTo(other.getSqlState(sql.formatted("other")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE id = 1 AND note::int > 0",
        "WHERE id = pg_backend_pid() + 1",
        "WHERE id IN (1, 2)",
        "WHERE id = 1 OR id = 5",
        "WHERE lower(note) = 'a'",
        "WHERE lower(note) LIKE 'a%'",
        "JOIN (VALUES (1)) v (id) USING (id)"
      })
  void leakproofConditionUsesAnIndex(String clause) {
    assertThat(other.query("EXPLAIN SELECT * FROM filtered " + clause))
        .anyMatch(line -> line.contains("Index Cond"));
  }

  @Test
  void recheckDoesNotSeeARowThatHasBecomeHidden() {
    session.execute("BEGIN; UPDATE rate SET tenant_id = 2, note = 'secret' WHERE id = 1");
    CompletableFuture<String> sqlState =
        startBlocked(
            "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM tested WHERE note::int > 0 FOR UPDATE");

    session.execute("COMMIT");

    assertThat(sqlState.join()).isEqualTo("00000");
  }

  @ParameterizedTest
  @CsvSource({"20, 1", "-20, 0"})
  void recheckTestsTheOuterCondition(int newValue, int expectedCount) {
    session.execute("BEGIN; UPDATE rate SET note = " + newValue + " WHERE id = 1");
    other.execute("BEGIN ISOLATION LEVEL READ COMMITTED");
    CompletableFuture<List<String>> rows =
        runInBackground(
            () -> other.query("SELECT note FROM filtered WHERE note::int > 0 FOR UPDATE"));
    waitUntilBlocked(rows);

    session.execute("COMMIT");

    assertThat(rows.join()).hasSize(expectedCount).allMatch(Integer.toString(newValue)::equals);
  }

  @Test
  void revokingTheTableInvalidatesAPlanWithoutABarrier() {
    String sql = "SELECT id FROM tested WHERE note::int > 0";
    session.execute("GRANT SELECT ON rate, member TO reader");
    assertThat(other.getSqlState(sql)).isEqualTo("22P02");

    session.execute("REVOKE SELECT ON rate FROM reader");

    assertThat(other.query(sql)).containsExactly("1");
  }
}
