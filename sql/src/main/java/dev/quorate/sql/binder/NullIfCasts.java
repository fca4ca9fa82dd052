package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.catalog.ViewDefinition;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Records the casts that the result of NULLIF has only before cluster version 3, and writes them
 * into the one text that was bound. A node is identified by its offset in that text.
 */
public final class NullIfCasts {
  private final Map<Integer, @Nullable DataType> typesByOffset = new HashMap<>();

  NullIfCasts() {}

  /** Returns the query of {@code view} with those casts. */
  public static Query addToView(ViewDefinition view, ExecutionContext context) {
    ResolvedNames names = new ResolvedNames(view, context);
    return names.nullIfCasts.addToTree(names.getQuery());
  }

  /** {@code type} is null if {@code call} has the same type at every cluster version. */
  void recordCall(Expr.Conditional call, @Nullable DataType type) {
    typesByOffset.put(call.position().offset(), type);
  }

  <T> T addToTree(T tree) {
    Map<Expr, @Nullable DataType> typesByCall = new HashMap<>();
    return Trees.rewrite(
        tree,
        node -> {
          if (!(node instanceof Expr.Conditional call)) {
            return node;
          }
          // The sort key of a DISTINCT aggregate is not bound, and must stay equal to its argument.
          if (typesByOffset.containsKey(call.position().offset())) {
            typesByCall.put(call, typesByOffset.get(call.position().offset()));
          }
          DataType type = typesByCall.get(call);
          if (type == null) {
            return call;
          }
          Expr cast =
              new Expr.Cast(
                  call.arguments().getFirst(),
                  Parser.parseTypeName(type.toString()),
                  Position.NONE);
          return new Expr.Conditional(
              call.kind(), List.of(cast, call.arguments().getLast()), call.position());
        });
  }
}
