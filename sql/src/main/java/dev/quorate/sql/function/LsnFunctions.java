package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.type.LsnFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;

/** The arithmetic of {@code pg_lsn}. */
final class LsnFunctions {
  private LsnFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    for (String name : List.of("-", "pg_wal_lsn_diff")) {
      registry
          .define(name + "(pg_lsn, pg_lsn) numeric")
          .as((Long left, Long right) -> BigDecimal.valueOf(left - right));
    }
    registry
        .define("+(pg_lsn, numeric) pg_lsn")
        .as((Long lsn, Object offset) -> addOffset(lsn, offset, 1));
    registry
        .define("+(numeric, pg_lsn) pg_lsn")
        .as((Object offset, Long lsn) -> addOffset(lsn, offset, 1));
    registry
        .define("-(pg_lsn, numeric) pg_lsn")
        .as((Long lsn, Object offset) -> addOffset(lsn, offset, -1));
  }

  private static long addOffset(long lsn, Object offset, int sign) {
    if (!(offset instanceof BigDecimal finite)) {
      throw SqlException.unsupported("adding NaN or infinity to pg_lsn");
    }
    BigInteger sum =
        finite
            .multiply(BigDecimal.valueOf(sign))
            .add(BigDecimal.valueOf(lsn))
            .setScale(0, RoundingMode.HALF_UP)
            .toBigInteger();
    return LsnFormat.checkRange(sum.bitLength() < Long.SIZE ? sum.longValue() : -1);
  }
}
