package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.DateTimeTemplate.Code;
import dev.quorate.sql.function.DateTimeTemplate.Token;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.TimeZones;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Implements {@code to_timestamp} and {@code to_date}: reads one text by a template. */
final class DateTimeReader {
  private static final Set<Code> NAME_CODES =
      EnumSet.of(
          Code.AD,
          Code.BC,
          Code.AM,
          Code.PM,
          Code.AD_DOTTED,
          Code.BC_DOTTED,
          Code.AM_DOTTED,
          Code.PM_DOTTED,
          Code.DAY,
          Code.DY,
          Code.MONTH,
          Code.MON);

  private static final Set<Code> ISO_WEEK_CODES =
      EnumSet.of(Code.IYYY, Code.IYY, Code.IY, Code.I, Code.IW, Code.ID);
  private static final Set<Code> GREGORIAN_CODES =
      EnumSet.of(
          Code.YYYY,
          Code.YYY,
          Code.YY,
          Code.Y,
          Code.MONTH,
          Code.MON,
          Code.MM,
          Code.DD,
          Code.DDD,
          Code.D);
  private static final int MAX_OFFSET_HOURS = 15;

  private final String text;
  private final Map<Code, Long> fields = new EnumMap<>(Code.class);
  private int position;
  private int offsetSign = 1;

  /** How many more characters than the template has were skipped since the last field. */
  private int surplusCount;

  DateTimeReader(String text, String template) {
    this.text = text;
    List<Token> tokens = DateTimeTemplate.parse(template);
    require(
        !hasAny(tokens, ISO_WEEK_CODES) || !hasAny(tokens, GREGORIAN_CODES),
        "the template mixes Gregorian and ISO week date fields");
    skipSpace();
    for (int index = 0; index < tokens.size() && position < text.length(); index++) {
      Token token = tokens.get(index);
      Code code = token.code();
      if (code == null) {
        skipLiteral(token.text().charAt(0));
      } else {
        skipSpace();
        readField(
            code,
            !token.isFillMode()
                && token.ordinalSuffix().isEmpty()
                && index + 1 < tokens.size()
                && startsWithDigit(tokens.get(index + 1)));
        position += token.ordinalSuffix().length();
        surplusCount = 0;
        skipSpace();
      }
    }
  }

  long getDate() {
    if (fields.containsKey(Code.J)) {
      return DateTimes.checkDate(getField(Code.J, 0) - DateTimes.JULIAN_DAY_OFFSET);
    }
    long year = getField(Code.YYYY, 0) * (getField(Code.BC, 0) == 1 ? -1 : 1);
    year += year < 0 ? 1 : 0;
    if (fields.containsKey(Code.IW)) {
      LocalDate firstMonday =
          DateTimes.toLocalDate(DateTimes.createDate(year, 1, 4)).with(DayOfWeek.MONDAY);
      return DateTimes.checkDate(
          DateTimes.fromLocalDate(firstMonday)
              + 7 * (getField(Code.IW, 1) - 1)
              + getField(Code.ID, 1)
              - 1);
    }
    if (fields.containsKey(Code.DDD) && !fields.containsKey(Code.MM)) {
      long firstDate = DateTimes.createDate(year, 1, 1);
      long day = Math.max(getField(Code.DDD, 1), 1);
      requireInRange(day <= DateTimes.toLocalDate(firstDate).lengthOfYear());
      return firstDate + day - 1;
    }
    return DateTimes.createDate(
        year, Math.max(getField(Code.MM, 1), 1), Math.max(getField(Code.DD, 1), 1));
  }

