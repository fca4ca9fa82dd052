package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses one interval literal in PostgreSQL's, the SQL standard's or ISO 8601's notation. */
final class IntervalParser {
  private static final int MAX_TEXT_LENGTH = 256;
  private static final String NUMBER = "\\d+\\.?\\d*|\\.\\d+";
  private static final Pattern TOKEN =
      Pattern.compile(
          "[\\s,@]*(?:(?<word>[a-z]+)|(?<sign>[+-]?)\\s*(?:(?<time>\\d+:\\d+(?::\\d+)?(?:\\.\\d*)?)|(?<years>\\d+)-(?<months>\\d++)(?!-)|(?<number>"
              + NUMBER
              + ")\\s*(?<unit>(?!ago)[a-z]+)?))[\\s,]*");
  private static final Pattern ISO_TOKEN = Pattern.compile("t|(-?(?:" + NUMBER + "))([ymwdhs])");
  private static final Pattern ISO_ALTERNATIVE =
      Pattern.compile("p(\\d+)-(\\d+)-(\\d+)(?:t([\\d:.]+))?");

  /** The basic and the partial alternative formats, and a number with an exponent. */
  private static final Pattern ISO_OTHER_FORMS =
      Pattern.compile("p[-\\d.]*\\d(t[-\\d:.]*)?|pt[-\\d:.]*\\d|p.*\\de\\d.*");

  private final String original;
  private final List<TimeField> qualifier;
  private final Set<TimeField> seenFields = EnumSet.noneOf(TimeField.class);
  private long years;
  private long months;
  private long days;
  private long microseconds;

  /** The last field of {@code qualifier} is the unit of a trailing bare number. */
  IntervalParser(String original, List<TimeField> qualifier) {
    this.original = original;
    this.qualifier = qualifier;
  }

  Interval parse() {
    String text = Texts.stripSpace(original).toLowerCase(Locale.ROOT);
    require(text.length() <= MAX_TEXT_LENGTH);
    try {
      if (text.startsWith("p")) {
        parseIsoTokens(text);
      } else if (!parseSingleQuantity(text)) {
        parseTokens(text);
      }
      require(!seenFields.isEmpty());
      var _ = Math.toIntExact(years) + Math.toIntExact(months) + Math.toIntExact(days);
    } catch (ArithmeticException e) {
      throw new SqlException(
          SqlState.INTERVAL_FIELD_OVERFLOW,
          "interval field value out of range: \"" + original + "\"");
    }
    return Interval.create(12 * years + months, days, microseconds);
  }

  /** Parses the form that queries build for each row, such as "90 minutes", without a regex. */
  private boolean parseSingleQuantity(String text) {
    int space = text.indexOf(' ');
    TimeField field =
        space > 0 && Numerics.findMantissaEnd(text.substring(0, space)) == space
            ? TimeField.find(text.substring(space + 1))
            : null;
    if (field != null) {
      addField(field, text.substring(0, space));
    }
    return field != null;
  }

  private void parseTokens(String text) {
    Matcher token = TOKEN.matcher(text);
    boolean isHourDue = false;
    for (int position = 0; position < text.length(); position = token.end()) {
      require(token.region(position, text.length()).lookingAt());
      boolean isLast = token.end() == text.length();
      String sign = token.group("sign");
      if (token.group("word") != null) {
        require(isLast && token.group("word").equals("ago"));
        years = -years;
        months = -months;
        days = -days;
        microseconds = Math.negateExact(microseconds);
      } else if (token.group("time") != null) {
        addTime(sign, token.group("time").split(":"));
      } else if (token.group("years") != null) {
        requireBelow(token.group("months"), 12);
        addField(TimeField.YEAR, sign + token.group("years"));
        addField(TimeField.MONTH, sign + token.group("months"));
      } else if (token.group("unit") != null) {
        addField(TimeField.find(token.group("unit")), sign + token.group("number"));
      } else {
        addField(isLast ? qualifier.getLast() : TimeField.DAY, sign + token.group("number"));
      }
      // A number without a unit counts days only if hours follow it.
      require(!isHourDue || seenFields.contains(TimeField.HOUR));
      isHourDue = !isLast && token.group("number") != null && token.group("unit") == null;
    }
  }

