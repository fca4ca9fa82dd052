package dev.quorate.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.TestDatabase;
import dev.quorate.sql.TestSession;
import dev.quorate.sql.error.SqlException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BuiltinFunctionsTest {
  private static TestDatabase database;
  private static TestSession session;

  @BeforeAll
  static void openDatabase(@TempDir Path directory) {
    database = new TestDatabase(directory);
    session = database.connect();
    session.execute("SET TimeZone = 'America/New_York'");
  }

  @AfterAll
  static void closeDatabase() {
    session.close();
    database.close();
  }

  @TestFactory
  Stream<DynamicTest> resultsMatchPostgres() throws IOException {
    List<String> lines;
    try (InputStream input = BuiltinFunctionsTest.class.getResourceAsStream("results.txt")) {
      lines =
          new String(input.readAllBytes(), UTF_8)
              .lines()
              .filter(line -> !line.isEmpty() && !line.startsWith("#"))
              .toList();
    }
    return IntStream.iterate(0, index -> index < lines.size(), index -> index + 2)
        .mapToObj(index ->
            DynamicTest.dynamicTest(
                lines.get(index),
                () ->
                    assertThat(evaluate(lines.get(index)))
                        .as(lines.get(index))
                        .isEqualTo(lines.get(index + 1).substring(2))));
  }

  /** Each of these would exhaust memory or run for years without its limit or its algorithm. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          repeat('abc', 2000000000) => error 54000
          lpad('', 2000000000) => error 54000
          format('%999999999s', 1) => error 54000
          replace(repeat('a', 100000), 'a', repeat('b', 100000)) => error 54000
          array_fill(0, ARRAY[100000, 100000]) => error 54000
          array_to_string(array_fill(repeat('a', 100000), ARRAY[100000]), '') => error 54000
          jsonb_agg(repeat('a', 1000000)) FROM generate_series(1, 100000) => error 54000
          array_fill('1e2000'::text, ARRAY[1000000])::numeric[] => error 54000
          ('[' || repeat('{},', 10000000) || '1]')::jsonb => error 54000
          array_fill(1, ARRAY[2], ARRAY[2147483647]) => error 54000
          strpos(repeat('a', 2000000) || 'b', repeat('a', 1000000) || 'b') => 1000001
          quote_literal(quote_literal(repeat('''', 30000000))) => error 54000
          factorial(1000000000) => error 22003
          10.0 ^ 1000000000 => error 22003
          exp(1e100) => error 22003
          'a' ~ '((a{255}){255}){255}' => error 2201B
          'a' ~ repeat('(', 100000) => error 2201B
          repeat('a', 10000) ~ '^(a+)+b' => f
          repeat('a', 10000) LIKE repeat('%a', 100) || 'b' => f
          'aa' ~ '(a)\\1' => error 0A000
          'a' ~* chr(7296) => f
          'é' ~* '[\\u0080-\\uffff]' => t
          length(json_strip_nulls((repeat('[', 490) || to_json(repeat('x', 20000000)) || repeat(']', 490))::json)::text) => 20000982
          ('{"' || repeat('k', 5000000) || '":1,' || repeat('"a":1,', 500000) || '"b":2}')::jsonb -> 'b' => 2
          split_part(repeat('a,', 10000000), ',', -2) => a
          array_replace(array_fill(''::text, ARRAY[1000000]), '', repeat('a', 1000000)) => error 54000
          repeat('a.', 10000000)::regclass => error 42602
          """)
  void costlyInputIsBounded(String selectList, String expected) {
    assertThat(evaluate(selectList)).isEqualTo(expected);
  }

  private static String evaluate(String selectList) {
    try {
      return String.join("\n", session.query("SELECT " + selectList));
    } catch (SqlException e) {
      return "error " + e.getState().getCode();
    }
  }
}
