package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.Numerics;

/** The three integer types. They share one representation and differ only in range. */
enum IntegerWidth {
  INT2("int2", "smallint", Short.MAX_VALUE),
  INT4("int4", "integer", Integer.MAX_VALUE),
  INT8("int8", "bigint", Long.MAX_VALUE);

  final String typeName;
  final String displayName;
  private final long maximum;

  IntegerWidth(String typeName, String displayName, long maximum) {
    this.typeName = typeName;
    this.displayName = displayName;
    this.maximum = maximum;
  }

  IntegerWidth selectWider(IntegerWidth other) {
    return maximum >= other.maximum ? this : other;
  }

  long checkRange(long value) {
    if (value > maximum || value < ~maximum) {
      throw createRangeError();
    }
    return value;
  }

  long add(long left, long right) {
    long sum = left + right;
    if (((left ^ sum) & (right ^ sum)) < 0) {
      throw createRangeError();
    }
    return checkRange(sum);
  }

  long subtract(long left, long right) {
    long difference = left - right;
    if (((left ^ right) & (left ^ difference)) < 0) {
      throw createRangeError();
    }
    return checkRange(difference);
  }

  long multiply(long left, long right) {
    long product = left * right;
    if (Math.multiplyHigh(left, right) != product >> 63) {
      throw createRangeError();
    }
    return checkRange(product);
  }

  long divide(long dividend, long divisor) {
    return divisor == -1 ? subtract(0, dividend) : dividend / checkDivisor(divisor);
  }

  long computeAbsolute(long value) {
    return value < 0 ? subtract(0, value) : value;
  }

  /** Shifts as C does after integer promotion, discarding the bits that do not fit. */
  long shiftLeft(long value, long distance) {
    return switch (this) {
      case INT2 -> (short) ((int) value << distance);
      case INT4 -> Integer.valueOf((int) value << distance).longValue();
      case INT8 -> value << distance;
    };
  }

  long shiftRight(long value, long distance) {
    return value >> (this == INT8 ? distance : distance & 31);
  }

  /** Rounds half to even. */
  long fromDouble(double value) {
    double rounded = Math.rint(value);
    if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
      throw createRangeError();
    }
    return checkRange((long) rounded);
  }

  long fromNumeric(Object value) {
    return checkRange(Numerics.toLong(value, displayName));
  }

  static long checkDivisor(long divisor) {
    if (divisor == 0) {
      throw FunctionErrors.createDivisionByZero();
    }
    return divisor;
  }

  private SqlException createRangeError() {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, displayName + " out of range");
  }
}
