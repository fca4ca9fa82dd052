package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.upgrade.CatalogRecords;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The results that cluster version 5 corrects, and the repair of those that were stored. */
class Version5ResultsTest {
  private static final String DEFINITIONS =
      """
      CREATE DOMAIN amount AS numeric NOT NULL;
      CREATE DOMAIN measurements AS numeric(4, 1)[];
      CREATE FUNCTION get_kind(amount) RETURNS text IMMUTABLE RETURN 'domain';
      CREATE FUNCTION get_kind(numeric) RETURNS text IMMUTABLE RETURN 'base';
      CREATE FUNCTION wrap(amount) RETURNS text IMMUTABLE LANGUAGE sql
        AS 'SELECT public.get_kind(NULLIF($1, 1))';
      CREATE FUNCTION get_label(amount) RETURNS text STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN public.get_kind(NULLIF($1, 1)); END';
      CREATE FUNCTION wrap_stable(amount) RETURNS text IMMUTABLE LANGUAGE sql
        AS 'SELECT public.get_label($1)';
      CREATE FUNCTION get_price(int) RETURNS amount IMMUTABLE LANGUAGE sql AS 'SELECT $1';
      CREATE FUNCTION wrap_result(int) RETURNS text IMMUTABLE LANGUAGE sql
        AS 'SELECT public.get_kind(NULLIF(public.get_price($1), 0))';
      CREATE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
      CREATE FUNCTION fold_variable(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS 'DECLARE copy text := $1; BEGIN RETURN lower(copy); END';
      CREATE FUNCTION fold_ascii(text) RETURNS text IMMUTABLE LANGUAGE sql
        AS 'SELECT public.fold($1 COLLATE "C")';
      CREATE FUNCTION fold_name(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS 'DECLARE label name := $1; BEGIN RETURN public.fold /* name */ (label); END';
      CREATE FUNCTION fold_any(anyelement) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
      CREATE FUNCTION fold_standard(text) RETURNS text IMMUTABLE RETURN lower($1);
      CREATE FUNCTION repeat_twice(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1 || $1';
      CREATE TABLE item (
        id int PRIMARY KEY, code text COLLATE "C", title text, price amount, sizes measurements);
      INSERT INTO item SELECT id, id, id, id, '{}' FROM generate_series(2, 600) id;
      INSERT INTO item VALUES (1, 'ÉA', 'ÉA', 2, '{1.5}')
      """;

  private TestDatabase database;
  private TestSession session;

  @BeforeEach
  void createDefinitions(@TempDir Path directory) {
    database = new TestDatabase(directory, ClusterVersion.V4);
    session = database.connect();
    session.execute(DEFINITIONS);
  }

