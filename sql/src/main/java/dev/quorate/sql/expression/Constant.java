package dev.quorate.sql.expression;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeCategory;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import dev.quorate.sql.type.Values;
import org.jspecify.annotations.Nullable;

/** A value that is known when the statement is planned. */
public record Constant(DataType type, @Nullable Object value) implements Scalar {
  public static final Constant TRUE = new Constant(Types.BOOL, true);
  public static final Constant FALSE = new Constant(Types.BOOL, false);

  @Override
  public @Nullable Object evaluate(Object[] frame, EvaluationContext context) {
    return value;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Constant constant
        && type.equals(constant.type)
        && Values.areIdentical(value, constant.value);
  }

  @Override
  public int hashCode() {
    return value instanceof Number || value instanceof String ? value.hashCode() : type.hashCode();
  }

  @Override
  public boolean isLeakproofNode() {
    return true;
  }

  @Override
  public String toString() {
    if (value == null) {
      return "NULL";
    }
    return value instanceof Boolean || type.getCategory() == TypeCategory.NUMERIC
        ? value.toString()
        : "'" + type.formatText(value, TypeContext.DEFAULT).replace("'", "''") + "'";
  }
}
