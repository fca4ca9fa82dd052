package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Before cluster version 4, the USING column of a view's inner join is always its left input, and a
 * GROUP BY or DISTINCT can rely on that. This replaces the unqualified references by the input's
 * name. A node is identified by its offset in the view's text.
 */
public final class MergedColumnReferences {
  private final Map<Integer, Expr> replacementsByOffset = new HashMap<>();
  private final Map<Integer, List<SelectItem>> expansionsByOffset = new HashMap<>();

  private MergedColumnReferences() {}

  /** Returns the query of {@code view} with those names, as {@code context} resolves them. */
  public static Query qualifyInView(ViewDefinition view, ExecutionContext context) {
    MergedColumnReferences references = new MergedColumnReferences();
    return Trees.rewrite(
        new ResolvedNames(view, context, references).getQuery(), references::rewriteNode);
  }

  void recordExpression(Expr expression, boolean expandsStar, Scope scope) {
    int offset = expression.position().offset();
    if (expression instanceof Expr.ColumnRef(List<String> names, _) && names.size() == 1) {
      BoundColumn column = scope.findVisibleColumn(names.getFirst());
      Expr input = column == null ? null : findInput(column, scope);
      if (input != null) {
        replacementsByOffset.put(offset, input);
      }
    } else if (expression instanceof Expr.Star star && expandsStar && star.qualifier().isEmpty()) {
      List<BoundColumn> columns = scope.expandStar(List.of());
      List<SelectItem> items =
          columns.stream()
              .flatMap(column ->
                  Stream.ofNullable(findInput(column, scope))
                      .map(input -> new SelectItem(input, column.name())))
              .toList();
      if (items.size() == columns.size()) {
        expansionsByOffset.put(offset, items);
      }
    }
  }

  /** Returns the qualified name of the input of {@code column}, with the casts to its type. */
  private static @Nullable Expr findInput(BoundColumn column, Scope scope) {
    Scalar value = column.value();
    for (Scope level = scope; level != null; level = level.parent) {
      for (Source source : level.sources) {
        if (source.name() != null
            && source.columns().stream()
                .anyMatch(
                    input -> input.name().equals(column.name()) && input.value().equals(value))) {
          return new Expr.ColumnRef(List.of(source.name(), column.name()), Position.NONE);
        }
      }
    }
    // Any other value is a cast of a join's input or, with two inputs, the COALESCE of a full join.
    List<Expr> inputs =
        value.getChildren().stream()
            .flatMap(child -> Stream.ofNullable(findInput(column.withValue(child), scope)))
            .toList();
    if (inputs.isEmpty() || inputs.size() < value.getChildren().size()) {
      return null;
    }
    return inputs.size() == 1
        ? new Expr.Cast(
            inputs.getFirst(), Parser.parseTypeName(formatType(value.type())), Position.NONE)
        : new Expr.ColumnRef(List.of(column.name()), Position.NONE);
  }

  /** The SQL name of {@code bpchar} would imply a length. */
  private static String formatType(DataType type) {
    return type.isArray() ? type.getElementType().getName() + "[]" : type.getName();
  }

  private Object rewriteNode(Object node) {
    return switch (node) {
      case Expr.ColumnRef reference ->
          replacementsByOffset.getOrDefault(reference.position().offset(), reference);
      case Query.Select select ->
          ViewDeparser.replaceItems(
              select, select.items().stream().flatMap(item -> expandItem(item).stream()).toList());
      default -> node;
    };
  }

  private List<SelectItem> expandItem(SelectItem item) {
    return item.expression() instanceof Expr.Star star
        ? expansionsByOffset.getOrDefault(star.position().offset(), List.of(item))
        : List.of(item);
  }
}
