package dev.quorate.sql.parser;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.FromItem.Alias;
import dev.quorate.sql.ast.FromItem.JoinType;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses {@code FROM} lists and joins. */
final class FromParser {
  private static final Set<String> JOIN_KEYWORDS =
      Set.of("join", "cross", "natural", "inner", "left", "right", "full");

  /** What a parenthesis in {@code FROM} contains, which is known only after it is parsed. */
  private sealed interface Group {
    record OfQuery(Query query) implements Group {}

    record OfJoin(FromItem.Join join) implements Group {}
  }

  private FromParser() {}

  /** Parses an optional list that {@code keyword} introduces. */
  static List<FromItem> parseFromClause(TokenStream tokens, String keyword) {
    if (!tokens.accept(keyword)) {
      return List.of();
    }
    int outerHeight = tokens.enterRule();
    List<FromItem> items = tokens.parseList(() -> parseItem(tokens));
    tokens.leaveRule(outerHeight);
    return items;
  }

  static FromItem parseItem(TokenStream tokens) {
    // The planner joins the items of a list, so each one adds a level to its tree.
    tokens.addParentNode();
    return parseJoins(tokens, parsePrimary(tokens));
  }

  private static FromItem parseJoins(TokenStream tokens, FromItem first) {
    FromItem item = first;
    while (JOIN_KEYWORDS.contains(tokens.peek().getSyntax())) {
      tokens.addParentNode();
      item = parseJoin(tokens, item);
    }
    return item;
  }

  private static FromItem parseJoin(TokenStream tokens, FromItem left) {
    if (tokens.accept("cross")) {
      tokens.expect("join");
      return new FromItem.Join(
          JoinType.INNER, left, parsePrimary(tokens), false, null, List.of(), null);
    }
    boolean natural = tokens.accept("natural");
    JoinType type =
        Objects.requireNonNullElse(tokens.acceptKeywords(JoinType.values()), JoinType.INNER);
    if (type != JoinType.INNER) {
      tokens.accept("outer");
    }
    tokens.expect("join");
    if (natural) {
      return new FromItem.Join(type, left, parsePrimary(tokens), true, null, List.of(), null);
    }
    // The right side takes further joins until this join's condition: a JOIN b JOIN c ON x ON y.
    int outerHeight = tokens.enterRule();
    FromItem right = parseJoins(tokens, parsePrimary(tokens));
    tokens.leaveRule(outerHeight);
    if (tokens.expectEither("on", "using")) {
      return new FromItem.Join(
          type, left, right, false, ExpressionParser.parseExpression(tokens), List.of(), null);
    }
    List<String> using = tokens.parseNameList();
    tokens.refuse("as", "an alias for JOIN USING");
    return new FromItem.Join(type, left, right, false, null, using, null);
  }

  private static FromItem parsePrimary(TokenStream tokens) {
    boolean lateral = tokens.accept("lateral");
    if (tokens.isAt("(")) {
      return parseGroupAlias(tokens, parseGroup(tokens), lateral);
    }
    if (tokens.accept("rows", "from")) {
      return parseFunctions(
          tokens,
          tokens.parseParenthesizedList(() -> {
            Expr call = parseCall(tokens);
            tokens.refuse("as", "a column definition list inside ROWS FROM");
            return call;
          }));
    }
    if (!tokens.isAt("only") && (lateral || isAtCall(tokens))) {
      return parseFunctions(tokens, List.of(parseCall(tokens)));
    }
    FromItem relation = new FromItem.Relation(tokens.parseTableName(), parseAlias(tokens));
    tokens.refuse("tablesample", "TABLESAMPLE");
    return relation;
  }

  private static boolean isAtCall(TokenStream tokens) {
    return !tokens.peek().isName()
        || tokens.peek(1).is("(")
        || (tokens.peek(1).is(".") && tokens.peek(3).is("("));
  }

