package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.Resources;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a release of cluster version 3 cannot bind out of stored text, while a member may run
 * it.
 */
final class DefinitionCompatibility {
  /** The system relations of version 3, by OID:NAME. Later columns follow their own. */
  private static final Map<String, Integer> COLUMN_COUNTS_BY_RELATION =
      Resources.readWords(DefinitionCompatibility.class, "version-3-relations.txt").stream()
          .map(entry -> entry.split(":", -1))
          .collect(
              Collectors.toMap(
                  fields -> fields[0] + ":" + fields[1], fields -> Integer.valueOf(fields[2])));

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
      for (String text : StoredExpressions.findAddedTexts(relation, old)) {
        Object tree =
            relation instanceof ViewDefinition view && text.equals(view.query())
                ? Parser.parseQuery(text)
                : Parser.parseExpression(text);
        Trees.findAll(tree, Object.class).forEach(node -> checkSyntax(node, catalog));
      }
      checkBinding(context, relation, old);
    }
  }

  private static void checkSyntax(Object node, Catalog catalog) {
    if (node instanceof FromItem.Functions item
        && !item.columnTypes().isEmpty()
        && !(item.calls().getFirst() instanceof Expr.FunctionCall call
            && call.name().name().matches("jsonb?_to_record(set)?"))) {
      catalog.requireClusterVersion(ClusterVersion.V4, "this column definition list");
    }
    if (node instanceof Expr.FunctionCall call && call.name().name().matches("convert_(to|from)")) {
      Expr argument = call.arguments().getLast();
      if ((argument instanceof Expr.Cast cast ? cast.operand() : argument)
              instanceof Expr.Literal encoding
          && encoding.kind() == Expr.LiteralKind.STRING
          && !encoding.text().matches("(?i)utf-?8")) {
        catalog.requireClusterVersion(ClusterVersion.V4, "the encoding " + encoding.text());
      }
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
      if (used.oid() >= Catalog.FIRST_USER_OID) {
        continue;
      }
      Integer columnCount = COLUMN_COUNTS_BY_RELATION.get(used.oid() + ":" + used.name());
      if (columnCount == null) {
        catalog.requireClusterVersion(ClusterVersion.V4, "a view of " + used.name());
      } else {
        reference.usedColumns().stream()
            .filter(position -> position >= columnCount)
            .forEach(position ->
                catalog.requireClusterVersion(
                    ClusterVersion.V4,
                    "a view of " + used.name() + "." + used.columns().get(position).name()));
      }
    }
  }
}
