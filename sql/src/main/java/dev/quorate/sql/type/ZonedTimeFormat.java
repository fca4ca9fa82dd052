package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;
import java.util.List;

/** The type time with time zone. */
final class ZonedTimeFormat implements TypeFormat {
  private static final int MAX_OFFSET_SECONDS = 16 * 3600 - 1;

  @Override
  public Object parseText(String text, TypeContext context) {
    return new DateTimeParser("time with time zone", text, context, true).getZonedTime();
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    StringBuilder output = new StringBuilder();
    DateTimes.appendTime(output, ZonedTimes.getLocalTime((Long) value));
    return TimeZones.appendOffset(output, ZonedTimes.getOffsetSeconds((Long) value), false)
        .toString();
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    long time = (Long) DateTimeFormat.TIME.parseBinary(input, context);
    int secondsWest = input.getInt();
    if (secondsWest < -MAX_OFFSET_SECONDS || secondsWest > MAX_OFFSET_SECONDS) {
      throw new SqlException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE, "time zone displacement out of range");
    }
    return ZonedTimes.create(time, -secondsWest);
  }

  @Override
  public byte[] formatBinary(Object value) {
    return ByteBuffer.allocate(12)
        .putLong(ZonedTimes.getLocalTime((Long) value))
        .putInt(-ZonedTimes.getOffsetSeconds((Long) value))
        .array();
  }

  @Override
  public int encodeTypmod(String typeName, List<Integer> modifiers) {
    return DateTimeFormat.TIME.encodeTypmod(typeName, modifiers);
  }

  @Override
  public String formatTypmod(String displayName, int typmod) {
    return DateTimeFormat.TIME.formatTypmod(displayName, typmod);
  }

  @Override
  public Object applyTypmod(Object value, int typmod, boolean isExplicitCast) {
    return ZonedTimes.create(
        DateTimes.roundToPrecision(ZonedTimes.getLocalTime((Long) value), typmod),
        ZonedTimes.getOffsetSeconds((Long) value));
  }
}
