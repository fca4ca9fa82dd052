package dev.quorate.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementNormalizerTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT  a, 'x' FROM t /* note */ WHERE b = -1.5; | SELECT a, $1 FROM t WHERE b = $2
          SELECT a - 1 FROM t WHERE b = $2 AND c = E'y'    | SELECT a - $3 FROM t WHERE b = $2 AND c = $4
          SELECT f(1, 2) WHERE a IN (1, 2, 3)              | SELECT f($1, $2) WHERE a IN ($3 /*, ... */)
          SELECT a IN (1, b), ARRAY[1, 2]                  | SELECT a IN ($1, b), ARRAY[$2 /*, ... */]
          INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, '') | INSERT INTO t VALUES ($1, $2)
          VALUES (1, a), (2, b)                            | VALUES ($1, a), ($2, b)
          CREATE ROLE r PASSWORD $x$secret$x$              | CREATE ROLE r PASSWORD $1
          DO $$BEGIN ALTER ROLE r PASSWORD 's'; END$$      | DO $$ BEGIN ALTER ROLE r PASSWORD $1; END $$
          ALTER ROLE r PASSWORD 'truncated                 | ALTER ROLE r PASSWORD ...
          """)
  void replacesConstants(String sql, String expected) {
    assertThat(StatementNormalizer.normalize(sql)).isEqualTo(expected);
  }

  @Test
  void queryIdDependsOnlyOnTheStructure() {
    long queryId = StatementNormalizer.computeQueryId("SELECT a FROM t WHERE b IN (1) AND c = 'x'");

    assertThat(StatementNormalizer.computeQueryId("select A from t where b in ($1,-2) and c=$2"))
        .isEqualTo(queryId);
    assertThat(
            Stream.of(
                    "SELECT a FROM u WHERE b IN (1) AND c = 'x'",
                    "SELECT a FROM t WHERE b IN (1) AND c = x",
                    "SELECT \"A\" FROM t WHERE b IN (1) AND c = 'x'")
                .map(StatementNormalizer::computeQueryId))
        .doesNotContain(queryId);
  }

  @Test
  void longListsOfValuesHaveOneText() {
    for (String value : List.of("1", "-22", "'text'")) {
      assertThat(
              StatementNormalizer.normalize("SELECT a IN (" + (value + ", ").repeat(9_000) + "0)"))
          .isEqualTo("SELECT a IN ...");
      assertThat(
              StatementNormalizer.normalize(
                  "VALUES " + ("(" + value + ", 1), ").repeat(9_000) + "(0, 0)"))
          .isEqualTo("VALUES ($1, $2) ...");
    }
  }

  @Test
  void redactsOnlyStatementsThatMentionAPassword() {
    assertThat(StatementNormalizer.redactPasswords("SELECT 'x'")).isEqualTo("SELECT 'x'");
    assertThat(StatementNormalizer.redactPasswords("ALTER ROLE r PassWord 'a'\n'b' -- was c"))
        .isEqualTo("ALTER ROLE r PassWord $1");
  }
}
