package dev.quorate.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.error.SqlException;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Any text is either parsed or refused with an {@link SqlException}, and a parsed query prints as
 * text that parses to the same tree. The property {@code fuzz.seed} selects other inputs.
 */
class ParserFuzzTest {
  private static final int INPUT_COUNT = Integer.getInteger("fuzz.count", 100_000);

  private final StatementCorpus corpus = new StatementCorpus();

  ParserFuzzTest() throws IOException {}

  @Test
  void parsesAndPrintsCorpus() {
    corpus.getStatements().forEach(sql -> checkRoundTrip(Parser.parseScript(sql)));
  }

  @Test
  void parsesOrRefusesMutations() {
    Random random = new Random(Long.getLong("fuzz.seed", 1));
    int parsedCount = 0;
    for (int i = 0; i < INPUT_COUNT; i++) {
      String sql =
          random.nextInt(3) == 0 ? corpus.mutateCharacters(random) : corpus.mutateTokens(random);
      List<ParsedStatement> statements;
      try {
        normalizeLiterals(sql);
        statements = Parser.parseScript(sql);
      } catch (SqlException e) {
        continue;
      } catch (RuntimeException e) {
        throw new AssertionError(sql, e);
      }
      checkRoundTrip(statements);
      parsedCount++;
    }
    assertThat(parsedCount).isBetween(INPUT_COUNT / 50, INPUT_COUNT / 2);
  }

  /** Runs both passes of a simple query's normalization. Its template need not parse. */
  private static void normalizeLiterals(String sql) {
    NormalizedSql candidate = LiteralNormalizer.normalize(sql, _ -> true);
    if (candidate == null) {
      return;
    }
    List<ParsedStatement> templates;
    try {
      templates = Parser.parseScript(candidate.template().text());
    } catch (SqlException invalidTemplate) {
      return;
    }
    LiteralNormalizer.normalize(
        sql, ReplaceableLiterals.findIndexes(templates.getFirst().statement())::get);
  }

  private static void checkRoundTrip(List<ParsedStatement> statements) {
    for (ParsedStatement parsed : statements) {
      if (parsed.statement() instanceof Query query
          && Trees.findAll(query, DataStatement.class).stream().allMatch(Query.class::isInstance)) {
        String printed = SqlPrinter.print(query);
        try {
          assertThat(Parser.parseQuery(printed))
              .as("%s printed as %s", parsed.text(), printed)
              .isEqualTo(query);
        } catch (SqlException e) {
          throw new AssertionError(parsed.text() + " printed as " + printed, e);
        }
      }
    }
  }
}
