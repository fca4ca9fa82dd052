package dev.quorate.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.settings.Settings;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that depend on the session's settings or on a type's rules. PostgreSQL gave each. */
class SessionValueTest extends WireSessionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          int     | true      | E(42804
          int     | '5'::text | E(42804
          int     | '5'       | D(5)
          int     | 1.5       | D(2)
          text    | true      | D(true)
          char    | 'abc'     | D(abc)
          bit     | B'101'    | D(101)
          int[]   | ARRAY[1]  | D({1})
          date    | NULL      | C(SELECT 1)
          """)
  void argumentOfExecuteGetsAnAssignmentCast(String type, String argument, String expected)
      throws IOException {
    client.query("PREPARE s (" + type + ") AS SELECT $1");
    assertThat(client.query("EXECUTE s(" + argument + ")")).contains(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ROW(%s)", "ROW(%s)::event", "ROW(%s, NULL, 'a')", "ARRAY[ROW(%s)::event]"})
  void rowOfAHeldCursorHasTheTimeZoneOfItsFetch(String expression) throws IOException {
    client.query("CREATE TYPE event AS (created timestamptz); SET TIME ZONE 'UTC'");
    client.query(
        "DECLARE c CURSOR WITH HOLD FOR SELECT " + expression.formatted("to_timestamp(0)"));
    client.query("SET TIME ZONE 'Asia/Tokyo'");
    assertThat(client.query("FETCH c")).contains("1970-01-01 09:00:00+09");
  }

  @ParameterizedTest
  @ValueSource(shorts = {0, 1})
  void parameterHasTheEncodingOfItsBind(short format) throws IOException {
    client.query("CREATE TABLE note (body text); BEGIN");
    client.parse("", "INSERT INTO note VALUES ($1) RETURNING length(body), ascii(body)");
    // The terminator of the string is the first byte of the count of result formats.
    client.add('B', "bound", "", (short) 1, format, (short) 1, 2, "é", "").sync();
    client.query("SET client_encoding = 'LATIN1'");
    assertThat(client.execute("bound", 0).sync()).contains("D(1,233)");
  }

  @Test
  void defaultInDateStyleIsTheInitialValue() {
    SessionSettings settings =
        SessionSettings.create("clerk", Map.of(Settings.DATE_STYLE, "German, YMD"))
            .set(Settings.DATE_STYLE, "ISO, MDY", false);
    assertThat(settings.set("datestyle", "SQL, default", false).current().get(Settings.DATE_STYLE))
        .isEqualTo("SQL, YMD");
  }

  @Test
  void sendFunctionHasTheClientEncoding() throws IOException {
    client.query("SET client_encoding = 'LATIN1'");
    assertThat(client.query("SELECT encode(textsend(chr(233)), 'hex')")).contains("D(e9)");
  }

  @Test
  void functionOfAUserReplacesTheBuiltInUuidFunction() throws IOException {
    String uuid = "00000000-0000-0000-0000-000000000001";
    client.query(
        """
        CREATE FUNCTION uuid_generate_v4() RETURNS uuid RETURN '%s'::uuid;
        CREATE TABLE account (id uuid DEFAULT uuid_generate_v4())
        """
            .formatted(uuid));
    assertThat(client.query("INSERT INTO account DEFAULT VALUES RETURNING id, uuid_generate_v4()"))
        .contains("D(" + uuid + "," + uuid + ")");
  }

  @Test
  void updateRepeatsTheCheckOfACompositeColumn() throws IOException {
    client.query(
        """
        CREATE TYPE money_amount AS (cents int);
        CREATE TABLE fee (amount money_amount CHECK (amount IS NOT NULL), note text);
        INSERT INTO fee VALUES (ROW(1), '');
        ALTER TYPE money_amount ADD ATTRIBUTE currency text
        """);
    assertThat(client.query("UPDATE fee SET note = 'a'")).contains("E(23514)");
  }

  @Test
  void compositeValueCanBeBetweenRows() throws IOException {
    client.query("CREATE TYPE pair AS (first int, second int)");
    assertThat(client.query("SELECT (1, 2)::pair BETWEEN (1, 2) AND (3, 2)")).contains("D(t)");
    assertThat(
            client.query(
                "SELECT ROW(p) BETWEEN ROW(p) AND ROW(p) FROM (SELECT (1, 2)::pair AS p) item"))
        .contains("D(t)");
  }

  @Test
  void assignmentOfASubqueryToFieldsIsUnsupported() throws IOException {
    client.query("CREATE TYPE pair AS (first int, second int); CREATE TABLE spot (at pair)");
    assertThat(client.query("UPDATE spot SET (at.first, at.second) = (SELECT 3, 4)"))
        .contains("E(0A000");
  }

  /** PostgreSQL compares such keys without their trailing spaces. */
  @Test
  void operatorClassWithAnotherEqualityIsRefused() throws IOException {
    client.query("CREATE TABLE code (padded char(3), name text)");
    assertThat(client.query("CREATE UNIQUE INDEX ON code (name bpchar_ops)")).contains("E(0A000");
    assertThat(client.query("CREATE TABLE tag (name text) PARTITION BY LIST (name bpchar_ops)"))
        .contains("E(0A000");
    assertThat(client.query("CREATE UNIQUE INDEX ON code (padded bpchar_pattern_ops)"))
        .contains("C(CREATE INDEX)");
  }
}
