package dev.quorate.server.subscription;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.Token;
import java.util.ArrayList;
import java.util.List;

/** Splits the output of pg_dump into statements, whether or not the parser accepts them. */
public final class DumpScripts {
  private DumpScripts() {}

  /** Throws {@link IllegalArgumentException} if {@code script} has an invalid token. */
  public static List<String> splitStatements(String script) {
    // These two lines are commands for psql.
    String sql =
        script
            .replaceFirst("(?m)^\\\\restrict \\w+$", "")
            .replaceFirst("(?m)^\\\\unrestrict \\w+$(?=(\\s|--.*)*+\\z)", "");
    List<Token> tokens;
    try {
      tokens = Parser.tokenize(sql);
    } catch (SqlException e) {
      throw new IllegalArgumentException("the dump cannot be read: " + e.getMessage(), e);
    }
    List<String> statements = new ArrayList<>();
    int firstIndex = 0;
    int parenthesisDepth = 0;
    int blockDepth = 0;
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.is("(") || token.is(")")) {
        parenthesisDepth += token.is("(") ? 1 : -1;
      } else if (token.is("begin")
          && tokens.get(index + 1).is("atomic")
          && parenthesisDepth == 0
          && blockDepth == 0
          && (tokens.get(firstIndex + 1).is("function")
              || tokens.get(firstIndex + 1).is("procedure"))) {
        blockDepth++;
      } else if (blockDepth > 0 && (token.is("case") || token.is("end"))) {
        blockDepth += token.is("case") ? 1 : -1;
      } else if (token.is(";") && parenthesisDepth == 0 && blockDepth == 0) {
        statements.add(sql.substring(tokens.get(firstIndex).start(), token.start()));
        firstIndex = index + 1;
      }
    }
    if (firstIndex != tokens.size() - 1) {
      throw new IllegalArgumentException("the dump ends in the middle of a statement");
    }
    return statements;
  }
}
