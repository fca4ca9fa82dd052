package dev.quorate.sql.parser;

import static dev.quorate.sql.parser.ExpressionParser.parseClause;
import static dev.quorate.sql.parser.ExpressionParser.parseExpression;
import static dev.quorate.sql.parser.ExpressionParser.parseExpressions;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Query.SetOperator;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.SortKey;
import dev.quorate.sql.ast.With;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses queries. Clauses after a parenthesized query are merged into it, as in PostgreSQL. */
final class QueryParser {
  private static final Set<String> AFTER_SELECT_LIST =
      Set.of(
          ")",
          "from",
          "into",
          "where",
          "group",
          "having",
          "window",
          "union",
          "intersect",
          "except",
          "order",
          "limit",
          "offset",
          "fetch",
          "for",
          "on",
          "returning",
          "with");

  private QueryParser() {}

  /** Returns whether the next token starts a query, and cannot start an expression or a table. */
  static boolean isAtQuery(TokenStream tokens) {
    return tokens.isAt("select")
        || tokens.isAt("with")
        || tokens.isAt("table")
        || tokens.isAt("values", "(");
  }

  static Query parseQuery(TokenStream tokens) {
    return parseQuery(tokens, parseWith(tokens));
  }

  /** Parses a query whose {@code with} clause is already parsed. */
  static Query parseQuery(TokenStream tokens, @Nullable With with) {
    int outerHeight = tokens.enterRule();
    Query query = continueQuery(tokens, parseOperand(tokens));
    tokens.leaveRule(outerHeight);
    if (with == null) {
      return query;
    }
    checkAbsent(tokens, query.with() == null, "WITH");
    return new Query(
        with,
        query.body(),
        query.orderBy(),
        query.limit(),
        query.offset(),
        query.withTies(),
        query.locking());
  }

  static Query parseParenthesized(TokenStream tokens) {
    tokens.expect("(");
    Query query = parseQuery(tokens);
    tokens.expect(")");
    return query;
  }

  /** Parses the set operations and trailing clauses, if any, that follow {@code first}. */
  static Query continueQuery(TokenStream tokens, Query first) {
    Query query = parseIntersections(tokens, first);
    while (tokens.isAt("union") || tokens.isAt("except")) {
      tokens.addParentNode();
      SetOperator operator = tokens.next().is("union") ? SetOperator.UNION : SetOperator.EXCEPT;
      boolean all = tokens.acceptEither("all", "distinct");
      query =
          Query.of(
              new Query.SetOperation(
                  operator, all, query, parseIntersections(tokens, parseOperand(tokens))));
    }
    return parseTrailingClauses(tokens, query);
  }

  static @Nullable With parseWith(TokenStream tokens) {
    if (!tokens.accept("with")) {
      return null;
    }
    int outerHeight = tokens.enterRule();
    With with = new With(tokens.accept("recursive"), tokens.parseList(() -> parseCte(tokens)));
    tokens.leaveRule(outerHeight);
    return with;
  }

  static List<SortKey> parseOrderBy(TokenStream tokens) {
    if (!tokens.accept("order")) {
      return List.of();
    }
    tokens.expect("by");
    return tokens.parseList(() -> parseSortOrder(tokens, parseExpression(tokens)));
  }

  static SortKey parseSortOrder(TokenStream tokens, Expr expression) {
    boolean descending;
    if (tokens.accept("using")) {
      if (tokens.isAt(Token.Kind.OPERATOR) && !tokens.isAt("<") && !tokens.isAt(">")) {
        throw tokens.createUnsupportedError("ORDER BY USING " + tokens.peek().text());
      }
      descending = tokens.expectEither(">", "<");
    } else {
      descending = tokens.acceptEither("desc", "asc");
    }
    return new SortKey(
        expression,
        descending,
        tokens.accept("nulls") ? tokens.expectEither("first", "last") : descending);
  }

  static List<SelectItem> parseSelectItems(TokenStream tokens) {
    return tokens.parseList(() -> parseSelectItem(tokens));
  }

