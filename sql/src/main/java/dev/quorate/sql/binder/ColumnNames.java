package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.SelectItem;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The names that PostgreSQL gives to index columns, and to output columns that have no alias. */
public final class ColumnNames {
  private ColumnNames() {}

  public static String deriveName(Expr expr) {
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

  public static String deriveIndexColumnName(Expr expr) {
    String name = deriveName(expr);
    return name.equals("?column?") ? "expr" : name;
  }

  /** Appends a number to each of an index's column {@code names} that repeats an earlier one. */
  public static List<String> numberDuplicates(List<String> names) {
    Set<String> uniqueNames = new LinkedHashSet<>();
    for (String name : names) {
      String candidate = name;
      for (int suffix = 1; !uniqueNames.add(candidate); suffix++) {
        candidate = name + suffix;
      }
    }
    return List.copyOf(uniqueNames);
  }

  /** Returns a name that takes precedence over that of an enclosing cast or CASE. */
  private static @Nullable String findStrongName(Expr expr) {
    return switch (expr) {
      case Expr.ColumnRef reference -> reference.getColumnName();
      case Expr.FieldSelect select -> select.field();
      // The parser puts a COALESCE between two separate subscripts.
      case Expr.Subscript(Expr.Conditional(_, List<Expr> inner, _), _, _)
          when inner.size() == 1 && inner.getFirst() instanceof Expr.Subscript ->
          findStrongName(inner.getFirst());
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
