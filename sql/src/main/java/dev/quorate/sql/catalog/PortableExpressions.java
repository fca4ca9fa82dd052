package dev.quorate.sql.catalog;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.parser.Parser;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeCategory;
import java.util.Set;

/**
 * Recognizes the stored expressions that have the same results in every release. It lists what is
 * known to be unchanged, so a change to a listed type, operator or function must remove its entry.
 */
public final class PortableExpressions {
  private static final Set<String> TYPE_NAMES =
      Set.of("bool", "int2", "int4", "int8", "numeric", "text", "varchar", "uuid", "jsonb");
  private static final Set<String> CAST_TARGET_NAMES = Set.of("text", "varchar");
  private static final Set<String> OPERATORS = Set.of("=", "<>", "<", "<=", ">", ">=", "->", "->>");
  private static final Set<String> FUNCTION_NAMES =
      Set.of("lower", "upper", "btrim", "length", "md5");

  private PortableExpressions() {}

  /** Returns whether every release computes the same entries for {@code index}. */
  public static boolean isPortable(Catalog catalog, Index index) {
    Table table = catalog.find(Table.class, index.tableOid());
    return index.getExpressions().stream()
        .allMatch(text -> table != null && isPortable(table, text));
  }

  public static boolean isPortable(Table table, String text) {
    try {
      Expr expression =
          Trees.rewrite(
              Parser.parseExpression(text),
              // A test for NULL does not depend on the column's type.
              node ->
                  node instanceof Expr.Is test && test.operand() instanceof Expr.ColumnRef
                      ? new Expr.Literal(Expr.LiteralKind.NULL, "", test.position())
                      : node);
      return Trees.findAll(expression, Expr.class).stream()
          .allMatch(node -> isPortableNode(table, node));
    } catch (SqlException _) {
      return false; // The uses of the expression report the error.
    }
  }

  private static boolean isPortableNode(Table table, Expr node) {
    return switch (node) {
      case Expr.Literal _,
          Expr.And _,
          Expr.Or _,
          Expr.Not _,
          Expr.Is _,
          Expr.IsDistinct _,
          Expr.Between _,
          Expr.InList _,
          Expr.Conditional _ ->
          true;
      case Expr.ColumnRef reference ->
          table.getLivePositions().stream()
              .map(table.columns()::get)
              .anyMatch(column ->
                  column.name().equals(reference.getColumnName()) && isPortableType(column.type()));
      case Expr.Binary binary -> OPERATORS.contains(binary.operator());
      case Expr.Cast cast ->
          CAST_TARGET_NAMES.contains(cast.type().name().name()) && !cast.type().isArray();
      case Expr.FunctionCall call ->
          FUNCTION_NAMES.contains(call.name().name()) && call.arguments().size() == 1;
      default -> false;
    };
  }

  private static boolean isPortableType(DataType type) {
    return type.getCategory() == TypeCategory.ENUM
        || (TYPE_NAMES.contains(type.getName()) && !type.hasDeclaredCollation());
  }
}
