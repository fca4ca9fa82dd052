package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;

/** The types date, time, timestamp and timestamptz. */
enum DateTimeFormat implements TypeFormat {
  DATE("date"),
  TIME("time"),
  TIMESTAMP("timestamp"),
  TIMESTAMPTZ("timestamp with time zone");

  private static final DateTimeFormatter NAMED_DAY_FIRST =
      DateTimeFormatter.ofPattern("EEE dd MMM", Locale.US);
  private static final DateTimeFormatter NAMED_MONTH_FIRST =
      DateTimeFormatter.ofPattern("EEE MMM dd", Locale.US);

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
    DateStyle style = context.getDateStyle();
    int year = date.getYear();
    int eraYear = year > 0 ? year : 1 - year;
    if (style.isIso()) {
      Texts.appendPadded(output, eraYear, 4).append('-');
      Texts.appendPadded(output, date.getMonthValue(), 2).append('-');
      Texts.appendPadded(output, date.getDayOfMonth(), 2);
    } else {
      appendYearLastDate(output, date, eraYear, style);
    }
    if (this != DATE) {
      DateTimes.appendTime(output.append(' '), DateTimes.getTime(local));
      if (style.output() == DateStyle.Output.POSTGRES) {
        Texts.appendPadded(output.append(' '), eraYear, 4);
      }
    }
    if (this == TIMESTAMPTZ) {
      String abbreviation =
          style.isIso()
              ? null
              : ZoneAbbreviations.findAbbreviation(context.getTimeZone(), year, offsetSeconds);
      output.append(style.isIso() ? "" : " ");
      if (abbreviation == null) {
        TimeZones.appendOffset(output, offsetSeconds, false);
      } else {
        output.append(abbreviation);
      }
    }
    return output.append(year > 0 ? "" : " BC").toString();
  }

  /** A timestamp in the Postgres style has names, and has its year after the time. */
  private void appendYearLastDate(
      StringBuilder output, LocalDate date, int eraYear, DateStyle style) {
    boolean isDayFirst =
        style.order() == DateStyle.FieldOrder.DMY || style.output() == DateStyle.Output.GERMAN;
    if (this != DATE && style.output() == DateStyle.Output.POSTGRES) {
      (isDayFirst ? NAMED_DAY_FIRST : NAMED_MONTH_FIRST).formatTo(date, output);
      return;
    }
    char separator =
        switch (style.output()) {
          case SQL -> '/';
          case GERMAN -> '.';
          case ISO, POSTGRES -> '-';
        };
    int day = date.getDayOfMonth();
    int month = date.getMonthValue();
    Texts.appendPadded(output, isDayFirst ? day : month, 2).append(separator);
    Texts.appendPadded(output, isDayFirst ? month : day, 2).append(separator);
    Texts.appendPadded(output, eraYear, 4);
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
  public byte[] formatBinary(Object value, Encoding encoding) {
    return this == DATE
        ? IntegerFormat.INTEGER.formatBinary(
            (long) Math.clamp((Long) value, Integer.MIN_VALUE, Integer.MAX_VALUE), encoding)
        : IntegerFormat.BIGINT.formatBinary(value, encoding);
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
