package dev.quorate.sql.plpgsql;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.Token;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The tokens of a body, and the source text of the SQL between them. */
final class BodyScanner {
  private static final Set<String> RESERVED_WORDS =
      Set.of(
          "all", "begin", "by", "case", "declare", "else", "end", "execute", "for", "foreach",
          "from", "if", "in", "into", "loop", "not", "null", "or", "strict", "then", "to", "using",
          "when", "while");

  private final String source;
  private final List<Token> tokens;
  private int index;

  // The line number of the character at lineOffset.
  private int line = 1;
  private int lineOffset;

  BodyScanner(String source) {
    this.source = source;
    tokens = Parser.tokenize(source);
  }

  Token peek() {
    return peek(0);
  }

  Token peek(int distance) {
    return tokens.get(Math.min(index + distance, tokens.size() - 1));
  }

  Token next() {
    require(!isAtEnd());
    return tokens.get(index++);
  }

  boolean isAtEnd() {
    return peek().kind() == Token.Kind.END;
  }

  boolean isAt(String... alternatives) {
    return Arrays.stream(alternatives).anyMatch(peek()::is);
  }

  /** Consumes {@code phrase} if all of it follows. */
  boolean accept(String... phrase) {
    for (int distance = 0; distance < phrase.length; distance++) {
      if (!peek(distance).is(phrase[distance])) {
        return false;
      }
    }
    index += phrase.length;
    return true;
  }

  void expect(String... phrase) {
    Arrays.stream(phrase).forEach(syntax -> require(accept(syntax)));
  }

  boolean acceptAssignmentOperator() {
    return accept(":=") || accept("=");
  }

  /** Returns whether the next token can name a variable or a label. */
  boolean isAtName() {
    return peek().kind() == Token.Kind.PARAMETER
        || (peek().isLabel() && !RESERVED_WORDS.contains(peek().getSyntax()));
  }

  String readName() {
    require(isAtName());
    return next().text();
  }

  List<String> readDottedNames() {
    List<String> names = new ArrayList<>(List.of(readName()));
    while (accept(".")) {
      require(peek().isLabel());
      names.add(next().text());
    }
    return names;
  }

  String readString() {
    require(peek().kind() == Token.Kind.STRING);
    return next().text();
  }

  /** Returns the text before the first of {@code terminators} outside parentheses and brackets. */
  String readSql(String description, String... terminators) {
    int start = peek().start();
    int depth = 0;
    int firstIndex = index;
    while (depth > 0 || !isAt(terminators)) {
      boolean isUnterminated = isAtEnd() || isAt(";");
      depth += isAt("(", "[") ? 1 : isAt(")", "]") ? -1 : 0;
      if (depth < 0 || (isUnterminated && depth > 0)) {
        throw createSyntaxError("mismatched parentheses");
      }
      if (isUnterminated) {
        throw createError(
            SqlState.SYNTAX_ERROR,
            "missing \"%s\" at end of SQL %s"
                .formatted(terminators[0].toUpperCase(Locale.ROOT), description));
      }
      index++;
    }
    if (index == firstIndex) {
      throw createSyntaxError("missing " + description);
    }
    return getSourceFrom(start);
  }

  /** Returns the text from {@code startOffset} to the end of the last consumed token. */
  String getSourceFrom(int startOffset) {
    return source.substring(startOffset, getConsumedEnd());
  }

  int getConsumedEnd() {
    return tokens.get(index - 1).end();
  }

  /** Returns the line number of the next token. */
  int getLine() {
    for (; lineOffset < peek().start(); lineOffset++) {
      line += source.charAt(lineOffset) == '\n' ? 1 : 0;
    }
    return line;
  }

  void require(boolean condition) {
    if (!condition) {
      throw createSyntaxError("syntax error");
    }
  }

  SqlException createSyntaxError(String problem) {
    return createError(
        SqlState.SYNTAX_ERROR,
        isAtEnd()
            ? problem + " at end of input"
            : "%s at or near \"%s\""
                .formatted(problem, source.substring(peek().start(), peek().end())));
  }

  SqlException createError(SqlState state, String message) {
    return peek().getPosition().attachTo(new SqlException(state, message));
  }
}
