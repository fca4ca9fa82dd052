package dev.quorate.sql.ddl;

import dev.quorate.sql.binder.Clause;
import dev.quorate.sql.binder.ViewDeparser;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.dml.TableExpressions;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Binds the stored text of the definitions that a statement changed, and of those that depend on
 * them, as their next use will. It is the defence against a dependency that was not tracked.
 */
final class DefinitionCheck {
  private DefinitionCheck() {}

  /** A definition that was invalid before the statement may stay so, or it could not be dropped. */
  static void checkChanges(DdlContext context) {
    DefinitionCompatibility.checkChanges(context);
    TemporaryDdl.checkPermanentDefinitions(context);
    ExecutionContext after = context.createExecutionContext();
    ExecutionContext before =
        after.withTransaction(context.transaction, context.editor.getOriginal());
    for (int oid : findAffectedOids(context)) {
      Relation relation = after.getCatalog().get(Relation.class, oid);
      Relation old = before.getCatalog().find(Relation.class, oid);
      SqlException error = findError(relation, after);
      if (error != null && old == null) {
        throw error;
      }
      if (error != null && old != null && findError(old, before) == null) {
        throw new SqlException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "the change would invalidate the definition of \"" + relation.name() + "\"")
            .with(SqlException.Field.DETAIL, String.valueOf(error.getMessage()));
      }
    }
  }

  private static Set<Integer> findAffectedOids(DdlContext context) {
    Catalog catalog = context.getCatalog();
    Set<Integer> affectedOids = new TreeSet<>();
    Set<Integer> alteredOids = new HashSet<>();
    List<String> obsoleteNames = context.editor.listChangedNames();
    for (int oid : context.editor.getEditedOids()) {
      CatalogObject old = context.editor.getOriginal().find(CatalogObject.class, oid);
      CatalogObject object = catalog.find(CatalogObject.class, oid);
      if (object instanceof Relation relation
          && !(old instanceof Relation previous && hasSameText(previous, relation))) {
        affectedOids.add(oid);
        if (old != null) {
          alteredOids.add(oid);
        }
      }
    }
    if (!alteredOids.isEmpty()) {
      for (ViewDefinition view : catalog.list(ViewDefinition.class)) {
        if (view.references().stream().anyMatch(used -> alteredOids.contains(used.oid()))) {
          affectedOids.add(view.oid());
        }
      }
    }
    if (!obsoleteNames.isEmpty()) {
      for (Relation relation : catalog.list(Relation.class)) {
        if (StoredExpressions.mayNameAny(relation, obsoleteNames)) {
          affectedOids.add(relation.oid());
        }
      }
    }
    return affectedOids;
  }

  private static boolean hasSameText(Relation first, Relation second) {
    return first.columns().equals(second.columns())
        && StoredExpressions.listTexts(first).equals(StoredExpressions.listTexts(second));
  }

  static @Nullable SqlException findError(Relation relation, ExecutionContext context) {
    try {
      if (relation instanceof ViewDefinition view) {
        ViewDeparser.bindView(view, context);
      } else if (relation instanceof Table table) {
        bindTable(table, new TableExpressions(context, table), _ -> true);
      }
      return null;
    } catch (SqlException e) {
      if (!e.getState().describesDefinition()) {
        throw e;
      }
      return e;
    }
  }

  /** Binds the expressions of {@code table} whose text {@code isSelected} accepts. */
  static void bindTable(Table table, TableExpressions expressions, Predicate<String> isSelected) {
    for (int position : table.getLivePositions()) {
      Column column = table.columns().get(position);
      if (column.expression() != null && !isSelected.test(column.expression())) {
        continue;
      }
      expressions.compileDefault(position);
      if (column.generation() == Column.Generation.STORED && column.expression() != null) {
        expressions.compileDerivedValue(
            Parser.parseExpression(column.expression()), column, Clause.GENERATED);
      }
    }
    table.getConstraints(Constraint.Check.class).stream()
        .map(Constraint.Check::expression)
        .filter(isSelected)
        .forEach(expressions::compileCheck);
    table.indexes().stream()
        .flatMap(index -> index.getExpressions().stream())
        .filter(isSelected)
        .forEach(text -> expressions.compileIndexKey(Parser.parseExpression(text)));
  }
}
