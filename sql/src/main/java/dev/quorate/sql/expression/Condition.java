package dev.quorate.sql.expression;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;

/** An expression of type boolean. */
public interface Condition extends Scalar {
  @Override
  default DataType type() {
    return Types.BOOL;
  }
}