  @AfterEach
  void closeDatabase() {
    session.close();
    database.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          fold(code)                    | éa     | Éa
          fold_variable(code)           | éa     | Éa
          fold_name(title)              | éa     | Éa
          fold(title COLLATE "C")       | éa     | Éa
          fold_ascii(title)             | éa     | Éa
          CASE id WHEN 1 THEN wrap(price) END | domain | base
          CASE id WHEN 1 THEN wrap_stable(price) END | domain | base
          CASE id WHEN 1 THEN wrap_result(id) END | domain | base
          (sizes = '{1.54}')::text      | true   | false
          fold(title)                   | éa     | éa
          fold(code COLLATE "default")  | éa     | éa
          fold_standard(code)           | éa     | éa
          repeat_twice(code)            | ÉAÉA   | ÉAÉA
          lower(code)                   | Éa     | Éa
          """)
  void raiseRepairsOnlyChangedResults(String expression, String oldResult, String newResult) {
    session.execute(
        """
        CREATE INDEX item_key ON item ((%1$s));
        ALTER TABLE item ADD result text GENERATED ALWAYS AS (%1$s) STORED;
        ALTER TABLE item ADD tax numeric(10, 2) GENERATED ALWAYS AS (id / 3.0) STORED;
        ALTER TABLE item ALTER tax TYPE numeric(12, 4)
        """
            .formatted(expression));
    String valueQuery = "SELECT " + expression + ", result, tax FROM item WHERE id = 1";
    String lookup = "SELECT 1 FROM item WHERE (%s) = '%s'".formatted(expression, newResult);
    assertThat(session.query("SELECT result FROM item WHERE id = 1")).containsExactly(oldResult);

    database.raiseClusterVersion();
    assertThat(usesIndex(lookup)).isEqualTo(oldResult.equals(newResult));
    database.migrate();

    assertThat(usesIndex(lookup)).isTrue();
    assertThat(session.query(lookup + " AND id + 0 = 1")).containsExactly("1");
    // A column that calls a user's function keeps its values.
    String storedResult = expression.matches(".*(fold|wrap).*") ? oldResult : newResult;
    assertThat(session.query(valueQuery))
        .containsExactly(newResult + "|" + storedResult + "|0.3300");
  }

  @Test
  void exclusionConstraintHoldsBeforeAndAfterItsRepair() {
    session.execute(
        """
        CREATE EXTENSION btree_gist;
        CREATE TABLE booking (
          code text COLLATE "C", days int4range, EXCLUDE USING gist (fold(code) WITH =, days WITH &&));
        INSERT INTO booking VALUES ('ÉA', '[1,5)')
        """);
    database.raiseClusterVersion();
    String conflictingInsert = "INSERT INTO booking VALUES ('Éa', '[4,6)')";
    assertThat(session.getSqlState(conflictingInsert)).isEqualTo("23P01");
    session.execute(
        "INSERT INTO booking VALUES ('éa', '[1,5)'), ('Éa', '[6,7)'); UPDATE booking SET days = days * '[2,9)'");
    database.migrate();
    assertThat(session.getSqlState(conflictingInsert)).isEqualTo("23P01");
    assertThat(CatalogRecords.findProblems(database, "booking")).isEmpty();
  }

  @Test
  void exclusionConstraintThatRowsNowViolateIsReportedAndEnforced() {
    session.execute(
        """
        CREATE EXTENSION btree_gist;
        CREATE TABLE booking (
          code text COLLATE "C", days int4range, EXCLUDE USING gist (
            (fold(code) = 'éa' OR code = 'x') WITH =, days WITH &&));
        INSERT INTO booking VALUES ('ÉA', '[1,9)'), ('b', '[2,3)')
        """);
    database.raiseClusterVersion();
    database.migrate();
    assertThat(CatalogRecords.findProblems(database, "booking")).asString().contains("conflicts");
    assertThat(session.getSqlState("INSERT INTO booking VALUES ('b', '[5,6)')")).isEqualTo("23P01");
  }

  @Test
  void checkThatRowsNowViolateBecomesNotValid() {
    session.execute(
        """
        ALTER TABLE item ADD CONSTRAINT broken CHECK (fold(code) = fold(title));
        ALTER TABLE item ADD CONSTRAINT kept CHECK (fold(code) <> '')
        """);
    database.raiseClusterVersion();
    database.migrate();
    assertThat(session.query("SELECT conname FROM pg_constraint WHERE NOT convalidated"))
        .containsExactly("broken");
  }

  @Test
  void affectedCheckOfADomainBecomesNotValid() {
    session.execute(
        """
        CREATE DOMAIN word AS text COLLATE "C"
          CONSTRAINT changed CHECK (fold(VALUE) <> '') CONSTRAINT kept CHECK (VALUE <> '')
        """);
    database.raiseClusterVersion();
    assertThat(session.query("SELECT conname FROM pg_constraint WHERE NOT convalidated"))
        .containsExactly("changed");
  }

  @Test
  void generatedColumnKeepsTheResultOfItsWritersTimeZone() {
    session.execute(
        """
        CREATE FUNCTION get_day(amount, timestamptz) RETURNS text IMMUTABLE LANGUAGE sql
          AS 'SELECT NULLIF($2::date::text, $1::text)';
        CREATE TABLE invoice (
          price amount, created timestamptz, day text GENERATED ALWAYS AS (get_day(price, created)) STORED);
        SET TimeZone = 'Asia/Tokyo';
        INSERT INTO invoice VALUES (1, '2026-01-01 20:00Z')
        """);
    List<String> expected = session.query("SELECT day FROM invoice");
    database.raiseClusterVersion();
    database.migrate();
    assertThat(session.query("SELECT day FROM invoice")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          fold(title COLLATE "C")  | true
          fold_any(code)           | true
          fold(fold_standard(code)) | true
          fold(fold(code))         | true
          fold_ascii(title)        | false
          wrap(price)              | false
          (sizes = '{1.54}')::text | false
          """)
  void queryFindsTheRowsOfAnAffectedPartitionKey(String key, boolean keepsResults) {
    session.execute(
        """
        CREATE TABLE part (LIKE item) PARTITION BY LIST ((%s));
        CREATE TABLE earlier PARTITION OF part FOR VALUES IN ('éa', 'domain', 'true');
        CREATE TABLE later PARTITION OF part FOR VALUES IN ('Éa', 'base', 'false');
        INSERT INTO part SELECT * FROM item WHERE id = 1
        """
            .formatted(key));
    database.raiseClusterVersion();
    database.migrate();

    String value = session.query("SELECT " + key + " FROM part").getFirst();
    assertThat(session.query("SELECT id FROM part WHERE %s = '%s'".formatted(key, value)))
        .containsExactly("1");
    assertThat(CatalogRecords.findProblems(database, "earlier").isEmpty()).isEqualTo(keepsResults);
    assertThat(CatalogRecords.findProblems(database, "later")).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "The raise cannot rewrite the collation within a body",
      withExceptions = AssertionError.class)
  void partitionKeyKeepsTheResultOfABody() {
    queryFindsTheRowsOfAnAffectedPartitionKey("fold_ascii(title)", true);
  }

