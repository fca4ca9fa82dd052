package dev.quorate.sql.ddl;

import dev.quorate.sql.binder.BindingTrace;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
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

  /** Returns the error of the first definition of {@code relation} that is invalid, or null. */
  static @Nullable SqlException findError(Relation relation, ExecutionContext context) {
    try {
      StoredDefinitions.list(relation, context.forBindingOnly())
          .forEach(definition -> definition.binding().bind(new BindingTrace()));
      return null;
    } catch (SqlException e) {
      if (!e.getState().describesDefinition()) {
        throw e;
      }
      return e;
    }
  }
}
