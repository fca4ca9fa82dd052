package dev.quorate.sql.type;

import java.nio.ByteBuffer;
import java.util.List;

/** The type time with time zone. */
final class ZonedTimeFormat implements TypeFormat {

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
    return ZonedTimes.create(time, -ZonedTimes.checkOffsetSeconds(input.getInt()));
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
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
