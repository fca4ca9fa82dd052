package dev.quorate.sql.parser;

import static dev.quorate.sql.parser.ExpressionParser.parseClause;
import static dev.quorate.sql.parser.ExpressionParser.parseExpression;
import static dev.quorate.sql.parser.ExpressionParser.parseExpressions;
import static dev.quorate.sql.parser.ExpressionParser.parseRestricted;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.SortKey;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.ast.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses function calls, and the SQL-standard forms that have keywords between their arguments. */
final class FunctionParser {
  private static final Set<String> FIELD_KEYWORDS =
      Set.of("year", "month", "day", "hour", "minute", "second");

  private FunctionParser() {}

  static Expr.FunctionCall createBuiltinCall(String name, Position position, Expr... arguments) {
    return Expr.FunctionCall.of(
        new QualifiedName("pg_catalog", name, position), List.of(arguments));
  }

  /** Parses the arguments of {@code name} and the aggregate and window clauses after them. */
  static Expr parseCall(TokenStream tokens, QualifiedName name) {
    tokens.expect("(");
    boolean hasQuantifier = tokens.isAt("distinct") || tokens.isAt("all");
    boolean star = tokens.accept("*");
    boolean distinct = false;
    boolean variadic = false;
    List<Expr> arguments = new ArrayList<>();
    List<SortKey> orderBy = List.of();
    if (!star && !tokens.isAt(")")) {
      distinct = tokens.acceptEither("distinct", "all");
      do {
        tokens.require(!hasQuantifier || !tokens.isAt("variadic") || tokens.mayBeStored);
        variadic = tokens.accept("variadic");
        arguments.add(parseArgument(tokens));
      } while (!variadic && tokens.accept(","));
      orderBy = QueryParser.parseOrderBy(tokens);
    }
    tokens.expect(")");
    if (tokens.isAt(Token.Kind.STRING)) {
      tokens.require(!hasQuantifier && !variadic && orderBy.isEmpty());
      return parseModifiedLiteral(tokens, name, arguments);
    }
    boolean withinGroup = tokens.accept("within", "group", "(");
    if (withinGroup) {
      if (distinct || !orderBy.isEmpty()) {
        throw tokens.createSyntaxError(
            "cannot use "
                + (distinct ? "DISTINCT" : "multiple ORDER BY clauses")
                + " with WITHIN GROUP");
      }
      tokens.require(tokens.isAt("order"));
      orderBy = QueryParser.parseOrderBy(tokens);
      tokens.expect(")");
    }
    Expr filter = null;
    if (tokens.accept("filter", "(", "where")) {
      filter = parseExpression(tokens);
      tokens.expect(")");
    }
    Window over = tokens.accept("over") ? WindowParser.parseOver(tokens) : null;
    return new Expr.FunctionCall(
        name,
        List.copyOf(arguments),
        star,
        distinct,
        variadic,
        orderBy,
        withinGroup,
        filter,
        over,
        name.position());
  }

  /** Parses a form that starts with its own keyword, or returns null if there is none. */
  static @Nullable Expr parseSpecialForm(TokenStream tokens) {
    String keyword = tokens.peek().getSyntax();
    Position position = tokens.getPosition();
    return switch (keyword) {
      case "current_date",
          "current_user",
          "current_role",
          "user",
          "session_user",
          "current_catalog" ->
          parseValueFunction(tokens, false);
      case "current_time", "current_timestamp", "localtime", "localtimestamp" ->
          parseValueFunction(tokens, true);
      case "current_schema" -> tokens.peek(1).is("(") ? null : parseValueFunction(tokens, false);
      case "cast" -> parseKeywordArguments(tokens, () -> parseCast(tokens, position));
      case "coalesce", "greatest", "least", "nullif" ->
          parseIfCalled(tokens, () -> parseConditional(tokens, keyword, position));
      case "extract" -> parseIfCalled(tokens, () -> parseExtract(tokens, position));
      case "position" -> parseIfCalled(tokens, () -> parsePosition(tokens, position));
      case "substring" -> parseIfCalled(tokens, () -> parseSubstring(tokens, position));
      case "overlay" -> parseIfCalled(tokens, () -> parseOverlay(tokens, position));
      case "trim" -> parseIfCalled(tokens, () -> parseTrim(tokens, position));
      case "grouping" ->
          parseIfCalled(tokens, () -> new Expr.Grouping(parseExpressions(tokens), position));
      case "collation" -> {
        if (tokens.peek(1).is("for")) {
          throw tokens.createUnsupportedError("COLLATION FOR");
        }
        yield null;
      }
      case "normalize",
          "treat",
          "xmlconcat",
          "xmlelement",
          "xmlexists",
          "xmlforest",
          "xmlparse",
          "xmlpi",
          "xmlroot",
          "xmlserialize",
          "xmltable" -> {
        if (tokens.peek(1).is("(")) {
          throw tokens.createUnsupportedError(keyword.toUpperCase(Locale.ROOT));
        }
        yield null;
      }
      default -> null;
    };
  }

  private static Expr parseArgument(TokenStream tokens) {
    Token token = tokens.peek();
    if (token.isFunctionName() && (tokens.peek(1).is("=>") || tokens.peek(1).is(":="))) {
      tokens.next();
      tokens.next();
      return new Expr.NamedArgument(token.text(), parseExpression(tokens), token.getPosition());
    }
    return parseExpression(tokens);
  }

