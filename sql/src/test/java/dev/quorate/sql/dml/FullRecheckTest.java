package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void mergeFollowsAndRechecksItsTargets() {
    queryAfterWait(
        "UPDATE stock SET id = id + 10; UPDATE stock SET id = id - 9, quantity = 40 - quantity",
        "MERGE INTO stock USING (VALUES (22)) v (bound) ON quantity + random() < bound WHEN MATCHED THEN DELETE");
    assertThat(other.query("SELECT id FROM stock")).containsExactly("2", "4");
  }

  private List<String> queryAfterWait(String first, String second) {
    session.execute(BEGIN + first);
    CompletableFuture<List<String>> rows = runInBackground(() -> other.query(BEGIN + second));
    waitUntilBlocked(rows);
    session.execute("COMMIT");
    return rows.join().stream().sorted().toList();
  }
}
