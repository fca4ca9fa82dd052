package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.VirtualTable;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Resources;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.Types;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps what an earlier release cannot bind out of stored text, while a member may run it. */
final class DefinitionCompatibility {
  /** Each is NAME/ARGUMENT_COUNT, with a star for any count. */
  private static final Set<String> FUNCTIONS =
      Resources.readWords(DefinitionCompatibility.class, "version-1-functions.txt");

  private static final Set<String> SYSTEM_RELATIONS =
      Resources.readWords(DefinitionCompatibility.class, "version-1-relations.txt");

  private DefinitionCompatibility() {}

  /** Throws 0A000 if a text that the statement added needs a later cluster version. */
  static void checkChanges(DdlContext context) {
    Catalog catalog = context.getCatalog();
    if (catalog.getClusterVersion().isAtLeast(ClusterVersion.V3)) {
      return;
    }
    for (int oid : context.editor.getEditedOids()) {
      Relation relation = catalog.find(Relation.class, oid);
      if (relation == null) {
        continue;
      }
      if (relation.isTemporary()) {
        // No migration reaches a session's definitions.
        if (!NullIfMigration.migrateRelation(relation, context.createExecutionContext())
            .equals(relation)) {
          catalog.requireClusterVersion(
              ClusterVersion.V3, "a definition with NULLIF of different date and time types");
        }
        continue;
      }
      Relation old = context.editor.getOriginal().find(Relation.class, oid);
      Set<String> addedTexts = StoredExpressions.findAddedTexts(relation, old);
      for (String text : addedTexts) {
        if (relation instanceof ViewDefinition view) {
          checkReferences(view, catalog);
          checkNames(Parser.parseQuery(text), catalog);
        } else {
          checkNames(Parser.parseExpression(text), catalog);
        }
      }
      if (!addedTexts.isEmpty()) {
        checkBinding(context, relation, old);
      }
    }
  }

  /** Finds the operators and overloads that names do not show. */
  private static void checkBinding(DdlContext context, Relation relation, @Nullable Relation old) {
    ExecutionContext newest = context.createExecutionContext();
    for (ClusterVersion required : List.of(ClusterVersion.V3, ClusterVersion.V2)) {
      ExecutionContext earlier =
          newest.withBindingVersion(ClusterVersion.values()[required.ordinal() - 1]);
      if (!newest.getCatalog().getClusterVersion().isAtLeast(required)
          && DefinitionCheck.findError(relation, earlier) != null
          && DefinitionCheck.findError(relation, newest) == null
          && (old == null
              || DefinitionCheck.findError(old, earlier.withCatalog(context.editor.getOriginal()))
                  == null)) {
        newest
            .getCatalog()
            .requireClusterVersion(
                required,
                "an operator or function in the definition of \"" + relation.name() + "\"");
      }
    }
  }

  private static void checkReferences(ViewDefinition view, Catalog catalog) {
    for (ViewDefinition.Reference reference : view.references()) {
      if (catalog.find(Relation.class, reference.oid()) instanceof VirtualTable used
          && !SYSTEM_RELATIONS.contains(used.name())) {
        catalog.requireClusterVersion(ClusterVersion.V2, "a view of " + used.name());
      }
    }
  }

  private static void checkNames(Object tree, Catalog catalog) {
    for (Expr.FunctionCall call : Trees.findAll(tree, Expr.FunctionCall.class)) {
      String name = call.name().name();
      if (!FUNCTIONS.contains(name + "/" + call.arguments().size())
          && !FUNCTIONS.contains(name + "/*")) {
        catalog.requireClusterVersion(ClusterVersion.V2, "a definition with this call of " + name);
      }
    }
    for (TypeName name : Trees.findAll(tree, TypeName.class)) {
      DataType type = Types.findByName(name.name().name());
      if (type != null
          && (type.isArray() ? type.getElementType() : type).getCategory()
              == TypeCategory.NETWORK) {
        catalog.requireClusterVersion(
            ClusterVersion.V2, "a definition with a network address type");
      }
    }
  }
}
