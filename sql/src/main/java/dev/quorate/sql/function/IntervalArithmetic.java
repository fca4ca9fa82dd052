package dev.quorate.sql.function;

import static dev.quorate.sql.type.DateTimes.MICROSECONDS_PER_DAY;
import static dev.quorate.sql.type.DateTimes.MICROSECONDS_PER_SECOND;
import static dev.quorate.sql.type.Interval.DAYS_PER_MONTH;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.Interval;
import dev.quorate.sql.type.TimeZones;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongUnaryOperator;

/** Arithmetic on intervals, and on timestamps with intervals. Overflow is error 22008. */
final class IntervalArithmetic {
  private static final int SECONDS_PER_DAY = 86_400;

  private IntervalArithmetic() {}

  static Interval add(Interval left, Interval right) {
    return Interval.create(
        (long) left.months() + right.months(),
        (long) left.days() + right.days(),
        addExact(left.microseconds(), right.microseconds()));
  }

  static Interval negate(Interval interval) {
    return Interval.create(
        -(long) interval.months(), -(long) interval.days(), addExact(~interval.microseconds(), 1));
  }

  /** Scales each part. Fractions of months and days spill downward, rounded to six digits. */
  static Interval scale(Interval interval, DoubleUnaryOperator scaler) {
    double months = scaler.applyAsDouble(interval.months());
    double days = scaler.applyAsDouble(interval.days());
    double spilledDays = roundFraction(months % 1 * DAYS_PER_MONTH);
    double spilledSeconds =
        roundFraction((days % 1 + spilledDays - (int) spilledDays) * SECONDS_PER_DAY);
    long wholeDays = truncate(days) + (int) spilledDays + (int) (spilledSeconds / SECONDS_PER_DAY);
    double microseconds =
        scaler.applyAsDouble((double) interval.microseconds())
            + spilledSeconds % SECONDS_PER_DAY * MICROSECONDS_PER_SECOND;
    return Interval.create(truncate(months), wholeDays, truncate(Math.rint(microseconds)));
  }

  static Interval divide(Interval interval, double divisor) {
    if (divisor == 0) {
      throw FunctionErrors.createDivisionByZero();
    }
    return scale(interval, part -> part / divisor);
  }

  /** Adds months and days in the calendar of {@code zone}, and then the elapsed time. */
  static long addToTimestamp(long timestamp, Interval interval, ZoneId zone) {
    if (!DateTimes.isFinite(timestamp)) {
      return timestamp;
    }
    long result = timestamp;
    if (interval.months() != 0) {
      result =
          shiftDate(
              result,
              zone,
              date ->
                  DateTimes.fromLocalDate(
                      DateTimes.toLocalDate(date).plusMonths(interval.months())));
    }
    if (interval.days() != 0) {
      result = shiftDate(result, zone, date -> date + interval.days());
    }
    return DateTimes.addMicroseconds(result, interval.microseconds());
  }

  static Interval subtractTimestamps(long left, long right) {
    requireFinite(left, right);
    return justifyHours(new Interval(0, 0, addExact(left, -right)));
  }

  /** Subtracts two local timestamps field by field, borrowing the earlier one's month length. */
  static Interval computeAge(long later, long earlier) {
    requireFinite(later, earlier);
    if (later < earlier) {
      return negate(computeOrderedAge(Math.max(later, earlier), Math.min(later, earlier)));
    }
    return computeOrderedAge(later, earlier);
  }

  private static Interval computeOrderedAge(long later, long earlier) {
    LocalDate end = DateTimes.toLocalDate(DateTimes.getDate(later));
    LocalDate start = DateTimes.toLocalDate(DateTimes.getDate(earlier));
    long time = DateTimes.getTime(later) - DateTimes.getTime(earlier);
    int days = end.getDayOfMonth() - start.getDayOfMonth() - (time < 0 ? 1 : 0);
    long months =
        12L * (end.getYear() - start.getYear())
            + end.getMonthValue()
            - start.getMonthValue()
            - (days < 0 ? 1 : 0);
    return Interval.create(
        months, days < 0 ? days + start.lengthOfMonth() : days, DateTimes.getTime(time));
  }

  /** Carries whole days out of the time part, leaving both parts with one sign. */
  static Interval justifyHours(Interval interval) {
    long days = interval.days() + interval.microseconds() / MICROSECONDS_PER_DAY;
    long time = interval.microseconds() % MICROSECONDS_PER_DAY;
    int borrow = selectBorrow(days, time);
    return Interval.create(interval.months(), days - borrow, time + borrow * MICROSECONDS_PER_DAY);
  }

  /** Carries 30-day months out of the days, leaving both parts with one sign. */
  static Interval justifyDays(Interval interval) {
    long months = (long) interval.months() + interval.days() / DAYS_PER_MONTH;
    long days = interval.days() % DAYS_PER_MONTH;
    int borrow = selectBorrow(months, days);
    return Interval.create(
        months - borrow, days + (long) borrow * DAYS_PER_MONTH, interval.microseconds());
  }

  static Interval justify(Interval interval) {
    long days = interval.getTotalDays();
    long time = interval.getRemainingMicroseconds();
    int borrow = selectBorrow(days, time);
    return Interval.create(
        (days - borrow) / DAYS_PER_MONTH,
        (days - borrow) % DAYS_PER_MONTH,
        time + borrow * MICROSECONDS_PER_DAY);
  }

  static long addExact(long left, long right) {
    try {
      return Math.addExact(left, right);
    } catch (ArithmeticException e) {
      throw DateTimes.createRangeError("interval");
    }
  }

  static long truncate(double value) {
    if (!(Math.abs(value) < 0x1p63)) {
      throw DateTimes.createRangeError("interval");
    }
    return (long) value;
  }

  static void requireFinite(long left, long right) {
    if (!DateTimes.isFinite(left) || !DateTimes.isFinite(right)) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates or timestamps");
    }
  }

  private static int selectBorrow(long larger, long smaller) {
    return Long.signum(larger) == -Long.signum(smaller) ? Long.signum(larger) : 0;
  }

  private static long shiftDate(long timestamp, ZoneId zone, LongUnaryOperator shift) {
    long local = TimeZones.toLocal(timestamp, zone);
    return TimeZones.fromLocal(
        DateTimes.createTimestamp(
            shift.applyAsLong(DateTimes.getDate(local)), DateTimes.getTime(local)),
        zone);
  }

  private static double roundFraction(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }
}
