package dev.quorate.sql.function;

import static dev.quorate.sql.type.DateTimes.MICROSECONDS_PER_HOUR;
import static dev.quorate.sql.type.DateTimes.MICROSECONDS_PER_MINUTE;
import static dev.quorate.sql.type.DateTimes.MICROSECONDS_PER_SECOND;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.DateTimeTemplate.Code;
import dev.quorate.sql.function.DateTimeTemplate.Token;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.Interval;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.TimeField;
import dev.quorate.sql.type.TimeZones;
import dev.quorate.sql.type.ZoneAbbreviations;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Implements {@code to_char} for one timestamp or interval. */
final class DateTimeWriter {

  /** PostgreSQL computes these by reading an interval's fields as a date. */
  private static final Set<Code> UNDEFINED_FOR_INTERVALS =
      EnumSet.of(Code.IDDD, Code.IW, Code.IYYY, Code.IYY, Code.IY, Code.I, Code.J);

  /** Null for an interval. */
  private final @Nullable ZonedDateTime dateTime;

  private final boolean hasZone;

  /** The interval, or the day of the month and the time of day of the timestamp. */
  private final Interval fields;

  private final long year;
  private final int month;

  private DateTimeWriter(@Nullable ZonedDateTime dateTime, boolean hasZone, Interval fields) {
    this.dateTime = dateTime;
    this.hasZone = hasZone;
    this.fields = fields;
    this.year = dateTime == null ? fields.months() / 12 : Math.abs(getDateField(TimeField.YEAR));
    this.month = dateTime == null ? fields.months() % 12 : dateTime.getMonthValue();
  }

  /** {@code zone} is null for a timestamp without time zone. */
  static @Nullable String formatTimestamp(long timestamp, @Nullable ZoneId zone, String template) {
    if (!DateTimes.isFinite(timestamp)) {
      return null;
    }
    ZonedDateTime dateTime =
        DateTimes.toInstant(timestamp).atZone(zone == null ? ZoneOffset.UTC : zone);
    return new DateTimeWriter(
            dateTime,
            zone != null,
            new Interval(0, dateTime.getDayOfMonth(), dateTime.toLocalTime().toNanoOfDay() / 1000))
        .format(template);
  }

  static @Nullable String formatInterval(Interval interval, String template) {
    return new DateTimeWriter(null, false, interval).format(template);
  }

  private @Nullable String format(String template) {
    StringBuilder output = new StringBuilder();
    for (Token token : DateTimeTemplate.parse(template)) {
      Code code = token.code();
      output.append(code == null ? token.text() : formatField(code, token));
    }
    return template.isEmpty() ? null : output.toString();
  }

  private String formatField(Code code, Token token) {
    long time = fields.microseconds();
    long hour = time / MICROSECONDS_PER_HOUR;
    return switch (code) {
      case AM, PM -> formatName(token, hour % 24 >= 12 ? "PM" : "AM", 0);
      case AM_DOTTED, PM_DOTTED -> formatName(token, hour % 24 >= 12 ? "P.M." : "A.M.", 0);
      case HH24 -> formatNumber(token, hour, 2);
      case HH, HH12 -> formatNumber(token, hour % 12 == 0 ? 12 : hour % 12, 2);
      case MI -> formatNumber(token, time / MICROSECONDS_PER_MINUTE % 60, 2);
      case SS -> formatNumber(token, time / MICROSECONDS_PER_SECOND % 60, 2);
      case SSSS, SSSSS -> formatNumber(token, time / MICROSECONDS_PER_SECOND, 0);
      case MS -> formatFraction(token, 3);
      case US -> formatFraction(token, 6);
      case FF1, FF2, FF3, FF4, FF5, FF6 ->
          formatFraction(token, code.ordinal() - Code.FF1.ordinal() + 1);
      case DD -> formatSigned(token, fields.days(), 2);
      case MM -> formatNumber(token, month, 2);
      case YYYY -> formatNumber(token, year, 4);
      case YYY, YY, Y -> formatLastDigits(token, year);
      case Y_YYY ->
          year / 1000 + "," + pad(year % 1000, year % 1000 < 0 ? 2 : 3) + getSuffix(token, year);
      case CC ->
          formatNumber(token, dateTime == null ? year / 100 : getDateField(TimeField.CENTURY), 2);
      case Q -> month == 0 ? "" : formatNumber(token, (month - 1) / 3 + 1, 1);
      case RM ->
          month == 0 && year == 0
              ? ""
              : formatName(token, NumberWriter.formatRoman(getRomanMonth()), 4);
      case DDD -> formatSigned(token, getDayOfYear(), 3);
      case WW -> formatSigned(token, (getDayOfYear() - 1) / 7 + 1, 2);
      case W -> formatNumber(token, (fields.days() - 1) / 7 + 1, 1);
      case FX -> "";
      default -> formatCalendarField(code, token);
    };
  }