  private static With.Cte parseCte(TokenStream tokens) {
    Position position = tokens.getPosition();
    String name = tokens.parseName();
    List<String> columnNames = tokens.parseOptionalNameList();
    tokens.expect("as");
    With.Materialization materialization = With.Materialization.DEFAULT;
    if (tokens.accept("not", "materialized")) {
      materialization = With.Materialization.NOT_MATERIALIZED;
    } else if (tokens.accept("materialized")) {
      materialization = With.Materialization.MATERIALIZED;
    }
    DataStatement statement = DmlParser.parseNestedStatement(tokens, "WITH");
    tokens.refuse("search", "the SEARCH clause");
    tokens.refuse("cycle", "the CYCLE clause");
    return new With.Cte(name, columnNames, materialization, statement, position);
  }

  private static Query parseIntersections(TokenStream tokens, Query first) {
    Query query = first;
    while (tokens.accept("intersect")) {
      tokens.addParentNode();
      boolean all = tokens.acceptEither("all", "distinct");
      query =
          Query.of(new Query.SetOperation(SetOperator.INTERSECT, all, query, parseOperand(tokens)));
    }
    return query;
  }

  private static Query parseOperand(TokenStream tokens) {
    Position position = tokens.getPosition();
    if (tokens.accept("select")) {
      return Query.of(parseSelect(tokens));
    }
    if (tokens.accept("values")) {
      return Query.of(
          new Query.Values(
              tokens.parseList(() -> tokens.parseParenthesized(() -> parseExpressions(tokens)))));
    }
    if (tokens.accept("table")) {
      List<SelectItem> items = List.of(new SelectItem(new Expr.Star(List.of(), position), null));
      List<FromItem> from = List.of(new FromItem.Relation(tokens.parseTableName(), null));
      return Query.of(
          new Query.Select(false, List.of(), items, from, null, List.of(), null, List.of()));
    }
    return parseParenthesized(tokens);
  }

  private static Query.Select parseSelect(TokenStream tokens) {
    boolean distinct = tokens.acceptEither("distinct", "all");
    List<Expr> distinctOn =
        distinct && tokens.accept("on")
            ? tokens.parseParenthesized(() -> parseExpressions(tokens))
            : List.of();
    boolean isEmpty =
        !distinct
            && (tokens.isAtStatementEnd() || AFTER_SELECT_LIST.contains(tokens.peek().getSyntax()));
    List<SelectItem> items = isEmpty ? List.of() : parseSelectItems(tokens);
    tokens.acceptSelectTarget(() -> CreateParser.parseSelectTarget(tokens));
    List<FromItem> from = FromParser.parseFromClause(tokens, "from");
    Expr where = parseClause(tokens, "where");
    List<Expr> groupBy = tokens.accept("group") ? parseGroupBy(tokens) : List.of();
    Expr having = parseClause(tokens, "having");
    List<Query.NamedWindow> windows =
        tokens.accept("window") ? tokens.parseList(() -> parseNamedWindow(tokens)) : List.of();
    return new Query.Select(distinct, distinctOn, items, from, where, groupBy, having, windows);
  }

  private static SelectItem parseSelectItem(TokenStream tokens) {
    if (tokens.isAt("*")) {
      return new SelectItem(new Expr.Star(List.of(), tokens.next().getPosition()), null);
    }
    Expr expression = parseExpression(tokens);
    boolean hasAlias =
        tokens.accept("as")
            || (tokens.peek().isLabel() && Keywords.isBareLabel(tokens.peek().getSyntax()));
    return new SelectItem(expression, hasAlias ? tokens.parseLabel() : null);
  }

  private static List<Expr> parseGroupBy(TokenStream tokens) {
    tokens.expect("by");
    boolean distinct = tokens.acceptEither("distinct", "all");
    List<Expr> keys = new ArrayList<>();
    do {
      boolean isParenthesized = tokens.isAt("(");
      Expr key = parseGroupingElement(tokens);
      if (distinct && key instanceof Expr.GroupingSet) {
        throw tokens.createUnsupportedError("GROUP BY DISTINCT with grouping sets");
      }
      if (!isParenthesized || !(key instanceof Expr.Row row)) {
        keys.add(key);
      } else if (row.fields().isEmpty()) {
        keys.add(new Expr.GroupingSet(Expr.GroupingKind.SETS, List.of(row), row.position()));
      } else {
        keys.addAll(row.fields());
      }
    } while (tokens.accept(","));
    return List.copyOf(keys);
  }

