package dev.quorate.sql.parser;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.DataStatement.Assignment;
import dev.quorate.sql.ast.DataStatement.MergeAction;
import dev.quorate.sql.ast.DataStatement.MergeClause;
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
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses {@code INSERT}, {@code UPDATE}, {@code DELETE} and {@code MERGE}. */
final class DmlParser {
  private DmlParser() {}

  static DataStatement parseDataStatement(TokenStream tokens) {
    With with = QueryParser.parseWith(tokens);
    return switch (tokens.peek().getSyntax()) {
      case "insert" -> parseInsert(tokens, with);
      case "update" -> parseUpdate(tokens, with);
      case "delete" -> parseDelete(tokens, with);
      case "merge" -> parseMerge(tokens, with);
      default -> QueryParser.parseQuery(tokens, with);
    };
  }

  /** Parses the parenthesized statement of {@code construct}, which cannot be a MERGE. */
  static DataStatement parseNestedStatement(TokenStream tokens, String construct) {
    DataStatement statement = tokens.parseParenthesized(() -> parseDataStatement(tokens));
    if (statement instanceof DataStatement.Merge) {
      throw SqlException.unsupported("MERGE in " + construct);
    }
    return statement;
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
    Overriding overriding = parseOverriding(tokens);
    Query source =
        !hasColumns && tokens.accept("default", "values") ? null : QueryParser.parseQuery(tokens);
    OnConflict onConflict = tokens.accept("on") ? parseOnConflict(tokens) : null;
    return new DataStatement.Insert(
        with, table, columns, overriding, source, onConflict, parseReturning(tokens));
  }

  private static Overriding parseOverriding(TokenStream tokens) {
    if (!tokens.accept("overriding")) {
      return Overriding.NONE;
    }
    boolean isSystem = tokens.expectEither("system", "user");
    tokens.expect("value");
    return isSystem ? Overriding.SYSTEM_VALUE : Overriding.USER_VALUE;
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

  private static DataStatement parseMerge(TokenStream tokens, @Nullable With with) {
    if (with != null && with.recursive()) {
      throw tokens.createSyntaxError("WITH RECURSIVE is not supported for MERGE statement");
    }
    tokens.expect("merge", "into");
    FromItem.Relation table = parseTarget(tokens);
    tokens.expect("using");
    FromItem source = FromParser.parseItem(tokens);
    tokens.expect("on");
    Expr on = ExpressionParser.parseExpression(tokens);
    List<MergeClause> clauses = new ArrayList<>();
    Set<Boolean> exhaustedCases = new HashSet<>();
    do {
      tokens.expect("when");
      boolean matched = !tokens.accept("not");
      tokens.expect("matched");
      Expr condition = ExpressionParser.parseClause(tokens, "and");
      if (exhaustedCases.contains(matched)) {
        throw tokens.createSyntaxError(
            "unreachable WHEN clause specified after unconditional WHEN clause");
      }
      if (condition == null) {
        exhaustedCases.add(matched);
      }
      tokens.expect("then");
      clauses.add(new MergeClause(matched, condition, parseMergeAction(tokens, table, matched)));
    } while (tokens.isAt("when"));
    return new DataStatement.Merge(with, table, source, on, List.copyOf(clauses));
  }

  private static MergeAction parseMergeAction(
      TokenStream tokens, FromItem.Relation table, boolean matched) {
    if (tokens.accept("do", "nothing")) {
      return new MergeAction.DoNothing();
    }
    if (matched) {
      return tokens.expectEither("update", "delete")
          ? new MergeAction.UpdateRow(parseAssignments(tokens))
          : new MergeAction.DeleteRow();
    }
    tokens.expect("insert");
    List<TargetColumn> columns = List.of();
    Overriding overriding = Overriding.NONE;
    Query source = null;
    if (!tokens.accept("default", "values")) {
      if (tokens.isAt("(")) {
        columns = tokens.parseParenthesizedList(() -> parseTargetColumn(tokens));
      }
      overriding = parseOverriding(tokens);
      tokens.expect("values");
      List<Expr> row =
          tokens.parseParenthesizedList(() -> ExpressionParser.parseExpression(tokens));
      source = Query.of(new Query.Values(List.of(row)));
    }
    return new MergeAction.InsertRow(
        new DataStatement.Insert(null, table, columns, overriding, source, null, List.of()));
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
        assignments.add(new Assignment(columns, value, false));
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
    if (fields.stream().anyMatch(Expr::expandsInList)) {
      // Only the binder knows the number of fields.
      assignments.add(new Assignment(columns, value, true));
      return;
    }
    if (fields.size() != columns.size()) {
      throw value
          .position()
          .attachTo(
              new SqlException(
                  SqlState.SYNTAX_ERROR, "number of columns does not match number of values"));
    }
    for (int i = 0; i < fields.size(); i++) {
      assignments.add(new Assignment(List.of(columns.get(i)), fields.get(i), false));
    }
  }

  private static TargetColumn parseTargetColumn(TokenStream tokens) {
    Position position = tokens.getPosition();
    String name = tokens.parseName();
    List<DataStatement.TargetStep> path = new ArrayList<>();
    while (tokens.isAt("[") || tokens.isAt(".")) {
      if (tokens.expectEither(".", "[")) {
        tokens.refuse("*", "row expansion via \"*\" in a target");
        path.add(new DataStatement.TargetStep.Field(tokens.parseLabel()));
        continue;
      }
      Expr lower = tokens.isAt(":") ? null : ExpressionParser.parseExpression(tokens);
      path.add(
          tokens.accept(":")
              ? new DataStatement.TargetStep.Slice(
                  lower, tokens.isAt("]") ? null : ExpressionParser.parseExpression(tokens))
              : new DataStatement.TargetStep.Subscript(Objects.requireNonNull(lower)));
      tokens.expect("]");
    }
    return new TargetColumn(name, List.copyOf(path), position);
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
