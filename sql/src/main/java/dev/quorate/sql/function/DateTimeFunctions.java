package dev.quorate.sql.function;

import static dev.quorate.sql.type.DateTimes.MICROSECONDS_PER_SECOND;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.Interval;
import dev.quorate.sql.type.TimeField;
import dev.quorate.sql.type.TimeZones;
import dev.quorate.sql.type.Types;
import dev.quorate.sql.type.ZonedTimes;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Function;

/** The clock, constructors and arithmetic of dates, times, timestamps and intervals. */
final class DateTimeFunctions {
  private DateTimeFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    for (String name : List.of("now", "transaction_timestamp")) {
      registry
          .define(name + "() timestamptz")
          .markLeakproof()
          .markStable()
          .asNary((context, _) -> context.getTransactionTimestamp());
    }
    registry
        .define("statement_timestamp() timestamptz")
        .markStable()
        .asNary((context, _) -> context.getStatementTimestamp());
    registry
        .define("clock_timestamp() timestamptz")
        .markValueGenerator()
        .asNary(
            (context, _) -> context.getVolatileValue(VolatileSource.CLOCK, DateTimes::readClock));
    for (String type : List.of("date", "timestamp", "timestamptz")) {
      registry.define("isfinite(" + type + ") bool").as((Long value) -> DateTimes.isFinite(value));
    }
    registry.define("isfinite(interval) bool").asUnary((_, _) -> true);
    registerDateAndTimeOperators(registry);
    registerTimestampFunctions(registry, "timestamp", Volatility.IMMUTABLE, _ -> ZoneOffset.UTC);
    registerTimestampFunctions(
        registry, "timestamptz", Volatility.STABLE, FunctionContext::getTimeZone);
    registerIntervalFunctions(registry);
    registerTimeZones(registry);
    registerZonedTimes(registry);
    registerConstructors(registry);
  }

  private static void registerDateAndTimeOperators(FunctionRegistry.Builder registry) {
    defineAddition(
        registry,
        "date",
        "int4",
        "date",
        Volatility.IMMUTABLE,
        (_, date, days) -> addDays((Long) date, (Long) days));
    defineAddition(
        registry,
        "date",
        "time",
        "timestamp",
        Volatility.IMMUTABLE,
        (_, date, time) -> DateTimes.createTimestamp((Long) date, (Long) time));
    defineAddition(
        registry,
        "date",
        "interval",
        "timestamp",
        Volatility.IMMUTABLE,
        (_, date, interval) -> addToDate((Long) date, (Interval) interval));
    defineAddition(
        registry, "time", "interval", "time", Volatility.IMMUTABLE, DateTimeFunctions::addToTime);
    registry.define("-(date, int4) date").as((Long date, Long days) -> addDays(date, -days));
    registry
        .define("-(date, date) int4")
        .as((Long left, Long right) -> {
          IntervalArithmetic.requireFinite(left, right);
          return left - right;
        });
    registry
        .define("-(date, interval) timestamp")
        .as((Long date, Interval interval) -> addToDate(date, IntervalArithmetic.negate(interval)));
    registry
        .define("-(time, time) interval")
        .as((Long left, Long right) -> new Interval(0, 0, left - right));
    registry
        .define("-(time, interval) time")
        .as((Long time, Interval interval) ->
            DateTimes.getTime(time - interval.getRemainingMicroseconds()));
    OverlapFunctions.register(registry, "time", Volatility.IMMUTABLE, DateTimeFunctions::addToTime);
    OverlapFunctions.registerEndpoints(registry, "timetz");
  }

  private static void registerTimestampFunctions(
      FunctionRegistry.Builder registry,
      String type,
      Volatility volatility,
      Function<FunctionContext, ZoneId> zones) {
    Implementation.Binary add =
        (context, timestamp, interval) ->
            IntervalArithmetic.addToTimestamp(
                (Long) timestamp, (Interval) interval, zones.apply(context));
    defineAddition(registry, type, "interval", type, volatility, add);
    registry
        .define("-(T, interval) T".replace("T", type))
        .withVolatility(volatility)
        .asBinary((context, timestamp, interval) ->
            add.call(context, timestamp, IntervalArithmetic.negate((Interval) interval)));
    registry
        .define("-(T, T) interval".replace("T", type))
        .as((Long left, Long right) -> IntervalArithmetic.subtractTimestamps(left, right));
    registry
        .define("age(T, T) interval".replace("T", type))
        .withVolatility(volatility)
        .asBinary((context, later, earlier) ->
            IntervalArithmetic.computeAge(
                TimeZones.toLocal((Long) later, zones.apply(context)),
                TimeZones.toLocal((Long) earlier, zones.apply(context))));
    registry
        .define("age(T) interval".replace("T", type))
        .markStable()
        .asUnary((context, earlier) -> {
          long today =
              DateTimes.getDate(
                  TimeZones.toLocal(context.getTransactionTimestamp(), context.getTimeZone()));
          return IntervalArithmetic.computeAge(
              DateTimes.createTimestamp(today, 0),
              TimeZones.toLocal((Long) earlier, zones.apply(context)));
        });
    registry
        .define("date_bin(interval, T, T) T".replace("T", type))
        .as(DateTimeFunctions::findBinStart);
    OverlapFunctions.register(registry, type, volatility, add);
  }

  private static void registerIntervalFunctions(FunctionRegistry.Builder registry) {
    registry.define("+(interval, interval) interval").as(IntervalArithmetic::add);
    registry
        .define("-(interval, interval) interval")
        .as((Interval left, Interval right) ->
            IntervalArithmetic.add(left, IntervalArithmetic.negate(right)));
    registry.define("-(interval) interval").as(IntervalArithmetic::negate);
    registry
        .define("*(interval, float8) interval")
        .as((Interval interval, Double factor) ->
            IntervalArithmetic.scale(interval, part -> part * factor));
    registry
        .define("*(float8, interval) interval")
        .as((Double factor, Interval interval) ->
            IntervalArithmetic.scale(interval, part -> part * factor));
    registry.define("/(interval, float8) interval").as(IntervalArithmetic::divide);
    registry.define("justify_hours(interval) interval").as(IntervalArithmetic::justifyHours);
    registry.define("justify_days(interval) interval").as(IntervalArithmetic::justifyDays);
    registry.define("justify_interval(interval) interval").as(IntervalArithmetic::justify);
  }

  private static void registerTimeZones(FunctionRegistry.Builder registry) {
    registry
        .define("timezone(text, timestamptz) timestamp")
        .as((String zone, Long timestamp) -> TimeZones.toLocal(timestamp, TimeZones.parse(zone)));
    registry
        .define("timezone(text, timestamp) timestamptz")
        .asBinary((context, zone, local) -> convertFromZone(context, (Long) local, (String) zone));
    registry
        .define("timezone(interval, timestamptz) timestamp")
        .as((Interval offset, Long timestamp) ->
            DateTimes.addMicroseconds(timestamp, getOffsetMicroseconds(offset)));
    registry
        .define("timezone(interval, timestamp) timestamptz")
        .as((Interval offset, Long local) ->
            DateTimes.addMicroseconds(local, -getOffsetMicroseconds(offset)));
  }

  private static long convertFromZone(FunctionContext context, long local, String zoneName) {
    return TimeZones.fromLocal(
        local, TimeZones.resolveAbbreviation(local, TimeZones.parse(zoneName), context));
  }

  /** Unlike in AT TIME ZONE, a numeric {@code zone} is east of UTC, and needs a sign. */
  private static Object createZonedTimestamp(FunctionContext context, long local, String zone) {
    if (zone.matches("[+-][\\d:]+")) {
      return Types.TIMESTAMPTZ.parseText(
          Types.TIMESTAMP.formatText(local, context.forIsoDates()) + " " + zone, context);
    }
    if (zone.matches("[\\d:]+")) {
      throw FunctionErrors.createInvalidParameter(
          "numeric time zone \"" + zone + "\" must start with a sign");
    }
    return convertFromZone(context, local, zone);
  }

  private static void registerZonedTimes(FunctionRegistry.Builder registry) {
    registry
        .define("timezone(interval, timetz) timetz")
        .as((Interval offset, Long time) ->
            ZonedTimes.fromTimestamp(
                ZonedTimes.getUtcTime(time),
                ZoneOffset.ofTotalSeconds(
                    ZonedTimes.checkOffsetSeconds(
                        getOffsetMicroseconds(offset) / DateTimes.MICROSECONDS_PER_SECOND))));
    defineAddition(
        registry,
        "date",
        "timetz",
        "timestamptz",
        Volatility.IMMUTABLE,
        (_, date, time) ->
            DateTimes.createTimestamp((Long) date, ZonedTimes.getUtcTime((Long) time)));
    defineAddition(
        registry,
        "timetz",
        "interval",
        "timetz",
        Volatility.IMMUTABLE,
        (_, time, interval) ->
            addToZonedTime((Long) time, ((Interval) interval).getRemainingMicroseconds()));
    registry
        .define("-(timetz, interval) timetz")
        .as((Long time, Interval interval) ->
            addToZonedTime(time, -interval.getRemainingMicroseconds()));
    registry
        .define("timezone(text, timetz) timetz")
        .markStable()
        .asBinary((context, zone, time) ->
            ZonedTimes.fromTimestamp(
                ZonedTimes.getUtcTime((Long) time),
                ZoneOffset.ofTotalSeconds(
                    TimeZones.getOffsetSeconds(
                        context.getTransactionTimestamp(), TimeZones.parse((String) zone)))));
  }

  private static long addToZonedTime(long time, long microseconds) {
    return ZonedTimes.create(
        DateTimes.getTime(ZonedTimes.getLocalTime(time) + microseconds),
        ZonedTimes.getOffsetSeconds(time));
  }

  private static void registerConstructors(FunctionRegistry.Builder registry) {
    String dateFields = "year int4, month int4, mday int4, ";
    String timeFields = "hour int4, min int4, sec float8";
    registry
        .define("make_date(year int4, month int4, day int4) date")
        .asNary((_, fields) -> createDate(fields));
    registry
        .define("make_time(" + timeFields + ") time")
        .asNary((_, fields) -> createTime(fields, 0));
    registry
        .define("make_timestamp(" + dateFields + timeFields + ") timestamp")
        .asNary((_, fields) -> createTimestamp(fields));
    registry
        .define("make_timestamptz(" + dateFields + timeFields + ") timestamptz")
        .markStable()
        .asNary((context, fields) ->
            TimeZones.fromLocal(createTimestamp(fields), context.getTimeZone()));
    registry
        .define("make_timestamptz(" + dateFields + timeFields + ", timezone text) timestamptz")
        .markStable()
        .asNary((context, fields) ->
            createZonedTimestamp(context, createTimestamp(fields), (String) fields[6]));
    registry
        .define(
            "make_interval(years int4 = 0, months int4 = 0, weeks int4 = 0, days int4 = 0, hours int4 = 0, mins int4 = 0, secs float8 = 0) interval")
        .asNary((_, fields) -> {
          long time =
              (Long) fields[4] * DateTimes.MICROSECONDS_PER_HOUR
                  + (Long) fields[5] * DateTimes.MICROSECONDS_PER_MINUTE;
          return Interval.create(
              12 * (Long) fields[0] + (Long) fields[1],
              7 * (Long) fields[2] + (Long) fields[3],
              IntervalArithmetic.addExact(time, toMicroseconds((Double) fields[6])));
        });
    registry
        .define("to_timestamp(float8) timestamptz")
        .as((Double seconds) ->
            seconds.isInfinite()
                ? seconds.longValue()
                : DateTimes.addMicroseconds(
                    0, toMicroseconds(seconds - (double) DateTimes.UNIX_EPOCH_OFFSET_SECONDS)));
  }

  /** Registers {@code left + right} and its commutator. */
  private static void defineAddition(
      FunctionRegistry.Builder registry,
      String left,
      String right,
      String result,
      Volatility volatility,
      Implementation.Binary add) {
    registry
        .define("+(" + left + "," + right + ")" + result)
        .withVolatility(volatility)
        .asBinary(add);
    registry
        .define("+(" + right + "," + left + ")" + result)
        .withVolatility(volatility)
        .asBinary((context, first, second) -> add.call(context, second, first));
  }

  private static long addDays(long date, long days) {
    return DateTimes.isFinite(date) ? DateTimes.checkDate(date + days) : date;
  }

  private static long addToDate(long date, Interval interval) {
    return IntervalArithmetic.addToTimestamp(
        DateTimes.createTimestamp(date, 0), interval, ZoneOffset.UTC);
  }

  private static long getOffsetMicroseconds(Interval offset) {
    if (offset.months() != 0 || offset.days() != 0) {
      throw FunctionErrors.createInvalidParameter(
          "interval time zone must not include months or days");
    }
    return offset.truncateTo(TimeField.SECOND).microseconds();
  }

  private static long createDate(Object[] fields) {
    long year = (Long) fields[0];
    if (year == 0) {
      throw DateTimes.createRangeError("year 0");
    }
    return DateTimes.createDate(year < 0 ? year + 1 : year, (Long) fields[1], (Long) fields[2]);
  }

  private static long createTime(Object[] fields, int start) {
    return DateTimes.createTime(
        (Long) fields[start], (Long) fields[start + 1], toMicroseconds((Double) fields[start + 2]));
  }

  private static long createTimestamp(Object[] fields) {
    return DateTimes.createTimestamp(createDate(fields), createTime(fields, 3));
  }

  private static long toMicroseconds(double seconds) {
    return IntervalArithmetic.truncate(Math.rint(seconds * MICROSECONDS_PER_SECOND));
  }

  private static long findBinStart(Interval stride, long timestamp, long origin) {
    if (!DateTimes.isFinite(timestamp)) {
      return timestamp;
    }
    if (stride.months() != 0) {
      throw SqlException.unsupported(
          "binning timestamps into intervals that contain months or years");
    }
    long length =
        IntervalArithmetic.addExact(
            IntervalArithmetic.truncate((double) stride.days() * DateTimes.MICROSECONDS_PER_DAY),
            stride.microseconds());
    if (length <= 0 || !DateTimes.isFinite(origin)) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW, "date_bin needs a positive stride and a finite origin");
    }
    return DateTimes.addMicroseconds(
        timestamp, -Math.floorMod(IntervalArithmetic.addExact(timestamp, -origin), length));
  }

  private static Object addToTime(FunctionContext context, Object time, Object interval) {
    return DateTimes.getTime((Long) time + ((Interval) interval).getRemainingMicroseconds());
  }
}