  private static Expr parseGroupingElement(TokenStream tokens) {
    Position position = tokens.getPosition();
    if (tokens.accept("(", ")")) {
      return new Expr.Row(List.of(), position);
    }
    if (tokens.isAt("rollup", "(") || tokens.isAt("cube", "(")) {
      return new Expr.GroupingSet(
          tokens.expectKeywords(Expr.GroupingKind.values()),
          tokens.parseParenthesized(() -> parseExpressions(tokens)),
          position);
    }
    if (!tokens.accept("grouping", "sets")) {
      return parseExpression(tokens);
    }
    int outerHeight = tokens.enterRule();
    List<Expr> elements = tokens.parseParenthesizedList(() -> parseGroupingElement(tokens));
    tokens.leaveRule(outerHeight);
    return new Expr.GroupingSet(Expr.GroupingKind.SETS, elements, position);
  }

  private static Query.NamedWindow parseNamedWindow(TokenStream tokens) {
    String name = tokens.parseName();
    tokens.expect("as");
    return new Query.NamedWindow(name, WindowParser.parseSpecification(tokens));
  }

  private static Query parseTrailingClauses(TokenStream tokens, Query inner) {
    List<SortKey> orderBy = inner.orderBy();
    if (tokens.isAt("order")) {
      checkAbsent(tokens, orderBy.isEmpty(), "ORDER BY");
      orderBy = parseOrderBy(tokens);
    }
    List<Query.Locking> locking = parseLockingClauses(tokens, inner.locking());
    Expr limit = inner.limit();
    Expr offset = inner.offset();
    boolean withTies = inner.withTies();
    while (tokens.isAt("limit") || tokens.isAt("fetch") || tokens.isAt("offset")) {
      if (tokens.accept("offset")) {
        checkAbsent(tokens, offset == null, "OFFSET");
        offset = parseExpression(tokens);
        if (!(offset instanceof Expr.Default)) {
          tokens.acceptEither("row", "rows");
        }
        continue;
      }
      checkAbsent(tokens, limit == null, "LIMIT");
      if (tokens.next().is("limit")) {
        limit = tokens.accept("all") ? null : parseExpression(tokens);
      } else {
        limit = parseFetchCount(tokens);
        withTies = tokens.accept("with", "ties");
        tokens.require(withTies || tokens.accept("only"));
      }
    }
    if (withTies && orderBy.isEmpty()) {
      throw tokens.createSyntaxError("WITH TIES cannot be specified without ORDER BY clause");
    }
    locking = parseLockingClauses(tokens, locking);
    if (withTies
        && locking.stream()
            .anyMatch(clause -> clause.waitPolicy() == Query.WaitPolicy.SKIP_LOCKED)) {
      throw tokens.createSyntaxError("SKIP LOCKED and WITH TIES options cannot be used together");
    }
    return new Query(inner.with(), inner.body(), orderBy, limit, offset, withTies, locking);
  }

  private static Expr parseFetchCount(TokenStream tokens) {
    tokens.expectEither("first", "next");
    Expr count =
        tokens.isAt("row") || tokens.isAt("rows")
            ? new Expr.Literal(Expr.LiteralKind.INTEGER, "1", tokens.getPosition())
            : parseExpression(tokens);
    tokens.expectEither("row", "rows");
    return count;
  }

  private static List<Query.Locking> parseLockingClauses(
      TokenStream tokens, List<Query.Locking> earlier) {
    if (tokens.accept("for", "read", "only") || !tokens.isAt("for")) {
      return earlier;
    }
    List<Query.Locking> clauses = new ArrayList<>(earlier);
    while (tokens.accept("for")) {
      Query.LockStrength strength = tokens.expectKeywords(Query.LockStrength.values());
      List<QualifiedName> tables =
          tokens.accept("of") ? tokens.parseList(tokens::parseQualifiedName) : List.of();
      Query.WaitPolicy waitPolicy = Query.WaitPolicy.WAIT;
      if (tokens.accept("nowait")) {
        waitPolicy = Query.WaitPolicy.NOWAIT;
      } else if (tokens.accept("skip", "locked")) {
        waitPolicy = Query.WaitPolicy.SKIP_LOCKED;
      }
      clauses.add(new Query.Locking(strength, tables, waitPolicy));
    }
    return List.copyOf(clauses);
  }

  private static void checkAbsent(TokenStream tokens, boolean isAbsent, String clause) {
    if (!isAbsent) {
      throw tokens.createSyntaxError("multiple " + clause + " clauses not allowed");
    }
  }
}