  private String formatCalendarField(Code code, Token token) {
    if (dateTime == null && UNDEFINED_FOR_INTERVALS.contains(code)) {
      throw SqlException.unsupported("template pattern " + code + " for an interval");
    }
    ZonedDateTime value = requireDateTime();
    int offsetSeconds = value.getOffset().getTotalSeconds();
    return switch (code) {
      case AD, BC -> formatName(token, value.getYear() > 0 ? "AD" : "BC", 0);
      case AD_DOTTED, BC_DOTTED -> formatName(token, value.getYear() > 0 ? "A.D." : "B.C.", 0);
      case MONTH -> formatName(token, value.getMonth().name(), 9);
      case MON -> formatName(token, value.getMonth().name().substring(0, 3), 0);
      case DAY -> formatName(token, value.getDayOfWeek().name(), 9);
      case DY -> formatName(token, value.getDayOfWeek().name().substring(0, 3), 0);

      case D -> formatNumber(token, getDateField(TimeField.DAY_OF_WEEK) + 1, 1);
      case ID -> formatNumber(token, getDateField(TimeField.ISO_DAY_OF_WEEK), 1);
      case IDDD ->
          formatNumber(
              token,
              7 * (getDateField(TimeField.WEEK) - 1) + getDateField(TimeField.ISO_DAY_OF_WEEK),
              3);
      case IW -> formatNumber(token, getDateField(TimeField.WEEK), 2);
      case IYYY -> formatNumber(token, Math.abs(getDateField(TimeField.ISO_YEAR)), 4);
      case IYY, IY, I -> formatLastDigits(token, Math.abs(getDateField(TimeField.ISO_YEAR)));
      case J -> formatNumber(token, getDateField(TimeField.JULIAN_DAY), 1);
      case OF -> {
        StringBuilder offset =
            TimeZones.appendOffset(new StringBuilder(), offsetSeconds / 60 * 60, false);
        yield (token.isFillMode() && offset.charAt(1) == '0' ? offset.deleteCharAt(1) : offset)
            .toString();
      }
      case TZH -> TimeZones.appendOffset(new StringBuilder(), offsetSeconds, false).substring(0, 3);
      case TZM -> TimeZones.appendOffset(new StringBuilder(), offsetSeconds, true).substring(4, 6);
      case TZ -> formatName(token, hasZone ? getAbbreviation(value) : "", 0);
      default -> throw new IllegalArgumentException(code + " is not a calendar field");
    };
  }

  private static String getAbbreviation(ZonedDateTime value) {
    String name = ZoneAbbreviations.findAbbreviation(value);
    if (name == null) {
      throw SqlException.unsupported(
          "the abbreviation of time zone " + value.getZone() + " in the year " + value.getYear());
    }
    return name;
  }

  private ZonedDateTime requireDateTime() {
    if (dateTime == null) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT, "invalid format specification for an interval value");
    }
    return dateTime;
  }

  private long getDateField(TimeField field) {
    return TimeFieldFunctions.getDateField(
        field, DateTimes.fromLocalDate(requireDateTime().toLocalDate()));
  }

  /** An interval's months count as 30 days. */
  private long getDayOfYear() {
    return dateTime == null ? 30L * fields.months() + fields.days() : dateTime.getDayOfYear();
  }

  /** A negative interval counts back from December. */
  private int getRomanMonth() {
    return month > 0 ? month : month < 0 ? 13 + month : year < 0 ? 1 : 12;
  }

  private String formatFraction(Token token, int digitCount) {
    long fraction =
        fields.microseconds() % MICROSECONDS_PER_SECOND / Math.powExact(10, 6 - digitCount);
    return pad(fraction, fraction < 0 ? digitCount - 1 : digitCount) + getSuffix(token, fraction);
  }

  private static String formatLastDigits(Token token, long value) {
    int width = token.text().length();
    long digits = value % Math.powExact(10, width);
    return formatNumber(token, digits, value < 0 && digits == 0 && width > 1 ? width + 1 : width);
  }

  /** As {@link #formatNumber}, but a minus sign counts toward {@code width}. */
  private static String formatSigned(Token token, long value, int width) {
    return formatNumber(token, value, value < 0 ? width - 1 : width);
  }

  private static String formatNumber(Token token, long value, int width) {
    return pad(value, token.isFillMode() ? 0 : width) + getSuffix(token, value);
  }

  private static String pad(long value, int digitCount) {
    return Texts.appendPadded(new StringBuilder(value < 0 ? "-" : ""), Math.abs(value), digitCount)
        .toString();
  }

  private static String getSuffix(Token token, long value) {
    return DateTimeTemplate.getOrdinalSuffix(value, token.ordinalSuffix());
  }

  private static String formatName(Token token, String name, int width) {
    boolean isPadded = token.code() == Code.RM ? !token.isFillMode() : token.prefix().isEmpty();
    return DateTimeTemplate.matchCase(name, token.text())
        + " ".repeat(isPadded ? Math.max(0, width - name.length()) : 0);
  }
}
