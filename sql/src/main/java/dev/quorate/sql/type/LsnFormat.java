package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The type {@code pg_lsn}. Its values are limited to 63 bits, so that they order as a long. */
public enum LsnFormat implements TypeFormat {
  INSTANCE;

  private static final Pattern SYNTAX = Pattern.compile("(\\p{XDigit}{1,8})/(\\p{XDigit}{1,8})");

  public static long parseLsn(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw Texts.createSyntaxError("pg_lsn", text);
    }
    return checkRange(
        Long.parseLong(matcher.group(1), 16) << Integer.SIZE
            | Long.parseLong(matcher.group(2), 16));
  }

  public static String formatLsn(long lsn) {
    return "%X/%X".formatted(lsn >>> Integer.SIZE, (int) lsn);
  }

  public static long checkRange(long lsn) {
    if (lsn < 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "pg_lsn is out of the range 0/0 to 7FFFFFFF/FFFFFFFF");
    }
    return lsn;
  }

  @Override
  public Object parseText(String text, TypeContext context) {
    return parseLsn(text);
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    return formatLsn((Long) value);
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    return checkRange(input.getLong());
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    return IntegerFormat.BIGINT.formatBinary(value, encoding);
  }
}
