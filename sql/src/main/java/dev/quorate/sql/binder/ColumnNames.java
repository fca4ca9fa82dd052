package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SelectItem;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The names that PostgreSQL gives to output columns that have no alias. */
final class ColumnNames {
  private ColumnNames() {}

  static String deriveName(Expr expr) {
    String name = findStrongName(expr);
    if (name != null) {
      return name;
    }
    return switch (expr) {
      case Expr.Cast cast -> cast.type().name().name();
      case Expr.Case _ -> "case";
      case Expr.Subscript subscript -> deriveName(subscript.operand());
      case Expr.Slice slice -> deriveName(slice.operand());
      case Expr.Collate collate -> deriveName(collate.operand());
      default -> "?column?";
    };
  }

  /** Returns a name that takes precedence over that of an enclosing cast or CASE. */
  private static @Nullable String findStrongName(Expr expr) {
    return switch (expr) {
      case Expr.ColumnRef reference -> reference.getColumnName();
      case Expr.FieldSelect select -> select.field();
      case Expr.Subscript subscript -> findStrongName(subscript.operand());
      case Expr.Slice slice -> findStrongName(slice.operand());
      case Expr.Cast cast -> findStrongName(cast.operand());
      case Expr.Collate collate -> findStrongName(collate.operand());
      case Expr.Case(_, _, Expr fallback, _) when fallback != null -> findStrongName(fallback);
      case Expr.FunctionCall call -> call.name().name();
      case Expr.Conditional conditional -> conditional.kind().name().toLowerCase(Locale.ROOT);
      case Expr.ValueFunction function -> function.kind().name().toLowerCase(Locale.ROOT);
      case Expr.ArrayConstructor _, Expr.ArraySubquery _ -> "array";
      case Expr.Grouping _ -> "grouping";
      case Expr.Exists _ -> "exists";
      case Expr.Row _ -> "row";
      case Expr.ScalarSubquery subquery -> deriveFirstName(subquery.query());
      default -> null;
    };
  }

  private static String deriveFirstName(Query query) {
    return switch (query.body()) {
      case Query.SetOperation operation -> deriveFirstName(operation.left());
      case Query.Values _ -> "column1";
      case Query.Select select when select.items().isEmpty() -> "?column?";
      case Query.Select select -> {
        SelectItem item = select.items().getFirst();
        yield item.alias() != null ? item.alias() : deriveName(item.expression());
      }
    };
  }
}
