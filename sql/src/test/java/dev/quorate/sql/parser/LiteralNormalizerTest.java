package dev.quorate.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.parser.NormalizedSql.LiteralType;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LiteralNormalizerTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          UPDATE t SET a = a - -5, b = 'it''s' WHERE id = 7; | UPDATE t SET a = a - $1, b = $2 WHERE id = $3 | -5 it's 7
          SELECT a-1 FROM t WHERE b BETWEEN 2 AND'3' LIMIT 4 | SELECT a - $1 FROM t WHERE b BETWEEN $2 AND $3 LIMIT 4 | 1 2 3
          SELECT 5, (SELECT a, b ORDER BY 1, 2), 6 | SELECT $1, (SELECT a, b ORDER BY 1, 2), $2 | 5 6
          SELECT 5, a WHERE b = 6 GROUP BY (1), 2 | SELECT 5, a WHERE b = $1 GROUP BY (1), 2 | 6
          SELECT 1, (SELECT DISTINCT ON (1) a) | SELECT $1, (SELECT DISTINCT ON (1) a) | 1
          SELECT DISTINCT ON (1, (2), 3) a, 4 WHERE b = 5 | SELECT DISTINCT ON (1, (2), 3) a, 4 WHERE b = $1 | 5
          SELECT DISTINCT a WHERE a IS DISTINCT FROM b AND c = 2 ORDER BY 1 | SELECT DISTINCT a WHERE a IS DISTINCT FROM b AND c = $1 ORDER BY 1 | 2
          SELECT -1::text, date 'x' WHERE a LIKE 'b%' | SELECT -$1::text, date 'x' WHERE a LIKE 'b%' | 1
          SELECT 1 WHERE a ~ '^b' AND starts_with(a, 'b') AND c = coalesce(2, c) | SELECT $1 WHERE a ~ '^b' AND starts_with(a, 'b') AND c = coalesce(2, c) | 1
          INSERT INTO t VALUES (1) ON CONFLICT (a) WHERE b = 2 DO UPDATE SET c = 3 | INSERT INTO t VALUES ($1) ON CONFLICT (a) WHERE b = 2 DO UPDATE SET c = $2 | 1 3
          """)
  void replacesLiterals(String sql, String expectedTemplate, String expectedValues) {
    NormalizedSql normalized = LiteralNormalizer.normalize(sql, findReplaceable(sql)::get);
    assertThat(Parser.parseScript(normalized.template().text()).getFirst().statement())
        .isEqualTo(Parser.parseScript(expectedTemplate).getFirst().statement());
    assertThat(normalized.values()).containsExactly(expectedValues.split(" "));
  }

  @Test
  void keepsTypeOfEachLiteral() {
    assertThat(
            LiteralNormalizer.normalize(
                    "SELECT -2147483648, 2147483648, 9223372036854775808, 1.0, 'a'", _ -> true)
                .template()
                .types())
        .containsExactly(
            LiteralType.INT4,
            LiteralType.INT8,
            LiteralType.NUMERIC,
            LiteralType.NUMERIC,
            LiteralType.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "SELECT a",
        "SELECT 1; SELECT 2",
        "SELECT 1, $1",
        "SET a = 1",
        "SELECT 1, 'unterminated"
      })
  void skipsUnsuitableText(String sql) {
    assertThat(LiteralNormalizer.normalize(sql, _ -> true)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT -(2147483648)",
        "SELECT - -2147483648",
        "SELECT a + 1 FROM t GROUP BY ROLLUP (a + 1) HAVING a + 1 > 2",
        "SELECT random() * 2 ORDER BY random() * 2",
        "SELECT DISTINCT a + 1",
        "SELECT sum(random() * 2) OVER (), sum(random() * 2) OVER ()",
        "SELECT array_agg(DISTINCT a + 1 ORDER BY a + 1)",
        "SELECT a WHERE a / b > c OR 1 = 1"
      })
  void keepsLiteralsWhoseValuesTheBinderCanObserve(String sql) {
    assertThat(findReplaceable(sql).isEmpty()).isTrue();
  }

  private static BitSet findReplaceable(String sql) {
    String candidate = LiteralNormalizer.normalize(sql, _ -> true).template().text();
    return ReplaceableLiterals.findIndexes(Parser.parseScript(candidate).getFirst().statement());
  }
}
