package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;

/** The errors that many functions raise. */
final class FunctionErrors {
  private FunctionErrors() {}

  static SqlException createDivisionByZero() {
    return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  static SqlException createInvalidParameter(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }

  static SqlException createOutOfRange(String message) {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, message);
  }
}
