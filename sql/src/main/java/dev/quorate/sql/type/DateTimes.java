package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Year;
import java.time.YearMonth;

/**
 * Constants and conversions for dates and timestamps, which count from 2000-01-01 in the proleptic
 * Gregorian calendar. Both use the extremes of {@code long} for their infinities.
 */
public final class DateTimes {
  public static final long MICROSECONDS_PER_SECOND = 1_000_000;
  public static final long MICROSECONDS_PER_MINUTE = 60 * MICROSECONDS_PER_SECOND;
  public static final long MICROSECONDS_PER_HOUR = 60 * MICROSECONDS_PER_MINUTE;
  public static final long MICROSECONDS_PER_DAY = 24 * MICROSECONDS_PER_HOUR;
  public static final long UNIX_EPOCH_OFFSET_DAYS = 10_957;
  public static final long UNIX_EPOCH_OFFSET_SECONDS = UNIX_EPOCH_OFFSET_DAYS * 86_400;
  public static final long JULIAN_DAY_OFFSET = 2_451_545;
  public static final long POSITIVE_INFINITY = Long.MAX_VALUE;
  public static final long NEGATIVE_INFINITY = Long.MIN_VALUE;
  public static final int MAX_PRECISION = 6;

  private static final long MAX_DATE = 2_145_031_948;
  private static final long MAX_TIMESTAMP_DATE = 106_751_982;

  private DateTimes() {}

  /** Returns the timestamptz value of {@code instant}. */
  public static long fromInstant(Instant instant) {
    return (instant.getEpochSecond() - UNIX_EPOCH_OFFSET_SECONDS) * MICROSECONDS_PER_SECOND
        + instant.getNano() / 1000;
  }

  /** Returns the instant of a finite timestamptz. */
  public static Instant toInstant(long timestamp) {
    return Instant.ofEpochSecond(
        Math.floorDiv(timestamp, MICROSECONDS_PER_SECOND) + UNIX_EPOCH_OFFSET_SECONDS,
        Math.floorMod(timestamp, MICROSECONDS_PER_SECOND) * 1000);
  }

  /** Returns the system clock's time as a timestamptz value. */
  public static long readClock() {
    return fromInstant(Instant.now());
  }

  public static boolean isFinite(long value) {
    return value != POSITIVE_INFINITY && value != NEGATIVE_INFINITY;
  }

  public static LocalDate toLocalDate(long date) {
    return LocalDate.ofEpochDay(date + UNIX_EPOCH_OFFSET_DAYS);
  }

  public static long fromLocalDate(LocalDate date) {
    return date.toEpochDay() - UNIX_EPOCH_OFFSET_DAYS;
  }

  /** Returns the date for an astronomical {@code year}, in which 0 is 1 BC, or throws 22008. */
  public static long createDate(long year, long month, long day) {
    if (Math.abs(year) > Year.MAX_VALUE
        || month < 1
        || month > 12
        || day < 1
        || day > YearMonth.of((int) year, (int) month).lengthOfMonth()) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date/time field value out of range: year " + year + ", month " + month + ", day " + day);
    }
    return checkDate(fromLocalDate(LocalDate.of((int) year, (int) month, (int) day)));
  }

  /** Returns a time of day up to 24:00:00, or throws 22008. Seconds may reach 60. */
  public static long createTime(long hour, long minute, long microsecondsOfMinute) {
    long time =
        hour * MICROSECONDS_PER_HOUR + minute * MICROSECONDS_PER_MINUTE + microsecondsOfMinute;
    if (hour < 0
        || hour > 24
        || minute < 0
        || minute > 59
        || microsecondsOfMinute < 0
        || microsecondsOfMinute >= 61 * MICROSECONDS_PER_SECOND
        || time > MICROSECONDS_PER_DAY) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date/time field value out of range: hour "
              + hour
              + ", minute "
              + minute
              + ", second "
              + microsecondsOfMinute / MICROSECONDS_PER_SECOND);
    }
    return time;
  }

  /**
   * Returns the timestamp {@code microseconds} after the start of {@code date}, or throws 22008.
   */
  public static long createTimestamp(long date, long microseconds) {
    if (!isFinite(date)) {
      return date;
    }
    long day = date + getDate(microseconds);
    if (day < -JULIAN_DAY_OFFSET || day > MAX_TIMESTAMP_DATE) {
      throw createRangeError("timestamp");
    }
    return day * MICROSECONDS_PER_DAY + getTime(microseconds);
  }

  /** Adds {@code microseconds} to a timestamp, or throws 22008. An infinity is unchanged. */
  public static long addMicroseconds(long timestamp, long microseconds) {
    return isFinite(timestamp)
        ? createTimestamp(
            getDate(timestamp) + getDate(microseconds), getTime(timestamp) + getTime(microseconds))
        : timestamp;
  }

  /** Returns the date of a finite timestamp. */
  public static long getDate(long timestamp) {
    return Math.floorDiv(timestamp, MICROSECONDS_PER_DAY);
  }

  /** Returns the time of day of a finite timestamp. */
  public static long getTime(long timestamp) {
    return Math.floorMod(timestamp, MICROSECONDS_PER_DAY);
  }

  /** Returns the finite {@code date}, or throws 22008 if it is outside the range of the type. */
  public static long checkDate(long date) {
    if (date < -JULIAN_DAY_OFFSET || date > MAX_DATE) {
      throw createRangeError("date");
    }
    return date;
  }

  public static SqlException createRangeError(String typeName) {
    return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, typeName + " out of range");
  }

  /** Rounds {@code microseconds} half away from zero to {@code precision} fractional digits. */
  public static long roundToPrecision(long microseconds, int precision) {
    long unit = Math.powExact(10L, MAX_PRECISION - precision);
    long remainder = microseconds % unit;
    return microseconds
        - remainder
        + (2 * Math.abs(remainder) >= unit ? Long.signum(remainder) * unit : 0);
  }

  /** Appends a non-negative duration as HH:MM:SS and the significant digits of its fraction. */
  static void appendTime(StringBuilder output, long microseconds) {
    Texts.appendPadded(output, Long.divideUnsigned(microseconds, MICROSECONDS_PER_HOUR), 2)
        .append(':');
    long remainder = Long.remainderUnsigned(microseconds, MICROSECONDS_PER_HOUR);
    Texts.appendPadded(output, remainder / MICROSECONDS_PER_MINUTE, 2).append(':');
    Texts.appendPadded(output, remainder / MICROSECONDS_PER_SECOND % 60, 2);
    long fraction = remainder % MICROSECONDS_PER_SECOND;
    if (fraction != 0) {
      Texts.appendPadded(output.append('.'), fraction, MAX_PRECISION);
      while (output.charAt(output.length() - 1) == '0') {
        output.setLength(output.length() - 1);
      }
    }
  }
}