  /** Parses the string of {@code timestamptz(3) '...'}, whose type looked like a call. */
  private static Expr parseModifiedLiteral(
      TokenStream tokens, QualifiedName name, List<Expr> arguments) {
    tokens.require(!arguments.isEmpty());
    List<Integer> modifiers = new ArrayList<>();
    for (Expr argument : arguments) {
      if (!(argument instanceof Expr.Literal(var kind, String text, _))
          || kind != Expr.LiteralKind.INTEGER
          || text.length() > 9) {
        throw tokens.createSyntaxError("type modifiers must be simple constants or identifiers");
      }
      modifiers.add(Integer.parseInt(text));
    }
    return new Expr.Cast(
        PrimaryParser.parseStringLiteral(tokens),
        new TypeName(name, List.copyOf(modifiers), false),
        name.position());
  }

  private static @Nullable Expr parseIfCalled(TokenStream tokens, Supplier<Expr> arguments) {
    return tokens.peek(1).is("(") ? parseKeywordArguments(tokens, arguments) : null;
  }

  private static Expr parseKeywordArguments(TokenStream tokens, Supplier<Expr> arguments) {
    tokens.next();
    return tokens.parseParenthesized(arguments);
  }

  private static Expr parseValueFunction(TokenStream tokens, boolean hasPrecision) {
    Token keyword = tokens.next();
    return new Expr.ValueFunction(
        Expr.ValueFunctionKind.valueOf(keyword.text().toUpperCase(Locale.ROOT)),
        hasPrecision ? TypeParser.parsePrecision(tokens) : -1,
        keyword.getPosition());
  }

  private static Expr parseCast(TokenStream tokens, Position position) {
    Expr operand = parseExpression(tokens);
    tokens.expect("as");
    return new Expr.Cast(operand, TypeParser.parseType(tokens), position);
  }

  private static Expr parseConditional(TokenStream tokens, String keyword, Position position) {
    Expr.ConditionalKind kind = Expr.ConditionalKind.valueOf(keyword.toUpperCase(Locale.ROOT));
    if (kind != Expr.ConditionalKind.NULLIF) {
      return new Expr.Conditional(kind, parseExpressions(tokens), position);
    }
    return new Expr.Conditional(
        kind, List.of(parseExpression(tokens), parseAfter(tokens, ",")), position);
  }

  private static Expr parseExtract(TokenStream tokens, Position position) {
    tokens.require(!tokens.peek().isKeyword() || FIELD_KEYWORDS.contains(tokens.peek().text()));
    Expr field = new Expr.Literal(Expr.LiteralKind.STRING, tokens.parseWordOrString(), position);
    return createBuiltinCall("extract", position, field, parseAfter(tokens, "from"));
  }

  private static Expr parsePosition(TokenStream tokens, Position position) {
    Expr substring = parseRestricted(tokens);
    tokens.expect("in");
    return createBuiltinCall("position", position, parseRestricted(tokens), substring);
  }

  private static Expr parseSubstring(TokenStream tokens, Position position) {
    Expr string = parseExpression(tokens);
    if (tokens.accept("similar")) {
      return createBuiltinCall(
          "substring", position, string, parseExpression(tokens), parseAfter(tokens, "escape"));
    }
    Expr length = parseClause(tokens, "for");
    Expr start = parseClause(tokens, "from");
    if (start == null) {
      return length == null
          ? parsePositional(tokens, "substring", string, position)
          : createBuiltinCall(
              "substring",
              position,
              string,
              new Expr.Literal(Expr.LiteralKind.INTEGER, "1", position),
              new Expr.Cast(length, TypeName.ofBuiltin("int4"), position));
    }
    if (length == null) {
      length = parseClause(tokens, "for");
    }
    return length == null
        ? createBuiltinCall("substring", position, string, start)
        : createBuiltinCall("substring", position, string, start, length);
  }

  private static Expr parseOverlay(TokenStream tokens, Position position) {
    Expr string = parseExpression(tokens);
    Expr replacement = parseClause(tokens, "placing");
    if (replacement == null) {
      return parsePositional(tokens, "overlay", string, position);
    }
    Expr start = parseAfter(tokens, "from");
    Expr length = parseClause(tokens, "for");
    return length == null
        ? createBuiltinCall("overlay", position, string, replacement, start)
        : createBuiltinCall("overlay", position, string, replacement, start, length);
  }

  private static Expr parseTrim(TokenStream tokens, Position position) {
    String name = "btrim";
    if (!tokens.accept("both")) {
      name = tokens.accept("leading") ? "ltrim" : tokens.accept("trailing") ? "rtrim" : name;
    }
    if (tokens.accept("from")) {
      return parsePositional(tokens, name, parseExpression(tokens), position);
    }
    Expr first = parseExpression(tokens);
    Expr string = parseClause(tokens, "from");
    return string == null
        ? parsePositional(tokens, name, first, position)
        : createBuiltinCall(name, position, string, first);
  }

  private static Expr parsePositional(
      TokenStream tokens, String name, Expr first, Position position) {
    return createBuiltinCall(
        name,
        position,
        tokens.parseListAfter(first, () -> parseExpression(tokens)).toArray(Expr[]::new));
  }

  private static Expr parseAfter(TokenStream tokens, String separator) {
    tokens.expect(separator);
    return parseExpression(tokens);
  }
}
