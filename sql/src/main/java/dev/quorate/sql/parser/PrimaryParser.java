package dev.quorate.sql.parser;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Expr.LiteralKind;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;

/** Parses the operands of operators: literals, names, constructors and parenthesized forms. */
final class PrimaryParser {
  private PrimaryParser() {}

  static Expr parsePrimary(TokenStream tokens) {
    Token token = tokens.peek();
    return switch (token.kind()) {
      case INTEGER -> parseLiteral(tokens, LiteralKind.INTEGER);
      case DECIMAL -> parseLiteral(tokens, LiteralKind.DECIMAL);
      case STRING -> parseLiteral(tokens, LiteralKind.STRING);
      case BIT_STRING -> {
        Expr literal = parseLiteral(tokens, LiteralKind.STRING);
        yield new Expr.Cast(literal, TypeName.ofBuiltin("bit"), literal.position());
      }
      case PARAMETER -> parseIndirection(tokens, parseParameter(tokens));
      case WORD -> parseKeywordOrName(tokens);
      case QUOTED_IDENTIFIER -> parseNamed(tokens);
      default -> {
        List<Expr> items = parseParenthesizedItems(tokens);
        yield items.size() == 1
            ? parseIndirection(tokens, items.getFirst())
            : parseOverlaps(tokens, new Expr.Row(items, token.getPosition()));
      }
    };
  }

  static Expr parseStringLiteral(TokenStream tokens) {
    tokens.require(tokens.isAt(Kind.STRING));
    return parseLiteral(tokens, LiteralKind.STRING);
  }

  /** Parses {@code (a, b, ...)}, or {@code (query)} as a single {@link Expr.ScalarSubquery}. */
  static List<Expr> parseParenthesizedItems(TokenStream tokens) {
    tokens.expect("(");
    boolean isQuery = QueryParser.isAtQuery(tokens);
    Expr first = parseExpressionOrQuery(tokens);
    List<Expr> items =
        isQuery
            ? List.of(first)
            : tokens.parseListAfter(first, () -> ExpressionParser.parseExpression(tokens));
    tokens.expect(")");
    return items;
  }

  /**
   * Parses what follows an opening parenthesis. A further parenthesis may start an expression or a
   * query, so it is parsed as an expression and becomes a query if a query clause follows.
   */
  static Expr parseExpressionOrQuery(TokenStream tokens) {
    Position position = tokens.getPosition();
    if (QueryParser.isAtQuery(tokens)) {
      return new Expr.ScalarSubquery(QueryParser.parseQuery(tokens), position);
    }
    Expr expression = ExpressionParser.parseExpression(tokens);
    return expression instanceof Expr.ScalarSubquery subquery
        ? new Expr.ScalarSubquery(QueryParser.continueQuery(tokens, subquery.query()), position)
        : expression;
  }

  private static Expr parseLiteral(TokenStream tokens, LiteralKind kind) {
    Token token = tokens.next();
    return new Expr.Literal(
        kind, kind == LiteralKind.NULL ? "" : token.text(), token.getPosition());
  }

