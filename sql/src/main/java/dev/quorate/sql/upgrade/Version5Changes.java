package dev.quorate.sql.upgrade;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.binder.BindingTrace;
import dev.quorate.sql.binder.OperandDomains;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogEditor;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.PartitionKey;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Keeps the stored results of cluster version 4 in the raise to 5, which changes no row. From
 * version 5, a routine's parameters have the collation of its arguments, and NULLIF of a domain and
 * a literal that is compared with a domain over an array have the base type.
 *
 * <p>{@link Version4Routines} keeps the results of routines. In the text of a table or a domain,
 * the operand gets a cast to its domain. An index is repaired instead, so that queries still match
 * it.
 */
public final class Version5Changes {
  private Version5Changes() {}

  /** Returns the OIDs of the databases that need {@link #keepResults}. */
  public static List<Integer> listDatabasesToRewrite(Catalog catalog) {
    return catalog.listDatabaseCatalogs().stream()
        .filter(database ->
            !database.list(DomainType.class).isEmpty()
                || !database.list(RoutineDefinition.class).isEmpty())
        .map(Catalog::getDatabaseOid)
        .toList();
  }

  /** Rewrites the definitions of the editor's database, while its version is still 4. */
  public static void keepResults(CatalogEditor editor, ExecutionContext context) {
    Catalog catalog = editor.getCatalog();
    ExecutionContext binding = context.withCatalog(catalog);
    for (Table table : catalog.list(Table.class)) {
      Table rewritten = addDomainCasts(binding, table);
      if (!rewritten.equals(table)) {
        editor.put(rewritten);
      }
    }
    for (DomainType domain : catalog.list(DomainType.class)) {
      Table rules = addDomainCasts(binding, domain.toTable());
      if (!rules.constraints().equals(domain.toTable().constraints())) {
        editor.put(domain.withRules(rules));
      }
    }
    Version4Routines.markRoutines(editor);
  }

  /** Marks the indexes that need a repair, in the transaction that raises the version from 4. */
  static void markIndexes(CatalogEditor editor, ExecutionContext context) {
    for (Catalog database : editor.getCatalog().listDatabaseCatalogs()) {
      ExecutionContext binding = context.withCatalog(database);
      for (Table table : database.list(Table.class)) {
        for (Index index : table.indexes()) {
          if (index.valid()
              && index.getExpressions().stream()
                  .map(Parser::parseExpression)
                  .anyMatch(key -> findOperandDomains(binding, table, key).canChangeResult())) {
            editor.put(
                editor.getCatalog().getUpgradeState().withUnverifiedIndex(index.storageId()));
          }
        }
      }
    }
  }

  private static Table addDomainCasts(ExecutionContext context, Table table) {
    UnaryOperator<String> addCasts =
        text -> {
          Expr expression = Parser.parseExpression(text);
          OperandDomains domains = findOperandDomains(context, table, expression);
          return domains.canChangeResult() ? SqlPrinter.print(domains.addCasts(expression)) : text;
        };
    Table rewritten = table;
    for (int position = 0; position < table.columns().size(); position++) {
      Column column = table.columns().get(position);
      if (column.generation() == Column.Generation.STORED && column.expression() != null) {
        rewritten =
            rewritten.withColumn(
                position,
                column.withGeneration(column.generation(), addCasts.apply(column.expression())));
      }
    }
    for (Constraint.Check check : table.getConstraints(Constraint.Check.class)) {
      rewritten =
          rewritten.withConstraint(check.withExpression(addCasts.apply(check.expression())));
    }
    PartitionKey key = table.partitionKey();
    if (key == null) {
      return rewritten;
    }
    List<Index.Key> parts =
        key.keys().stream()
            .map(part ->
                part.expression() == null
                    ? part
                    : part.withSource(addCasts.apply(part.expression()), part.name(), part.type()))
            .toList();
    return rewritten.withPartitioning(new PartitionKey(key.strategy(), parts), table.partition());
  }

  private static OperandDomains findOperandDomains(
      ExecutionContext context, Table table, Expr expression) {
    BindingTrace trace = new BindingTrace();
    try {
      TableExpressions expressions = new TableExpressions(context.forBindingOnly(), table);
      expressions.setTrace(trace);
      var _ = expressions.compileIndexKey(expression);
      return trace.getOperandDomains();
    } catch (SqlException e) {
      if (e.getState().describesAttempt()) {
        throw e;
      }
      // Its uses report the error, which must not prevent the upgrade.
      return new OperandDomains();
    }
  }
}
