package dev.quorate.sql.parser;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses operator expressions by precedence climbing. */
final class ExpressionParser {

  private final TokenStream tokens;

  /** Whether keyword operators are excluded, because the enclosing rule uses those keywords. */
  private final boolean restricted;

  private ExpressionParser(TokenStream tokens, boolean restricted) {
    this.tokens = tokens;
    this.restricted = restricted;
  }

  static Expr parseExpression(TokenStream tokens) {
    return new ExpressionParser(tokens, false).parseAbove(Precedence.NONE);
  }

  /** Parses an expression that ends before {@code AND}, {@code NOT}, {@code IN} and the like. */
  static Expr parseRestricted(TokenStream tokens) {
    return new ExpressionParser(tokens, true).parseAbove(Precedence.NONE);
  }

  static List<Expr> parseExpressions(TokenStream tokens) {
    return tokens.parseList(() -> parseExpression(tokens));
  }

  static Expr parseParenthesized(TokenStream tokens) {
    return tokens.parseParenthesized(() -> parseExpression(tokens));
  }

  /** Parses an optional clause that consists of {@code keyword} and an expression. */
  static @Nullable Expr parseClause(TokenStream tokens, String keyword) {
    return tokens.accept(keyword) ? parseExpression(tokens) : null;
  }

  private Expr parseAbove(Precedence minimum) {
    int outerHeight = tokens.enterRule();
    Expr left = parsePrefix();
    for (Precedence level = peekInfixLevel(); level.isAbove(minimum); level = peekInfixLevel()) {
      tokens.addParentNode();
      left = parseInfix(left, level);
    }
    tokens.leaveRule(outerHeight);
    return left;
  }

  /** Parses the right operand of an operator that cannot be chained, as in {@code a = b = c}. */
  private Expr parseNonAssociative(Precedence level) {
    Expr operand = parseAbove(level);
    tokens.require(peekInfixLevel() != level);
    // Without TO it is no operator, but it has the precedence of one.
    tokens.require(level != Precedence.MEMBERSHIP || !tokens.isAt("similar"));
    return operand;
  }

  private Expr parsePrefix() {
    Token token = tokens.peek();
    if (token.is("not") && !restricted) {
      tokens.next();
      return new Expr.Not(parseAbove(Precedence.NOT), token.getPosition());
    }
    if (token.is("-") || token.is("+")) {
      tokens.next();
      Expr operand = parseAbove(Precedence.SIGN);
      if (token.is("-")
          && operand instanceof Expr.Literal(var kind, String text, _)
          && (kind == Expr.LiteralKind.INTEGER || kind == Expr.LiteralKind.DECIMAL)) {
        return new Expr.Literal(
            kind, text.startsWith("-") ? text.substring(1) : "-" + text, token.getPosition());
      }
      return new Expr.Unary(token.text(), operand, token.getPosition());
    }
    if (token.kind() == Kind.OPERATOR || tokens.isAt("operator", "(")) {
      tokens.require(peekInfixLevel() == Precedence.OTHER_OPERATOR);
      return new Expr.Unary(
          parseOperator(), parseAbove(Precedence.OTHER_OPERATOR), token.getPosition());
    }
    return PrimaryParser.parsePrimary(tokens);
  }

  private Precedence peekInfixLevel() {
    Token token = tokens.peek();
    if (token.kind() == Kind.OPERATOR) {
      return Precedence.ofInfixOperator(token.text());
    }
    if (token.kind() != Kind.WORD) {
      return token.is("::") ? Precedence.CAST : Precedence.NONE;
    }
    if (tokens.isAt("operator", "(")) {
      return Precedence.OTHER_OPERATOR;
    }
    if (restricted) {
      return token.is("is") ? Precedence.IS : Precedence.NONE;
    }
    return switch (token.text()) {
      case "or" -> Precedence.OR;
      case "and" -> Precedence.AND;
      case "is", "isnull", "notnull" -> Precedence.IS;
      case "between", "in", "like", "ilike" -> Precedence.MEMBERSHIP;
      case "similar" -> tokens.peek(1).is("to") ? Precedence.MEMBERSHIP : Precedence.NONE;
      case "not" -> tokens.isAtNegatedOperator() ? Precedence.MEMBERSHIP : Precedence.NONE;
      case "at" -> tokens.peek(1).is("time") ? Precedence.AT_TIME_ZONE : Precedence.NONE;
      case "collate" -> Precedence.COLLATE;
      default -> Precedence.NONE;
    };
  }