  private static Expr parseParameter(TokenStream tokens) {
    Token token = tokens.next();
    String text = token.text();
    int number = text.length() > 10 ? 0 : Integer.parseInt(text, 1, text.length(), 10);
    if (number == 0 || number > Parser.MAX_PARAMETER_NUMBER) {
      throw token
          .getPosition()
          .attachTo(
              new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter " + text));
    }
    tokens.recordParameter(number);
    return new Expr.Parameter(number, token.getPosition());
  }

  private static Expr parseKeywordOrName(TokenStream tokens) {
    Token token = tokens.peek();
    Position position = token.getPosition();
    switch (token.text()) {
      case "null" -> {
        return parseLiteral(tokens, LiteralKind.NULL);
      }
      case "true", "false" -> {
        return parseLiteral(tokens, LiteralKind.BOOLEAN);
      }
      case "default" -> {
        tokens.next();
        return new Expr.Default(position);
      }
      case "case" -> {
        return parseCase(tokens);
      }
      case "array" -> {
        tokens.next();
        return tokens.isAt("[")
            ? parseArrayElements(tokens)
            : new Expr.ArraySubquery(QueryParser.parseParenthesized(tokens), position);
      }
      default -> {}
    }
    if (tokens.isAt("exists", "(")) {
      tokens.next();
      return new Expr.Exists(QueryParser.parseParenthesized(tokens), position);
    }
    if (tokens.isAt("row", "(")) {
      return parseOverlaps(tokens, parseRow(tokens));
    }
    if (TypeParser.isAtKeywordLiteral(tokens)) {
      return TypeParser.parseKeywordLiteral(tokens);
    }
    Expr special = FunctionParser.parseSpecialForm(tokens);
    return special != null ? special : parseNamed(tokens);
  }

  /** Parses a column reference, a function call or a literal that follows its type's name. */
  private static Expr parseNamed(TokenStream tokens) {
    Token first = tokens.peek();
    Position position = first.getPosition();
    tokens.require(first.isName() || first.isFunctionName());
    tokens.next();
    boolean isCallOrLiteral = tokens.isAt("(") || tokens.isAt(Kind.STRING);
    tokens.require(isCallOrLiteral ? first.isFunctionName() : first.isName());
    List<String> names = new ArrayList<>(2);
    names.add(first.text());
    while (tokens.accept(".")) {
      if (tokens.accept("*")) {
        return new Expr.Star(List.copyOf(names), position);
      }
      names.add(tokens.parseLabel());
    }
    if (tokens.isAt("(")) {
      return FunctionParser.parseCall(tokens, Identifiers.toQualifiedName(names, position));
    }
    if (tokens.isAt(Kind.STRING)) {
      boolean isNational = first.is("n") && tokens.peek().start() == first.end();
      TypeName type =
          isNational
              ? TypeName.ofBuiltin("bpchar")
              : new TypeName(Identifiers.toQualifiedName(names, position), List.of(), false);
      return new Expr.Cast(parseStringLiteral(tokens), type, position);
    }
    return parseIndirection(tokens, new Expr.ColumnRef(List.copyOf(names), position));
  }

  private static Expr parseIndirection(TokenStream tokens, Expr operand) {
    Expr result = operand;
    if (tokens.isAt("[") && (operand instanceof Expr.Subscript || operand instanceof Expr.Slice)) {
      // Adjacent subscripts are the dimensions of one access, but (a[1:2])[1] is two accesses.
      // COALESCE of one argument is the identity, and keeps them apart.
      result =
          new Expr.Conditional(Expr.ConditionalKind.COALESCE, List.of(operand), operand.position());
    }
    while (tokens.isAt("[") || tokens.isAt(".")) {
      tokens.require(!(result instanceof Expr.FieldSelect selection && selection.field() == null));
      tokens.addParentNode();
      Token token = tokens.next();
      result =
          token.is("[")
              ? parseSubscript(tokens, result, token.getPosition())
              : new Expr.FieldSelect(
                  result, tokens.accept("*") ? null : tokens.parseLabel(), token.getPosition());
    }
    return result;
  }

  private static Expr parseSubscript(TokenStream tokens, Expr operand, Position position) {
    Expr lower = tokens.isAt(":") ? null : ExpressionParser.parseExpression(tokens);
    if (lower != null && tokens.accept("]")) {
      return new Expr.Subscript(operand, lower, position);
    }
    tokens.expect(":");
    Expr upper = tokens.isAt("]") ? null : ExpressionParser.parseExpression(tokens);
    tokens.expect("]");
    return new Expr.Slice(operand, lower, upper, position);
  }

  private static Expr parseCase(TokenStream tokens) {
    Position position = tokens.next().getPosition();
    Expr operand = tokens.isAt("when") ? null : ExpressionParser.parseExpression(tokens);
    List<Expr.When> branches = new ArrayList<>();
    do {
      tokens.expect("when");
      Expr condition = ExpressionParser.parseExpression(tokens);
      tokens.expect("then");
      branches.add(new Expr.When(condition, ExpressionParser.parseExpression(tokens)));
    } while (tokens.isAt("when"));
    Expr elseResult = ExpressionParser.parseClause(tokens, "else");
    tokens.expect("end");
    return new Expr.Case(operand, List.copyOf(branches), elseResult, position);
  }

  private static Expr parseArrayElements(TokenStream tokens) {
    int outerHeight = tokens.enterRule();
    Position position = tokens.getPosition();
    tokens.expect("[");
    List<Expr> elements = List.of();
    if (tokens.isAt("[")) {
      elements = tokens.parseList(() -> parseArrayElements(tokens));
    } else if (!tokens.isAt("]")) {
      elements = ExpressionParser.parseExpressions(tokens);
    }
    tokens.expect("]");
    tokens.leaveRule(outerHeight);
    return new Expr.ArrayConstructor(elements, position);
  }

  private static Expr.Row parseRow(TokenStream tokens) {
    Position position = tokens.getPosition();
    tokens.accept("row");
    return new Expr.Row(
        tokens.parseParenthesized(
            () -> tokens.isAt(")") ? List.of() : ExpressionParser.parseExpressions(tokens)),
        position);
  }

  private static Expr parseOverlaps(TokenStream tokens, Expr.Row left) {
    if (!tokens.accept("overlaps")) {
      return left;
    }
    List<Expr> first = left.fields();
    List<Expr> second = parseRow(tokens).fields();
    if (first.size() != 2 || second.size() != 2) {
      throw tokens.createSyntaxError(
          "wrong number of parameters on "
              + (first.size() != 2 ? "left" : "right")
              + " side of OVERLAPS expression");
    }
    return FunctionParser.createBuiltinCall(
        "overlaps", left.position(), first.get(0), first.get(1), second.get(0), second.get(1));
  }
}
