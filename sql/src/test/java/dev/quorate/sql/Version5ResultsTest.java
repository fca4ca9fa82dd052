package dev.quorate.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.upgrade.CatalogRecords;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The results that cluster version 5 corrects, and how the raise keeps those that were stored. */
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
      CREATE SCHEMA hidden;
      CREATE FUNCTION hidden."Fold It"(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
      CREATE FUNCTION fold_dynamic(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
        DECLARE result text;
        BEGIN EXECUTE 'SELECT public.fo' || 'ld($1 COLLATE "C")' INTO result USING $1; RETURN result; END $$;
      CREATE FUNCTION fold_quoted(text) RETURNS text IMMUTABLE LANGUAGE sql
        AS 'SELECT hidden."Fold It"(CAST($1 AS name))';
      CREATE VIEW folded AS SELECT fold('ÉA' COLLATE "C") AS value;
      CREATE FUNCTION fold_view(int) RETURNS text IMMUTABLE LANGUAGE sql AS 'TABLE public.folded';
      CREATE DOMAIN quantity AS numeric;
      CREATE FUNCTION get_kind(quantity) RETURNS text IMMUTABLE RETURN 'domain';
      CREATE FUNCTION wrap_any(anyelement) RETURNS text IMMUTABLE LANGUAGE sql
        AS 'SELECT public.get_kind($1)';
      CREATE DOMAIN present AS numeric CHECK (VALUE IS NOT NULL);
      CREATE FUNCTION format_any(anyelement) RETURNS text IMMUTABLE LANGUAGE sql
        AS $$SELECT coalesce($1::text, 'none')$$;
      CREATE DOMAIN lengths AS numeric(4, 2)[];
      CREATE FUNCTION get_default(id int, flag bool DEFAULT '{1.5}'::measurements = '{1.54}')
        RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT flag::text';
      CREATE PROCEDURE fold_in_place(INOUT value text) LANGUAGE plpgsql
        AS 'BEGIN value := lower(value); END';
      CREATE FUNCTION fold_volatile(value text) RETURNS text LANGUAGE plpgsql
        AS 'DECLARE copy text COLLATE "C" := value; BEGIN CALL public.fold_in_place(copy); RETURN copy; END';
      CREATE FUNCTION fold_call(text) RETURNS text IMMUTABLE LANGUAGE sql
        AS 'SELECT public.fold_volatile($1)';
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

  /** Each case has an expression, its result at version 4, and that at version 5. */
  static Stream<Arguments> listExpressions() {
    return """
    fold(code)                    | éa     | Éa
    fold_variable(code)           | éa     | Éa
    fold_name(title)              | éa     | Éa
    fold(title COLLATE "C")       | éa     | Éa
    fold_ascii(title)             | éa     | Éa
    fold(fold(code))              | éa     | Éa
    fold_dynamic(title)           | éa     | Éa
    fold_quoted(title)            | éa     | Éa
    fold_view(id)                 | éa     | Éa
    wrap(price)                   | domain | domain
    wrap_stable(price)            | domain | base
    wrap_result(id)               | domain | domain
    wrap_any(NULLIF(id::quantity, 0)) | domain | domain
    wrap_any(NULLIF(price, 0))    | domain | domain
    format_any(NULLIF(id::present, 1)) | none | none
    (sizes = '{1.54}')::text      | true   | true
    get_default(id)               | true   | true
    ('{1.54}' BETWEEN '{1.54}'::lengths AND sizes)::text | true | true
    fold(title)                   | éa     | éa
    fold(code COLLATE "default")  | éa     | éa
    fold_any(code)                | Éa     | Éa
    fold_standard(code)           | éa     | éa
    repeat_twice(code)            | ÉAÉA   | ÉAÉA
    lower(code)                   | Éa     | Éa
    """
        .lines()
        .map(line -> Arguments.of((Object[]) line.split(" *\\| *")));
  }

  @ParameterizedTest
  @MethodSource("listExpressions")
  void resultThatIsNotStoredChanges(String expression, String oldResult, String newResult) {
    String query = "SELECT value FROM result";
    session.execute(
        "CREATE VIEW result AS SELECT " + expression + " AS value FROM item WHERE id = 1");
    assertThat(session.query(query)).containsExactly(oldResult);
    database.raiseClusterVersion();
    assertThat(session.query(query)).containsExactly(newResult);
  }

  @ParameterizedTest
  @MethodSource("listExpressions")
  void generatedColumnCheckAndPartitionKeyKeepTheirResults(String expression, String oldResult) {
    session.execute(
        """
        CREATE TABLE part (
          LIKE item, result text GENERATED ALWAYS AS (%1$s) STORED, CHECK (%1$s = '%2$s'))
          PARTITION BY LIST ((%1$s));
        CREATE TABLE earlier PARTITION OF part FOR VALUES IN ('%2$s');
        CREATE TABLE other PARTITION OF part DEFAULT;
        INSERT INTO part SELECT * FROM item WHERE id = 1
        """
            .formatted(expression, oldResult));
    database.raiseClusterVersion();
    assertThat(database.migrate()).isEmpty();

    assertThat(CatalogRecords.findProblems(database, "earlier")).isEmpty();
    session.execute("INSERT INTO part SELECT * FROM item WHERE id = 1");
    assertThat(session.query("SELECT result FROM earlier")).containsExactly(oldResult, oldResult);
    String value = session.query("SELECT " + expression + " FROM part").getFirst();
    assertThat(session.query("SELECT id FROM part WHERE %s = '%s'".formatted(expression, value)))
        .containsExactly("1", "1");
    assertThat(session.query("SELECT conname FROM pg_constraint WHERE NOT convalidated")).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listExpressions")
  void indexFindsItsRows(String expression, String oldResult) {
    // The planner ignores an index in which all rows have one key.
    String key = "CASE id WHEN 1 THEN " + expression + " END";
    session.execute("CREATE INDEX item_key ON item ((%s))".formatted(key));
    // Unlike a query, a view has the operand types of the index.
    session.execute(
        "CREATE VIEW matching AS SELECT id FROM item WHERE (%s) = '%s'".formatted(key, oldResult));
    String lookup = "SELECT id FROM matching";

    database.raiseClusterVersion();
    assertThat(usesIndex(lookup)).isTrue();
    database.migrate();

    assertThat(usesIndex(lookup)).isTrue();
    assertThat(session.query(lookup + " WHERE id + 0 = 1")).containsExactly("1");
    assertThat(CatalogRecords.findProblems(database, "item")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "result text GENERATED ALWAYS AS (fold(code)) STORED",
        "result text GENERATED ALWAYS AS (fold_ascii(code)) STORED",
        "CHECK (fold(code) = 'éa')"
      })
  void temporaryTableKeepsItsResults(String definition) {
    session.execute("CREATE TEMP TABLE draft (code text COLLATE \"C\", " + definition + ")");
    session.execute("INSERT INTO draft VALUES ('ÉA')");
    database.raiseClusterVersion();

    session.execute("INSERT INTO draft VALUES ('ÉA')");
    assertThat(session.query("SELECT DISTINCT * FROM draft")).hasSize(1);
    assertThat(session.query("SELECT fold_variable(code) FROM item WHERE id = 1"))
        .containsExactly("Éa");
  }

  @Test
  @ExpectedToFail("The raise does not see the uncommitted claim on the routine")
  void temporaryTableOfAnOpenTransactionKeepsItsResults() {
    session.execute("BEGIN");
    session.execute(
        """
        CREATE TEMP TABLE draft (code text COLLATE "C", result text GENERATED ALWAYS AS (fold(code)) STORED);
        INSERT INTO draft VALUES ('ÉA')
        """);
    database.raiseClusterVersion();
    session.execute("COMMIT");

    assertThat(session.query("SELECT code FROM draft WHERE result <> fold(code)")).isEmpty();
  }

  @Test
  void tableWithTheOriginalCheckCanBeAttached() {
    String columns = "(sizes measurements CONSTRAINT filled CHECK (sizes <> '{}'))";
    session.execute("CREATE TABLE box " + columns + " PARTITION BY LIST (sizes)");
    database.raiseClusterVersion();
    session.execute("CREATE TABLE other " + columns);
    session.execute("ALTER TABLE box ATTACH PARTITION other DEFAULT");
  }

  @Test
  void markedPolymorphicRoutineHasTheCollationOfEachCall() {
    session.execute(
        """
        CREATE FUNCTION fold_element(anyelement) RETURNS text IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN RETURN lower($1); END';
        CREATE TABLE tag (title text CHECK (fold_element(title) <> ''))
        """);
    database.raiseClusterVersion();
    assertThat(
            session.query("SELECT fold_element(code), fold_element(title) FROM item WHERE id = 1"))
        .containsExactly("Éa|éa");
  }

  @Test
  void widenedGeneratedColumnKeepsItsValue() {
    session.execute(
        """
        ALTER TABLE item ADD tax numeric(10, 2) GENERATED ALWAYS AS (id / NULLIF(price, 0) / 1.5) STORED;
        ALTER TABLE item ALTER tax TYPE numeric(12, 4)
        """);
    database.raiseClusterVersion();
    database.migrate();
    assertThat(session.query("SELECT tax FROM item WHERE id = 1")).containsExactly("0.3300");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER FUNCTION fold RESET quorate.rules_version",
        "CREATE OR REPLACE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)'"
      })
  void removalOfTheMarkRebuildsIndexes(String removal) {
    session.execute("CREATE INDEX item_key ON item (fold(code))");
    database.raiseClusterVersion();
    assertThat(session.query("SELECT fold(code) FROM item WHERE id = 1")).containsExactly("éa");

    session.execute(removal);
    String lookup = "SELECT id FROM item WHERE fold(code) = 'Éa'";
    assertThat(usesIndex(lookup)).isTrue();
    assertThat(session.query(lookup)).containsExactly("1");
  }

  @Test
  void markIsHiddenAndOutlastsResetAll() {
    session.execute(
        "ALTER FUNCTION fold SET search_path = public; CREATE INDEX ON item (fold(code))");
    String query = "SELECT proconfig, pg_get_functiondef(oid) FROM pg_proc WHERE proname = 'fold'";
    List<String> expected = session.query(query);
    database.raiseClusterVersion();
    assertThat(session.query(query)).isEqualTo(expected);

    session.execute("ALTER FUNCTION fold RESET ALL");
    assertThat(session.query("SELECT proname FROM pg_proc WHERE proconfig IS NOT NULL")).isEmpty();
    assertThat(session.query("SELECT fold(code) FROM item WHERE id = 1")).containsExactly("éa");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "fold(code) = 'éa'",
        "fold(fold(code)) = 'éa'",
        "fold(title COLLATE \"C\") = 'éa'",
        "fold(title::name) = 'éa'",
        "fold(code || '') = 'éa'",
        "upper(fold(code)) = 'éA'",
        "fold_any(code) = 'Éa'",
        "wrap_any(NULLIF(price, 0)) = 'domain'",
        "get_kind(NULLIF(price, 0)) = 'domain'"
      })
  void restoredCheckAcceptsItsRows(String condition) {
    session.execute(
        "CREATE TABLE part (LIKE item, CONSTRAINT kept CHECK (%s))".formatted(condition));
    session.execute("INSERT INTO part SELECT * FROM item WHERE id = 1");
    database.raiseClusterVersion();
    String check =
        session
            .query("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'kept'")
            .getFirst();
    restoreFunction("fold");
    session.execute("ALTER TABLE part DROP CONSTRAINT kept, ADD " + check);
  }

  @Test
  void restoredGeneratedColumnKeepsItsResult() {
    session.execute("ALTER TABLE item ADD result text GENERATED ALWAYS AS (fold(code)) STORED");
    database.raiseClusterVersion();
    String sourceQuery = "SELECT prosrc FROM pg_proc WHERE proname = 'fold'";
    List<String> source = session.query(sourceQuery);

    session.execute("SET synchronize_seqscans = off");
    session.execute(
        "CREATE OR REPLACE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$%s$$"
            .formatted(session.query(sourceQuery).getFirst()));
    restoreFunction("fold");
    session.execute("RESET synchronize_seqscans; UPDATE item SET code = code");

    assertThat(session.query("SELECT result FROM item WHERE id = 1")).containsExactly("éa");
    assertThat(session.query(sourceQuery)).isEqualTo(source);
  }

  @Test
  void restoredStandardBodyKeepsTheResultOfItsCheck() {
    session.execute(
        """
        CREATE FUNCTION get_standard(amount) RETURNS text STABLE RETURN get_kind(NULLIF($1, 0));
        ALTER TABLE item ADD CHECK (get_standard(price) = 'domain')
        """);
    database.raiseClusterVersion();
    session.execute("SET synchronize_seqscans = off");
    restoreFunction("get_standard");
    session.execute("UPDATE item SET price = 3");
  }

  @ParameterizedTest
  @CsvSource({"STABLE, IMMUTABLE, base", "IMMUTABLE, STABLE, domain"})
  void restoredStandardBodyKeepsItsOperandTypesAfterAChangeOfVolatility(
      String oldVolatility, String newVolatility, String expectedKind) {
    database.raiseClusterVersion();
    session.execute(
        """
        CREATE FUNCTION altered(amount) RETURNS text %s RETURN get_kind(NULLIF($1, 0));
        ALTER FUNCTION altered %s
        """
            .formatted(oldVolatility, newVolatility));
    assertThat(session.query("SELECT altered(2)")).containsExactly(expectedKind);

    session.execute("SET synchronize_seqscans = off");
    restoreFunction("altered");
    restoreFunction("altered");
    session.execute("RESET synchronize_seqscans");

    assertThat(session.query("SELECT altered(2)")).containsExactly(expectedKind);
    assertThat(session.query("SELECT pg_get_functiondef('altered'::regproc)").getFirst())
        .doesNotContain("/*");
  }

  @Test
  void restoredCheckRoundsItsArrayLiteral() {
    restoredCheckAcceptsItsRows("sizes = '{1.54}'");
  }

  @Test
  void restoredViewRoundsItsArrayLiteral() {
    session.execute("CREATE VIEW original AS SELECT id FROM item WHERE sizes = '{1.54}'");
    database.raiseClusterVersion();
    session.execute(
        "CREATE VIEW restored AS " + session.query("SELECT pg_get_viewdef('original')").getFirst());
    assertThat(session.query("TABLE original UNION ALL TABLE restored")).containsExactly("1", "1");
  }

  @Test
  void onlyNewViewsAndStandardBodiesHaveBaseTypes() {
    String definitions =
        """
        CREATE VIEW %1$s AS SELECT get_kind(NULLIF(price, 0)) AS kind FROM item WHERE id = 1;
        CREATE MATERIALIZED VIEW %1$s_copy AS SELECT get_kind(NULLIF(price, 0)) FROM item WHERE id = 1;
        CREATE FUNCTION %1$s(amount) RETURNS text RETURN get_kind(NULLIF($1, 0))
        """;
    session.execute(definitions.formatted("earlier"));
    database.raiseClusterVersion();
    session.execute(definitions.formatted("later"));
    session.execute(
        """
        ALTER TABLE item RENAME price TO cost; ALTER FUNCTION later IMMUTABLE;
        REFRESH MATERIALIZED VIEW earlier_copy; REFRESH MATERIALIZED VIEW later_copy;
        CREATE VIEW both_kinds AS SELECT earlier.kind AS earlier, later.kind FROM earlier, later
        """);
    database.switchEngine();

    assertThat(
            session.query(
                "SELECT *, earlier(2), later(2) FROM both_kinds, earlier_copy, later_copy"))
        .containsExactly("domain|base|domain|base|domain|base");
  }

  @Test
  void earlierViewCanBeReplacedWithItsOwnText() {
    String sql = "CREATE OR REPLACE VIEW price AS SELECT NULLIF(price, 2) AS value FROM item";
    session.execute(sql);
    database.raiseClusterVersion();
    session.execute(sql);
    assertThat(session.query("SELECT DISTINCT pg_typeof(value) FROM price"))
        .containsExactly("amount");
  }

  @Test
  void procedureThatAVolatileFunctionCallsKeepsItsResult() {
    session.execute("CREATE TABLE tag (title text CHECK (fold_call(title) = 'éa'))");
    database.raiseClusterVersion();
    session.execute("INSERT INTO tag VALUES ('ÉA')");
  }

  @Test
  void markThatIsSetAfterARestoreKeepsTheResult() {
    database.raiseClusterVersion();
    session.execute("ALTER FUNCTION fold SET quorate.rules_version = 4");
    assertThat(session.query("SELECT fold(code) FROM item WHERE id = 1")).containsExactly("éa");
  }

  @Test
  void procedureThatNoBodyNamesIsNotMarked() {
    session.execute(
        """
        CREATE INDEX ON item (fold_dynamic(title));
        CREATE PROCEDURE add_item(code text) LANGUAGE plpgsql
          AS $$BEGIN INSERT INTO item VALUES (0, lower(code), '', 1); COMMIT; END$$
        """);
    database.raiseClusterVersion();
    session.execute("CALL add_item('ÉA' COLLATE \"C\")");
    assertThat(session.query("SELECT code FROM item WHERE id = 0")).containsExactly("Éa");
  }

  @Test
  void exclusionConstraintKeepsItsResults() {
    session.execute(
        """
        CREATE EXTENSION btree_gist;
        CREATE TABLE booking (sizes measurements, days int4range,
          EXCLUDE USING gist ((sizes = '{1.54}') WITH =, days WITH &&));
        INSERT INTO booking VALUES ('{1.5}', '[1,9)'), ('{2}', '[2,3)')
        """);
    database.raiseClusterVersion();
    database.migrate();
    assertThat(CatalogRecords.findProblems(database, "booking")).isEmpty();
    assertThat(session.getSqlState("INSERT INTO booking VALUES ('{1.5}', '[5,6)')"))
        .isEqualTo("23P01");
  }

  @Test
  void checksOfDomainsKeepTheirResults() {
    session.execute(
        """
        CREATE DOMAIN word AS text COLLATE "C" CHECK (fold(VALUE) = 'éa');
        CREATE DOMAIN single AS measurements CHECK (VALUE = '{1.54}')
        """);
    database.raiseClusterVersion();
    assertThat(session.query("SELECT 'ÉA'::word, '{1.5}'::single")).containsExactly("ÉA|{1.5}");
    assertThat(session.query("SELECT conname FROM pg_constraint WHERE NOT convalidated")).isEmpty();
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
        CREATE FUNCTION append(text, text) RETURNS text LANGUAGE sql AS 'SELECT $1 || lower($2)';
        CREATE AGGREGATE fold_all (text) (sfunc = append, stype = text, initcond = '')
        """);
    database.raiseClusterVersion();
    session.execute("CREATE INDEX ON item (fold(title))");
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
      assertThat(tenant.query("SELECT count(*) FROM tag WHERE fold(code) = 'éa'"))
          .containsExactly("2");
      assertThat(tenant.query("SELECT id FROM item WHERE fold(code) = 'éa'")).containsExactly("1");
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

  private void restoreFunction(String name) {
    session.execute(
        session.query("SELECT pg_get_functiondef('%s'::regproc)".formatted(name)).getFirst());
  }

  private boolean usesIndex(String query) {
    session.execute("SET enable_seqscan = off");
    return session.query("EXPLAIN " + query).toString().contains("item_key");
  }
}
