package dev.quorate.sql.parser;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.DataStatement.Assignment;
import dev.quorate.sql.ast.DataStatement.OnConflict;
import dev.quorate.sql.ast.DataStatement.Overriding;
import dev.quorate.sql.ast.DataStatement.TargetColumn;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.With;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses {@code INSERT}, {@code UPDATE} and {@code DELETE}. */
final class DmlParser {
  private DmlParser() {}

  static DataStatement parseDataStatement(TokenStream tokens) {
    With with = QueryParser.parseWith(tokens);
    return switch (tokens.peek().getSyntax()) {
      case "insert" -> parseInsert(tokens, with);
      case "update" -> parseUpdate(tokens, with);
      case "delete" -> parseDelete(tokens, with);
      case "merge" -> throw tokens.createUnsupportedError("MERGE");
      default -> QueryParser.parseQuery(tokens, with);
    };
  }

  private static DataStatement parseInsert(TokenStream tokens, @Nullable With with) {
    tokens.expect("insert", "into");
    QualifiedName name = tokens.parseQualifiedName();
    FromItem.Relation table =
        new FromItem.Relation(name, tokens.accept("as") ? parseAlias(tokens) : null);
    boolean hasColumns =
        tokens.isAt("(")
            && tokens.peek(1).isName()
            && !(tokens.peek(1).is("values") && tokens.peek(2).is("("));
    List<TargetColumn> columns =
        hasColumns ? tokens.parseParenthesizedList(() -> parseTargetColumn(tokens)) : List.of();
    Overriding overriding = Overriding.NONE;
    if (tokens.accept("overriding")) {
      overriding =
          tokens.expectEither("system", "user") ? Overriding.SYSTEM_VALUE : Overriding.USER_VALUE;
      tokens.expect("value");
    }
    Query source =
        !hasColumns && tokens.accept("default", "values") ? null : QueryParser.parseQuery(tokens);
    OnConflict onConflict = tokens.accept("on") ? parseOnConflict(tokens) : null;
    return new DataStatement.Insert(
        with, table, columns, overriding, source, onConflict, parseReturning(tokens));
  }

  private static OnConflict parseOnConflict(TokenStream tokens) {
    tokens.expect("conflict");
    List<Expr> indexKeys = List.of();
    Expr indexPredicate = null;
    String constraintName = null;
    if (tokens.isAt("(")) {
      indexKeys =
          tokens.parseParenthesizedList(() -> CreateParser.parseIndexKey(tokens).expression());
      indexPredicate = ExpressionParser.parseClause(tokens, "where");
    } else if (tokens.accept("on", "constraint")) {
      constraintName = tokens.parseName();
    }
    tokens.expect("do");
    if (tokens.expectEither("nothing", "update")) {
      return new OnConflict(indexKeys, indexPredicate, constraintName, List.of(), null);
    }
    if (indexKeys.isEmpty() && constraintName == null) {
      throw tokens.createSyntaxError(
          "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
    return new OnConflict(
        indexKeys,
        indexPredicate,
        constraintName,
        parseAssignments(tokens),
        ExpressionParser.parseClause(tokens, "where"));
  }

  private static DataStatement parseUpdate(TokenStream tokens, @Nullable With with) {
    tokens.expect("update");
    return new DataStatement.Update(
        with,
        parseTarget(tokens),
        parseAssignments(tokens),
        FromParser.parseFromClause(tokens, "from"),
        parseWhere(tokens),
        parseReturning(tokens));
  }

  private static DataStatement parseDelete(TokenStream tokens, @Nullable With with) {
    tokens.expect("delete", "from");
    return new DataStatement.Delete(
        with,
        parseTarget(tokens),
        FromParser.parseFromClause(tokens, "using"),
        parseWhere(tokens),
        parseReturning(tokens));
  }

  private static FromItem.Relation parseTarget(TokenStream tokens) {
    QualifiedName name = tokens.parseTableName();
    boolean hasAlias = tokens.accept("as") || (tokens.peek().isName() && !tokens.isAt("set"));
    return new FromItem.Relation(name, hasAlias ? parseAlias(tokens) : null);
  }

  private static FromItem.Alias parseAlias(TokenStream tokens) {
    return new FromItem.Alias(tokens.parseName(), List.of());
  }

  private static List<Assignment> parseAssignments(TokenStream tokens) {
    tokens.expect("set");
    List<Assignment> assignments = new ArrayList<>();
    do {
      boolean isMultiple = tokens.isAt("(");
      List<TargetColumn> columns =
          isMultiple
              ? tokens.parseParenthesizedList(() -> parseTargetColumn(tokens))
              : List.of(parseTargetColumn(tokens));
      tokens.expect("=");
      Expr value = ExpressionParser.parseExpression(tokens);
      if (!isMultiple || value instanceof Expr.ScalarSubquery) {
        assignments.add(new Assignment(columns, value));
      } else {
        splitAssignment(columns, value, assignments);
      }
    } while (tokens.accept(","));
    return List.copyOf(assignments);
  }

  private static void splitAssignment(
      List<TargetColumn> columns, Expr value, List<Assignment> assignments) {
    if (!(value instanceof Expr.Row(List<Expr> fields, _))) {
      throw value
          .position()
          .attachTo(
              new SqlException(
                  SqlState.FEATURE_NOT_SUPPORTED,
                  "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression"));
    }
    if (fields.size() != columns.size()) {
      throw value
          .position()
          .attachTo(
              new SqlException(
                  SqlState.SYNTAX_ERROR, "number of columns does not match number of values"));
    }
    for (int i = 0; i < fields.size(); i++) {
      assignments.add(new Assignment(List.of(columns.get(i)), fields.get(i)));
    }
  }

  private static TargetColumn parseTargetColumn(TokenStream tokens) {
    Position position = tokens.getPosition();
    String name = tokens.parseName();
    List<Expr> subscripts = new ArrayList<>();
    while (tokens.accept("[")) {
      subscripts.add(ExpressionParser.parseExpression(tokens));
      tokens.refuse(":", "assignment to an array slice");
      tokens.expect("]");
    }
    tokens.refuse(".", "assignment to a qualified column or to a field");
    return new TargetColumn(name, List.copyOf(subscripts), position);
  }

  private static @Nullable Expr parseWhere(TokenStream tokens) {
    if (tokens.isAt("where", "current") && tokens.peek(2).is("of")) {
      throw tokens.createUnsupportedError("WHERE CURRENT OF");
    }
    return ExpressionParser.parseClause(tokens, "where");
  }

  private static List<SelectItem> parseReturning(TokenStream tokens) {
    return tokens.accept("returning") ? QueryParser.parseSelectItems(tokens) : List.of();
  }
}
