package dev.quorate.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.SessionStatement;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          a + b * c ^ d ^ e => (a + (b * ((c ^ d) ^ e)))
          a - b - c => ((a - b) - c)
          - a ^ b => ((- a) ^ b)
          -1::int => (- (1)::integer)
          - -1 => 1
          a || b + c || d => ((a || (b + c)) || d)
          NOT a = b AND c OR d => (((NOT (a = b)) AND c) OR d)
          a = b IS NULL => ((a = b) IS NULL)
          a = NOT b AND c => ((a = (NOT b)) AND c)
          a = b IN (c) => (a = (b IN (c)))
          a BETWEEN b AND c AND d => ((a BETWEEN b AND c) AND d)
          a || b LIKE c || d => ((a || b) ~~ (c || d))
          a OPERATOR(pg_catalog.*) b + c => (a * (b + c))
          a + b AT TIME ZONE c => (a + (b AT TIME ZONE c))
          a=-1 => (a = -1)
          a@-1 => (a @- 1)
          a!=b/*x/*y*/*/ => (a <> b)
          """)
  void appliesPrecedence(String sql, String expected) {
    assertThat(SqlPrinter.printDefinition(Parser.parseExpression(sql), false)).isEqualTo(expected);
  }

  @Test
  void parsesAStoredViewWithDistinctVariadic() {
    String query = "SELECT count(DISTINCT VARIADIC ARRAY[1])";
    assertThat(SqlPrinter.print(Parser.parseQuery(query))).isEqualTo(query);
  }

  @Test
  void decodesStrings() {
    Map<String, String> expectedValues =
        Map.of(
            "'a\\n''b'",
            "a\\n'b",
            "'a' -- x\n 'b'",
            "ab",
            "E'\\t\\'\\xc3\\245\\q'",
            "\t'åq",
            "E'\\uD83D\\uDE00'",
            "😀",
            "$a$ $b$ $a$",
            " $b$ ",
            "U&'d!0061t!+000061' UESCAPE '!'",
            "data");
    expectedValues.forEach((sql, value) ->
        assertThat(Parser.parseExpression(sql))
            .isEqualTo(new Expr.Literal(Expr.LiteralKind.STRING, value, Position.NONE)));
  }

  @Test
  void foldsAndTruncatesIdentifiers() {
    assertThat(Parser.parseExpression("ÅB.\"Cd\"." + "é".repeat(40)))
        .isEqualTo(new Expr.ColumnRef(List.of("Åb", "Cd", "é".repeat(31)), Position.NONE));
    assertThat(Identifiers.parseQualifiedName(" Public . \"A.\"\"b\" "))
        .isEqualTo(QualifiedName.of("public", "A.\"b"));
    assertThat(Identifiers.splitIdentifiers("a,", ',')).isNull();
    assertThat(Stream.of("name", "user", "A", "1a").map(Identifiers::quote))
        .containsExactly("name", "\"user\"", "\"A\"", "\"1a\"");
  }

  @Test
  void convertsTimeZoneIntervalToHours() {
    assertThat(
            Parser.parseScript("SET TIME ZONE INTERVAL '-05:30' HOUR TO MINUTE")
                .getFirst()
                .statement())
        .isEqualTo(new SessionStatement.SetVariable("timezone", List.of("-5.5"), false));
  }

  @Test
  void splitsScript() {
    List<ParsedStatement> statements =
        Parser.parseScript(";; SELECT ';', $2 /* ; */; PREPARE p AS SELECT $1 -- end");
    assertThat(statements)
        .extracting(ParsedStatement::text)
        .containsExactly("SELECT ';', $2", "PREPARE p AS SELECT $1");
    assertThat(statements).extracting(ParsedStatement::offset).containsExactly(3, 27);
    assertThat(statements).extracting(ParsedStatement::parameterCount).containsExactly(2, 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT 1 FROM | 42601 | 14 | syntax error at end of input
          SELEC 1 | 42601 | 1 | syntax error at or near "SELEC"
          SELECT 1 < 2 < 3 | 42601 | 14 | syntax error at or near "<"
          SELECT a LIKE b SIMILAR | 42601 | 17 | syntax error at or near "SIMILAR"
          REVOKE ALL ON t FROM NONE | 42939 | 22 | role name "none" is reserved
          SELECT 'abc | 42601 | 8 | unterminated quoted string at or near "'abc"
          SELECT 1x | 42601 | 8 | trailing junk after numeric literal at or near "1x"
          SELECT $99999 | 42P02 | 8 | there is no parameter $99999
          CREATE RULE t | 0A000 | 8 | CREATE RULE is not supported
          CREATE OR REPLACE RULE r | 0A000 | 19 | CREATE RULE is not supported
          CREATE TABLE t (a int) INHERITS (u) | 0A000 | 24 | table inheritance is not supported
          ALTER TABLE t ENABLE RULE a | 0A000 | 15 | ALTER TABLE ... ENABLE RULE is not supported
          """)
  void reportsErrors(String sql, String code, String position, String message) {
    SqlException error = catchThrowableOfType(SqlException.class, () -> Parser.parseScript(sql));
    assertThat(error).hasMessage(message);
    assertThat(error.getState().getCode()).isEqualTo(code);
    assertThat(error.getFields()).containsEntry(SqlException.Field.POSITION, position);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT | ( | 1 | )
          SELECT | NOT | a | ``
          SELECT | `` | 1 | +1
          SELECT | `` | a | ::int
          SELECT | `` | a | [1]
          SELECT | f( | 1 | )
          SELECT | (SELECT | 1 | )
          SELECT ARRAY | [ | 1 | ]
          SELECT | `` | 1 | UNION SELECT 1
          SELECT * FROM | `` | t | JOIN t ON true
          SELECT * FROM | t JOIN | t | ON true
          SELECT * FROM | ( | t CROSS JOIN t | )
          `` | WITH a AS ( | SELECT | ) SELECT
          """)
  void limitsNesting(String prefix, String opening, String core, String closing) {
    Function<Integer, String> nest =
        depth ->
            prefix + " " + (opening + " ").repeat(depth) + core + (" " + closing).repeat(depth);
    assertThat(Parser.parseScript(nest.apply(200))).hasSize(1);
    assertTooComplex(nest.apply(100_000));
  }

  @Test
  void limitsHeightOfNestedChains() {
    assertTooComplex("SELECT " + "(".repeat(20) + "1" + ("+1".repeat(100) + ")").repeat(20));
  }

  @Test
  void acceptsLongFlatLists() {
    assertThat(Trees.getChildren(Parser.parseExpression("a = 0" + " OR a = 1".repeat(50_000))))
        .hasSize(50_001);
    assertThat(
            Trees.findAll(
                Parser.parseQuery("VALUES (0)" + ", (1 + 1)".repeat(50_000)), Expr.Binary.class))
        .hasSize(50_000);
  }

  @Test
  void traversesAndRewritesTrees() {
    Expr expression =
        Parser.parseExpression("CASE WHEN a THEN (SELECT a FROM t) ELSE sum(b ORDER BY c) END");
    assertThat(Trees.getChildren(expression))
        .map(SqlPrinter::print)
        .containsExactly("a", "(SELECT a FROM t)", "sum(b ORDER BY c)");
    Expr renamed =
        Trees.rewrite(
            expression,
            node -> node.equals(Parser.parseExpression(" a")) ? Parser.parseExpression("z") : node);
    assertThat(SqlPrinter.print(renamed))
        .isEqualTo("CASE WHEN z THEN (SELECT z FROM t) ELSE sum(b ORDER BY c) END");
  }

  private static void assertTooComplex(String sql) {
    assertThat(catchThrowableOfType(SqlException.class, () -> Parser.parseScript(sql)).getState())
        .isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
  }
}
