package dev.quorate.sql.settings;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.type.DateStyle;
import dev.quorate.sql.type.Encoding;
import dev.quorate.sql.type.TimeZones;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the values of settings. Each method takes the setting's name for its errors. */
final class SettingValues {
  private record Unit(String suffix, double factor) {}

  /** Units are in descending order, in milliseconds and in kibibytes. */
  private static final List<Unit> DURATION_UNITS =
      List.of(
          new Unit("d", 86_400_000),
          new Unit("h", 3_600_000),
          new Unit("min", 60_000),
          new Unit("s", 1000),
          new Unit("ms", 1),
          new Unit("us", 0.001));

  private static final List<Unit> MEMORY_UNITS =
      List.of(
          new Unit("TB", 1 << 30),
          new Unit("GB", 1 << 20),
          new Unit("MB", 1 << 10),
          new Unit("kB", 1),
          new Unit("B", 1.0 / 1024));

  private static final int MIN_MEMORY_KIBIBYTES = 64;
  private static final int MAX_NAME_LENGTH = 63;
  private static final Pattern QUANTITY =
      Pattern.compile(
          "\\s*+([-+]?(?:\\d{1,20}(?:\\.\\d{0,20})?|\\.\\d{1,20}))\\s*+([a-zA-Z]*+)\\s*+");
  private static final Pattern HOUR_OFFSET = Pattern.compile("[-+]?\\d{1,2}(\\.\\d{1,6})?");

  private SettingValues() {}

