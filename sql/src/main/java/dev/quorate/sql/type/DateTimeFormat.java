package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.List;

/** The types date, time, timestamp and timestamptz. Output is in the ISO style. */
enum DateTimeFormat implements TypeFormat {
  DATE("date"),
  TIME("time"),
  TIMESTAMP("timestamp"),
  TIMESTAMPTZ("timestamp with time zone");

  private final String typeName;

  DateTimeFormat(String typeName) {
    this.typeName = typeName;
  }

  @Override
  public Object parseText(String text, TypeContext context) {
    DateTimeParser parser = new DateTimeParser(typeName, text, context, this == TIME);
    return switch (this) {
      case DATE -> parser.getDate();
      case TIME -> parser.getTime();
      case TIMESTAMP -> parser.getLocalTimestamp();
      case TIMESTAMPTZ -> parser.getTimestamp();
    };
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    long number = (Long) value;
    if (!DateTimes.isFinite(number)) {
      return number > 0 ? "infinity" : "-infinity";
    }
    StringBuilder output = new StringBuilder(32);
    if (this == TIME) {
      DateTimes.appendTime(output, number);
      return output.toString();
    }
    int offsetSeconds =
        this == TIMESTAMPTZ ? TimeZones.getOffsetSeconds(number, context.getTimeZone()) : 0;
    long local = number + offsetSeconds * DateTimes.MICROSECONDS_PER_SECOND;
    LocalDate date = DateTimes.toLocalDate(this == DATE ? number : DateTimes.getDate(local));
    int year = date.getYear();
    Texts.appendPadded(output, year > 0 ? year : 1 - year, 4).append('-');
    Texts.appendPadded(output, date.getMonthValue(), 2).append('-');
    Texts.appendPadded(output, date.getDayOfMonth(), 2);
    if (this != DATE) {
      DateTimes.appendTime(output.append(' '), DateTimes.getTime(local));
    }
    if (this == TIMESTAMPTZ) {
      TimeZones.appendOffset(output, offsetSeconds, false);
    }
    return output.append(year > 0 ? "" : " BC").toString();
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    if (this == DATE) {
      int date = input.getInt();
      return date == Integer.MAX_VALUE
          ? DateTimes.POSITIVE_INFINITY
          : date == Integer.MIN_VALUE ? DateTimes.NEGATIVE_INFINITY : DateTimes.checkDate(date);
    }
    long value = input.getLong();
    if (this == TIME && (value < 0 || value > DateTimes.MICROSECONDS_PER_DAY)) {
      throw DateTimes.createRangeError(typeName);
    }
    return DateTimes.addMicroseconds(value, 0);
  }

  @Override
  public byte[] formatBinary(Object value) {
    return this == DATE
        ? IntegerFormat.INTEGER.formatBinary(
            (long) Math.clamp((Long) value, Integer.MIN_VALUE, Integer.MAX_VALUE))
        : IntegerFormat.BIGINT.formatBinary(value);
  }

  @Override
  public int encodeTypmod(String name, List<Integer> modifiers) {
    if (this == DATE) {
      return TypeFormat.super.encodeTypmod(name, modifiers);
    }
    if (modifiers.size() != 1 || modifiers.getFirst() < 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "precision of type " + name + " must be one non-negative number");
    }
    return Math.min(modifiers.getFirst(), DateTimes.MAX_PRECISION);
  }

  @Override
  public String formatTypmod(String displayName, int typmod) {
    return displayName.replaceFirst(" ", "(" + typmod + ") ");
  }

  @Override
  public Object applyTypmod(Object value, int typmod, boolean isExplicitCast) {
    return DateTimes.isFinite((Long) value)
        ? (Object) DateTimes.roundToPrecision((Long) value, typmod)
        : value;
  }
}
