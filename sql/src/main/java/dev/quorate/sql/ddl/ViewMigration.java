package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.binder.MergedColumnReferences;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.List;

/** Rewrites the views that only the rules of cluster version 3 accept, to say what they meant. */
final class ViewMigration {
  private ViewMigration() {}

  /** The catalog of {@code context} has the new version, and that of {@code before} the old one. */
  static void run(DdlContext context, ExecutionContext before) {
    ExecutionContext after = context.createExecutionContext();
    for (ViewDefinition view : before.getCatalog().list(ViewDefinition.class)) {
      ViewDefinition migrated =
          NullIfMigration.rewriteIfValid(
              view, _ -> migrateView(keepWholeRows(view), before, after));
      if (!migrated.equals(view)) {
        context.editor.put(migrated);
      }
    }
  }

  private static ViewDefinition migrateView(
      ViewDefinition view, ExecutionContext before, ExecutionContext after) {
    if (!StoredExpressions.mayNameAny(view, List.of("USING", "NATURAL", "VALUES"))
        || DefinitionCheck.findError(view, after) == null) {
      return view;
    }
    Query query =
        Trees.rewrite(
            MergedColumnReferences.qualifyInView(view, before), ViewMigration::removeLockOfValues);
    return view.withQuery(SqlPrinter.print(query));
  }

  /** {@code t.*} in VALUES was the whole row, as it still is in COALESCE. */
  private static ViewDefinition keepWholeRows(ViewDefinition view) {
    Query query = Parser.parseQuery(view.query());
    Query rewritten =
        Trees.rewrite(
            query,
            node ->
                node instanceof Query.Values values
                    ? new Query.Values(
                        values.rows().stream()
                            .map(row -> row.stream().map(ViewMigration::encloseStar).toList())
                            .toList())
                    : node);
    return rewritten.equals(query) ? view : view.withQuery(SqlPrinter.print(rewritten));
  }

  private static Expr encloseStar(Expr element) {
    return element instanceof Expr.Star
        ? new Expr.Conditional(Expr.ConditionalKind.COALESCE, List.of(element), element.position())
        : element;
  }

  /** The clause locked nothing. */
  private static Object removeLockOfValues(Object node) {
    return node instanceof Query query && query.body() instanceof Query.Values
        ? new Query(
            query.with(),
            query.body(),
            query.orderBy(),
            query.limit(),
            query.offset(),
            query.withTies(),
            List.of())
        : node;
  }
}