  static String normalizeBoolean(String name, String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "on", "true", "t", "yes", "y", "1" -> "on";
      case "off", "false", "f", "no", "n", "0" -> "off";
      default ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "parameter \"" + name + "\" requires a Boolean value");
    };
  }

  static String normalizeChoice(String name, String value, List<String> choices) {
    String choice = value.toLowerCase(Locale.ROOT);
    if (!choices.contains(choice)) {
      throw createInvalidValueError(name, value)
          .with(SqlException.Field.HINT, "Available values: " + String.join(", ", choices) + ".");
    }
    return choice;
  }

  static String normalizeInteger(String name, String value, int minimum, int maximum) {
    return Long.toString(parseQuantity(name, value, List.of(), minimum, maximum));
  }

  static String normalizeDuration(String name, String value) {
    return formatQuantity(parseMillis(name, value), DURATION_UNITS);
  }

  static String normalizeThreshold(String name, String value) {
    long millis = parseThresholdMillis(name, value);
    return millis < 0 ? "-1" : formatQuantity(millis, DURATION_UNITS);
  }

  /** Parses a duration, or -1 for none. */
  static long parseThresholdMillis(String name, String value) {
    return parseQuantity(name, value, DURATION_UNITS, -1, Integer.MAX_VALUE);
  }

  static String normalizeMemory(String name, String value) {
    return formatQuantity(parseKibibytes(name, value), MEMORY_UNITS);
  }

  static long parseMillis(String name, String value) {
    return parseQuantity(name, value, DURATION_UNITS, 0, Integer.MAX_VALUE);
  }

  static long parseKibibytes(String name, String value) {
    return parseQuantity(name, value, MEMORY_UNITS, MIN_MEMORY_KIBIBYTES, Integer.MAX_VALUE);
  }

  static String normalizeApplicationName(String value) {
    return value.substring(0, Math.min(value.length(), MAX_NAME_LENGTH)).replaceAll("[^ -~]", "?");
  }

  static String normalizeEncoding(String value) {
    return Encoding.normalizeName(value).equals("SQLASCII")
        ? "SQL_ASCII"
        : Encoding.parse(value).name();
  }

  /** Returns {@code current} with the parts that {@code value} names. */
  static DateStyle parseDateStyle(String value, DateStyle current) {
    return parseDateStyle(value, current, DateStyle.DEFAULT);
  }

  static DateStyle parseDateStyle(String value, DateStyle current, DateStyle initial) {
    String name = Settings.DATE_STYLE;
    Set<DateStyle.Output> outputs = EnumSet.noneOf(DateStyle.Output.class);
    Set<DateStyle.FieldOrder> orders = EnumSet.noneOf(DateStyle.FieldOrder.class);
    DateStyle base = current;
    for (String word : splitIdentifiers(name, value)) {
      String key = word.toUpperCase(Locale.ROOT);
      switch (key) {
        case "ISO", "SQL", "POSTGRES", "GERMAN" -> outputs.add(DateStyle.Output.valueOf(key));
        case "POSTGRESQL" -> outputs.add(DateStyle.Output.POSTGRES);
        case "MDY", "US", "NONEURO", "NONEUROPEAN" -> orders.add(DateStyle.FieldOrder.MDY);
        case "DMY", "EURO", "EUROPEAN" -> orders.add(DateStyle.FieldOrder.DMY);
        case "YMD" -> orders.add(DateStyle.FieldOrder.YMD);
        case "DEFAULT" -> base = initial;
        default ->
            throw createInvalidValueError(name, value)
                .with(SqlException.Field.DETAIL, "Unrecognized key word: \"" + word + "\".");
      }
    }
    if (outputs.size() > 1 || orders.size() > 1) {
      throw createInvalidValueError(name, value)
          .with(SqlException.Field.DETAIL, "Conflicting \"datestyle\" specifications.");
    }
    return new DateStyle(
        outputs.stream().findAny().orElse(base.output()),
        orders.stream()
            .findAny()
            .orElse(
                outputs.contains(DateStyle.Output.GERMAN)
                    ? DateStyle.FieldOrder.DMY
                    : base.order()));
  }

  static String normalizeIntervalStyle(String name, String value) {
    String style = value.toLowerCase(Locale.ROOT);
    return switch (style) {
      case "postgres", "iso_8601" -> style;
      case "postgres_verbose", "sql_standard" ->
          throw SqlException.unsupported(name + " = " + value);
      default -> throw createInvalidValueError(name, value);
    };
  }

  /** A number is hours east of Greenwich; it is shown in POSIX form, whose sign is the opposite. */
  static String normalizeTimeZone(String name, String value) {
    try {
      if (HOUR_OFFSET.matcher(value).matches()) {
        int seconds = new BigDecimal(value).multiply(BigDecimal.valueOf(3600)).intValue();
        String posixName = "<" + formatOffset(seconds) + ">" + formatOffset(-seconds);
        TimeZones.parse(posixName);
        return posixName;
      }
      ZoneId zone = TimeZones.parseSetting(value);
      if (zone.getId().equalsIgnoreCase(value)) {
        return zone.getId();
      }
      return zone instanceof ZoneOffset ? value.toUpperCase(Locale.ROOT) : value;
    } catch (SqlException e) {
      throw createInvalidValueError(name, value);
    }
  }

  private static String formatOffset(int seconds) {
    int minutes = Math.abs(seconds) / 60;
    return (seconds < 0 ? "-" : "+")
        + "%02d".formatted(minutes / 60)
        + (minutes % 60 == 0 ? "" : ":%02d".formatted(minutes % 60));
  }

  /** Splits a comma-separated list of identifiers, and folds the unquoted ones to lower case. */
  static List<String> splitIdentifiers(String name, String value) {
    List<String> identifiers = Identifiers.splitIdentifiers(value, ',');
    if (identifiers == null) {
      throw createInvalidValueError(name, value)
          .with(SqlException.Field.DETAIL, "List syntax is invalid.");
    }
    return List.copyOf(identifiers);
  }

  private static long parseQuantity(
      String name, String value, List<Unit> units, int minimum, int maximum) {
    Matcher matcher = QUANTITY.matcher(value);
    if (!matcher.matches()) {
      throw createInvalidValueError(name, value);
    }
    String suffix = matcher.group(2);
    double factor =
        suffix.isEmpty()
            ? 1
            : units.stream()
                .filter(unit -> unit.suffix().equals(suffix))
                .findFirst()
                .orElseThrow(() -> createInvalidValueError(name, value))
                .factor();
    long quantity = Math.round(Double.parseDouble(matcher.group(1)) * factor);
    if (quantity < minimum || quantity > maximum) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%d is outside the valid range for parameter \"%s\" (%d .. %d)"
              .formatted(quantity, name, minimum, maximum));
    }
    return quantity;
  }

  private static String formatQuantity(long quantity, List<Unit> units) {
    for (Unit unit : units) {
      long factor = (long) unit.factor();
      if (quantity != 0 && quantity % factor == 0) {
        return quantity / factor + unit.suffix();
      }
    }
    return "0";
  }

  private static SqlException createInvalidValueError(String name, String value) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid value for parameter \"" + name + "\": \"" + value + "\"");
  }
}
