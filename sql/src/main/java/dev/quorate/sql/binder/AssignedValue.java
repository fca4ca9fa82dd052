package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.expression.Scalar;
import org.jspecify.annotations.Nullable;

/**
 * One value of a VALUES row or of SET, before it is cast to the type of its column.
 *
 * @param expansion one of the columns of {@code source} if that is a star, and otherwise null
 */
public record AssignedValue(Expr source, @Nullable Scalar expansion) {
  public static AssignedValue of(Expr source) {
    return new AssignedValue(source, null);
  }

  public boolean isDefault() {
    return source instanceof Expr.Default;
  }
}
