package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.binder.Binder;
import dev.quorate.sql.binder.TypedLiteral;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogEditor;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.dml.DmlPlanner;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The releases of cluster version 1 stored time literals as they were written, and each use read
 * them with its own time zone and clock. Such a literal becomes {@code '...'::text::timestamptz},
 * which says so in PostgreSQL's terms.
 */
final class LiteralMigration {
  private final ExecutionContext context;

  private LiteralMigration(ExecutionContext context) {
    this.context = context;
  }

  /** Rewrites the defaults, checks and views. Earlier releases refused such literals elsewhere. */
  static void run(CatalogEditor editor, ExecutionContext context) {
    Catalog catalog = editor.getCatalog();
    LiteralMigration migration =
        new LiteralMigration(context.withCatalog(catalog).forStoredExpressions());
    for (Table table : catalog.list(Table.class)) {
      Table migrated = migration.migrateTable(table);
      if (!migrated.equals(table)) {
        editor.put(migrated);
      }
    }
    for (ViewDefinition view : catalog.list(ViewDefinition.class)) {
      String query = migration.migrateView(view);
      if (!query.equals(view.query())) {
        editor.put(view.withQuery(query));
      }
    }
  }

  private Table migrateTable(Table table) {
    Table migrated = table;
    for (int position : table.getLivePositions()) {
      Column column = table.columns().get(position);
      if (column.generation() == Column.Generation.NONE && column.expression() != null) {
        String text =
            migrateExpression(
                table,
                column.expression(),
                (expressions, value) -> expressions.compileDefault(value, column));
        migrated = migrated.withColumn(position, column.withGeneration(column.generation(), text));
      }
    }
    for (Constraint.Check check : table.getConstraints(Constraint.Check.class)) {
      String text =
          migrateExpression(table, check.expression(), TableExpressions::compileCondition);
      migrated = migrated.withConstraint(check.withExpression(text));
    }
    return migrated;
  }

  private String migrateExpression(
      Table table, String text, BiFunction<TableExpressions, Expr, Scalar> compiler) {
    return migrateText(
        text,
        () ->
            SqlPrinter.print(
                replaceLiterals(
                    Parser.parseExpression(text),
                    (Expr expression) -> {
                      TableExpressions expressions = new TableExpressions(context, table);
                      var _ = compiler.apply(expressions, expression);
                      return expressions.findContextualLiterals(expression);
                    })));
  }

  private String migrateView(ViewDefinition view) {
    return migrateText(
        view.query(),
        () ->
            SqlPrinter.print(
                replaceLiterals(
                    Parser.parseQuery(view.query()),
                    (Query query) -> {
                      Binder binder =
                          DmlPlanner.createBinder(
                              context,
                              context
                                  .createResolver()
                                  .forView(
                                      view.withAcl(
                                          view.acl().withOwner(Catalog.BOOTSTRAP_ROLE_OID))),
                              List.of());
                      binder.planStatement(query);
                      return binder.findContextualLiterals(query);
                    })));
  }

  private static String migrateText(String text, Supplier<String> migration) {
    try {
      return text.contains("'") ? migration.get() : text;
    } catch (SqlException invalidDefinition) {
      // Its uses report the error. If it becomes valid again, the binder reads it as UTC.
      return text;
    }
  }

  /** {@code literalFinder} binds a tree, and returns its typed literals. */
  private <T> T replaceLiterals(T tree, Function<T, List<TypedLiteral>> literalFinder) {
    T split = splitComparisons(tree, literalFinder.apply(tree));
    return StoredLiterals.replace(
        split,
        literalFinder.apply(split).stream()
            .filter(typed -> typed.dependsOnZoneOrClock(context))
            .toList(),
        context,
        typed ->
            typed.types().size() > 1
                ? typed.literal()
                : new Expr.Cast(typed.literal(), Parser.parseTypeName("text"), Position.NONE));
  }

  /** A literal that BETWEEN or IN compares with several types needs a copy for each cast. */
  private <T> T splitComparisons(T tree, List<TypedLiteral> literals) {
    List<Expr.Literal> sharedLiterals =
        literals.stream()
            .filter(typed -> typed.types().size() > 1 && typed.dependsOnZoneOrClock(context))
            .map(TypedLiteral::literal)
            .toList();
    return Trees.rewrite(
        tree,
        node ->
            switch (node) {
              case Expr.Between test
                  when test.operand() instanceof Expr.Literal literal
                      && sharedLiterals.contains(literal) -> {
                Expr ascending = createRangeTest(literal, test.lower(), test.upper());
                yield createDisjunction(
                    test.symmetric()
                        ? List.of(ascending, createRangeTest(literal, test.upper(), test.lower()))
                        : List.of(ascending),
                    test.negated());
              }
              case Expr.InList test
                  when test.operand() instanceof Expr.Literal literal
                      && sharedLiterals.contains(literal) ->
                  createDisjunction(
                      test.values().stream()
                          .map(value -> createComparison("=", literal, value))
                          .toList(),
                      test.negated());
              default -> node;
            });
  }

  private static Expr createRangeTest(Expr.Literal literal, Expr lower, Expr upper) {
    return new Expr.And(
        List.of(createComparison(">=", literal, lower), createComparison("<=", literal, upper)),
        Position.NONE);
  }

  /** The binder identifies a literal by the instance of its text, so each copy is parsed again. */
  private static Expr createComparison(String operator, Expr.Literal literal, Expr value) {
    return new Expr.Binary(
        operator, Parser.parseExpression(SqlPrinter.print(literal)), value, Position.NONE);
  }

  private static Expr createDisjunction(List<Expr> tests, boolean isNegated) {
    Expr disjunction = tests.size() == 1 ? tests.getFirst() : new Expr.Or(tests, Position.NONE);
    return isNegated ? new Expr.Not(disjunction, Position.NONE) : disjunction;
  }
}
