package dev.quorate.server.session;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.settings.LoginSettings;
import dev.quorate.sql.settings.Settings;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Finds the settings in a startup message. */
final class StartupParameters {
  /** A word of {@code options}, in which a backslash escapes the next character. */
  private static final Pattern WORD = Pattern.compile("(?:[^\\s\\\\]++|\\\\.)++");

  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

  private StartupParameters() {}

  static Map<String, String> getSettings(Map<String, String> parameters) {
    Map<String, String> settings = parseOptions(parameters.getOrDefault("options", ""));
    parameters.forEach((name, value) -> {
      switch (name) {
        case "user", "database", "options", "replication" -> {}
        default -> addSetting(settings, name, value);
      }
    });
    return settings;
  }

  /**
   * A later value replaces an earlier one, but a DateStyle changes only the fields that it names.
   */
  private static void addSetting(Map<String, String> settings, String name, String value) {
    if (name.equalsIgnoreCase(Settings.DATE_STYLE)) {
      settings.merge(Settings.DATE_STYLE, value, LoginSettings::combineDateStyles);
    } else {
      settings.remove(name);
      settings.put(name, value);
    }
  }

  /**
   * Returns whether the client may be Go's lib/pq, which always sends this name and value. libpq
   * does so only with that value in PGDATESTYLE, and has no read timeout either.
   */
  static boolean mayBeLibPq(Map<String, String> parameters) {
    return "ISO, MDY".equals(parameters.get("datestyle"));
  }

  /** Returns whether the connection is for logical replication. */
  static boolean isReplication(Map<String, String> parameters) {
    String value = parameters.getOrDefault("replication", "off");
    if (!value.matches("database|(?i)false|off|no|0")) {
      throw SqlException.unsupported("physical replication")
          .with(SqlException.Field.HINT, "For logical replication, use replication=database.");
    }
    return value.equals("database");
  }

  /** Parses the forms {@code -c name=value}, {@code -cname=value} and {@code --name=value}. */
  private static Map<String, String> parseOptions(String options) {
    Map<String, String> settings = new LinkedHashMap<>();
    Iterator<String> words =
        WORD.matcher(options)
            .results()
            .map(word -> ESCAPE.matcher(word.group()).replaceAll("$1"))
            .iterator();
    while (words.hasNext()) {
      String word = words.next();
      String argument = word.equals("-c") && words.hasNext() ? word + words.next() : word;
      int equalsIndex = argument.indexOf('=');
      if (equalsIndex < 0 || !(argument.startsWith("-c") || argument.startsWith("--"))) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "invalid startup option \"" + argument + "\": expected -c name=value");
      }
      addSetting(
          settings,
          argument.substring(2, equalsIndex).replace('-', '_'),
          argument.substring(equalsIndex + 1));
    }
    return settings;
  }
}
