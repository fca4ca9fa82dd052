package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.time.ZoneId;

/**
 * Packs a time with time zone into a {@code long} that sorts as PostgreSQL sorts the type: by the
 * time in UTC, and then by the offset west of Greenwich.
 */
public final class ZonedTimes {
  private static final int OFFSET_BITS = 18;
  private static final int OFFSET_BIAS = 1 << (OFFSET_BITS - 1);

  private ZonedTimes() {}

  /** Returns {@code seconds}, or throws 22009 unless it is under 16 hours. */
  public static int checkOffsetSeconds(long seconds) {
    if (Math.abs(seconds) >= 16 * 3600) {
      throw new SqlException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE, "time zone displacement out of range");
    }
    return (int) seconds;
  }

  /** Returns the value for a local {@code time} that is {@code offsetSeconds} east of UTC. */
  public static long create(long time, int offsetSeconds) {
    return ((time - offsetSeconds * DateTimes.MICROSECONDS_PER_SECOND) << OFFSET_BITS)
        + OFFSET_BIAS
        - offsetSeconds;
  }

  /** Returns the time of day of the finite {@code timestamp} in {@code zone}. */
  public static long fromTimestamp(long timestamp, ZoneId zone) {
    return create(
        DateTimes.getTime(TimeZones.toLocal(timestamp, zone)),
        TimeZones.getOffsetSeconds(timestamp, zone));
  }

  /**
   * Returns a local {@code time} with the offset that the session's zone has at that time today.
   */
  public static long fromLocalTime(long time, TypeContext context) {
    ZoneId zone = context.getTimeZone();
    long today = DateTimes.getDate(TimeZones.toLocal(context.getTransactionTimestamp(), zone));
    return create(
        time, TimeZones.getLocalOffsetSeconds(DateTimes.createTimestamp(today, time), zone));
  }

  /** Returns the microseconds since midnight UTC, which may be negative or exceed a day. */
  public static long getUtcTime(long value) {
    return value >> OFFSET_BITS;
  }

  public static long getLocalTime(long value) {
    return getUtcTime(value) + getOffsetSeconds(value) * DateTimes.MICROSECONDS_PER_SECOND;
  }

  public static int getOffsetSeconds(long value) {
    return OFFSET_BIAS - Math.floorMod(value, 1 << OFFSET_BITS);
  }
}
