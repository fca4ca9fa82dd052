package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.binder.NameTranslator;
import dev.quorate.sql.binder.TypedLiteral;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Gives the date, time and OID alias literals of a definition their types and their values. */
final class StoredLiterals {
  private final Function<TypedLiteral, Expr> replacer;
  private final IdentityHashMap<String, TypedLiteral> literalsByText = new IdentityHashMap<>();
  private final Set<Expr> addedCasts = Collections.newSetFromMap(new IdentityHashMap<>());

  private final ExecutionContext context;

  private StoredLiterals(Function<TypedLiteral, Expr> replacer, ExecutionContext context) {
    this.context = context;
    this.replacer = replacer;
  }

  /**
   * Returns {@code tree} with each of {@code literals} as a cast of text that no setting affects.
   * The cast keeps the literal's type when ALTER TABLE changes that of a column.
   */
  static <T> T resolve(T tree, List<TypedLiteral> literals, ExecutionContext context) {
    return replace(tree, literals, context, typed -> resolveLiteral(typed, context));
  }

  /**
   * Returns {@code tree} with each of {@code literals} as a cast of what {@code replacer} gives.
   */
  static <T> T replace(
      T tree,
      List<TypedLiteral> literals,
      ExecutionContext context,
      Function<TypedLiteral, Expr> replacer) {
    StoredLiterals rewriter = new StoredLiterals(replacer, context);
    literals.forEach(typed -> rewriter.literalsByText.put(typed.literal().text(), typed));
    return Trees.rewrite(tree, rewriter::rewriteNode);
  }

  private Object rewriteNode(Object node) {
    return switch (node) {
      case Expr.Literal literal -> {
        TypedLiteral typed = literalsByText.get(literal.text());
        yield typed == null ? literal : addCast(replacer.apply(typed), typed.types());
      }
      case Expr.Cast(Expr.Cast inner, TypeName type, Position position)
          when addedCasts.contains(inner) ->
          new Expr.Cast(inner.operand(), type, position);
      // A cast would name the column after its type.
      case SelectItem item when item.alias() == null && addedCasts.contains(item.expression()) ->
          new SelectItem(item.expression(), "?column?");
      default -> node;
    };
  }

  static Expr resolveLiteral(TypedLiteral typed, ExecutionContext context) {
    Expr.Literal literal = typed.literal();
    DataType type = typed.types().getFirst();
    // NameTranslator rewrites the name of an object, which also changes when that is renamed.
    return Types.isOidAlias(type.isArray() ? type.getElementType() : type)
        ? literal
        : new Expr.Literal(literal.kind(), typed.resolveText(context), literal.position());
  }

  private Expr addCast(Expr value, List<DataType> types) {
    if (types.size() > 1) {
      return value;
    }
    Expr cast =
        new Expr.Cast(
            value, NameTranslator.toTypeName(types.getFirst(), context), value.position());
    addedCasts.add(cast);
    return cast;
  }
}
