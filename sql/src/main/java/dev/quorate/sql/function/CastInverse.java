package dev.quorate.sql.function;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.Interval;
import dev.quorate.sql.type.NonFiniteNumeric;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.Types;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Maps values of a cast's target type back to its source type, so that an index of the source type
 * can serve a comparison in the target type. No method fails, and results may be out of the source
 * type's range.
 *
 * @param isInjective whether the only source value that can equal a target value is its lower limit
 * @param preimages null if many source values can have one target value
 */
public record CastInverse(Limits limits, boolean isInjective, @Nullable Preimages preimages) {
  /** Bounds the source values by their casts. */
  @FunctionalInterface
  public interface Limits {
    /**
     * Returns an inclusive limit of the source values whose cast is within the limit {@code value}.
     */
    Object findLimit(FunctionContext context, Object value, boolean isUpper, boolean isInclusive);
  }

  /** Inverts an equality. */
  @FunctionalInterface
  public interface Preimages {
    /** Returns a superset of the source values whose cast equals {@code value}. */
    List<Object> listValues(FunctionContext context, Object value);
  }

  private static final BigDecimal MIN_INTEGER = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX_INTEGER = BigDecimal.valueOf(Long.MAX_VALUE);

  /**
   * Returns null unless the implicit cast from {@code source} to {@code target} keeps the order.
   */
  public static @Nullable CastInverse find(DataType source, DataType target) {
    if (source.isInteger() && target.is(Types.NUMERIC)) {
      return createInjective(
          (_, value, isUpper, isInclusive) -> findIntegerLimit(value, isUpper, isInclusive));
    }
    if (source.isInteger() && target.is(Types.FLOAT8) && !source.is(Types.INT8)) {
      return createInjective((_, value, isUpper, isInclusive) ->
          findIntegerLimit(toNumeric((Double) value), isUpper, isInclusive));
    }
    if (source.is(Types.INT8) && target.is(Types.FLOAT8)) {
      return createRange((_, value, isUpper, isInclusive) ->
          findIntegerLimit(findRoundingLimit(value, isUpper, isInclusive), isUpper, false));
    }
    if (source.is(Types.NUMERIC) && target.is(Types.FLOAT8)) {
      return createRange(
          (_, value, isUpper, isInclusive) -> findRoundingLimit(value, isUpper, isInclusive));
    }
    if (source.is(Types.BPCHAR) && target.is(Types.TEXT)) {
      return createInjective((_, value, isUpper, _) -> findPaddedLimit((String) value, isUpper));
    }
    if ((source.is(Types.TEXT) || source.is(Types.VARCHAR)) && target.is(Types.BPCHAR)) {
      return createRange((_, value, isUpper, _) -> findUnpaddedLimit((String) value, isUpper));
    }
    if (source.is(Types.TIME) && target.is(Types.INTERVAL)) {
      return createInjective((_, value, _, _) -> findTimeLimit((Interval) value));
    }
    return findDateTimeInverse(source, target);
  }

  private static @Nullable CastInverse findDateTimeInverse(DataType source, DataType target) {
    if (source.is(Types.DATE) && target.is(Types.TIMESTAMP)) {
      return createInjective((_, value, isUpper, isInclusive) ->
          findDateLimit(toInclusive((Long) value, isUpper, isInclusive), isUpper));
    }
    boolean isDate = source.is(Types.DATE);
    if (!target.is(Types.TIMESTAMPTZ) || !(isDate || source.is(Types.TIMESTAMP))) {
      return null;
    }
    // A local time that a zone skips has the same instant as a later one.
    return new CastInverse(
        (context, value, isUpper, isInclusive) -> {
          long instant = toInclusive((Long) value, isUpper, isInclusive);
          NavigableSet<Long> localTimes = listLocalTimes(instant, context.getTimeZone());
          long limit = isUpper ? localTimes.getLast() : localTimes.getFirst();
          return isDate ? findDateLimit(limit, isUpper) : limit;
        },
        false,
        (context, value) ->
            listLocalTimes((Long) value, context.getTimeZone()).stream()
                .<Object>map(local -> isDate ? findDateLimit(local, true) : local)
                .toList());
  }

  private static CastInverse createInjective(Limits limits) {
    return new CastInverse(
        limits, true, (context, value) -> List.of(limits.findLimit(context, value, false, true)));
  }

