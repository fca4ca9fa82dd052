package dev.quorate.sql.dml;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.DatabaseTest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Row locks and their rechecks above joins, with PostgreSQL's outcomes. */
class LockedJoinTest extends DatabaseTest {
  private static final String MATCH =
      "purchase_id = purchase.id AND purchase.id = 1 AND status = 'open'";

  @BeforeEach
  void createTables() {
    session.execute(
        """
        CREATE TABLE purchase (id int PRIMARY KEY, status text, min_quantity int);
        CREATE TABLE line (id int PRIMARY KEY, purchase_id int, quantity int);
        CREATE INDEX ON line (purchase_id);
        INSERT INTO purchase SELECT i, 'open', i % 2 * 3 + 1 FROM generate_series(1, 30) i;
        INSERT INTO line SELECT i, (i - 1) / 5 + 1, 5 - (i - 1) % 5 FROM generate_series(1, 150) i
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE purchase SET status = 'shipped' FROM line WHERE %s",
        "DELETE FROM purchase USING line WHERE %s",
        "INSERT INTO purchase SELECT -line.id FROM purchase, line WHERE %s FOR UPDATE OF purchase",
        "MERGE INTO purchase USING line ON %s WHEN MATCHED THEN UPDATE SET status = 'shipped'",
        "MERGE INTO purchase USING line ON %s AND quantity > 3 WHEN MATCHED THEN DELETE"
      })
  void everyMatchOfAChangedRowIsRechecked(String template) {
    runAfterWait("READ COMMITTED", "status = 'canceled'", template.formatted(MATCH));
    assertThat(session.query("SELECT id, status FROM purchase WHERE id <= 1"))
        .containsExactly("1|canceled");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SERIALIZABLE", "READ COMMITTED"})
  void recheckIgnoresTheConditionsOfANullExtendedInput(String isolation) {
    runAfterWait(
        isolation,
        "min_quantity = 100",
        """
        UPDATE purchase SET min_quantity = min_quantity + 7
        FROM (SELECT * FROM line WHERE quantity = 1) picked FULL JOIN (VALUES (1)) extra (number) ON picked.id = number
        WHERE purchase.id = number
        """);
    assertThat(session.query("SELECT min_quantity FROM purchase WHERE id = 1"))
        .containsExactly("107");
  }

  @Test
  void lockDoesNotDisturbAJoinThatASortReadsAhead() {
    String query =
        """
        SELECT p.id, p.min_quantity, l.quantity FROM purchase p JOIN line l ON l.purchase_id = p.id
        WHERE l.quantity >= p.min_quantity ORDER BY p.id, l.quantity LIMIT 200
        """;
    assertThat(session.query(query + "FOR UPDATE")).hasSize(105).isEqualTo(session.query(query));
  }

  private void runAfterWait(String isolation, String concurrentAssignment, String sql) {
    session.execute("BEGIN; UPDATE purchase SET " + concurrentAssignment + " WHERE id = 1");
    CompletableFuture<String> sqlState =
        startBlocked("BEGIN ISOLATION LEVEL " + isolation + ";" + sql + "; COMMIT");
    session.execute("COMMIT");
    assertThat(sqlState.join()).isEqualTo("00000");
  }
}
