package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.DateTimeTemplate.Code;
import dev.quorate.sql.function.DateTimeTemplate.Token;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.TimeZones;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.util.Collections;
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
  private static final Set<Code> TWELVE_HOUR_CODES =
      EnumSet.of(Code.HH, Code.HH12, Code.AM, Code.PM, Code.AM_DOTTED, Code.PM_DOTTED);
  private static final int MAX_OFFSET_HOURS = 15;

  private final String text;

  /** As in PostgreSQL, a field that is zero counts as absent. */
  private final Map<Code, Long> fields = new EnumMap<>(Code.class);

  private final Set<Code> readCodes = EnumSet.noneOf(Code.class);
  private int position;
  private int offsetSign;
  private int precision = DateTimes.MAX_PRECISION;
  private boolean isTwelveHourClock;

  /** After FX, each literal of the template consumes exactly one character. */
  private boolean isFixedFormat;

  /** How many more characters than the template has were skipped since the last field. */
  private int surplusCount;

  DateTimeReader(String text, String template) {
    this.text = text;
    List<Token> tokens = DateTimeTemplate.parse(template);
    for (int index = 0; index < tokens.size() && position < text.length(); index++) {
      Token token = tokens.get(index);
      Code code = token.code();
      if (code == null ? index == 0 : code != Code.FX) {
        skipSpace();
      }
      if (code == null) {
        skipLiteral(token);
        continue;
      }
      readCodes.add(code);
      require(
          Collections.disjoint(readCodes, ISO_WEEK_CODES)
              || Collections.disjoint(readCodes, GREGORIAN_CODES),
          "the template mixes Gregorian and ISO week date fields");
      boolean hasSuffix = !token.ordinalSuffix().isEmpty();
      readField(
          code,
          !token.isFillMode()
              && !hasSuffix
              && index + 1 < tokens.size()
              && startsWithDigit(tokens.get(index + 1)));
      if (hasSuffix && isNumber(code) && code != Code.TZM) {
        skipCharacter();
        skipCharacter();
      }
      surplusCount = isFixedFormat ? surplusCount : 0;
      skipSpace();
    }
  }

  long getDate() {
    return resolveFields().date();
  }

  long getTimestamp(ZoneId sessionZone) {
    Fields resolved = resolveFields();
    long local = DateTimes.createTimestamp(resolved.date(), resolved.time());
    long timestamp =
        offsetSign == 0
            ? TimeZones.fromLocal(local, sessionZone)
            : DateTimes.addMicroseconds(
                local,
                -offsetSign * DateTimes.createTime(getField(Code.TZH), getField(Code.TZM), 0));
    return DateTimes.roundToPrecision(timestamp, precision);
  }

  private record Fields(long date, long time) {}

  /** Checks every field, also those that the result does not use. */
  private Fields resolveFields() {
    long secondOfDay = getField(Code.SSSS);
    long hour = getField(Code.HH, secondOfDay / 3600);
    if (isTwelveHourClock) {
      require(hour >= 1 && hour <= 12, "hour " + hour + " is invalid for the 12-hour clock");
      hour = hour % 12 + 12 * getField(Code.PM);
    }
    long date = resolveDate();
    long second = getField(Code.SS, secondOfDay % 60);
    long fraction = 1000 * getField(Code.MS) + getField(Code.US);
    requireInRange(
        hour <= 23
            && second >= 0
            && second <= 59
            && fraction >= 0
            && fraction < DateTimes.MICROSECONDS_PER_SECOND);
    long time =
        DateTimes.createTime(
            hour,
            getField(Code.MI, secondOfDay / 60 % 60),
            second * DateTimes.MICROSECONDS_PER_SECOND + fraction);
    long offsetHours = getField(Code.TZH);
    long offsetMinutes = getField(Code.TZM);
    if (offsetHours < 0
        || offsetHours > MAX_OFFSET_HOURS
        || offsetMinutes < 0
        || offsetMinutes > 59) {
      throw new SqlException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"" + text + "\"");
    }
    return new Fields(date, time);
  }

  private long resolveDate() {
    long year = getField(Code.YYYY) * (getField(Code.BC) == 1 ? -1 : 1);
    year += year < 0 ? 1 : 0;
    LocalDate base = null;
    if (getField(Code.J) != 0) {
      base =
          DateTimes.toLocalDate(
              DateTimes.checkDate(getField(Code.J) - DateTimes.JULIAN_DAY_OFFSET));
      year = base.getYear();
    }
    if (getField(Code.IW) != 0) {
      long day = getField(Code.D, 2);
      base =
          DateTimes.toLocalDate(DateTimes.createDate(year, 1, 4))
              .with(DayOfWeek.MONDAY)
              .plusDays(7 * (getField(Code.IW) - 1) + (day > 1 ? day - 2 : 6));
      year = base.getYear();
    }
    long month = getField(Code.MM, base == null ? 1 : base.getMonthValue());
    long day = getField(Code.DD, base == null ? 1 : base.getDayOfMonth());
    long dayOfYear = getField(Code.DDD);
    if (dayOfYear != 0 && (month <= 1 || day <= 1)) {
      require(year != 0 || getField(Code.BC) != 0, "a day of the year needs a year");
      LocalDate first = DateTimes.toLocalDate(DateTimes.createDate(year, 1, 1));
      requireInRange(dayOfYear > 0 && dayOfYear <= first.lengthOfYear());
      month = month <= 1 ? first.plusDays(dayOfYear - 1).getMonthValue() : month;
      day = day <= 1 ? first.plusDays(dayOfYear - 1).getDayOfMonth() : day;
    } else if (base == null && getField(Code.YYYY) == 0) {
      // With no year, a day beyond the end of its month continues into the next one.
      requireInRange(day >= 1 && day <= 31);
      return DateTimes.createDate(year, month, 1) + day - 1;
    }
    return DateTimes.createDate(year, month, day);
  }

  private void readField(Code code, boolean isFixedWidth) {
    isTwelveHourClock |= TWELVE_HOUR_CODES.contains(code);
    switch (code) {
      case AM, PM -> setField(Code.PM, readName(Stream.of("AM", "PM")));
      case AM_DOTTED, PM_DOTTED -> setField(Code.PM, readName(Stream.of("A.M.", "P.M.")));
      case AD, BC -> setField(Code.BC, readName(Stream.of("AD", "BC")));
      case AD_DOTTED, BC_DOTTED -> setField(Code.BC, readName(Stream.of("A.D.", "B.C.")));
      case MONTH, MON ->
          setField(Code.MM, 1 + readName(listNames(Stream.of(Month.values()), code == Code.MON)));
      case DAY, DY -> {
        long day = 1 + readName(listNames(Stream.of(DayOfWeek.values()), code == Code.DY));
        setWeekday(day % 7);
      }
      case ID -> setWeekday(readNumber(1, isFixedWidth));
      case D -> setField(code, readNumber(1, isFixedWidth));
      case Q -> readNumber(1, isFixedWidth);
      case HH, HH12, HH24 -> setField(Code.HH, readNumber(2, isFixedWidth));
      case MI, SS, MM, DD, IW -> setField(code, readNumber(2, isFixedWidth));
      case DDD -> setField(code, readNumber(3, isFixedWidth));
      case J -> setField(code, readNumber(1, isFixedWidth));
      case SSSS, SSSSS -> setField(Code.SSSS, readNumber(code.name().length(), isFixedWidth));
      case YYYY, IYYY -> setField(Code.YYYY, readNumber(4, isFixedWidth));
      case YYY, YY, Y, IYY, IY, I -> {
        int start = position;
        long year = readNumber(code.name().length(), isFixedWidth);
        setField(Code.YYYY, year);
        // A partial year is completed to the one nearest 2020.
        if (position - start < 4) {
          fields.put(
              Code.YYYY, year + (year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000));
        }
      }
      case MS -> readFraction(code, 3, 3, isFixedWidth);
      case US -> readFraction(code, 6, 6, isFixedWidth);
      case FF1, FF2, FF3, FF4, FF5, FF6 -> {
        precision = code.ordinal() - Code.FF1.ordinal() + 1;
        readFraction(Code.US, precision, 6, isFixedWidth);
      }
      case TZH -> {
        // After surplus spaces, the separator that the template skipped may have been the sign.
        boolean hasSign = "+- ".indexOf(peek()) >= 0;
        boolean isNegative =
            hasSign ? peek() == '-' : surplusCount > 0 && text.startsWith("-", position - 1);
        offsetSign = isNegative ? -1 : 1;
        position += hasSign ? 1 : 0;
        setField(code, readNumber(2, isFixedWidth));
      }
      case TZM -> {
        offsetSign = offsetSign == 0 ? 1 : offsetSign;
        setField(code, readNumber(2, isFixedWidth));
      }
      case FX -> isFixedFormat = true;
      default -> throw SqlException.unsupported("template pattern " + code + " in input");
    }
  }

  /** Stores a day that counts from Sunday as 0 or 7, in the form of D, where Sunday is 1. */
  private void setWeekday(long day) {
    setField(Code.D, day);
    fields.put(Code.D, day >= 7 ? 1 : day + 1);
  }

  /** A separator skips one separator, if there is one. Other text skips any one character. */
  private void skipLiteral(Token token) {
    if (isFixedFormat) {
      skipCharacter();
    } else if (!token.isQuoted() && isSeparator(token.text().charAt(0))) {
      boolean isSkipped = isSeparator(peek());
      position += isSkipped ? 1 : 0;
      surplusCount -= isSkipped ? 0 : 1;
    } else if (surplusCount > 0) {
      surplusCount--;
    } else {
      skipCharacter();
    }
  }

  private static boolean isSeparator(char character) {
    return Texts.isSpace(character)
        || (character > ' ' && character <= '~' && !Character.isLetterOrDigit(character));
  }

  /** Reads a fraction of a second, in the unit that has {@code scale} decimal digits. */
  private void readFraction(Code code, int width, int scale, boolean isFixedWidth) {
    int start = position;
    long digits = readNumber(width, isFixedWidth);
    setField(code, digits);
    fields.put(code, digits * Math.powExact(10, Math.max(0, scale - (position - start))));
  }

  private static boolean startsWithDigit(Token token) {
    Code code = token.code();
    return code == null ? Texts.isDigit(token.text().charAt(0)) : isNumber(code);
  }

  private static boolean isNumber(Code code) {
    return !NAME_CODES.contains(code) && code != Code.TZH && code != Code.FX;
  }

  private static Stream<String> listNames(Stream<? extends Enum<?>> values, boolean isAbbreviated) {
    return values.map(value -> isAbbreviated ? value.name().substring(0, 3) : value.name());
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

  /** Reads an integer with an optional sign, which counts toward {@code width}. */
  private long readNumber(int width, boolean isFixedWidth) {
    while (Texts.isSpace(peek())) {
      position++;
    }
    int start = position;
    position += peek() == '+' || peek() == '-' ? 1 : 0;
    int digitStart = position;
    long number = 0;
    while (Texts.isDigit(peek()) && (!isFixedWidth || position - start < width)) {
      number = Math.min(10 * number + text.charAt(position++) - '0', Integer.MAX_VALUE + 1L);
    }
    require(
        position > digitStart && (!isFixedWidth || position - start == width), "expected a number");
    requireInRange(number <= Integer.MAX_VALUE);
    return text.charAt(start) == '-' ? -number : number;
  }

  private void skipSpace() {
    while (!isFixedFormat && Texts.isSpace(peek())) {
      position++;
      surplusCount++;
    }
  }

  private void skipCharacter() {
    position += position < text.length() ? Character.charCount(text.codePointAt(position)) : 0;
  }

  private char peek() {
    return position < text.length() ? text.charAt(position) : 0;
  }

  private long getField(Code code) {
    return fields.getOrDefault(code, 0L);
  }

  private long getField(Code code, long defaultValue) {
    return getField(code) == 0 ? defaultValue : getField(code);
  }

  private void setField(Code code, long value) {
    require(getField(code, value) == value, "conflicting values for " + code);
    fields.put(code, value);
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