  long getTimestamp(ZoneId sessionZone) {
    long secondOfDay = getField(Code.SSSS, 0);
    long hour = getField(Code.HH24, secondOfDay / 3600);
    if (fields.containsKey(Code.HH12) || fields.containsKey(Code.PM)) {
      hour = getField(Code.HH12, hour);
      require(hour >= 1 && hour <= 12, "hour " + hour + " is invalid for the 12-hour clock");
      hour = hour % 12 + 12 * getField(Code.PM, 0);
    }
    long second = getField(Code.SS, secondOfDay % 60);
    requireInRange(hour <= 23 && second <= 59);
    long time =
        DateTimes.createTime(
            hour,
            getField(Code.MI, secondOfDay / 60 % 60),
            second * DateTimes.MICROSECONDS_PER_SECOND + getField(Code.US, 0));
    long local = DateTimes.createTimestamp(getDate(), time);
    if (!fields.containsKey(Code.TZH)) {
      return TimeZones.fromLocal(local, sessionZone);
    }
    if (getField(Code.TZH, 0) > MAX_OFFSET_HOURS || getField(Code.TZM, 0) > 59) {
      throw new SqlException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"" + text + "\"");
    }
    return DateTimes.addMicroseconds(
        local, -offsetSign * DateTimes.createTime(getField(Code.TZH, 0), getField(Code.TZM, 0), 0));
  }

  private void readField(Code code, boolean isFixedWidth) {
    switch (code) {
      case AM, PM -> setField(Code.PM, readName(Stream.of("AM", "PM")));
      case AM_DOTTED, PM_DOTTED -> setField(Code.PM, readName(Stream.of("A.M.", "P.M.")));
      case AD, BC -> setField(Code.BC, readName(Stream.of("AD", "BC")));
      case AD_DOTTED, BC_DOTTED -> setField(Code.BC, readName(Stream.of("A.D.", "B.C.")));
      case MONTH, MON ->
          setField(
              Code.MM,
              1
                  + readName(
                      Arrays.stream(Month.values())
                          .map(month ->
                              code == Code.MON ? month.name().substring(0, 3) : month.name())));
      case DAY, DY ->
          readName(
              Arrays.stream(DayOfWeek.values())
                  .map(day -> code == Code.DY ? day.name().substring(0, 3) : day.name()));
      case HH, HH12 -> setField(Code.HH12, readNumber(2, isFixedWidth));
      case HH24, MI, SS, MM, DD, IW, TZM -> setField(code, readNumber(2, isFixedWidth));
      case D, ID, Q -> setField(code, readNumber(1, isFixedWidth));
      case DDD -> setField(code, readNumber(3, isFixedWidth));
      case J -> setField(code, readNumber(7, isFixedWidth));
      case SSSS, SSSSS -> setField(Code.SSSS, readNumber(5, isFixedWidth));
      case YYYY, IYYY -> setField(Code.YYYY, readSign() * readNumber(4, isFixedWidth));
      case YYY, YY, Y, IYY, IY, I -> {
        int start = position;
        long year = readNumber(code.name().length(), isFixedWidth);
        // A partial year is completed to the one nearest 2020.
        setField(
            Code.YYYY,
            position - start >= 4
                ? year
                : year + (year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000));
      }
      case MS, US, FF1, FF2, FF3, FF4, FF5, FF6 ->
          setField(Code.US, readMicroseconds(code, isFixedWidth));
      case TZH -> {
        // After surplus spaces, the separator that the template skipped may have been the sign.
        offsetSign = surplusCount > 0 && text.startsWith("-", position - 1) ? -1 : readSign();
        setField(code, readNumber(2, isFixedWidth));
      }
      case FX -> {}
      default -> throw SqlException.unsupported("template pattern " + code + " in input");
    }
  }

  private static boolean hasAny(List<Token> tokens, Set<Code> codes) {
    return tokens.stream().anyMatch(token -> codes.contains(token.code()));
  }

  /** A separator skips one separator, if there is one. Other text skips any one character. */
  private void skipLiteral(char literal) {
    if (!Character.isLetterOrDigit(literal)) {
      boolean isSkipped = !Character.isLetterOrDigit(text.charAt(position));
      position += isSkipped ? 1 : 0;
      surplusCount -= isSkipped ? 0 : 1;
    } else if (surplusCount > 0) {
      surplusCount--;
    } else {
      position += Character.charCount(text.codePointAt(position));
    }
  }

  private int readSign() {
    int sign = text.startsWith("-", position) ? -1 : 1;
    position += sign < 0 || text.startsWith("+", position) ? 1 : 0;
    return sign;
  }

  /** Reads the digits of a fraction of a second, and rounds it to the width of {@code code}. */
  private long readMicroseconds(Code code, boolean isFixedWidth) {
    int width = code == Code.MS ? 3 : code == Code.US ? 6 : code.ordinal() - Code.FF1.ordinal() + 1;
    int start = position;
    long digits = readNumber(width, isFixedWidth);
    requireInRange(position - start <= (code == Code.MS ? width : DateTimes.MAX_PRECISION));
    return BigDecimal.valueOf(digits, position - start)
        .setScale(width, RoundingMode.HALF_UP)
        .movePointRight(DateTimes.MAX_PRECISION)
        .longValue();
  }

  private static boolean startsWithDigit(Token token) {
    return token.code() == null
        ? Texts.isDigit(token.text().charAt(0))
        : !NAME_CODES.contains(token.code()) && token.code() != Code.TZH;
  }

  private long readName(Stream<String> names) {
    List<String> candidates = names.toList();
    for (int index = 0; index < candidates.size(); index++) {
      String name = candidates.get(index);
      if (text.regionMatches(true, position, name, 0, name.length())) {
        position += name.length();
        return index;
      }
    }
    throw createError("expected one of " + candidates);
  }

  private long readNumber(int width, boolean isFixedWidth) {
    int start = position;
    while (position < text.length()
        && Texts.isDigit(text.charAt(position))
        && (!isFixedWidth || position - start < width)) {
      position++;
    }
    require(position > start && (!isFixedWidth || position - start == width), "expected a number");
    requireInRange(position - start <= 9);
    return Long.parseLong(text, start, position, 10);
  }

  private void skipSpace() {
    while (position < text.length() && Texts.isSpace(text.charAt(position))) {
      position++;
      surplusCount++;
    }
  }

  private long getField(Code code, long defaultValue) {
    return fields.getOrDefault(code, defaultValue);
  }

  private void setField(Code code, long value) {
    Long previous = fields.put(code, value);
    require(previous == null || previous == value, "conflicting values for " + code);
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw createError(problem);
    }
  }

  private void requireInRange(boolean condition) {
    if (!condition) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
    }
  }

  private SqlException createError(String problem) {
    return new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value \"" + text + "\" at character " + (position + 1) + ": " + problem);
  }
}
