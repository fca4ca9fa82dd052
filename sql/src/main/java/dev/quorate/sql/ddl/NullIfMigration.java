package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Query;
import dev.quorate.sql.binder.NullIfCasts;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogEditor;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.WouldBlockException;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Before cluster version 3, NULLIF of different date and time types has their common type, and from
 * then on that of its first argument. A cast of that argument keeps a stored definition's meaning.
 */
final class NullIfMigration {
  private NullIfMigration() {}

  /** Rewrites the tables and views, in the transaction that goes on to store version 3. */
  static void migrateCatalog(CatalogEditor editor, ExecutionContext context) {
    Catalog catalog = editor.getCatalog();
    for (Relation relation : catalog.list(Relation.class)) {
      Relation migrated = migrateRelation(relation, context.withCatalog(catalog));
      if (!migrated.equals(relation)) {
        editor.put(migrated);
      }
    }
  }

  /** Returns {@code relation} itself if it needs no cast. */
  private static Relation migrateRelation(Relation relation, ExecutionContext context) {
    if (!StoredExpressions.mayNameAny(relation, List.of("NULLIF"))) {
      return relation;
    }
    return rewriteIfValid(
        relation,
        _ ->
            relation instanceof ViewDefinition view
                ? migrateView(view, context)
                : migrateTable((Table) relation, context));
  }

  private static ViewDefinition migrateView(ViewDefinition view, ExecutionContext context) {
    Query query = NullIfCasts.addToView(view, context);
    return query.equals(Parser.parseQuery(view.query()))
        ? view
        : view.withQuery(SqlPrinter.print(query));
  }

  private static Table migrateTable(Table table, ExecutionContext context) {
    Table migrated =
        StoredExpressions.rewriteAll(
            table,
            expression ->
                rewriteIfValid(expression, new TableExpressions(context, table)::addNullIfCasts));
    // Printing alone can change the text of an earlier release.
    return migrated.equals(StoredExpressions.rewriteAll(table, UnaryOperator.identity()))
        ? table
        : migrated;
  }

  static <T> T rewriteIfValid(T definition, UnaryOperator<T> rewriter) {
    try {
      return rewriter.apply(definition);
    } catch (TransactionException | WouldBlockException e) {
      throw e;
    } catch (RuntimeException | StackOverflowError _) {
      // Its uses report the error, which must not prevent the upgrade.
      return definition;
    }
  }
}
