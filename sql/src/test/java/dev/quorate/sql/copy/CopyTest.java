package dev.quorate.sql.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.quorate.sql.DatabaseTest;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.type.Encoding;
import dev.quorate.transaction.Transaction;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CopyTest extends DatabaseTest {
  private static final String AWKWARD_ROWS =
      "INSERT INTO t VALUES (1, NULL), (2, ''), (3, E'a\\tb\\\\c\\r\\nd'), (4, '\"q\",é;'''), (5, '\\N'), (6, '\\.')";

  @BeforeEach
  void createTable() {
    session.execute("CREATE TABLE t (id int PRIMARY KEY CHECK (id > 0), note text DEFAULT 'none')");
  }

  @ParameterizedTest
  @EnumSource(value = Encoding.class, names = "UTF8", mode = EnumSource.Mode.EXCLUDE)
  void characterThatBecomesAsciiIsEscaped(Encoding encoding) {
    CharsetEncoder encoder = encoding.getCharset().newEncoder();
    List<String> expected = new ArrayList<>();
    for (char character = 1; character < Character.MAX_VALUE; character++) {
      if (encoder.canEncode(character) && encoding.encode("" + character)[0] > 0) {
        String note = character + "N" + character;
        session.execute(
            "INSERT INTO t VALUES (%1$d, chr(%1$d) || 'N' || chr(%1$d))"
                .formatted((int) character));
        expected.add(encoding.decode(ByteBuffer.wrap(encoding.encode(note))));
      }
    }
    for (String format : List.of("FORMAT text", "FORMAT csv, ESCAPE '\\', DELIMITER '~'")) {
      String options = "(%s, ENCODING '%s')".formatted(format, encoding);
      byte[] data = session.execute("COPY t TO STDOUT " + options).copyOutput.toByteArray();
      session.execute("DROP TABLE IF EXISTS loaded; CREATE TABLE loaded (LIKE t)");
      session.copyIn("COPY loaded FROM STDIN " + options, data);
      assertThat(session.query("SELECT note FROM loaded ORDER BY id")).isEqualTo(expected);
    }
  }

  static List<Arguments> listValidInputs() {
    return List.of(
        arguments(
            "", "1\ta\\tb\n2\t\\N\n3\t\\101\\x42\\\\N", List.of("1|a\tb", "2|NULL", "3|AB\\N")),
        arguments("", "1\ta\r\n\\.\r\nignored", List.of("1|a")),
        arguments(
            "CSV HEADER",
            "\uFEFFid,note\r\n1,\"a,\"\"b\"\"\nc\"\r\n2,\r\n3,\"\"\r\n",
            List.of("1|a,\"b\"\nc", "2|NULL", "3|")),
        arguments(
            "(FORMAT csv, DELIMITER ';', NULL 'NA', HEADER match)",
            "id;note\r1;NA\r2;\"NA\"",
            List.of("1|NULL", "2|NA")),
        arguments("(FORMAT csv, ESCAPE '\\')", "1,\"a\\\"b\\\\\"\n", List.of("1|a\"b\\")),
        arguments(
            "(FORMAT csv, FORCE_NOT_NULL (note), FORCE_NULL (note))",
            "1,\n2,\"\"\n",
            List.of("1|", "2|NULL")),
        arguments("WHERE id > 1", "1\ta\n2\tb\n", List.of("2|b")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16LE", "windows-1252"})
  void refusesAHeaderInAnotherEncoding(Charset encoding) {
    byte[] data = "id,libellé\n1,a\n".getBytes(encoding);

    SqlException error =
        catchThrowableOfType(
            SqlException.class, () -> session.copyIn("COPY t FROM STDIN CSV HEADER", data));

    assertThat(error.getState().getCode()).isEqualTo("22021");
  }

  @ParameterizedTest
  @MethodSource("listValidInputs")
  void loadsValidInput(String options, String data, List<String> expectedRows) {
    assertThat(session.copyIn("COPY t FROM STDIN " + options, data.getBytes(UTF_8)).tag)
        .isEqualTo("COPY " + expectedRows.size());
    assertThat(session.query("SELECT * FROM t ORDER BY id")).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"total > 0", "line IS NOT NULL"})
  void conditionCannotReadAGeneratedColumn(String condition) {
    session.execute(
        "CREATE TABLE line (price int, total int GENERATED ALWAYS AS (2 * price) STORED)");
    byte[] data = "1\n".getBytes(UTF_8);
    SqlException error =
        catchThrowableOfType(
            SqlException.class,
            () -> session.copyIn("COPY line FROM STDIN WHERE " + condition, data));

    assertThat(error.getState().getCode()).isEqualTo("42P10");
    assertThat(session.copyIn("COPY line FROM STDIN WHERE price > 0", data).tag)
        .isEqualTo("COPY 1");
  }

  @Test
  void conditionHasTheTimeZoneOfItsSession() {
    session.execute("CREATE TABLE scan (scanned_at timestamptz)");
    String copy = "; COPY scan FROM STDIN WHERE scanned_at >= '2026-01-01'";
    byte[] data = "2025-12-31 23:00+00\n".getBytes(UTF_8);
    assertThat(session.copyIn("SET TimeZone = 'Asia/Tokyo'" + copy, data).tag).isEqualTo("COPY 1");
    assertThat(session.copyIn("SET TimeZone = 'UTC'" + copy, data).tag).isEqualTo("COPY 0");
  }

  @Test
  void intervalArrayElementsTakeTheUnitOfTheirColumn() {
    session.execute("CREATE TABLE policy (retries interval minute[], terms interval year[])");
    session.copyIn("COPY policy FROM STDIN", "{5}\t{{5},{NULL}}\n".getBytes(UTF_8));
    assertThat(session.query("SELECT retries[1], terms[1][1] FROM policy"))
        .containsExactly("00:05:00|5 years");
  }

  static List<Arguments> listInvalidInputs() {
    return List.of(
        arguments("", "1\ta\nx\tb\n", "22P02", "line 2, column id: \"x\""),
        arguments("", "1\ta\n2\n", "22P04", "line 2: \"2\""),
        arguments("", "1\ta\tb\n", "22P04", "line 1: \"1\ta\tb\""),
        arguments("", "1\ta\n2\tb\r\n", "22P04", "line 2"),
        arguments("", "1\ta\n1\tb\n", "23505", "line 2"),
        arguments("", "1\ta\n0\tb\n", "23514", "line 2"),
        arguments("", "1\t\\0\n", "22021", "line 1: \"1\t\\0\""),
        arguments("CSV HEADER", "id,note\n1,\"a\nb\"\nx,c\n", "22P02", "line 4, column id: \"x\""),
        arguments("CSV", "1,\"open", "22P04", "line 1: \"1,\"open\""),
        arguments("(FORMAT csv, HEADER match)", "note,id\n", "22P04", "line 1: \"note,id\""),
        arguments("(FORMAT csv, HEADER match)", "", "22P04", "line 1"),
        arguments("BINARY", "1\ta\n", "22P04", "line 1"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidInputs")
  void namesTheBadLineAndLoadsNothing(
      String options, String data, String sqlState, String location) {
    // After TRUNCATE in the same transaction, COPY replaces the table's storage instead.
    for (String prefix : List.of("", "BEGIN; TRUNCATE t;")) {
      SqlException error =
          catchThrowableOfType(
              SqlException.class,
              () -> session.copyIn(prefix + "COPY t FROM STDIN " + options, data.getBytes(UTF_8)));
      assertThat(error.getState().getCode()).isEqualTo(sqlState);
      assertThat(error.getFields())
          .containsEntry(SqlException.Field.CONTEXT, "COPY t, " + location);
      assertThat(session.query("SELECT * FROM t")).isEmpty();
    }
  }

  @Test
  void convertsAnEncodingAndFillsDefaults() {
    session.copyIn("COPY t FROM STDIN (ENCODING 'WIN1252')", "1\té\n".getBytes(ISO_8859_1));
    session.copyIn("COPY t (id) FROM STDIN", "2\n".getBytes(UTF_8));
    assertThat(session.query("SELECT * FROM t ORDER BY id")).containsExactly("1|é", "2|none");
  }

  @Test
  void writesTextAndCsv() {
    session.execute(AWKWARD_ROWS);
    assertThat(session.execute("COPY t TO STDOUT").copyOutput.toString(UTF_8))
        .isEqualTo("1\t\\N\n2\t\n3\ta\\tb\\\\c\\r\\nd\n4\t\"q\",é;'\n5\t\\\\N\n6\t\\\\.\n");
    assertThat(
            session
                .execute("COPY (SELECT note FROM t ORDER BY id) TO STDOUT CSV HEADER")
                .copyOutput
                .toString(UTF_8))
        .isEqualTo("note\n\n\"\"\n\"a\tb\\c\r\nd\"\n\"\"\"q\"\",é;'\"\n\\N\n\"\\.\"\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "CSV HEADER",
        "BINARY",
        "(FORMAT csv, DELIMITER ';', QUOTE '''', ESCAPE '\\', NULL '-')"
      })
  void roundTripsAndRefusesCorruptionCleanly(String options) {
    session.execute(AWKWARD_ROWS);
    List<String> rows = session.query("SELECT * FROM t ORDER BY id");
    byte[] data = session.execute("COPY t TO STDOUT " + options).copyOutput.toByteArray();
    session.copyIn("DELETE FROM t; COPY t FROM STDIN " + options, data);
    assertThat(session.query("SELECT * FROM t ORDER BY id")).isEqualTo(rows);

    Random random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      byte[] corrupt = Arrays.copyOf(data, 1 + random.nextInt(data.length));
      corrupt[random.nextInt(corrupt.length)] = (byte) random.nextInt(256);
      try {
        session.copyIn("BEGIN; DELETE FROM t; COPY t FROM STDIN " + options, corrupt);
      } catch (SqlException e) {
        assertThat(e.getFields().get(SqlException.Field.CONTEXT)).startsWith("COPY t, line ");
      }
      session.execute("ROLLBACK");
    }
  }

  @Test
  void loadOfAnEmptyTableReplacesItsStorageWhenTheTransactionNearsItsLimit() {
    session.execute("CREATE UNIQUE INDEX ON t (note)");
    int oldStorageId = getStorageId();
    session.setTransactionDecorator(CopyTest::reachLimitAtThirdRow);

    SqlException error =
        catchThrowableOfType(
            SqlException.class,
            () -> session.copyIn("COPY t FROM STDIN", "1\ta\n2\tb\n3\tc\n4\ta\n".getBytes(UTF_8)));
    assertThat(error.getFields())
        .containsEntry(SqlException.Field.CONTEXT, "COPY t, line 4")
        .containsEntry(SqlException.Field.DETAIL, "Key (note)=(a) already exists.");
    session.copyIn("COPY t FROM STDIN", "1\ta\n2\tb\n3\tc\n4\td\n".getBytes(UTF_8));

    assertThat(getStorageId()).isNotEqualTo(oldStorageId);
    assertThat(other.query("SELECT id FROM t WHERE note IN ('a', 'd') ORDER BY id"))
        .containsExactly("1", "4");
    assertThat(other.query("SELECT count(*) FROM t")).containsExactly("4");
  }

  @Test
  void lateLoadIndexesTheEarlierRowsAsTheOwner() {
    session.execute(
        """
        CREATE ROLE loader;
        GRANT INSERT ON t TO loader;
        CREATE FUNCTION report_role(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
          $$ BEGIN RAISE INFO '% %', $1, current_user = 'loader'; RETURN $1; END $$;
        CREATE INDEX ON t (report_role(id));
        SET ROLE loader
        """);
    session.setTransactionDecorator(CopyTest::reachLimitAtThirdRow);

    assertThat(session.copyIn("COPY t FROM STDIN", "1\ta\n2\tb\n3\tc\n".getBytes(UTF_8)).notices)
        .extracting(notice -> notice.message())
        .containsExactly("1 t", "2 t", "1 f", "2 f", "3 t");
  }

  @Test
  void stableFunctionSeesNoRowOfALargeCopy() {
    session.execute(
        """
        CREATE FUNCTION count_rows() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM t';
        ALTER TABLE t ADD row_count bigint, ALTER row_count SET DEFAULT count_rows()
        """);
    session.setTransactionDecorator(CopyTest::reachLimitAtThirdRow);
    session.copyIn("COPY t (id) FROM STDIN", "1\n2\n3\n4\n".getBytes(UTF_8));

    assertThat(session.query("SELECT row_count FROM t")).containsExactly("0", "0", "0", "0");
  }

  private int getStorageId() {
    return readCatalog().list(Table.class).getFirst().storageId();
  }

  private static Transaction reachLimitAtThirdRow(Transaction transaction) {
    AtomicInteger rowCount = new AtomicInteger();
    InvocationHandler handler =
        (_, method, arguments) -> {
          try {
            return method.getName().equals("getUsedSizeFraction")
                ? rowCount.incrementAndGet() / 5.0
                : method.invoke(transaction, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (Transaction)
        Proxy.newProxyInstance(
            Transaction.class.getClassLoader(), new Class<?>[] {Transaction.class}, handler);
  }
}