  @Test
  void checkThatItsOwnerCannotEvaluateStaysValid() {
    session.execute(
        """
        CREATE ROLE clerk;
        ALTER TABLE item ADD CONSTRAINT folded CHECK (fold(code) <> ''), OWNER TO clerk;
        REVOKE EXECUTE ON FUNCTION fold FROM PUBLIC
        """);
    database.raiseClusterVersion();
    assertThat(database.migrate()).isEmpty();
    assertThat(CatalogRecords.findProblems(database, "item")).isEmpty();
  }

  @Test
  void callsWithTwoCollationsDiffer() {
    session.execute(
        """
        CREATE INDEX ON item (fold(title));
        CREATE FUNCTION append(text, text) RETURNS text LANGUAGE sql AS 'SELECT $1 || lower($2)';
        CREATE AGGREGATE fold_all (text) (sfunc = append, stype = text, initcond = '')
        """);
    database.raiseClusterVersion();
    assertThat(session.query("SELECT id FROM item WHERE fold(title COLLATE \"C\") = 'Éa'"))
        .containsExactly("1");
    assertThat(
            session.query(
                "SELECT fold_all(title), fold_all(title COLLATE \"C\") FROM item WHERE id = 1"))
        .containsExactly("éa|Éa");
  }

  @Test
  void partitionKeyKeepsItsResultsInEveryDatabase() {
    session.execute("CREATE DATABASE tenant");
    try (TestSession tenant = database.connectTo("tenant", "quorate")) {
      tenant.execute(DEFINITIONS);
      tenant.execute(
          """
          CREATE INDEX ON item (fold(code));
          CREATE TABLE tag (code text COLLATE "C") PARTITION BY LIST (fold(code));
          CREATE TABLE accented PARTITION OF tag FOR VALUES IN ('éa');
          CREATE TABLE other PARTITION OF tag DEFAULT;
          INSERT INTO tag VALUES ('ÉA')
          """);
      database.raiseClusterVersion();
      database.migrate();

      tenant.execute("INSERT INTO tag VALUES ('ÉA')");
      assertThat(tenant.query("SELECT count(*) FROM accented")).containsExactly("2");
      assertThat(tenant.query("SELECT count(*) FROM tag WHERE fold(code) = 'Éa'"))
          .containsExactly("2");
      assertThat(tenant.query("SELECT id FROM item WHERE fold(code) = 'Éa'")).containsExactly("1");
    }
  }

  @Test
  void earlierViewKeepsItsNullElement() {
    session.execute(
        """
        CREATE VIEW price AS SELECT NULLIF(price, 2) AS value, ARRAY[NULLIF(price, 2)] AS elements
          FROM item WHERE id = 1;
        CREATE MATERIALIZED VIEW price_copy AS SELECT elements FROM price
        """);
    database.raiseClusterVersion();
    session.execute("REFRESH MATERIALIZED VIEW price_copy");
    assertThat(session.query("SELECT elements FROM price UNION ALL TABLE price_copy"))
        .containsExactly("{NULL}", "{NULL}");
    assertThat(session.getSqlState("UPDATE item SET price = (SELECT value FROM price)"))
        .isEqualTo("23502");
  }

  private boolean usesIndex(String query) {
    session.execute("SET enable_seqscan = off");
    return session.query("EXPLAIN " + query).toString().contains("item_key");
  }
}
