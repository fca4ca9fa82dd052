package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.TestSession;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A READ COMMITTED statement keeps its snapshot whatever changes. The rows are PostgreSQL 15's. */
class FullRecheckTest extends DatabaseTest {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED;";

  @BeforeEach
  void createTables() {
    session.execute(
        """
        CREATE TABLE stock (id int PRIMARY KEY, kind int, quantity int);
        CREATE TABLE category (id int PRIMARY KEY, kind int, bound int);
        INSERT INTO stock VALUES (1, 1, 10), (2, 2, 20), (3, 3, 30);
        INSERT INTO category VALUES (1, 1, 15), (2, 2, 25)
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          UPDATE stock SET id = id + 10; UPDATE stock SET id = id - 9 ! UPDATE stock SET quantity = quantity + 1 WHERE id < 4 RETURNING id, quantity ! 2|11 3|21
          UPDATE stock SET id = id + 10; UPDATE stock SET id = id - 9 ! UPDATE stock SET quantity = 0 WHERE id = 2 RETURNING id ! ''
          UPDATE stock SET id = id + 10; UPDATE stock SET id = id - 9 ! DELETE FROM stock WHERE id > 1 RETURNING id ! 3 4
          UPDATE stock SET id = id + 10; DELETE FROM stock WHERE id = 11; INSERT INTO stock VALUES (1), (11) ! SELECT id FROM stock FOR KEY SHARE ! 12 13
          UPDATE stock SET kind = kind + 1 ! DELETE FROM stock WHERE kind IN (SELECT kind FROM category) RETURNING id ! ''
          UPDATE stock SET kind = kind + 1 ! DELETE FROM stock WHERE kind / 2 IN (SELECT kind - 1 FROM category) RETURNING id ! 2
          UPDATE stock SET kind = kind + 1 ! DELETE FROM stock s WHERE EXISTS (SELECT FROM category WHERE kind = s.kind AND bound > quantity) RETURNING id ! ''
          UPDATE stock SET kind = 3 - kind ! DELETE FROM stock s WHERE EXISTS (SELECT FROM category WHERE kind = s.kind LIMIT 1) RETURNING id ! ''
          UPDATE stock SET kind = 3 - kind ! DELETE FROM stock s WHERE EXISTS (SELECT DISTINCT bound FROM category WHERE kind = s.kind GROUP BY 1 ORDER BY 1) RETURNING id ! ''
          UPDATE stock SET kind = 9 WHERE id = 1 ! WITH w AS (UPDATE stock SET quantity = 0 WHERE id = 1 RETURNING id) DELETE FROM stock WHERE quantity < 15 AND CASE kind WHEN 9 THEN (SELECT count(*) FROM w) = 1 ELSE true END RETURNING id ! ''
          UPDATE stock SET quantity = 40 - quantity ! DELETE FROM stock WHERE quantity + random() < 22 RETURNING id ! 2
          UPDATE stock SET kind = kind + 1 ! SELECT kind, bound FROM stock s LEFT JOIN category USING (kind) FOR UPDATE OF s ! 2|NULL 3|NULL 4|NULL
          UPDATE stock SET quantity = 40 - quantity ! SELECT * FROM (SELECT id, quantity * 2 AS doubled FROM stock) s WHERE doubled > 30 FOR UPDATE ! 2|40
          UPDATE stock SET quantity = 40 - quantity ! SELECT id, -quantity FROM stock ORDER BY 2 LIMIT 1 FOR UPDATE ! 3|-10
          UPDATE stock SET kind = kind + 1 ! SELECT stock.id FROM stock JOIN category USING (kind) FOR UPDATE ! ''
          UPDATE stock SET kind = kind + 1; UPDATE category SET kind = 2 ! SELECT stock.id, category.id FROM stock JOIN category USING (kind) FOR UPDATE ! 1|1
          UPDATE stock SET kind = 2, quantity = 0 ! SELECT id, total FROM stock s LEFT JOIN LATERAL (SELECT bound + quantity AS total FROM category WHERE kind = s.kind) c ON true FOR UPDATE OF s ! 1|NULL 2|25 3|NULL
          """)
  void statementReturnsOnlyTheRowsOfItsSnapshotThatStillQualify(
      String first, String second, String expectedRows) {
    assertThat(String.join(" ", queryAfterWait(first, second))).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          NOT EXISTS (SELECT FROM category WHERE kind = s.kind) ! 3
          id = 3 AND NOT EXISTS (SELECT FROM category WHERE id = s.kind LIMIT 1) ! 3
          NOT EXISTS (SELECT FROM (VALUES (1), (2)) c (kind) WHERE c.kind = s.kind) ! 3
          kind > 1 AND NOT EXISTS (SELECT FROM category WHERE kind = s.kind) ! ''
          1 = 0 OR NOT EXISTS (SELECT FROM category WHERE kind = s.kind) ! ''
          kind NOT IN (SELECT kind FROM category) ! ''
          NOT EXISTS (SELECT FROM category WHERE kind = s.kind OFFSET 0) ! ''
          NOT EXISTS (SELECT FROM category WHERE kind = s.kind AND (SELECT random()) < 2) ! ''
          NOT EXISTS (SELECT WHERE s.kind < 3) ! ''
          NOT EXISTS (SELECT FROM (VALUES (3)) c (kind) WHERE c.kind > s.kind) ! ''
          NOT EXISTS (SELECT FROM (SELECT 1 AS kind UNION ALL SELECT 2) c WHERE c.kind = s.kind) ! ''
          """)
  void notExistsIsTestedAgainUnlessItIsAnAntiJoin(String condition, String expectedRows) {
    List<String> rows =
        queryAfterWait(
            "UPDATE stock SET kind = 1",
            "DELETE FROM stock s WHERE " + condition + " RETURNING id");
    assertThat(String.join(" ", rows)).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(TABLE stock FOR UPDATE) s WHERE %s",
        "(SELECT DISTINCT * FROM (TABLE stock FOR UPDATE) l) s WHERE %s",
        "(TABLE stock ORDER BY id LIMIT 9) s WHERE %s FOR UPDATE",
        "(WITH unused AS (SELECT) TABLE stock) s WHERE %s FOR UPDATE"
      })
  void notExistsOutsideALockingSubquerySeesTheNewestRow(String source) {
    String condition = "NOT EXISTS (SELECT FROM category WHERE kind = s.kind)";
    assertThat(
            queryAfterWait(
                "UPDATE stock SET kind = 1", "SELECT id FROM " + source.formatted(condition)))
        .isEmpty();
  }

  @Test
  void serializableStatementObeysItsAntiJoin() {
    session.execute(BEGIN + "UPDATE stock SET kind = 1");
    CompletableFuture<String> sqlState =
        startBlocked(
            "DELETE FROM stock s WHERE NOT EXISTS (SELECT FROM category WHERE kind = s.kind)");
    session.execute("COMMIT");

    assertThat(sqlState.join()).isEqualTo("00000");
    assertThat(session.query("SELECT id FROM stock")).containsExactly("1", "2", "3");
  }

  @Test
  void mergeFollowsAndRechecksItsTargets() {
    queryAfterWait(
        "UPDATE stock SET id = id + 10; UPDATE stock SET id = id - 9, quantity = 40 - quantity",
        "MERGE INTO stock USING (VALUES (22)) v (bound) ON quantity + random() < bound WHEN MATCHED THEN DELETE");
    assertThat(other.query("SELECT id FROM stock")).containsExactly("2", "4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "5 IS NULL OR EXISTS (SELECT FROM category WHERE kind = s.kind)",
        "id > 0 AND (1 = 0 OR kind IN (SELECT kind FROM category))",
        "NOT (kind NOT IN (SELECT a.id FROM category a JOIN category b ON a.bound <= b.bound))",
        "EXISTS (WITH c AS (SELECT * FROM category) SELECT FROM c WHERE kind = s.kind)",
        "EXISTS (SELECT FROM (SELECT * FROM category WHERE kind = s.kind) c)",
        "EXISTS (SELECT FROM category WHERE kind = s.kind LIMIT 1 OFFSET 0)",
        "EXISTS (SELECT FROM category WHERE id > 0 GROUP BY kind HAVING kind = s.kind)",
        "EXISTS (SELECT FROM category WHERE kind = s.kind AND random() < 2)"
      })
  void subqueryThatIsNoSemiJoinMayMatchAnotherRow(String condition) {
    assertThat(
            queryAfterWait(
                "UPDATE stock SET kind = 3 - kind",
                "DELETE FROM stock s WHERE " + condition + " RETURNING id"))
        .containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s.kind IN (SELECT kind FROM category)",
        "EXISTS (SELECT FROM category WHERE kind = s.kind)"
      })
  void subqueryOfAnOuterJoinRunsAgain(String condition) {
    assertThat(
            queryAfterWait(
                "UPDATE stock SET kind = kind + 1",
                "SELECT s.id, bound FROM stock s LEFT JOIN category c ON c.id = s.id AND %s FOR UPDATE OF s"
                    .formatted(condition)))
        .containsExactly("1|15", "2|NULL", "3|NULL");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          generate_series(1, 1) ! 7 7 7
          unnest(ARRAY[NULL::int]) ! 7 7 7
          generate_series(s.id, 1) ! 7 NULL NULL
          (SELECT) e, category WHERE id = s.id ! 7 7 NULL
          (SELECT) e WHERE quantity > 0 ! 7 7 7
          """)
  void lateralValueIsComputedAgainIfItsRowWasPresent(String source, String expectedRows) {
    session.execute("UPDATE stock SET quantity = NULL");
    assertThat(
            queryAfterWait(
                "UPDATE stock SET quantity = 7",
                "SELECT total FROM stock s LEFT JOIN LATERAL (SELECT quantity AS total FROM %s) c ON true FOR UPDATE OF s"
                    .formatted(source)))
        .containsExactly(expectedRows.split(" "));
  }

  @Test
  void mergeSkipsADeletedRowWhoseKeyAnotherTargetTook() {
    queryAfterWait(
        "DELETE FROM stock WHERE id = 2; UPDATE stock SET id = 2 WHERE id = 1",
        "MERGE INTO stock s USING category c ON s.kind = c.kind WHEN MATCHED THEN UPDATE SET quantity = quantity + 1");
    assertThat(other.query("SELECT id, quantity FROM stock")).containsExactly("2|11", "3|30");
  }

  @Test
  void newEnumLabelKeepsTheSnapshot() {
    session.execute(
        "CREATE TYPE state AS ENUM ('open'); ALTER TABLE stock ADD state state DEFAULT 'open'");
    session.execute(BEGIN + "UPDATE stock SET quantity = 0 WHERE id = 1");
    CompletableFuture<List<String>> rows =
        runInBackground(
            () -> other.query(BEGIN + "DELETE FROM stock WHERE state IS NOT NULL RETURNING id"));
    waitUntilBlocked(rows);
    try (TestSession migration = database.connect()) {
      migration.execute("ALTER TYPE state ADD VALUE 'held'");
      migration.execute(
          "UPDATE stock SET state = 'held' WHERE id = 2; INSERT INTO stock VALUES (4)");
    }
    session.execute("COMMIT");

    assertThat(rows.join()).containsExactly("1", "2", "3");
  }

  private List<String> queryAfterWait(String first, String second) {
    session.execute(BEGIN + first);
    CompletableFuture<List<String>> rows = runInBackground(() -> other.query(BEGIN + second));
    waitUntilBlocked(rows);
    session.execute("COMMIT");
    return rows.join().stream().sorted().toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '!',
      textBlock =
          """
          SELECT id FROM (SELECT * FROM stock FOR UPDATE) s ORDER BY quantity LIMIT 1 ! 2
          SELECT quantity FROM (SELECT * FROM stock ORDER BY quantity FOR UPDATE) s ORDER BY 1 ! 20 30 30
          SELECT DISTINCT quantity FROM (SELECT * FROM stock ORDER BY quantity FOR SHARE) s ORDER BY 1 ! 20 30
          SELECT count(*) FROM (SELECT * FROM stock ORDER BY quantity FOR UPDATE) s GROUP BY quantity ORDER BY quantity ! 1 2
          SELECT quantity FROM stock ORDER BY quantity FOR UPDATE ! 30 20 30
          """)
  void outerQuerySortsTheNewestVersions(String query, String expectedRows) {
    session.execute("CREATE INDEX ON stock (quantity)");
    assertThat(
            queryAfterWait(
                "UPDATE stock SET quantity = 30 WHERE id = 1", "SELECT ARRAY(" + query + ")"))
        .containsExactly("{" + expectedRows.replace(' ', ',') + "}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"force_generic_plan", "force_custom_plan"})
  void lockByKeyAlsoLocksThePartition(String planMode) {
    session.execute(
        """
        CREATE TABLE account (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE account_low PARTITION OF account FOR VALUES FROM (0) TO (10);
        CREATE TABLE account_high PARTITION OF account FOR VALUES FROM (10) TO (20);
        INSERT INTO account VALUES (1);
        SET plan_cache_mode = %s
        """
            .formatted(planMode));
    session.execute(
        BEGIN + "SELECT (SELECT count(*) FROM stock) FROM account WHERE id = 1 FOR UPDATE");
    CompletableFuture<List<String>> rows =
        runInBackground(() -> other.query("TRUNCATE account_low; TABLE account"));
    waitUntilBlocked(rows);
    assertThat(rows).isNotDone();
    session.execute("COMMIT");
    assertThat(rows.join()).isEmpty();
  }
}
