package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.parser.SqlPrinter;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * {@link ViewMigration} can qualify a column with an alias that a subquery also has. This gives the
 * subquery's alias, and all references to that name in it, a new name. A reference that is then
 * invalid belongs to an outer query, and gets the old name back.
 */
final class ShadowedAliases {
  private ShadowedAliases() {}

  /** The result is invalid if {@code view} has another error too. */
  static ViewDefinition renameInView(ViewDefinition view, ExecutionContext context) {
    Map<String, String> oldNamesByNewName = new HashMap<>();
    // Each round removes a shadowing alias from a reference's scope, or reverts one of these.
    for (ViewDefinition current = view; ; ) {
      Query query = Parser.parseQuery(current.query());
      Expr reference = findInvalidReference(query, DefinitionCheck.findError(current, context));
      String name = reference == null ? null : findSourceName(reference);
      if (reference == null || name == null) {
        return current;
      }
      String oldName = oldNamesByNewName.get(name);
      Query rewritten;
      if (oldName != null) {
        rewritten =
            Trees.rewrite(
                query,
                node -> isSameNode(node, reference) ? renameSource(node, name, oldName) : node);
      } else {
        List<Query> scopes =
            Trees.findAll(query, Query.class).stream()
                .filter(scope -> declaresAlias(scope, name) && contains(scope, reference))
                .toList();
        if (scopes.size() < 2) {
          return current;
        }
        String newName = createUnusedName(current.query());
        oldNamesByNewName.put(newName, name);
        rewritten =
            rewriteScope(
                query, scopes.getLast(), reference, node -> renameSource(node, name, newName));
      }
      current = current.withQuery(SqlPrinter.print(rewritten));
    }
  }

  private static @Nullable Expr findInvalidReference(Query query, @Nullable SqlException error) {
    String position = error == null ? null : error.getFields().get(SqlException.Field.POSITION);
    return Trees.findAll(query, Expr.class).stream()
        .filter(node -> node instanceof Expr.ColumnRef || node instanceof Expr.Star)
        .filter(node -> Integer.toString(node.position().offset() + 1).equals(position))
        .findFirst()
        .orElse(null);
  }

  /** A single name can denote a whole row. */
  private static @Nullable String findSourceName(Object node) {
    return switch (node) {
      case Expr.ColumnRef column when column.names().size() <= 2 -> column.names().getFirst();
      case Expr.Star star when star.qualifier().size() == 1 -> star.qualifier().getFirst();
      case FromItem.Relation item -> item.getReferenceName();
      case FromItem item -> item.alias() == null ? null : item.alias().name();
      default -> null;
    };
  }

  private static boolean isSameNode(Object node, Expr reference) {
    return node instanceof Expr other
        && other.equals(reference)
        && other.position().offset() == reference.position().offset();
  }

  private static boolean contains(Query query, Expr reference) {
    return Trees.findAll(query, Expr.class).stream().anyMatch(node -> isSameNode(node, reference));
  }

  private static boolean declaresAlias(Query query, String name) {
    return query.body() instanceof Query.Select select
        && select.from().stream().anyMatch(item -> declaresAlias(item, name));
  }

  private static boolean declaresAlias(FromItem item, String name) {
    return name.equals(findSourceName(item))
        || (item instanceof FromItem.Join join
            && (declaresAlias(join.left(), name) || declaresAlias(join.right(), name)));
  }

  private static String createUnusedName(String text) {
    int number = 1;
    while (text.contains("inner_" + number)) {
      number++;
    }
    return "inner_" + number;
  }

  /** Positions do not count in equality, so {@code reference} tells equal subqueries apart. */
  private static Query rewriteScope(
      Query query, Query scope, Expr reference, UnaryOperator<Object> replacer) {
    return Trees.rewrite(
        query,
        node ->
            node instanceof Query other && other.equals(scope) && contains(other, reference)
                ? Trees.rewrite(other, replacer)
                : node);
  }

  private static Object renameSource(Object node, String name, String newName) {
    if (!name.equals(findSourceName(node))) {
      return node;
    }
    if (node instanceof Expr.ColumnRef column) {
      List<String> names = new ArrayList<>(column.names());
      names.set(0, newName);
      return new Expr.ColumnRef(List.copyOf(names), column.position());
    }
    if (node instanceof Expr.Star star) {
      return new Expr.Star(List.of(newName), star.position());
    }
    FromItem item = (FromItem) node;
    FromItem.Alias alias =
        new FromItem.Alias(newName, item.alias() == null ? List.of() : item.alias().columnNames());
    return switch (item) {
      case FromItem.Relation relation -> new FromItem.Relation(relation.name(), alias);
      case FromItem.Subquery subquery ->
          new FromItem.Subquery(subquery.query(), subquery.lateral(), alias);
      case FromItem.Functions calls ->
          new FromItem.Functions(calls.calls(), calls.withOrdinality(), alias, calls.columnTypes());
      case FromItem.Join join ->
          new FromItem.Join(
              join.type(),
              join.left(),
              join.right(),
              join.natural(),
              join.on(),
              join.using(),
              alias);
    };
  }
}
