package dev.quorate.sql.parser;

import dev.quorate.sql.ast.BlockStatement;
import dev.quorate.sql.ast.BlockStatement.RaiseLevel;
import dev.quorate.sql.ast.Statement;
import dev.quorate.sql.ast.UtilityStatement;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;

/** Parses {@code DO}, and the subset of PL/pgSQL that has no variables and no loops. */
final class BlockParser {
  private static final Set<String> BODY_TERMINATORS =
      Set.of("end", "else", "elsif", "elseif", "exception", "when");

  private static final Set<String> UNSUPPORTED_STATEMENTS =
      Set.of(
          "assert",
          "case",
          "continue",
          "exit",
          "for",
          "foreach",
          "get",
          "loop",
          "open",
          "return",
          "while");

  private BlockParser() {}

  static Statement parseDo(TokenStream tokens) {
    tokens.expect("do");
    boolean hasLanguage = acceptLanguage(tokens);
    String body = tokens.parseString();
    if (!hasLanguage) {
      acceptLanguage(tokens);
    }
    return new UtilityStatement.Do(body);
  }

  static BlockStatement.Block parseOutermostBlock(TokenStream tokens) {
    BlockStatement.Block block = parseBlock(tokens);
    tokens.accept(";");
    return block;
  }

  private static boolean acceptLanguage(TokenStream tokens) {
    if (!tokens.accept("language")) {
      return false;
    }
    if (!tokens.parseWordOrString().equals("plpgsql")) {
      throw tokens.createUnsupportedError("DO in a language other than plpgsql");
    }
    return true;
  }

  private static BlockStatement.Block parseBlock(TokenStream tokens) {
    tokens.refuse("<<", "a label in DO");
    if (tokens.accept("declare") && !tokens.isAt("begin")) {
      throw tokens.createUnsupportedError("a variable in DO");
    }
    tokens.expect("begin");
    List<BlockStatement> body = parseBody(tokens);
    List<BlockStatement.Handler> handlers = new ArrayList<>();
    if (tokens.accept("exception")) {
      do {
        handlers.add(parseHandler(tokens));
      } while (tokens.isAt("when"));
    }
    tokens.expect("end");
    return new BlockStatement.Block(body, List.copyOf(handlers));
  }

  private static BlockStatement.Handler parseHandler(TokenStream tokens) {
    tokens.expect("when");
    List<String> prefixes = new ArrayList<>();
    do {
      prefixes.add(tokens.accept("others") ? "" : parseSqlStatePrefix(tokens));
    } while (tokens.accept("or"));
    tokens.expect("then");
    return new BlockStatement.Handler(List.copyOf(prefixes), parseBody(tokens));
  }

  /** A code that ends in three zeros stands for its whole class. */
  private static String parseSqlStatePrefix(TokenStream tokens) {
    String code = tokens.accept("sqlstate") ? tokens.parseString() : parseConditionName(tokens);
    if (!code.matches("[0-9A-Z]{5}")) {
      throw tokens.createSyntaxError("invalid SQLSTATE code \"" + code + "\"");
    }
    return code.endsWith("000") ? code.substring(0, 2) : code;
  }

  private static String parseConditionName(TokenStream tokens) {
    String name = tokens.parseName();
    return Arrays.stream(SqlState.values())
        .filter(state -> state.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() -> tokens.createUnsupportedError("exception condition \"" + name + "\""))
        .getCode();
  }

  private static List<BlockStatement> parseBody(TokenStream tokens) {
    int outerHeight = tokens.enterRule();
    List<BlockStatement> body = new ArrayList<>();
    while (!BODY_TERMINATORS.contains(tokens.peek().getSyntax())) {
      if (!tokens.accept("null")) {
        body.add(parseStatement(tokens));
      }
      tokens.expect(";");
    }
    tokens.leaveRule(outerHeight);
    return List.copyOf(body);
  }

  private static BlockStatement parseStatement(TokenStream tokens) {
    String keyword = tokens.peek().getSyntax();
    if (UNSUPPORTED_STATEMENTS.contains(keyword)) {
      throw tokens.createUnsupportedError(keyword.toUpperCase(Locale.ROOT) + " in DO");
    }
    return switch (keyword) {
      case "begin", "declare", "<<" -> parseBlock(tokens);
      case "if" -> parseIf(tokens);
      case "raise" -> parseRaise(tokens);
      case "perform" ->
          new BlockStatement.StaticSql(
              "SELECT" + readSql(tokens).substring(keyword.length()), true);
      case "execute" -> {
        tokens.next();
        String query = parseExpressionsAsQuery(tokens);
        tokens.refuse("using", "EXECUTE ... USING");
        yield new BlockStatement.DynamicSql(query);
      }
      default -> new BlockStatement.StaticSql(readSql(tokens), false);
    };
  }

  private static BlockStatement parseIf(TokenStream tokens) {
    tokens.expect("if");
    List<BlockStatement.Branch> branches = new ArrayList<>();
    do {
      String query = parseExpressionsAsQuery(tokens);
      tokens.expect("then");
      branches.add(new BlockStatement.Branch(query, parseBody(tokens)));
    } while (tokens.accept("elsif") || tokens.accept("elseif"));
    List<BlockStatement> elseBody = tokens.accept("else") ? parseBody(tokens) : List.of();
    tokens.expect("end", "if");
    return new BlockStatement.If(List.copyOf(branches), elseBody);
  }

  private static BlockStatement parseRaise(TokenStream tokens) {
    tokens.expect("raise");
    RaiseLevel level =
        Objects.requireNonNullElse(
            tokens.acceptKeywords(RaiseLevel.values()), RaiseLevel.EXCEPTION);
    if (!tokens.isAt(Token.Kind.STRING)) {
      throw tokens.createUnsupportedError("RAISE without a format string");
    }
    List<String> parts = splitFormat(tokens.parseString());
    String query = tokens.accept(",") ? parseExpressionsAsQuery(tokens) : "SELECT";
    tokens.refuse("using", "RAISE ... USING");
    return new BlockStatement.Raise(level, parts, query);
  }

  /** Splits {@code format} at each percent sign that is not doubled. */
  private static List<String> splitFormat(String format) {
    List<String> parts = new ArrayList<>();
    StringBuilder part = new StringBuilder();
    for (int index = 0; index < format.length(); index++) {
      if (format.startsWith("%%", index)) {
        part.append(format.charAt(++index));
      } else if (format.charAt(index) == '%') {
        parts.add(part.toString());
        part.setLength(0);
      } else {
        part.append(format.charAt(index));
      }
    }
    parts.add(part.toString());
    return List.copyOf(parts);
  }

  private static String parseExpressionsAsQuery(TokenStream tokens) {
    int start = tokens.peek().start();
    do {
      ExpressionParser.parseExpression(tokens);
    } while (tokens.accept(","));
    return "SELECT " + tokens.getSourceFrom(start);
  }

  /** It is not parsed here, so that a branch that is not taken may hold unsupported SQL. */
  private static String readSql(TokenStream tokens) {
    tokens.require(!tokens.isAtStatementEnd());
    int start = tokens.peek().start();
    while (!tokens.isAtStatementEnd()) {
      tokens.next();
    }
    return tokens.getSourceFrom(start);
  }
}
