package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every path that gives a value a domain or a user-defined type checks and converts it. */
class DomainValueTest extends WireSessionTest {
  @BeforeEach
  void createTypes() throws IOException {
    run(
        """
        CREATE DOMAIN amount AS numeric(12, 2) NOT NULL CHECK (VALUE > 0);
        CREATE DOMAIN code AS varchar(3);
        CREATE DOMAIN flags AS bit(4);
        CREATE DOMAIN term AS interval day;
        CREATE DOMAIN deadline AS timestamptz;
        CREATE TYPE quote AS (quoted_at timestamptz, cents bigint, note text, currency code)
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          amount | -50                         | E(23514
          amount | NULL                        | E(23502
          amount | 1.005                       | D(1.01)
          code   | 'USDT'                      | E(22001
          code   | 'USDT'::text                | E(22001
          code[] | ARRAY['USDT']               | E(22001
          flags  | '1'                         | E(22026
          term   | '30'                        | D(30 days)
          quote  | ROW(NULL, 2.5 * 2, true, 1) | D((,5,true,1))
          quote  | ROW(NULL, 1, '', 'USDT')    | E(22001
          """)
  void parameterIsAssignedToItsType(String type, String argument, String expected)
      throws IOException {
    run("CREATE TABLE target (value " + type + ")");
    String[] definitions = {
      "(" + type + ") AS SELECT $1",
      "AS SELECT $1::" + type,
      "AS INSERT INTO target VALUES ($1) RETURNING value",
      "AS INSERT INTO target VALUES ($1::" + type + ") RETURNING value"
    };
    for (String definition : definitions) {
      run("DEALLOCATE ALL; PREPARE prepared " + definition);
      assertThat(client.query("EXECUTE prepared(" + argument + ")"))
          .as(definition)
          .contains(expected);
    }
  }

  @Test
  void argumentDoesNotPassThroughItsText() throws IOException {
    run("PREPARE prepared (quote) AS SELECT extract(epoch FROM ($1).quoted_at)::int");
    run("SET TimeZone = 'Asia/Kolkata'; SET DateStyle = 'SQL, DMY'");
    assertThat(client.query("EXECUTE prepared(ROW(to_timestamp(0), 1, '', ''))")).contains("D(0)");
  }

  @ParameterizedTest
  @CsvSource({
    "UPDATE target SET value = $1 WHERE id + 0 = 2000",
    "UPDATE target SET value = (SELECT $1) WHERE id = 1"
  })
  void nullForDeclaredDomainIsRefused(String sql) throws IOException {
    run("CREATE TABLE target AS SELECT id, 1::amount AS value FROM generate_series(1, 2000) id");
    int oid = Integer.parseInt(queryValue("SELECT 'amount'::regtype::oid"));
    client.add('P', "", sql, (short) 1, oid).add('B', "", "", (short) 0, (short) 1, -1, (short) 0);
    assertThat(client.execute("", 0).sync()).contains("E(23502)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"$1::deadline | 1970-01-01", "($1::quote).quoted_at | (1970-01-01,,,)"})
  void parameterHasTimeZoneOfBind(String expression, String text) throws IOException {
    run("SET TIME ZONE -1; BEGIN");
    client.parse("", "SELECT extract(epoch FROM " + expression + ")::int");
    // The terminator of the string is the first byte of the count of result formats.
    client.add('B', "bound", "", (short) 0, (short) 1, text.length(), text, "").sync();
    run("SET TIME ZONE -2");
    assertThat(client.execute("bound", 0).sync()).contains("D(3600)");
  }

  @Test
  void nullIfHasBaseType() throws IOException {
    run("CREATE TABLE target AS SELECT 1::amount AS value");
    assertThat(client.query("UPDATE target SET value = NULLIF(value, 1)")).contains("E(23502)");
    assertThat(queryValue("SELECT pg_typeof(NULLIF(value, 1)) FROM target")).isEqualTo("numeric");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "TABLE result (value amount, kind text GENERATED ALWAYS AS (get_kind(NULLIF(value, 1)))"
            + " STORED) | INSERT INTO result VALUES (2) RETURNING kind",
        "FUNCTION wrap(amount) RETURNS text IMMUTABLE RETURN get_kind(NULLIF($1, 1)) | SELECT wrap(2)",
        "FUNCTION wrap(amount) RETURNS text IMMUTABLE LANGUAGE sql"
            + " AS $$SELECT get_kind(NULLIF($1, 1))$$ | SELECT wrap(2)",
        "FUNCTION wrap(amount) RETURNS text IMMUTABLE LANGUAGE plpgsql"
            + " AS $$BEGIN RETURN get_kind(NULLIF($1, 1)); END$$ | SELECT wrap(2)"
      })
  void nullIfInDefinitionKeepsOverloadOfEarlierReleases(String definition, String query)
      throws IOException {
    run(
        """
        CREATE TABLE target AS SELECT 2::amount AS value;
        CREATE FUNCTION get_kind(amount) RETURNS text IMMUTABLE RETURN 'domain';
        CREATE FUNCTION get_kind(numeric) RETURNS text IMMUTABLE RETURN 'base'
        """);
    run("CREATE " + definition);
    assertThat(queryValue(query)).isEqualTo("domain");
  }

  @Test
  void nullIfOfViewIsCheckedByAssignment() throws IOException {
    run(
        """
        CREATE TABLE target AS SELECT 1::amount AS value;
        CREATE VIEW inner_view AS SELECT DISTINCT NULLIF(value, 1) AS value FROM target;
        CREATE VIEW outer_view AS SELECT value, ARRAY[value] AS elements FROM inner_view
        """);
    assertThat(queryValue("SELECT elements FROM outer_view")).isEqualTo("{NULL}");
    assertThat(client.query("INSERT INTO target SELECT value FROM outer_view"))
        .contains("E(23502)");
  }

  @Test
  void nullIfMatchesItsIndex() throws IOException {
    run(
        """
        CREATE TABLE target AS SELECT id::amount AS value FROM generate_series(1, 2000) id;
        CREATE UNIQUE INDEX target_key ON target (NULLIF(value, 1));
        INSERT INTO target VALUES (2) ON CONFLICT (NULLIF(value, 1)) DO NOTHING
        """);
    assertThat(client.query("EXPLAIN SELECT FROM target WHERE NULLIF(value, 1) = 2"))
        .contains("target_key");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          sizes = $1                     | '{1.54}' | 0
          sizes = $1                     | '{1.5}'  | 1
          $1 > sizes                     | '{1.54}' | 1
          sizes <> $1                    | '{}'     | 1
          sizes IN ($1, '{2}')           | '{1.54}' | 0
          sizes IS DISTINCT FROM $1      | NULL     | 1
          (sizes, 1) = ($1, 1)           | '{1.54}' | 0
          NULLIF(sizes, $1) IS NULL      | '{1.54}' | 0
          $1 = ANY (SELECT sizes)        | '{1.54}' | 0
          CASE sizes WHEN $1 THEN true END | '{1.54}' | 0
          """)
  void comparandOfArrayDomainHasBaseType(String condition, String argument, String expectedCount)
      throws IOException {
    run(
        """
        CREATE DOMAIN measurements AS numeric(4, 1)[] NOT NULL CHECK (cardinality(VALUE) > 0);
        CREATE TABLE garment AS SELECT '{1.5}'::measurements AS sizes
        """);
    String query = "SELECT count(*) FROM garment WHERE " + condition;
    run("PREPARE prepared AS " + query);
    assertThat(queryValue("EXECUTE prepared(" + argument + ")")).isEqualTo(expectedCount);
    assertThat(queryValue(query.replace("$1", argument))).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO payment VALUES ($1, $1)",
        "INSERT INTO payment VALUES ($1, $1::numeric)",
        "INSERT INTO payment SELECT $1, $1",
        "UPDATE payment SET rounded = $1, exact = exact + $1"
      })
  void sharedParameterIsRoundedOnlyForItsDomain(String sql) throws IOException {
    run("CREATE TABLE payment AS SELECT 1::amount AS rounded, 0::numeric AS exact");
    run("PREPARE prepared AS " + sql + " RETURNING rounded || ' ' || exact");
    assertThat(queryValue("EXECUTE prepared('1.555')")).isEqualTo("1.56 1.555");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO price VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET value = $1 WHERE price.value <> $1 | C(INSERT 0 0)
          INSERT INTO price VALUES (1, $1), (2, $1) ON CONFLICT (id) DO UPDATE SET id = 3 WHERE price.value <> $1 | C(INSERT 0 1)
          INSERT INTO price VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET value = $1 WHERE price.value <> $1 | C(INSERT 0 0)
          INSERT INTO price VALUES (2, $1) RETURNING $1 | D(1.01)
          WITH added AS (INSERT INTO price VALUES (2, $1)) SELECT $1 | D(1.01)
          MERGE INTO price USING (SELECT 1 AS key) source ON id = key WHEN MATCHED AND id = 9 THEN UPDATE SET value = $1 WHEN MATCHED AND value = $1 THEN DELETE | C(MERGE 1)
          MERGE INTO price USING (SELECT 1 AS key) source ON id = key WHEN MATCHED AND value = $1 THEN UPDATE SET value = $1 | C(MERGE 0)
          UPDATE price SET value = $1 WHERE value <> $1 | C(UPDATE 1)
          """)
  void parameterIsRoundedInClausesAfterItsAssignment(String sql, String expected)
      throws IOException {
    run(
        "CREATE TABLE price (id int PRIMARY KEY, value amount); INSERT INTO price VALUES (1, 1.01)");
    run("PREPARE prepared AS " + sql);
    assertThat(client.query("EXECUTE prepared('1.005')")).contains(expected);
  }

  @Test
  void parameterThatIsAssignedTwiceToOneDomainHasThatDomain() throws IOException {
    run("CREATE TABLE lease (notice term, duration term)");
    run("PREPARE prepared AS INSERT INTO lease VALUES ($1, $1) RETURNING duration");
    assertThat(queryValue("EXECUTE prepared('30')")).isEqualTo("30 days");
  }

  @Test
  void recordResultNeedsDomainAndGetsModifier() throws IOException {
    run("CREATE FUNCTION get_row() RETURNS record LANGUAGE sql AS 'SELECT ROW(-1.234)'");
    assertThat(client.query("SELECT * FROM get_row() AS (value amount)")).contains("E(42804)");
    assertThat(queryValue("SELECT * FROM get_row() AS (value numeric(5, 2))")).isEqualTo("-1.23");
  }

  @Test
  void aggregateStateNeedsFunctionOfItsDomain() throws IOException {
    run("CREATE FUNCTION subtract(numeric, numeric) RETURNS numeric RETURN $1 - $2");
    String sql =
        "CREATE AGGREGATE debit (numeric) (sfunc = subtract, stype = amount, initcond = 1)";
    assertThat(client.query(sql)).contains("E(42804)");
  }

  @Test
  void domainOfGeneratedColumnIsCheckedInSessionZone() throws IOException {
    run(
        """
        CREATE DOMAIN morning AS timestamptz CHECK (extract(hour FROM VALUE) < 12);
        CREATE TABLE shift (start timestamptz, checked morning GENERATED ALWAYS AS (start) STORED);
        SET TimeZone = 'Asia/Tokyo';
        INSERT INTO shift VALUES ('2026-01-01 08:00')
        """);
    assertThat(client.query("INSERT INTO shift VALUES ('2026-01-01 13:00')")).contains("E(23514)");
  }

  @Test
  void storedLiteralKeepsSchemaOfItsType() throws IOException {
    run(
        """
        CREATE SCHEMA billing;
        CREATE DOMAIN billing.cutoff AS timestamp;
        CREATE DOMAIN cutoff AS date;
        CREATE TYPE "Term" AS RANGE (subtype = date);
        CREATE TABLE lease (
          cutoffs billing.cutoff[] DEFAULT '{2026-01-31 17:30}',
          period "Term" CHECK (period <@ '[2026-01-01,)'))
        """);
    assertThat(queryValue("INSERT INTO lease DEFAULT VALUES RETURNING cutoffs[1]"))
        .isEqualTo("2026-01-31 17:30:00");
  }

  @Test
  void printedDefaultKeepsAllBits() throws IOException {
    run("CREATE FUNCTION get_bits(bits bit(4) DEFAULT '0110') RETURNS text RETURN bits::text");
    run(queryValue("SELECT pg_get_functiondef('get_bits'::regproc)"));
    assertThat(queryValue("SELECT get_bits()")).isEqualTo("0110");
  }

  @Test
  void printedNullIfKeepsItsType() throws IOException {
    run("CREATE VIEW original AS SELECT NULLIF(current_date, to_timestamp(0)) AS day");
    run("CREATE VIEW restored AS " + queryValue("SELECT pg_get_viewdef('original')"));
    assertThat(queryValue("SELECT pg_typeof(day) FROM restored")).isEqualTo("date");
  }

  @Test
  void parameterOfFunctionHasCollationOfArgument() throws IOException {
    run("CREATE FUNCTION fold_case(text) RETURNS text LANGUAGE sql AS 'SELECT lower($1)'");
    assertThat(queryValue("SELECT ascii(fold_case(chr(201) COLLATE \"C\"))")).isEqualTo("201");
  }

  @Test
  void nullIfInDefinitionHasBaseType() throws IOException {
    run("CREATE FUNCTION clear_one(amount) RETURNS amount[] RETURN ARRAY[NULLIF($1, 1)]");
    assertThat(client.query("SELECT clear_one(1)")).contains("E(23502)");
  }

  @Test
  void comparandOfArrayDomainInViewHasBaseType() throws IOException {
    run(
        """
        CREATE DOMAIN measurements AS numeric(4, 1)[];
        CREATE TABLE garment AS SELECT '{1.5}'::measurements AS sizes;
        CREATE VIEW matching AS SELECT count(*) FROM garment WHERE sizes = '{1.54}'
        """);
    assertThat(queryValue("TABLE matching")).isEqualTo("0");
  }

  @Test
  @ExpectedToFail("Stored keys and values depend on the operand types of a table's expressions")
  void comparandOfArrayDomainInCheckHasBaseType() throws IOException {
    run(
        """
        CREATE DOMAIN measurements AS numeric(4, 1)[];
        CREATE TABLE garment (sizes measurements CHECK (sizes <> '{1.54}'));
        INSERT INTO garment VALUES ('{1.5}')
        """);
  }

  private void run(String sql) throws IOException {
    assertThat(client.query(sql)).as(sql).doesNotMatch("(?s)(.* )?E\\(.*");
  }

  private String queryValue(String sql) throws IOException {
    String reply = client.query(sql);
    assertThat(reply).startsWith("T D(");
    return reply.substring("T D(".length(), reply.lastIndexOf(") C("));
  }
}
