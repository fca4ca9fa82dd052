package dev.quorate.sql.plpgsql;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.Token;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** COMMIT and ROLLBACK. */
final class TransactionCommands {
  private TransactionCommands() {}

  static Action parseCommand(BodyScanner scanner) {
    boolean commits = scanner.next().is("commit");
    boolean chains = !scanner.accept("and", "no", "chain") && scanner.accept("and", "chain");
    return Action.of(activation -> activation.endTransaction(commits, chains));
  }

  /**
   * Returns whether {@code source} has such a command, or calls a procedure or a DO block that may.
   * A call counts for all procedures of its name, since its arguments have no types yet.
   */
  static boolean mayEndTransaction(String source, Catalog catalog) {
    Set<String> knownSources = new HashSet<>(Set.of(source));
    Deque<String> pendingSources = new ArrayDeque<>(knownSources);
    while (!pendingSources.isEmpty()) {
      List<Token> tokens = tokenizeIfValid(pendingSources.remove());
      for (int index = 1; index < tokens.size() - 1; index++) {
        Token token = tokens.get(index);
        if (token.is("commit") || token.is("rollback")) {
          // CREATE TABLE has ON COMMIT.
          if (!tokens.get(index - 1).is("on")) {
            return true;
          }
        } else if (token.is("call") || token.is("do")) {
          streamCalledSources(token, tokens.subList(index + 1, tokens.size()), catalog)
              .filter(knownSources::add)
              .forEach(pendingSources::add);
        }
      }
    }
    return false;
  }

  private static Stream<String> streamCalledSources(
      Token keyword, List<Token> following, Catalog catalog) {
    if (keyword.is("do")) {
      return following.stream()
          .limit(3)
          .filter(token -> token.kind() == Token.Kind.STRING)
          .map(Token::text);
    }
    String name =
        following.stream()
            .limit(5)
            .takeWhile(token -> !token.is("("))
            .reduce(keyword, (_, last) -> last)
            .text();
    return catalog.list(Schema.class).stream()
        .flatMap(schema -> catalog.findRoutines(schema.oid(), name).stream())
        .filter(RoutineDefinition::isProcedure)
        .map(procedure -> procedure.body().source());
  }

  private static List<Token> tokenizeIfValid(String source) {
    try {
      return Parser.tokenize(source);
    } catch (SqlException _) {
      // Its compilation reports the error.
      return List.of();
    }
  }
}
