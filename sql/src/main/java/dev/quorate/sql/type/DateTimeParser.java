package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses one date or time literal: ISO 8601, three numbers in the order of DateStyle, or a form
 * with a month name, with an optional time zone and era. Fields are scanned in one pass and then
 * combined on request.
 */
final class DateTimeParser {
  private static final int MAX_TEXT_LENGTH = 160;
  private static final long ABSENT = -1;

  /** The forms in which a time literal may have a date. */
  private static final Pattern DATE_BESIDE_TIME =
      Pattern.compile("(?s)\\w+[-/.]\\w+[-/.]\\d+[\\s,].*");

  private static final Pattern DAY_NUMBER =
      Pattern.compile("(j|jd|julian) ?\\d|\\d{4}[-. ]\\d{3}\\b");

  /** A field such as h10, for 10 o'clock, which would otherwise be read as a POSIX zone. */
  private static final Pattern LABELED_FIELD = Pattern.compile("([ymdhsj]|mm)\\d");

  private final String typeName;
  private final String original;
  private final String text;
  private final TypeContext context;
  private final boolean isTimeOnly;
  private int position;

  /** The numbers of the date in input order, and the digit count of each. */
  private final long[] dateNumbers = new long[3];

  private final int[] digitCounts = new int[3];
  private int dateNumberCount;
  private long namedMonth = ABSENT;
  private @Nullable Long keywordDate;
  private boolean isBeforeCommonEra;
  private long time = ABSENT;
  private @Nullable ZoneId zone;

  DateTimeParser(String typeName, String original, TypeContext context, boolean isTimeOnly) {
    this.typeName = typeName;
    this.original = original;
    this.context = context;
    this.isTimeOnly = isTimeOnly;
    this.text = Texts.stripSpace(original).toLowerCase(Locale.ROOT);
    require(text.length() <= MAX_TEXT_LENGTH);
    while (position < text.length()) {
      parseField();
    }
  }

  long getDate() {
    return getDate(false);
  }

  private long getDate(boolean allowsDayBeforeRange) {
    if (keywordDate != null) {
      require(dateNumberCount == 0 && namedMonth == ABSENT);
      return keywordDate;
    }
    require(dateNumberCount == (namedMonth == ABSENT ? 3 : 2));
    DateStyle.FieldOrder order = getFieldOrder();
    boolean isYearFirst = order == DateStyle.FieldOrder.YMD;
    boolean isDayFirst = order == DateStyle.FieldOrder.DMY;
    int yearIndex = isYearFirst ? 0 : dateNumberCount - 1;
    long year = dateNumbers[yearIndex];
    long month = namedMonth != ABSENT ? namedMonth : dateNumbers[isYearFirst || isDayFirst ? 1 : 0];
    long day =
        dateNumbers[isYearFirst ? dateNumberCount - 1 : isDayFirst ? 0 : dateNumberCount - 2];
    if (digitCounts[yearIndex] <= 2 && !isBeforeCommonEra) {
      year += year < 70 ? 2000 : 1900;
    }
    if (year == 0) {
      throw createOverflowError();
    }
    if (allowsDayBeforeRange && isBeforeCommonEra && year == 4714 && month == 11 && day == 23) {
      return DateTimes.createDate(1 - year, month, day + 1) - 1;
    }
    try {
      return DateTimes.createDate(isBeforeCommonEra ? 1 - year : year, month, day);
    } catch (SqlException e) {
      throw month < 1 || month > 12 || day < 1 || day > 31
          ? createOverflowError()
              .with(SqlException.Field.HINT, "Perhaps you need a different \"datestyle\" setting.")
          : createOverflowError();
    }
  }

  /** Reads {@code DateStyle} only for ambiguous text, since that makes a literal depend on it. */
  private DateStyle.FieldOrder getFieldOrder() {
    if (digitCounts[0] > 2) {
      return DateStyle.FieldOrder.YMD;
    }
    return namedMonth != ABSENT && digitCounts[1] > 2
        ? DateStyle.FieldOrder.MDY
        : context.getDateStyle().order();
  }

  long getTime() {
    require(time != ABSENT);
    if (dateNumberCount > 0 || keywordDate != null) {
      require(text.equals("now") || DATE_BESIDE_TIME.matcher(text).matches());
      getDate();
    }
    return time;
  }

  long getZonedTime() {
    long localTime = getTime();
    if (zone instanceof ZoneOffset offset) {
      return ZonedTimes.create(localTime, offset.getTotalSeconds());
    }
    // A named zone needs a date to have an offset.
    if (zone == null && dateNumberCount == 0) {
      return ZonedTimes.fromLocalTime(localTime, context);
    }
    ZoneId namedZone = resolveZone(getLocalTimestamp());
    // In a skipped hour, version 3 takes the later offset and PostgreSQL the earlier one.
    return ZonedTimes.create(
        localTime,
        context.usesVersion3Results()
            ? TimeZones.getOffsetSeconds(getTimestamp(), namedZone)
            : TimeZones.getLocalOffsetSeconds(getLocalTimestamp(), namedZone));
  }