  private static CastInverse createRange(Limits limits) {
    return new CastInverse(limits, false, null);
  }

  private static long findIntegerLimit(Object numeric, boolean isUpper, boolean isInclusive) {
    if (!(numeric instanceof BigDecimal number)) {
      return numeric == NonFiniteNumeric.NEGATIVE_INFINITY ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    BigDecimal clamped = number.max(MIN_INTEGER).min(MAX_INTEGER);
    long limit =
        clamped.setScale(0, isUpper ? RoundingMode.FLOOR : RoundingMode.CEILING).longValueExact();
    boolean isExcluded = !isInclusive && number.compareTo(BigDecimal.valueOf(limit)) == 0;
    return toInclusive(limit, isUpper, !isExcluded);
  }

  /** Returns an exclusive limit of the exact numbers that round to a float within {@code limit}. */
  private static Object findRoundingLimit(Object limit, boolean isUpper, boolean isInclusive) {
    double value = (Double) limit;
    return toNumeric(!isInclusive ? value : isUpper ? Math.nextUp(value) : Math.nextDown(value));
  }

  private static Object toNumeric(double value) {
    return Double.isFinite(value) ? new BigDecimal(value) : NonFiniteNumeric.fromDouble(value);
  }

  /** The key of a padded value lacks trailing spaces, which would lower an upper limit. */
  private static String findPaddedLimit(String text, boolean isUpper) {
    return isUpper && text.endsWith(" ") ? text + '!' : text;
  }

  /** With its trailing spaces, a prefix of {@code padded} can sort after a control character. */
  private static String findUnpaddedLimit(String padded, boolean isUpper) {
    String text = Texts.stripPadding(padded);
    if (!isUpper) {
      return text;
    }
    int length = 0;
    while (length < text.length() && text.charAt(length) > ' ') {
      length++;
    }
    boolean hasControlCharacter = text.chars().anyMatch(character -> character < ' ');
    String prefix = hasControlCharacter ? text.substring(0, length) : text;
    // A prefix that is followed by spaces alone precedes the prefix with any later character.
    return prefix + '!';
  }

  private static long findTimeLimit(Interval interval) {
    return Math.clamp(interval.getTotalDays(), -1, 2) * DateTimes.MICROSECONDS_PER_DAY
        + interval.getRemainingMicroseconds();
  }

  /** The extremes of a long, which are also the infinite timestamps, stay inclusive. */
  private static long toInclusive(long limit, boolean isUpper, boolean isInclusive) {
    return isInclusive || !DateTimes.isFinite(limit) ? limit : limit + (isUpper ? -1 : 1);
  }

  private static long findDateLimit(long timestamp, boolean isUpper) {
    if (!DateTimes.isFinite(timestamp)) {
      return timestamp;
    }
    return isUpper
        ? Math.floorDiv(timestamp, DateTimes.MICROSECONDS_PER_DAY)
        : Math.ceilDiv(timestamp, DateTimes.MICROSECONDS_PER_DAY);
  }

  /**
   * Returns {@code instant} with each offset that can order a local time against it. Around a
   * transition, the cast is not monotonic for as long as the offsets differ, and never for two
   * days.
   */
  private static NavigableSet<Long> listLocalTimes(long instant, ZoneId zone) {
    if (!DateTimes.isFinite(instant)) {
      return new TreeSet<>(List.of(instant));
    }
    NavigableSet<Long> near = addOffsets(instant, zone, 2 * DateTimes.MICROSECONDS_PER_DAY);
    return near.size() == 1 ? near : addOffsets(instant, zone, near.getLast() - near.getFirst());
  }

  /** Returns {@code instant} plus each offset of {@code zone} within {@code radiusMicros} of it. */
  private static NavigableSet<Long> addOffsets(long instant, ZoneId zone, long radiusMicros) {
    NavigableSet<Long> localTimes = new TreeSet<>();
    ZoneRules rules = zone.getRules();
    Instant end = DateTimes.toInstant(instant + radiusMicros);
    Instant start = DateTimes.toInstant(instant - radiusMicros);
    while (start != null && !start.isAfter(end)) {
      localTimes.add(
          instant + rules.getOffset(start).getTotalSeconds() * DateTimes.MICROSECONDS_PER_SECOND);
      ZoneOffsetTransition transition = rules.nextTransition(start);
      start = transition == null ? null : transition.getInstant();
    }
    return localTimes;
  }
}
