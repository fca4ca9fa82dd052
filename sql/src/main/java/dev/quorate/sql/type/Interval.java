package dev.quorate.sql.type;

/** An interval. Its three parts are independent, because months and days vary in length. */
public record Interval(int months, int days, long microseconds) implements Comparable<Interval> {
  public static final Interval ZERO = new Interval(0, 0, 0);
  public static final int DAYS_PER_MONTH = 30;

  /** Returns the interval, or throws 22008 if {@code months} or {@code days} exceeds 32 bits. */
  public static Interval create(long months, long days, long microseconds) {
    if (months != (int) months || days != (int) days) {
      throw DateTimes.createRangeError("interval");
    }
    return new Interval((int) months, (int) days, microseconds);
  }

  /** Clears the fields below {@code unit}, which is any unit of length other than a week. */
  public Interval truncateTo(TimeField unit) {
    if (unit.getMonths() > 0) {
      return new Interval(months - months % unit.getMonths(), 0, 0);
    }
    return new Interval(
        months,
        days,
        unit == TimeField.DAY ? 0 : microseconds - microseconds % unit.getMicroseconds());
  }

  /** Returns the whole days of the total length, at 30 days a month and 24 hours a day. */
  public long getTotalDays() {
    return (long) months * DAYS_PER_MONTH
        + days
        + Math.floorDiv(microseconds, DateTimes.MICROSECONDS_PER_DAY);
  }

  /** Returns the non-negative part of the total length that {@link #getTotalDays} omits. */
  public long getRemainingMicroseconds() {
    return Math.floorMod(microseconds, DateTimes.MICROSECONDS_PER_DAY);
  }

  /** Compares total lengths, so "1 day" ties with "24 hours" although the two are not equal. */
  @Override
  public int compareTo(Interval other) {
    int order = Long.compare(getTotalDays(), other.getTotalDays());
    return order != 0
        ? order
        : Long.compare(getRemainingMicroseconds(), other.getRemainingMicroseconds());
  }
}