  long getLocalTimestamp() {
    return DateTimes.createTimestamp(getDate(), Math.max(time, 0));
  }

  long getTimestamp() {
    if (zone instanceof ZoneOffset offset) {
      // Near an end of the range, the local time of a valid instant can be outside it.
      return DateTimes.createTimestamp(
          getDate(true),
          Math.max(time, 0) - offset.getTotalSeconds() * DateTimes.MICROSECONDS_PER_SECOND);
    }
    long local = getLocalTimestamp();
    return TimeZones.fromLocal(local, resolveZone(local));
  }

  private ZoneId resolveZone(long local) {
    return zone == null
        ? context.getTimeZone()
        : TimeZones.resolveAbbreviation(local, zone, context);
  }

  private void parseField() {
    char next = peek();
    if (Texts.isSpace(next) || next == ',') {
      position++;
    } else if (Texts.isDigit(next)) {
      parseNumberField();
    } else if (isLetter(next)) {
      parseWord();
    } else if (text.equals("-infinity")) {
      keywordDate = DateTimes.NEGATIVE_INFINITY;
      position = text.length();
    } else {
      require(next == '+' || next == '-');
      parseOffset();
    }
  }

  private void parseNumberField() {
    int start = position;
    long number = readNumber();
    int digitCount = position - start;
    boolean hasDate = keywordDate != null || dateNumberCount + (namedMonth == ABSENT ? 0 : 1) == 3;
    if (accept(':')) {
      long minute = readNumber();
      if (peek() == '.') {
        setTime(0, number, minute);
      } else {
        setTime(number, minute, accept(':') ? readNumber() : 0);
      }
    } else if ((hasDate
            || (isTimeOnly && start == (text.startsWith("t") ? 1 : 0) && !isAtMonthAndDay()))
        && (digitCount == 4 || digitCount == 6)) {
      long digits = digitCount == 4 ? number * 100 : number;
      setTime(digits / 10_000, digits / 100 % 100, digits % 100);
    } else if (hasDate) {
      require(text.substring(position).stripLeading().startsWith("m", 1));
      setTime(number, 0, 0);
    } else if (dateNumberCount == 0 && namedMonth == ABSENT && digitCount >= 6 && peek() != '-') {
      addDateNumber(
          digitCount > 6 ? number / 10_000 : number / 10_000 + (number < 700_000 ? 2000 : 1900), 4);
      addDateNumber(number / 100 % 100, 2);
      addDateNumber(number % 100, 2);
    } else {
      addDateNumber(number, digitCount);
      skipDateSeparator();
    }
  }

  /** A single hyphen after a number begins a UTC offset instead. */
  private boolean isAtMonthAndDay() {
    return peek() == '-' && text.indexOf('-', position + 1) >= 0;
  }

  private void addDateNumber(long number, int digitCount) {
    require(dateNumberCount < dateNumbers.length);
    digitCounts[dateNumberCount] = digitCount;
    dateNumbers[dateNumberCount++] = number;
  }

  private void skipDateSeparator() {
    if (dateNumberCount + (namedMonth == ABSENT ? 0 : 1) < 3
        && (peek() == '-' || peek() == '/' || peek() == '.')) {
      position++;
    }
  }

  /** Sets the time of day, with the fraction of a second that follows, if any. */
  private void setTime(long hour, long minute, long second) {
    require(time == ABSENT);
    long microseconds = second * DateTimes.MICROSECONDS_PER_SECOND;
    int start = position;
    if (accept('.')) {
      while (Texts.isDigit(peek())) {
        position++;
      }
      microseconds +=
          (long)
              Math.rint(
                  Double.parseDouble("0" + text.substring(start, position))
                      * DateTimes.MICROSECONDS_PER_SECOND);
    }
    try {
      time = DateTimes.createTime(hour, minute, microseconds);
    } catch (SqlException e) {
      throw createOverflowError();
    }
  }

