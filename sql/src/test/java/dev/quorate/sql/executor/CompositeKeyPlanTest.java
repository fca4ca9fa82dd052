package dev.quorate.sql.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks generic plans for a schema whose keys all start with a tenant. */
class CompositeKeyPlanTest {
  private static final String GENERIC = "SET plan_cache_mode = force_generic_plan";

  @TempDir static Path directory;
  private static TestDatabase database;

  @BeforeAll
  static void createSchema() {
    database = new TestDatabase(directory);
    try (TestSession session = database.connect()) {
      session.execute(
          """
          CREATE TABLE account (tenant int, id int, name text, is_closed bool, PRIMARY KEY (tenant, id));
          CREATE INDEX account_name ON account (tenant, name);
          CREATE INDEX account_closed ON account (tenant) WHERE is_closed;
          INSERT INTO account SELECT 1, n, 'name ' || n, false FROM generate_series(1, 10) n;
          CREATE TABLE stock (tenant numeric, item int, shelf int, note text, PRIMARY KEY (tenant, item));
          CREATE INDEX stock_shelf ON stock (tenant DESC, shelf);
          CREATE TABLE line (tenant numeric, sale int, item int, PRIMARY KEY (tenant, sale, item));
          INSERT INTO stock SELECT n % 4, n / 4, nullif(n % 50, 0), md5(n::text) FROM generate_series(1, 12000) n;
          INSERT INTO line SELECT n % 4, n / 12, n % 3000 FROM generate_series(1, 12000) n
          """);
    }
    database.getStorage().waitUntilApplied();
    database.getStorage().getDatabase().flush();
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
          name = 'a'                     | account_name
          name = 'a' ORDER BY id LIMIT 1 | account_name
          name > 'a'                     | account_name
          name IN ('a', 'b', 'c')        | account_name
          is_closed                      | account_closed
          id > 5                         | account_pkey
          true                           | account_pkey
          """)
  void indexThatEnforcesMoreConditionsIsChosen(String condition, String expectedIndex) {
    try (TestSession session = database.connect()) {
      session.execute(GENERIC);
      assertThat(explainQuery(session, "SELECT * FROM account WHERE tenant = 1 AND " + condition))
          .contains("using " + expectedIndex);
    }
  }

  @Test
  void lookupByNameDoesNotConflictWithTheRestOfTheTenant() {
    try (TestSession session = database.connect();
        TestSession other = database.connect()) {
      session.execute(GENERIC);
      // A condition that is not immutable narrows validation only as a bound of the index.
      session.execute(
          "BEGIN; UPDATE account SET is_closed = true WHERE tenant = 1 AND name = concat('name ', 3)");
      other.execute("INSERT INTO account VALUES (1, 11, 'other', false)");
      assertThat(session.getSqlState("COMMIT")).isEqualTo("00000");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM stock JOIN line USING (tenant, item) WHERE tenant = 1 AND sale = 7",
        "SELECT * FROM stock WHERE tenant = 1 AND item IN (SELECT item FROM line WHERE tenant = 1 AND sale = 7)",
        "SELECT * FROM stock JOIN unnest(ARRAY[1, 5, 70]) AS list (item) USING (item) WHERE tenant = 1"
      })
  void genericPlanProbesALargeTenantOnceACustomPlanHasSampledIt(String sql) {
    try (TestSession session = database.connect()) {
      session.execute("SET plan_cache_mode = force_custom_plan; " + sql + "; " + GENERIC);
      assertThat(explainQuery(session, sql))
          .containsPattern("stock_pkey.*\\n.*Index Cond: .*tenant.*item");
    }
  }

  private static String explainQuery(TestSession session, String sql) {
    return String.join("\n", session.query("EXPLAIN " + sql));
  }
}
