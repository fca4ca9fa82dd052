package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import java.util.List;
import java.util.function.Predicate;

/** Turns {@code type(x)} into {@code x::type}, whose type is tracked, renamed and dumped. */
final class FunctionStyleCasts {
  private FunctionStyleCasts() {}

  /** Converts the calls that satisfy {@code isCast}. Aliases keep the names that they gave. */
  static <T> T convertCalls(T tree, Predicate<Expr.FunctionCall> isCast) {
    if (Trees.findAll(tree, Expr.FunctionCall.class).stream().noneMatch(isCast)) {
      return tree;
    }
    return replaceCalls(Trees.rewrite(tree, node -> keepName(node, isCast)), isCast);
  }

  private static <T> T replaceCalls(T tree, Predicate<Expr.FunctionCall> isCast) {
    return Trees.rewrite(
        tree,
        node ->
            node instanceof Expr.FunctionCall call && isCast.test(call)
                ? new Expr.Cast(
                    call.arguments().getFirst(),
                    new TypeName(call.name(), List.of(), false),
                    call.position())
                : node);
  }

  private static Object keepName(Object node, Predicate<Expr.FunctionCall> isCast) {
    if (node instanceof SelectItem item && item.alias() == null) {
      String name = ColumnNames.deriveName(item.expression());
      if (!name.equals(ColumnNames.deriveName(replaceCalls(item.expression(), isCast)))) {
        return new SelectItem(item.expression(), name);
      }
    } else if (node instanceof FromItem.Functions item
        && item.alias() == null
        && item.calls().getFirst() instanceof Expr.FunctionCall call
        && isCast.test(call)) {
      return new FromItem.Functions(
          item.calls(),
          item.withOrdinality(),
          new FromItem.Alias(call.name().name(), List.of()),
          item.columnTypes());
    }
    return node;
  }
}
