package dev.quorate.cluster.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.StatementCorpus;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares which mutated statements the parser and PostgreSQL's grammar refuse. */
class SyntaxDifferentialIT {
  private static final int MUTATION_COUNT = Integer.getInteger("fuzz.count", 20_000);

  /** PostgreSQL parses the whole text first, and the division then stops it before any analysis. */
  private static final String CHECK_FUNCTION =
      """
      CREATE FUNCTION find_syntax_error(sql text) RETURNS text LANGUAGE plpgsql AS $$
      BEGIN
        EXECUTE 'SELECT 1 / 0;' || sql;
      EXCEPTION
        WHEN division_by_zero THEN RETURN NULL;
        WHEN OTHERS THEN RETURN SQLERRM;
      END $$
      """;

  @Test
  void refusesSameStatements() throws Exception {
    StatementCorpus corpus = new StatementCorpus();
    Random random = new Random(Long.getLong("fuzz.seed", 1));
    List<String> statements = new ArrayList<>(corpus.getStatements());
    Stream.generate(() -> corpus.mutateTokens(random))
        .limit(MUTATION_COUNT)
        .forEach(statements::add);
    List<String> wronglyAccepted = new ArrayList<>();
    List<String> refusedEarlier = new ArrayList<>();
    int sameMessageCount = 0;
    int refusedCount = 0;
    try (PostgresServer server = PostgresServer.start();
        Connection connection = server.connect();
        Statement setup = connection.createStatement();
        PreparedStatement check = connection.prepareStatement("SELECT find_syntax_error(?)")) {
      setup.execute(CHECK_FUNCTION);
      for (String sql : statements) {
        String expected = findPostgresError(check, sql);
        SqlException actual =
            catchThrowableOfType(SqlException.class, () -> Parser.parseScript(sql));
        if (expected != null) {
          refusedCount++;
          sameMessageCount += actual != null && expected.equals(actual.getMessage()) ? 1 : 0;
        }
        if (expected != null ? actual == null : actual != null && isGrammarError(actual)) {
          (actual == null ? wronglyAccepted : refusedEarlier)
              .add(sql + "\n  PostgreSQL: " + expected + "\n  parser: " + actual);
        }
      }
    }
    System.out.printf(
        "%d statements, %d refused, %d with the same message, %d refused by the parser alone%n",
        statements.size(), refusedCount, sameMessageCount, refusedEarlier.size());
    assertThat(wronglyAccepted).isEmpty();
    // PostgreSQL's grammar takes any expression as a type modifier, for example, and refuses it
    // later.
    assertThat(refusedEarlier).hasSizeLessThan(MUTATION_COUNT / 500);
    assertThat(sameMessageCount).isGreaterThan(refusedCount * 9 / 10);
  }

  /** The parser also makes some checks that PostgreSQL makes only during analysis. */
  private static boolean isGrammarError(SqlException error) {
    return error.getState() == SqlState.SYNTAX_ERROR
        && error.getMessage().startsWith("syntax error");
  }

  private static String findPostgresError(PreparedStatement check, String sql) throws SQLException {
    check.setString(1, sql);
    try (ResultSet result = check.executeQuery()) {
      result.next();
      return result.getString(1);
    }
  }
}
