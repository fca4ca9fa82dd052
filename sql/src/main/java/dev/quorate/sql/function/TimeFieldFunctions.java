package dev.quorate.sql.function;

import static dev.quorate.sql.type.DateTimes.MICROSECONDS_PER_DAY;
import static dev.quorate.sql.type.DateTimes.MICROSECONDS_PER_HOUR;
import static dev.quorate.sql.type.DateTimes.MICROSECONDS_PER_MINUTE;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.Interval;
import dev.quorate.sql.type.NonFiniteNumeric;
import dev.quorate.sql.type.Numerics;
import dev.quorate.sql.type.TimeField;
import dev.quorate.sql.type.TimeZones;
import dev.quorate.sql.type.ZonedTimes;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** {@code extract}, {@code date_part} and {@code date_trunc}. */
final class TimeFieldFunctions {
  /** Returns a field of a value as a numeric, or null. */
  private interface Extractor {
    @Nullable Object extract(FunctionContext context, TimeField field, Object value);
  }

  private TimeFieldFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    Extractor fromTimestamp = (_, field, value) -> extractFromTimestamp(field, (Long) value, null);
    defineExtraction(registry, "timestamp", Volatility.IMMUTABLE, fromTimestamp);
    defineExtraction(
        registry,
        "timestamptz",
        Volatility.STABLE,
        (context, field, value) ->
            extractFromTimestamp(field, (Long) value, context.getTimeZone()));
    defineExtraction(
        registry,
        "time",
        Volatility.IMMUTABLE,
        (_, field, value) ->
            field == TimeField.EPOCH
                ? BigDecimal.valueOf((Long) value, 6)
                : extractFromTime(field, (Long) value));
    defineExtraction(
        registry,
        "timetz",
        Volatility.IMMUTABLE,
        (_, field, value) -> extractFromZonedTime(field, (Long) value));
    defineExtraction(
        registry,
        "interval",
        Volatility.IMMUTABLE,
        (_, field, value) -> extractFromInterval(field, (Interval) value));
    registry
        .define("extract(text, date) numeric")
        .as((String field, Long date) ->
            extractFromDate(requireDateField(parseField(field)), date));
    registry
        .define("date_part(text, date) float8")
        .asBinary((context, field, date) ->
            toDouble(
                fromTimestamp.extract(
                    context,
                    parseField((String) field),
                    DateTimes.createTimestamp((Long) date, 0))));
    registry
        .define("date_trunc(text, timestamp) timestamp")
        .as((String field, Long local) -> truncate(parseField(field), local, ZoneOffset.UTC));
    registry
        .define("date_trunc(text, timestamptz) timestamptz")
        .markStable()
        .asBinary((context, field, timestamp) ->
            truncate(parseField((String) field), (Long) timestamp, context.getTimeZone()));
    registry
        .define("date_trunc(text, timestamptz, text) timestamptz")
        .asNary((context, arguments) ->
            truncate(
                parseField((String) arguments[0]),
                (Long) arguments[1],
                TimeZones.parseRegion((String) arguments[2], context)));
    registry
        .define("date_trunc(text, interval) interval")
        .as((String name, Interval interval) -> {
          TimeField field = requireUnit(parseField(name));
          if (field == TimeField.WEEK) {
            throw createUnsupportedError(field);
          }
          return interval.truncateTo(field);
        });
  }

  private static void defineExtraction(
      FunctionRegistry.Builder registry, String type, Volatility volatility, Extractor extractor) {
    registry
        .define("extract(text, " + type + ") numeric")
        .withVolatility(volatility)
        .asBinary((context, field, value) ->
            extractor.extract(context, parseField((String) field), value));
    registry
        .define("date_part(text, " + type + ") float8")
        .withVolatility(volatility)
        .asBinary((context, field, value) ->
            toDouble(extractor.extract(context, parseField((String) field), value)));
  }

  private static @Nullable Double toDouble(@Nullable Object numeric) {
    return numeric == null ? null : Numerics.toDouble(numeric);
  }

  /** {@code zone} is null for a timestamp without time zone. */
  private static @Nullable Object extractFromTimestamp(
      TimeField field, long timestamp, @Nullable ZoneId zone) {
    if (!DateTimes.isFinite(timestamp)) {
      return extractFromInfinity(field, timestamp);
    }
    int offsetSeconds = zone == null ? 0 : TimeZones.getOffsetSeconds(timestamp, zone);
    long local = timestamp + offsetSeconds * DateTimes.MICROSECONDS_PER_SECOND;
    return switch (field) {
      case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR ->
          extractFromTime(field, DateTimes.getTime(local));
      case EPOCH ->
          BigDecimal.valueOf(timestamp, 6)
              .add(BigDecimal.valueOf(DateTimes.UNIX_EPOCH_OFFSET_SECONDS));
      case JULIAN_DAY ->
          NumericArithmetic.add(
              BigDecimal.valueOf(DateTimes.getDate(local) + DateTimes.JULIAN_DAY_OFFSET),
              NumericArithmetic.divide(
                  BigDecimal.valueOf(DateTimes.getTime(local)),
                  BigDecimal.valueOf(MICROSECONDS_PER_DAY)));
      case TIMEZONE, TIMEZONE_HOUR, TIMEZONE_MINUTE -> {
        if (zone == null) {
          throw createUnsupportedError(field);
        }
        yield extractFromOffset(field, offsetSeconds);
      }
      default -> extractFromDate(field, DateTimes.getDate(local));
    };
  }

  private static @Nullable Object extractFromDate(TimeField field, long date) {
    return DateTimes.isFinite(date)
        ? BigDecimal.valueOf(getDateField(field, date))
        : extractFromInfinity(field, date);
  }

  /** Returns a field of a finite {@code date}. There is no year 0: 1 BC is -1. */
  static long getDateField(TimeField field, long date) {
    LocalDate local = DateTimes.toLocalDate(date);
    int year = local.getYear();
    return switch (field) {
      case DAY -> local.getDayOfMonth();
      case WEEK -> local.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case MONTH -> local.getMonthValue();
      case QUARTER -> local.get(IsoFields.QUARTER_OF_YEAR);
      case YEAR -> skipZero(year);
      case DECADE -> Math.floorDiv(year, 10);
      case CENTURY -> skipZero(Math.ceilDiv(year, 100));
      case MILLENNIUM -> skipZero(Math.ceilDiv(year, 1000));
      case DAY_OF_WEEK -> local.getDayOfWeek().getValue() % 7;
      case ISO_DAY_OF_WEEK -> local.getDayOfWeek().getValue();
      case DAY_OF_YEAR -> local.getDayOfYear();
      case ISO_YEAR -> skipZero(local.get(IsoFields.WEEK_BASED_YEAR));
      case JULIAN_DAY -> date + DateTimes.JULIAN_DAY_OFFSET;
      case EPOCH -> local.toEpochDay() * 86_400;
      default -> throw createUnsupportedError(field);
    };
  }

  /** Only the fields that grow monotonically have a value at infinity. */
  private static @Nullable Object extractFromInfinity(TimeField field, long infinity) {
    return switch (field) {
      case YEAR, DECADE, CENTURY, MILLENNIUM, JULIAN_DAY, ISO_YEAR, EPOCH ->
          infinity > 0 ? NonFiniteNumeric.POSITIVE_INFINITY : NonFiniteNumeric.NEGATIVE_INFINITY;
      default -> null;
    };
  }

  private static BigDecimal extractFromTime(TimeField field, long time) {
    return switch (field) {
      case MICROSECOND -> BigDecimal.valueOf(time % MICROSECONDS_PER_MINUTE);
      case MILLISECOND -> BigDecimal.valueOf(time % MICROSECONDS_PER_MINUTE, 3);
      case SECOND -> BigDecimal.valueOf(time % MICROSECONDS_PER_MINUTE, 6);
      case MINUTE -> BigDecimal.valueOf(time / MICROSECONDS_PER_MINUTE % 60);
      case HOUR -> BigDecimal.valueOf(time / MICROSECONDS_PER_HOUR);
      default -> throw createUnsupportedError(field);
    };
  }

  private static BigDecimal extractFromZonedTime(TimeField field, long time) {
    return switch (field) {
      case EPOCH -> BigDecimal.valueOf(ZonedTimes.getUtcTime(time), 6);
      case TIMEZONE, TIMEZONE_HOUR, TIMEZONE_MINUTE ->
          extractFromOffset(field, ZonedTimes.getOffsetSeconds(time));
      default -> extractFromTime(field, ZonedTimes.getLocalTime(time));
    };
  }

  private static BigDecimal extractFromOffset(TimeField field, int offsetSeconds) {
    return BigDecimal.valueOf(
        field == TimeField.TIMEZONE
            ? offsetSeconds
            : field == TimeField.TIMEZONE_HOUR ? offsetSeconds / 3600 : offsetSeconds / 60 % 60);
  }

  private static BigDecimal extractFromInterval(TimeField field, Interval interval) {
    int months = interval.months();
    return switch (field) {
      case DAY -> BigDecimal.valueOf(interval.days());
      case MONTH -> BigDecimal.valueOf(months % 12);
      case QUARTER -> BigDecimal.valueOf(months % 12 / 3 + 1);
      case YEAR, DECADE, CENTURY, MILLENNIUM -> BigDecimal.valueOf(months / field.getMonths());
      // A year counts as 365.25 days.
      case EPOCH ->
          BigDecimal.valueOf(
                  months / 12 * 31_557_600L + (months % 12 * 30L + interval.days()) * 86_400)
              .add(BigDecimal.valueOf(interval.microseconds(), 6));
      default -> extractFromTime(field, interval.microseconds());
    };
  }

  private static long truncate(TimeField field, long timestamp, ZoneId zone) {
    if (!DateTimes.isFinite(timestamp)) {
      return timestamp;
    }
    long local = TimeZones.toLocal(timestamp, zone);
    if (requireUnit(field).compareTo(TimeField.DAY) < 0) {
      // The offset is kept, so an hour that occurs twice is not confused with its repetition.
      return timestamp - Math.floorMod(local, field.getMicroseconds());
    }
    LocalDate date = DateTimes.toLocalDate(DateTimes.getDate(local));
    int yearCount = field.getMonths() / 12;
    LocalDate start =
        switch (field) {
          case DAY -> date;
          case WEEK -> date.with(DayOfWeek.MONDAY);
          case MONTH -> date.withDayOfMonth(1);
          case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
          case CENTURY, MILLENNIUM ->
              LocalDate.of(date.getYear() - Math.floorMod(date.getYear() - 1, yearCount), 1, 1);
          default -> LocalDate.of(date.getYear() - Math.floorMod(date.getYear(), yearCount), 1, 1);
        };
    return TimeZones.fromLocal(DateTimes.createTimestamp(DateTimes.fromLocalDate(start), 0), zone);
  }

  private static long skipZero(long count) {
    return count > 0 ? count : count - 1;
  }

  private static TimeField parseField(String name) {
    TimeField field = TimeField.find(name);
    if (field == null) {
      throw createUnrecognizedError(name);
    }
    return field;
  }

  private static TimeField requireDateField(TimeField field) {
    if (field.compareTo(TimeField.DAY) < 0 || field.compareTo(TimeField.TIMEZONE) >= 0) {
      throw createUnsupportedError(field);
    }
    return field;
  }

  private static TimeField requireUnit(TimeField field) {
    if (field.compareTo(TimeField.MILLENNIUM) > 0) {
      throw field.compareTo(TimeField.TIMEZONE) >= 0
          ? createUnsupportedError(field)
          : createUnrecognizedError(field.name());
    }
    return field;
  }

  private static SqlException createUnrecognizedError(String name) {
    return FunctionErrors.createInvalidParameter(
        "unit \"" + name.toLowerCase(Locale.ROOT) + "\" not recognized");
  }

  private static SqlException createUnsupportedError(TimeField field) {
    return SqlException.unsupported(
        "unit \"" + field.name().toLowerCase(Locale.ROOT) + "\" for this type");
  }
}