  private void parseIsoTokens(String text) {
    Matcher alternative = ISO_ALTERNATIVE.matcher(text);
    if (alternative.matches()) {
      parseTokens(alternative.replaceFirst("$1 y $2 mon $3 d $4"));
      return;
    }
    if (ISO_OTHER_FORMS.matcher(text).matches()) {
      throw SqlException.unsupported("the ISO 8601 notation of the interval \"" + original + "\"");
    }
    Matcher token = ISO_TOKEN.matcher(text);
    boolean isTimePart = false;
    for (int position = 1; position < text.length(); position = token.end()) {
      require(token.region(position, text.length()).lookingAt());
      String unit = token.group(2);
      if (unit == null) {
        isTimePart = true;
      } else {
        require((isTimePart ? "hms" : "ymwd").contains(unit));
        addField(
            unit.equals("m") && !isTimePart ? TimeField.MONTH : TimeField.find(unit),
            token.group(1));
      }
    }
  }

  private void addTime(String sign, String[] parts) {
    boolean startsWithMinutes =
        parts.length == 2
            && (parts[1].contains(".")
                || qualifier.equals(List.of(TimeField.MINUTE, TimeField.SECOND)));
    String minutes = parts[startsWithMinutes ? 0 : 1];
    String seconds = startsWithMinutes || parts.length == 3 ? parts[parts.length - 1] : "0";
    requireBelow(minutes, 60);
    requireBelow(seconds, 61);
    addField(TimeField.HOUR, startsWithMinutes ? "0" : sign + parts[0]);
    addField(TimeField.MINUTE, sign + minutes);
    addField(TimeField.SECOND, sign + seconds);
  }

  /**
   * Adds {@code number} units. A fraction spills into smaller units, but a year's only to months.
   */
  private void addField(@Nullable TimeField field, String number) {
    if (field == null
        || field == TimeField.QUARTER
        || field.compareTo(TimeField.MILLENNIUM) > 0
        || !seenFields.add(field)) {
      throw createSyntaxError();
    }
    BigDecimal amount = new BigDecimal(number);
    long whole = amount.setScale(0, RoundingMode.DOWN).longValueExact();
    double fraction = amount.subtract(BigDecimal.valueOf(whole)).doubleValue();
    switch (field) {
      case DAY, WEEK -> {
        int unitDays = field == TimeField.WEEK ? 7 : 1;
        days =
            Math.addExact(
                Math.toIntExact(days), Math.multiplyExact(Math.toIntExact(whole), unitDays));
        addFractionalDays(fraction * unitDays);
      }
      case MONTH -> {
        months += Math.toIntExact(whole);
        addFractionalDays(fraction * Interval.DAYS_PER_MONTH);
      }
      case YEAR, DECADE, CENTURY, MILLENNIUM -> {
        years += Math.multiplyExact(Math.toIntExact(whole), field.getMonths() / 12);
        months += (long) Math.rint(fraction * field.getMonths());
      }
      default ->
          microseconds =
              Math.addExact(
                  microseconds,
                  Math.addExact(
                      Math.multiplyExact(whole, field.getMicroseconds()),
                      (long) Math.rint(fraction * (double) field.getMicroseconds())));
    }
  }

  private void addFractionalDays(double dayCount) {
    days += (long) dayCount;
    microseconds =
        Math.addExact(
            microseconds, (long) Math.rint(dayCount % 1 * DateTimes.MICROSECONDS_PER_DAY));
  }

  private static void requireBelow(String number, int bound) {
    if (Double.parseDouble(number) >= bound) {
      throw new ArithmeticException(number + " is not below " + bound);
    }
  }

  private void require(boolean condition) {
    if (!condition) {
      throw createSyntaxError();
    }
  }

  private SqlException createSyntaxError() {
    return new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid input syntax for type interval: \"" + original + "\"");
  }
}
