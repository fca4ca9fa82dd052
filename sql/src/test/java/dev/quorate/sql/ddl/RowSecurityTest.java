package dev.quorate.sql.ddl;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What scripts/row-security.sql cannot show: plans, the fields of errors, COPY and concurrency. */
class RowSecurityTest extends DatabaseTest {
  @BeforeEach
  void createTable() {
    session.execute(
        """
        CREATE ROLE tenant;
        CREATE TABLE stock (id int PRIMARY KEY, site int, item text UNIQUE, amount int CHECK (amount >= 0));
        CREATE INDEX stock_site ON stock (site, amount);
        INSERT INTO stock VALUES (1, 1, '1', 0), (2, 2, 'secret', 0);
        GRANT ALL ON stock TO tenant;
        ALTER TABLE stock ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON stock USING (site = current_setting('app.site')::int)
        """);
    other.execute("SET ROLE tenant; SET app.site = 1");
  }

  @Test
  void policyKeepsIndexScans() {
    assertThat(other.query("EXPLAIN UPDATE stock SET amount = 1 WHERE id = 1"))
        .asString()
        .contains("Index Scan using stock_pkey");
    assertThat(other.query("EXPLAIN SELECT * FROM stock ORDER BY amount LIMIT 5"))
        .asString()
        .contains("Index Scan using stock_site")
        .doesNotContain("Sort");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO stock VALUES (3, 1, 'secret')",
        "UPDATE stock SET amount = -1",
        "INSERT INTO stock VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET amount = 1 WHERE stock.item::int > 0",
        "INSERT INTO stock VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET amount = stock.item::int"
      })
  void errorShowsNoValue(String sql) {
    SqlException error = catchThrowableOfType(SqlException.class, () -> other.execute(sql));

    assertThat(error.getFields()).doesNotContainKey(SqlException.Field.DETAIL);
    assertThat(error).hasMessageNotContaining("secret");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "WITH CHECK OPTION"})
  void upsertThroughABarrierViewRefusesAHiddenRow(String checkOption) {
    session.execute(
        """
        CREATE TABLE own_site AS SELECT 1 AS site;
        CREATE VIEW own_stock AS SELECT * FROM stock WHERE site IN (TABLE own_site);
        CREATE VIEW shielded WITH (security_barrier) AS SELECT * FROM own_stock WHERE item::int > 0 %s;
        GRANT ALL ON shielded TO tenant
        """
            .formatted(checkOption));
    String upsert =
        "INSERT INTO shielded VALUES (%d, 1) ON CONFLICT (id) DO UPDATE SET amount = shielded.item::int RETURNING amount";

    assertThat(other.query(upsert.formatted(1))).containsExactly("1");
    assertThat(other.getSqlState(upsert.formatted(2))).isEqualTo("42501");
  }

  @Test
  void errorShowsNoColumnThatTheRoleCannotRead() {
    session.execute(
        """
        ALTER TABLE stock DISABLE ROW LEVEL SECURITY;
        REVOKE SELECT ON stock FROM tenant;
        GRANT SELECT (id) ON stock TO tenant
        """);
    SqlException error =
        catchThrowableOfType(
            SqlException.class, () -> other.execute("UPDATE stock SET amount = -1 WHERE id = 2"));

    assertThat(error.getState()).isEqualTo(SqlState.CHECK_VIOLATION);
    assertThat(error.getFields()).doesNotContainKey(SqlException.Field.DETAIL);
    assertThat(other.getSqlState("COPY stock TO STDOUT")).isEqualTo("42501");
    assertThat(other.getSqlState("COPY stock (id) TO STDOUT")).isEqualTo("00000");
  }

  /** PostgreSQL checks no privilege for the column, so there any role can write it this way. */
  @Test
  void defaultOfAViewNeedsThePrivilegeOnItsColumn() {
    session.execute(
        "GRANT CREATE ON SCHEMA public TO tenant; REVOKE INSERT ON stock FROM tenant; GRANT INSERT (id, site) ON stock TO tenant");
    other.execute(
        "CREATE VIEW own_stock AS TABLE stock; INSERT INTO own_stock VALUES (3, 1); ALTER VIEW own_stock ALTER amount SET DEFAULT 100");

    assertThat(other.getSqlState("INSERT INTO own_stock VALUES (4, 1)")).isEqualTo("42501");
  }

  @Test
  void copyObeysPolicies() {
    assertThat(other.execute("COPY stock (id) TO STDOUT").copyOutput.toString(UTF_8))
        .isEqualTo("1\n");
    assertThat(other.getSqlState("COPY stock FROM STDIN")).isEqualTo("0A000");
    assertThat(other.getSqlState("SET row_security = off; COPY stock TO STDOUT"))
        .isEqualTo("42501");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE stock SET amount = 1",
        "UPDATE stock SET amount = 1 WHERE id = 1 AND item::int > 0",
        "DELETE FROM stock WHERE item::int > 0",
        "SELECT item::int FROM stock WHERE item::int > 0 FOR UPDATE",
        "MERGE INTO stock USING (SELECT 1) s (n) ON item::int = n WHEN MATCHED THEN UPDATE SET amount = 1",
        "MERGE INTO stock USING (SELECT 1) s (n) ON id = n WHEN MATCHED AND item::int > 0 THEN DELETE"
      })
  void rowThatMovesToAnotherTenantDuringALockWaitIsSkipped(String sql) {
    for (String condition :
        List.of("site = 1", "site IN (SELECT n FROM generate_series(0, 1) n)")) {
      session.execute(
          "ALTER POLICY own ON stock USING ("
              + condition
              + "); UPDATE stock SET site = 1, item = '1' WHERE id = 1");
      session.execute("BEGIN; UPDATE stock SET site = 2, item = 'hidden' WHERE id = 1");
      CompletableFuture<String> sqlState =
          startBlocked("BEGIN ISOLATION LEVEL READ COMMITTED;" + sql);
      session.execute("COMMIT");

      assertThat(sqlState.join()).isEqualTo("00000");
      other.execute("COMMIT");
      assertThat(session.query("SELECT amount FROM stock WHERE id = 1")).containsExactly("0");
    }
  }

  @Test
  void printedConditionFollowsRenames() {
    session.execute(
        """
        CREATE TABLE member (place int);
        ALTER POLICY own ON stock USING (amount > 0 AND EXISTS (SELECT FROM member m WHERE place = site));
        ALTER TABLE stock RENAME site TO place;
        ALTER TABLE stock RENAME amount TO total;
        ALTER TABLE stock RENAME TO m
        """);

    assertThat(session.query("SELECT pg_get_expr(polqual, polrelid, true) FROM pg_policy"))
        .containsExactly(
            "total > 0 AND (EXISTS ( SELECT\n   FROM member m_1\n  WHERE m_1.place = m.place))");
  }
}
