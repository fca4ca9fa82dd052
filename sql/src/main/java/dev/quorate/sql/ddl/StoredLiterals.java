package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.SelectItem;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.TypeName;
import dev.quorate.sql.binder.TypedLiteral;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Gives the date, time and OID alias literals of a definition their types and their values. */
final class StoredLiterals {
  private final ExecutionContext context;
  private final IdentityHashMap<String, TypedLiteral> literalsByText = new IdentityHashMap<>();
  private final Set<Expr> addedCasts = Collections.newSetFromMap(new IdentityHashMap<>());

  private StoredLiterals(ExecutionContext context) {
    this.context = context;
  }

  /**
   * Returns {@code tree} with each of {@code literals} as a cast of text that no setting affects.
   * The cast keeps the literal's type when ALTER TABLE changes that of a column.
   */
  static <T> T resolve(T tree, List<TypedLiteral> literals, ExecutionContext context) {
    StoredLiterals rewriter = new StoredLiterals(context);
    literals.forEach(typed -> rewriter.literalsByText.put(typed.literal().text(), typed));
    return Trees.rewrite(tree, rewriter::rewriteNode);
  }

  private Object rewriteNode(Object node) {
    return switch (node) {
      case Expr.Literal literal -> {
        TypedLiteral typed = literalsByText.get(literal.text());
        yield typed == null ? literal : resolveLiteral(typed);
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

  private Expr resolveLiteral(TypedLiteral typed) {
    Expr.Literal literal = typed.literal();
    DataType type = typed.types().getFirst();
    DataType scalarType = type.isArray() ? type.getElementType() : type;
    // NameTranslator rewrites the name of an object, which also changes when that is renamed.
    if (!Types.isOidAlias(scalarType)) {
      literal = new Expr.Literal(literal.kind(), typed.resolveText(context), literal.position());
    }
    if (typed.types().size() > 1) {
      return literal;
    }
    Expr cast = new Expr.Cast(literal, Parser.parseTypeName(type.toString()), literal.position());
    addedCasts.add(cast);
    return cast;
  }
}
