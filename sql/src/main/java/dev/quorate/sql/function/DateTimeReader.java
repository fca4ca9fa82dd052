package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.DateTimeTemplate.Code;
import dev.quorate.sql.function.DateTimeTemplate.Token;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.TimeZones;
import java.math.BigDecimal;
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

  private final String text;
  private final Map<Code, Long> fields = new EnumMap<>(Code.class);
  private int position;
  private int offsetSign = 1;

  DateTimeReader(String text, String template) {
    this.text = text;
    List<Token> tokens = DateTimeTemplate.parse(template);
    for (int index = 0; index < tokens.size() && position < text.length(); index++) {
      Token token = tokens.get(index);
      Code code = token.code();
      if (code == null) {
        // A separator skips any one separator, and other literal text skips any one character.
        position +=
            Character.isLetterOrDigit(token.text().charAt(0))
                    || !Character.isLetterOrDigit(text.charAt(position))
                ? 1
                : 0;
      } else {
        skipSpace();
        readField(
            code,
            !token.isFillMode()
                && token.ordinalSuffix().isEmpty()
                && index + 1 < tokens.size()
                && startsWithDigit(tokens.get(index + 1)));
        position += token.ordinalSuffix().length();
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
      return DateTimes.checkDate(DateTimes.createDate(year, 1, 1) + getField(Code.DDD, 1) - 1);
    }
    return DateTimes.createDate(
        year, Math.max(getField(Code.MM, 1), 1), Math.max(getField(Code.DD, 1), 1));
  }

  long getTimestamp(ZoneId sessionZone) {
    long hour = getField(Code.HH24, 0);
    if (fields.containsKey(Code.HH12) || fields.containsKey(Code.PM)) {
      hour = getField(Code.HH12, hour);
      require(hour >= 1 && hour <= 12, "hour " + hour + " is invalid for the 12-hour clock");
      hour = hour % 12 + 12 * getField(Code.PM, 0);
    }
    if (hour > 23 || getField(Code.SS, 0) > 59) {
      throw DateTimes.createRangeError("time in \"" + text + "\" is");
    }
    long time =
        DateTimes.createTime(
            hour,
            getField(Code.MI, 0),
            getField(Code.SS, 0) * DateTimes.MICROSECONDS_PER_SECOND + getField(Code.US, 0));
    long local =
        DateTimes.createTimestamp(
            getDate(), time + getField(Code.SSSS, 0) * DateTimes.MICROSECONDS_PER_SECOND);
    if (!fields.containsKey(Code.TZH)) {
      return TimeZones.fromLocal(local, sessionZone);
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
      case YYYY, IYYY -> setField(Code.YYYY, readNumber(4, isFixedWidth));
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
      case MS, US, FF1, FF2, FF3, FF4, FF5, FF6 -> {
        int start = position;
        long digits =
            readNumber(
                code == Code.MS ? 3 : code == Code.US ? 6 : code.ordinal() - Code.FF1.ordinal() + 1,
                isFixedWidth);
        setField(
            Code.US, BigDecimal.valueOf(digits, position - start).movePointRight(6).longValue());
      }
      case TZH -> {
        position += text.startsWith("+", position) || text.startsWith("-", position) ? 1 : 0;
        offsetSign = text.startsWith("-", position - 1) ? -1 : 1;
        setField(code, readNumber(2, isFixedWidth));
      }
      case FX -> {}
      default -> throw SqlException.unsupported("template pattern " + code + " in input");
    }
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
    if (position - start > 9) {
      throw DateTimes.createRangeError("number in \"" + text + "\" is");
    }
    return Long.parseLong(text, start, position, 10);
  }

  private void skipSpace() {
    while (position < text.length() && Texts.isSpace(text.charAt(position))) {
      position++;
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

  private SqlException createError(String problem) {
    return new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value \"" + text + "\" at character " + (position + 1) + ": " + problem);
  }
}
