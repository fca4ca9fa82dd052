package dev.quorate.sql.parser;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.RoutineStatement;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.error.SqlException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The parser's entry points. Each throws {@link SqlException} for text that it refuses. */
public final class Parser {
  /** The limit on the height of a tree. Each operator, join or set operation of a chain adds 1. */
  public static final int MAX_TREE_HEIGHT = 1000;

  /** What a parenthesis, an argument list or a query adds to the height. */
  static final int NESTING_COST = 2;

  /** The limit on the tokens of one text, which bounds the memory of its trees. */
  public static final int MAX_TOKEN_COUNT = 8_000_000;

  /** The highest parameter number that the protocol can bind. */
  public static final int MAX_PARAMETER_NUMBER = 65_535;

  private Parser() {}

  /** Parses statements that are separated by semicolons. Empty statements are omitted. */
  public static List<ParsedStatement> parseScript(String sql) {
    TokenStream tokens = new TokenStream(sql, false);
    List<ParsedStatement> statements = new ArrayList<>(1);
    while (!tokens.isAt(Token.Kind.END)) {
      if (!tokens.accept(";")) {
        int offset = tokens.peek().start();
        Statement statement = StatementParser.parseStatement(tokens);
        tokens.require(tokens.isAtStatementEnd());
        statements.add(
            new ParsedStatement(
                statement, tokens.getSourceFrom(offset), offset, tokens.takeParameterCount()));
      }
    }
    return statements;
  }

  /** Parses exactly one query, such as the stored definition of a view. */
  public static Query parseQuery(String sql) {
    return parseFragment(sql, QueryParser::parseQuery);
  }

  /** Parses exactly one expression, such as a stored default or check condition. */
  public static Expr parseExpression(String sql) {
    return parseFragment(sql, ExpressionParser::parseExpression);
  }

  /** Returns the tokens of a procedural body. The last has the kind {@code END}. */
  public static List<Token> tokenize(String source) {
    TokenStream stream = new TokenStream(source, true);
    List<Token> tokens = new ArrayList<>();
    do {
      tokens.add(stream.next());
    } while (tokens.getLast().kind() != Token.Kind.END);
    return tokens;
  }

  /**
   * Parses the text of RETURN or BEGIN ATOMIC. A RETURN is given as a SELECT, whose tree has
   * positions in its own text.
   */
  public static List<ParsedStatement> parseStandardBody(String body) {
    return parseFragment(body, RoutineParser::parseStandardBody);
  }

  /** Parses a parenthesized list of parameters, as in the input of {@code regprocedure}. */
  public static List<RoutineStatement.Parameter> parseParameters(String text) {
    return parseFragment(text, tokens -> RoutineParser.parseParameters(tokens, false));
  }

  /** Parses exactly one type name, such as the input of {@code regtype}. */
  public static TypeName parseTypeName(String sql) {
    return parseFragment(sql, TypeParser::parseType);
  }

  /**
   * Counts the punctuation, operators and parameters, which stand in for the nodes of the syntax
   * tree. It stops at a token that is invalid, as parsing does.
   */
  public static long countDelimiters(String sql) {
    Lexer lexer = new Lexer(sql);
    long count = 0;
    try {
      for (Token.Kind kind = lexer.advance(); kind != Token.Kind.END; kind = lexer.advance()) {
        count +=
            switch (kind) {
              case PUNCTUATION, OPERATOR, PARAMETER -> 1;
              default -> 0;
            };
      }
    } catch (SqlException _) {
      // The parser reports it.
    }
    return count;
  }

  /** Returns {@code sql} with new values for the quoted strings that start at the given offsets. */
  public static String replaceStrings(String sql, Map<Integer, String> valuesByOffset) {
    Map<Integer, UnaryOperator<String>> replacersByOffset = new HashMap<>();
    valuesByOffset.forEach(
        (offset, value) -> replacersByOffset.put(offset, _ -> Identifiers.quoteLiteral(value)));
    return replaceTokens(sql, replacersByOffset);
  }

  /** Returns {@code sql} with new source for the tokens that start at the given offsets. */
  public static String replaceTokens(
      String sql, Map<Integer, UnaryOperator<String>> replacersByOffset) {
    Lexer lexer = new Lexer(sql);
    StringBuilder result = new StringBuilder();
    int copiedEnd = 0;
    while (lexer.advance() != Token.Kind.END) {
      UnaryOperator<String> replacer = replacersByOffset.get(lexer.getStart());
      if (replacer != null) {
        result.append(sql, copiedEnd, lexer.getStart());
        result.append(replacer.apply(sql.substring(lexer.getStart(), lexer.getEnd())));
        copiedEnd = lexer.getEnd();
      }
    }
    return result.append(sql, copiedEnd, sql.length()).toString();
  }

  private static <T> T parseFragment(String sql, Function<TokenStream, T> rule) {
    TokenStream tokens = new TokenStream(sql, true);
    T fragment = rule.apply(tokens);
    tokens.expect(Token.Kind.END);
    return fragment;
  }
}
