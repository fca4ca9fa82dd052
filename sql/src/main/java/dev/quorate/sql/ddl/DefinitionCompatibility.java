package dev.quorate.sql.ddl;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.Resources;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a release of cluster version 3 cannot bind out of stored text, while a member may run
 * it.
 */
final class DefinitionCompatibility {
  /** The system relations of version 3, each as OID:NAME. */
  private static final Set<String> SYSTEM_RELATIONS =
      Resources.readWords(DefinitionCompatibility.class, "version-3-relations.txt");

  private DefinitionCompatibility() {}

  /** Throws 0A000 if a text that the statement added needs a later cluster version. */
  static void checkChanges(DdlContext context) {
    Catalog catalog = context.getCatalog();
    if (catalog.getClusterVersion().isAtLeast(ClusterVersion.V4)) {
      return;
    }
    for (int oid : context.editor.getEditedOids()) {
      Relation relation = catalog.find(Relation.class, oid);
      Relation old = context.editor.getOriginal().find(Relation.class, oid);
      if (relation == null
          || relation.isTemporary()
          || StoredExpressions.findAddedTexts(relation, old).isEmpty()) {
        continue;
      }
      if (relation instanceof ViewDefinition view) {
        checkReferences(view, catalog);
      }
      checkBinding(context, relation, old);
    }
  }

  private static void checkBinding(DdlContext context, Relation relation, @Nullable Relation old) {
    ExecutionContext newest = context.createExecutionContext();
    ExecutionContext earlier = newest.withBindingVersion(ClusterVersion.V3);
    if (DefinitionCheck.findError(relation, earlier) != null
        && DefinitionCheck.findError(relation, newest) == null
        && (old == null
            || DefinitionCheck.findError(old, earlier.withCatalog(context.editor.getOriginal()))
                == null)) {
      newest
          .getCatalog()
          .requireClusterVersion(
              ClusterVersion.V4,
              "an operator or function in the definition of \"" + relation.name() + "\"");
    }
  }

  private static void checkReferences(ViewDefinition view, Catalog catalog) {
    for (ViewDefinition.Reference reference : view.references()) {
      Relation used = catalog.get(Relation.class, reference.oid());
      if (used.oid() < Catalog.FIRST_USER_OID
          && !SYSTEM_RELATIONS.contains(used.oid() + ":" + used.name())) {
        catalog.requireClusterVersion(ClusterVersion.V4, "a view of " + used.name());
      }
    }
  }
}
