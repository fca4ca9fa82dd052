package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.runtime.ExecutionContext;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Before cluster version 4, a relation's whole row is an anonymous record, which matches any other
 * with the same fields. That of a subquery still is.
 */
public final class AnonymousRows {
  private AnonymousRows() {}

  /** Returns the query of {@code view}, with a subquery for each relation whose row it uses. */
  public static Query keepInView(ViewDefinition view, ExecutionContext context) {
    ResolvedNames names = new ResolvedNames(view, context);
    Set<List<BoundColumn>> usedRows =
        Trees.findAll(names.getQuery(), Expr.class).stream()
            .filter(node ->
                node instanceof Expr.ColumnRef
                    || (node instanceof Expr.Star star && names.findExpansion(star) == null))
            .flatMap(node -> Stream.ofNullable(names.findReference(node)))
            .filter(name -> name.column() == null)
            .flatMap(name -> Stream.ofNullable(name.source()))
            .map(Source::relationColumns)
            .collect(Collectors.toSet());
    return Trees.rewrite(
        names.getQuery(),
        node -> {
          if (!(node instanceof FromItem.Relation item)) {
            return node;
          }
          Source source = names.findRelation(item);
          if (source == null || !usedRows.contains(source.relationColumns())) {
            return node;
          }
          List<String> columnNames = source.columns().stream().map(BoundColumn::name).toList();
          return new FromItem.Subquery(
              ViewDeparser.selectColumns(columnNames, item),
              false,
              new FromItem.Alias(item.getReferenceName(), List.of()));
        });
  }
}
