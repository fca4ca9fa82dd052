package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.Query;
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
import java.util.function.Supplier;

/**
 * Resolves the time literals that earlier releases stored as they were written, so that a dump
 * restores their meaning under any time zone.
 *
 * <p>The author's time zone is unknown, so a literal without an offset is UTC, the default. A word
 * such as {@code 'now'} was read by each use, and rows may rely on that. It becomes {@code
 * 'now'::text::timestamptz}, which says so in PostgreSQL's terms.
 */
public final class LiteralMigration {
  private final ExecutionContext context;

  private LiteralMigration(ExecutionContext context) {
    this.context = context;
  }

  /** Rewrites the defaults, checks and views. Earlier releases refused such literals elsewhere. */
  public static void run(CatalogEditor editor, ExecutionContext context) {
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
        () -> {
          Expr expression = Parser.parseExpression(text);
          TableExpressions expressions = new TableExpressions(context, table);
          var _ = compiler.apply(expressions, expression);
          return SqlPrinter.print(
              replaceLiterals(expression, expressions.findContextualLiterals(expression)));
        });
  }

  private String migrateView(ViewDefinition view) {
    return migrateText(
        view.query(),
        () -> {
          Query query = Parser.parseQuery(view.query());
          Binder binder =
              DmlPlanner.createBinder(context, context.createResolver().forView(view), List.of());
          binder.planStatement(query);
          return SqlPrinter.print(replaceLiterals(query, binder.findContextualLiterals(query)));
        });
  }

  private static String migrateText(String text, Supplier<String> migration) {
    try {
      return text.contains("'") ? migration.get() : text;
    } catch (SqlException invalidDefinition) {
      // Its uses report the error. If it becomes valid again, the binder reads it as UTC too.
      return text;
    }
  }

  private <T> T replaceLiterals(T tree, List<TypedLiteral> literals) {
    return StoredLiterals.replace(
        tree,
        literals.stream().filter(typed -> typed.dependsOnSession(context)).toList(),
        typed -> {
          if (!typed.followsClock()) {
            return StoredLiterals.resolveLiteral(typed, context);
          }
          return typed.types().size() > 1
              ? typed.literal()
              : new Expr.Cast(typed.literal(), Parser.parseTypeName("text"), Position.NONE);
        });
  }
}