  private void parseOffset() {
    int sign = text.charAt(position++) == '-' ? -1 : 1;
    int start = position;
    long hours = readNumber();
    long minutes = 0;
    long seconds = 0;
    if (accept(':')) {
      minutes = readNumber();
      seconds = accept(':') ? readNumber() : 0;
    } else if (position - start > 2) {
      minutes = hours % 100;
      hours /= 100;
    }
    if (hours > 15 || minutes > 59 || seconds > 59) {
      throw new SqlException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"" + original + "\"");
    }
    setZone(ZoneOffset.ofTotalSeconds(sign * (int) (hours * 3600 + minutes * 60 + seconds)));
  }

  private void parseWord() {
    int start = position;
    while (isLetter(peek())) {
      position++;
    }
    String word = text.substring(start, position);
    switch (word) {
      case "t" -> require(Texts.isDigit(peek()));
      case "at", "on", "ad" -> {}
      case "bc" -> isBeforeCommonEra = true;
      case "am", "pm" -> applyMeridiem(word.equals("pm"));
      case "infinity" -> keywordDate = DateTimes.POSITIVE_INFINITY;
      case "epoch" -> {
        keywordDate = -DateTimes.UNIX_EPOCH_OFFSET_DAYS;
        setZone(ZoneOffset.UTC);
      }
      case "now" -> setInstant(context.getTransactionTimestamp());
      case "today" -> keywordDate = getToday();
      case "tomorrow" -> keywordDate = getToday() + 1;
      case "yesterday" -> keywordDate = getToday() - 1;
      case "allballs" -> time = 0;
      default -> parseName(word, start);
    }
  }

  private void parseName(String word, int start) {
    for (Month month : Month.values()) {
      if (isNameOf(month, word)) {
        require(namedMonth == ABSENT);
        requireUnlessStored(dateNumberCount < 2 || "-/".indexOf(text.charAt(start - 1)) < 0);
        namedMonth = month.getValue();
        skipDateSeparator();
        return;
      }
    }
    if (Arrays.stream(DayOfWeek.values()).anyMatch(day -> isNameOf(day, word))) {
      return;
    }
    while (position < text.length() && !Texts.isSpace(peek())) {
      position++;
    }
    String name = text.substring(start, position);
    require(time != ABSENT || dateNumberCount > 0 || keywordDate != null);
    if (LABELED_FIELD.matcher(name).lookingAt() && !context.isForStoredExpressions()) {
      require(time == ABSENT);
      throw SqlException.unsupported("a labeled field in date or time input");
    }
    ZoneId namedZone = name.contains("/") ? TimeZones.parse(name) : TimeZones.find(name);
    if (namedZone == null) {
      TimeZones.refusePosixSummerTime(name);
    } else if (isTimeOnly && dateNumberCount == 0) {
      namedZone =
          TimeZones.isChangingAbbreviation(name)
              ? ZoneOffset.ofTotalSeconds(
                  TimeZones.getOffsetSeconds(context.getTransactionTimestamp(), namedZone))
              : namedZone.normalized();
      requireUnlessStored(namedZone instanceof ZoneOffset);
    }
    require(namedZone != null);
    setZone(namedZone);
  }

  private static boolean isNameOf(Enum<?> constant, String word) {
    return (word.length() == 3
            || word.length() == constant.name().length()
            || word.equals("sept")
            || word.equals("tues")
            || word.equals("thurs"))
        && constant.name().regionMatches(true, 0, word, 0, word.length());
  }

  private void applyMeridiem(boolean isAfternoon) {
    require(time != ABSENT);
    if (time >= 13 * DateTimes.MICROSECONDS_PER_HOUR) {
      throw createOverflowError();
    }
    long halfDay = 12 * DateTimes.MICROSECONDS_PER_HOUR;
    time = time % halfDay + (isAfternoon ? halfDay : 0);
  }

  private void setInstant(long timestamp) {
    ZoneOffset offset =
        ZoneOffset.ofTotalSeconds(TimeZones.getOffsetSeconds(timestamp, context.getTimeZone()));
    long local = TimeZones.toLocal(timestamp, offset);
    keywordDate = DateTimes.getDate(local);
    time = DateTimes.getTime(local);
    setZone(offset);
  }

  private long getToday() {
    return DateTimes.getDate(
        TimeZones.toLocal(context.getTransactionTimestamp(), context.getTimeZone()));
  }

  private void setZone(@Nullable ZoneId newZone) {
    require(zone == null);
    zone = newZone;
  }

  private long readNumber() {
    require(Texts.isDigit(peek()));
    long number = 0;
    while (Texts.isDigit(peek())) {
      number = 10 * number + text.charAt(position++) - '0';
      if (number > Integer.MAX_VALUE) {
        throw createOverflowError();
      }
    }
    return number;
  }

  private char peek() {
    return position < text.length() ? text.charAt(position) : 0;
  }

  private boolean accept(char expected) {
    boolean isMatch = peek() == expected;
    position += isMatch ? 1 : 0;
    return isMatch;
  }

  private static boolean isLetter(char character) {
    return character >= 'a' && character <= 'z';
  }

  /** Definitions that earlier releases stored can have input that violates {@code condition}. */
  private void requireUnlessStored(boolean condition) {
    require(condition || context.isForStoredExpressions());
  }

  private void require(boolean condition) {
    if (!condition && DAY_NUMBER.matcher(text).lookingAt()) {
      throw SqlException.unsupported("a Julian day or a day of the year as input");
    }
    if (!condition) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "invalid input syntax for type " + typeName + ": \"" + original + "\"");
    }
  }

  private SqlException createOverflowError() {
    return new SqlException(
        SqlState.DATETIME_FIELD_OVERFLOW,
        "date/time field value out of range: \"" + original + "\"");
  }
}