  private Expr parseInfix(Expr left, Precedence level) {
    Position position = tokens.getPosition();
    return switch (level) {
      case OR ->
          new Expr.Or(
              parseChain(left instanceof Expr.Or or ? or.operands() : List.of(left), "or", level),
              position);
      case AND ->
          new Expr.And(
              parseChain(
                  left instanceof Expr.And and ? and.operands() : List.of(left), "and", level),
              position);
      case IS -> parseIs(left, position);
      case MEMBERSHIP -> parseMembership(left, position);
      case AT_TIME_ZONE -> {
        tokens.expect("at", "time", "zone");
        yield FunctionParser.createBuiltinCall("timezone", position, parseAbove(level), left);
      }
      case COLLATE -> {
        tokens.next();
        yield new Expr.Collate(left, tokens.parseQualifiedName(), position);
      }
      case CAST -> {
        tokens.next();
        yield new Expr.Cast(left, TypeParser.parseType(tokens), position);
      }
      default -> {
        String operator = parseOperator();
        if (isAtQuantifier()) {
          yield parseQuantified(left, operator, position);
        }
        yield new Expr.Binary(
            operator,
            left,
            level == Precedence.COMPARISON ? parseNonAssociative(level) : parseAbove(level),
            position);
      }
    };
  }

  private List<Expr> parseChain(List<Expr> leading, String keyword, Precedence level) {
    List<Expr> operands = new ArrayList<>(leading);
    while (tokens.accept(keyword)) {
      operands.add(parseAbove(level));
    }
    return List.copyOf(operands);
  }

  private String parseOperator() {
    if (!tokens.accept("operator", "(")) {
      return tokens.next().text();
    }
    if (!tokens.isAt(Kind.OPERATOR)) {
      if (tokens.peek().isName() && !tokens.peek().text().equals("pg_catalog")) {
        throw tokens.createUnsupportedError("an operator outside pg_catalog");
      }
      tokens.parseName();
      tokens.expect(".");
    }
    String operator = tokens.expect(Kind.OPERATOR).text();
    tokens.expect(")");
    return operator;
  }

  private Expr parseIs(Expr operand, Position position) {
    Token keyword = tokens.next();
    if (!keyword.is("is")) {
      return new Expr.Is(operand, Expr.IsKind.NULL, keyword.is("notnull"), position);
    }
    boolean negated = tokens.accept("not");
    if (tokens.accept("distinct")) {
      tokens.expect("from");
      return new Expr.IsDistinct(operand, parseNonAssociative(Precedence.IS), negated, position);
    }
    tokens.refuse("document", "IS DOCUMENT");
    if (tokens.isAt("normalized")
        || (tokens.peek(1).is("normalized") && tokens.peek().getSyntax().matches("nfk?[cd]"))) {
      throw tokens.createUnsupportedError("IS NORMALIZED");
    }
    tokens.require(!restricted);
    return new Expr.Is(operand, tokens.expectKeywords(Expr.IsKind.values()), negated, position);
  }

  private Expr parseMembership(Expr operand, Position position) {
    boolean negated = tokens.accept("not");
    String keyword = tokens.next().text();
    String prefix = negated ? "!" : "";
    switch (keyword) {
      case "between" -> {
        boolean symmetric = tokens.acceptEither("symmetric", "asymmetric");
        Expr lower = parseRestricted(tokens);
        tokens.expect("and");
        return new Expr.Between(
            operand,
            lower,
            parseNonAssociative(Precedence.MEMBERSHIP),
            negated,
            symmetric,
            position);
      }
      case "in" -> {
        List<Expr> values = PrimaryParser.parseParenthesizedItems(tokens);
        if (values.size() == 1 && values.getFirst() instanceof Expr.ScalarSubquery subquery) {
          Expr any =
              new Expr.QuantifiedSubquery(
                  operand, "=", Expr.Quantifier.ANY, subquery.query(), position);
          return negated ? new Expr.Not(any, position) : any;
        }
        return new Expr.InList(operand, values, negated, position);
      }
      case "similar" -> {
        tokens.expect("to");
        return new Expr.Binary(
            prefix + "~",
            operand,
            FunctionParser.createBuiltinCall(
                "similar_to_escape", position, parsePatternAndEscape()),
            position);
      }
      default -> {
        String operator = prefix + (keyword.equals("like") ? "~~" : "~~*");
        if (isAtQuantifier()) {
          return parseQuantified(operand, operator, position);
        }
        Expr[] pattern = parsePatternAndEscape();
        return new Expr.Binary(
            operator,
            operand,
            pattern.length == 1
                ? pattern[0]
                : FunctionParser.createBuiltinCall("like_escape", position, pattern),
            position);
      }
    }
  }

  private Expr[] parsePatternAndEscape() {
    Expr pattern = parseNonAssociative(Precedence.MEMBERSHIP);
    return tokens.accept("escape")
        ? new Expr[] {pattern, parseNonAssociative(Precedence.MEMBERSHIP)}
        : new Expr[] {pattern};
  }

  private boolean isAtQuantifier() {
    return !restricted && (tokens.isAt("any") || tokens.isAt("some") || tokens.isAt("all"));
  }

  private Expr parseQuantified(Expr operand, String operator, Position position) {
    Expr.Quantifier quantifier =
        tokens.next().is("all") ? Expr.Quantifier.ALL : Expr.Quantifier.ANY;
    Expr right = tokens.parseParenthesized(() -> PrimaryParser.parseExpressionOrQuery(tokens));
    return right instanceof Expr.ScalarSubquery subquery
        ? new Expr.QuantifiedSubquery(operand, operator, quantifier, subquery.query(), position)
        : new Expr.QuantifiedArray(operand, operator, quantifier, right, position);
  }
}