  private static Expr parseCall(TokenStream tokens) {
    tokens.require(!tokens.isAt("grouping", "("));
    Expr special = FunctionParser.parseSpecialForm(tokens);
    if (special != null) {
      return special;
    }
    Position position = tokens.getPosition();
    boolean isQualified = tokens.peek(1).is(".");
    tokens.require(isQualified || tokens.peek().isFunctionName());
    Expr expression =
        FunctionParser.parseCall(
            tokens,
            isQualified
                ? tokens.parseQualifiedName()
                : new QualifiedName(null, tokens.parseLabel(), position));
    tokens.require(
        expression instanceof Expr.FunctionCall call
            && call.over() == null
            && call.filter() == null
            && !call.withinGroup());
    return expression;
  }

  private static Group parseGroup(TokenStream tokens) {
    int outerHeight = tokens.enterRule();
    Group group = tokens.parseParenthesized(() -> parseGroupContent(tokens));
    tokens.leaveRule(outerHeight);
    return group;
  }

  private static Group parseGroupContent(TokenStream tokens) {
    if (QueryParser.isAtQuery(tokens)) {
      return new Group.OfQuery(QueryParser.parseQuery(tokens));
    }
    FromItem first;
    if (tokens.isAt("(")) {
      Group inner = parseGroup(tokens);
      if (inner instanceof Group.OfQuery(Query query) && !isAtAlias(tokens)) {
        return new Group.OfQuery(QueryParser.continueQuery(tokens, query));
      }
      first = parseGroupAlias(tokens, inner, false);
    } else {
      first = parsePrimary(tokens);
    }
    if (parseJoins(tokens, first) instanceof FromItem.Join join && join.alias() == null) {
      return new Group.OfJoin(join);
    }
    throw tokens.createSyntaxError();
  }

  private static FromItem parseGroupAlias(TokenStream tokens, Group group, boolean lateral) {
    Alias alias = parseAlias(tokens);
    return switch (group) {
      case Group.OfQuery(Query query) -> {
        if (alias == null) {
          throw tokens.createSyntaxError(
              (query.body() instanceof Query.Values ? "VALUES" : "subquery")
                  + " in FROM must have an alias");
        }
        yield new FromItem.Subquery(query, lateral, alias);
      }
      case Group.OfJoin(FromItem.Join join) -> {
        tokens.require(!lateral);
        yield new FromItem.Join(
            join.type(), join.left(), join.right(), join.natural(), join.on(), join.using(), alias);
      }
    };
  }

  private static FromItem parseFunctions(TokenStream tokens, List<Expr> written) {
    List<Expr> calls = new ArrayList<>();
    for (Expr expression : written) {
      if (expression instanceof Expr.FunctionCall call
          && call.name().equals(QualifiedName.of("unnest"))
          && call.arguments().size() > 1) {
        call.arguments()
            .forEach(array -> calls.add(Expr.FunctionCall.of(call.name(), List.of(array))));
      } else {
        calls.add(expression);
      }
    }
    boolean withOrdinality = tokens.accept("with", "ordinality");
    if (!isAtAlias(tokens)) {
      return new FromItem.Functions(List.copyOf(calls), withOrdinality, null, List.of());
    }
    boolean isUnnamed = tokens.accept("as") && tokens.isAt("(");
    String name =
        isUnnamed && calls.getFirst() instanceof Expr.FunctionCall call
            ? call.name().name()
            : tokens.parseName();
    List<TypeName> columnTypes = new ArrayList<>();
    List<String> columnNames = List.of();
    if (tokens.isAt("(")) {
      boolean hasTypes = !tokens.peek(2).is(",") && !tokens.peek(2).is(")");
      columnNames =
          tokens.parseParenthesizedList(() -> {
            String columnName = tokens.parseName();
            if (hasTypes) {
              columnTypes.add(TypeParser.parseType(tokens));
            }
            return columnName;
          });
    }
    return new FromItem.Functions(
        List.copyOf(calls), withOrdinality, new Alias(name, columnNames), List.copyOf(columnTypes));
  }

  private static boolean isAtAlias(TokenStream tokens) {
    return tokens.isAt("as") || tokens.peek().isName();
  }

  private static @Nullable Alias parseAlias(TokenStream tokens) {
    if (!isAtAlias(tokens)) {
      return null;
    }
    tokens.accept("as");
    return new Alias(tokens.parseName(), tokens.parseOptionalNameList());
  }
}
