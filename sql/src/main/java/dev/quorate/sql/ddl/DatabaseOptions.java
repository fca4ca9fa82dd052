package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.Option;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The options of one CREATE or ALTER DATABASE. */
final class DatabaseOptions {
  private static final Set<String> ALTERABLE_NAMES =
      Set.of("is_template", "allow_connections", "connection_limit");

  /** The options that select what every database has, with the spellings of that value. */
  private static final Map<String, Pattern> FIXED_VALUES =
      Map.of(
          "encoding", Pattern.compile("(?i)utf[-_]?8|unicode|6"),
          "locale", Pattern.compile("(?i)c\\.utf-?8"),
          "lc_ctype", Pattern.compile("(?i)c\\.utf-?8"),
          "lc_collate", Pattern.compile("(?i)c|posix|c\\.utf-?8"),
          "locale_provider", Pattern.compile("(?i)libc"),
          "tablespace", Pattern.compile("pg_default"),
          "strategy", Pattern.compile("(?i)wal_log|file_copy"));

  private static final Set<String> UNSUPPORTED_NAMES =
      Set.of("oid", "icu_locale", "collation_version", "location");

  private final Map<String, Option> optionsByName = new HashMap<>();

  DatabaseOptions(List<Option> options, boolean isCreation) {
    for (Option option : options) {
      String name = option.name();
      boolean isCreationOption =
          FIXED_VALUES.containsKey(name) || name.equals("owner") || name.equals("template");
      if (UNSUPPORTED_NAMES.contains(name)) {
        throw SqlException.unsupported("the database option " + name.toUpperCase(Locale.ROOT));
      }
      if (!ALTERABLE_NAMES.contains(name) && !(isCreation && isCreationOption)) {
        throw option
            .position()
            .attachTo(
                new SqlException(SqlState.SYNTAX_ERROR, "option \"" + name + "\" not recognized"));
      }
      if (optionsByName.put(name, option) != null) {
        throw option
            .position()
            .attachTo(new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options"));
      }
      Pattern accepted = FIXED_VALUES.get(name);
      if (accepted != null
          && option.value() != null
          && !accepted.matcher(option.value()).matches()) {
        throw SqlException.unsupported(
                "a database with %s \"%s\""
                    .formatted(name.toUpperCase(Locale.ROOT), option.value()))
            .with(
                SqlException.Field.HINT,
                "Omit the option. Every database has UTF8 and the locale C.UTF-8, which sorts by code point.");
      }
    }
  }

  /** Returns null if the option is absent or DEFAULT. */
  @Nullable String findText(String name) {
    Option option = optionsByName.get(name);
    return option == null ? null : option.value();
  }

  DatabaseDefinition.Options applyTo(DatabaseDefinition.Options old) {
    DatabaseDefinition.Options defaults = DatabaseDefinition.Options.DEFAULT;
    return new DatabaseDefinition.Options(
        getValue("is_template", old.isTemplate(), defaults.isTemplate(), Option::getBoolean),
        getValue(
            "allow_connections",
            old.allowsConnections(),
            defaults.allowsConnections(),
            Option::getBoolean),
        getValue(
            "connection_limit",
            old.connectionLimit(),
            defaults.connectionLimit(),
            DatabaseOptions::parseConnectionLimit));
  }

  private <T> T getValue(String name, T old, T defaultValue, Function<Option, T> parser) {
    Option option = optionsByName.get(name);
    return option == null ? old : option.value() == null ? defaultValue : parser.apply(option);
  }

  private static int parseConnectionLimit(Option option) {
    if (!option.getText().matches("-1|\\+?[0-9]{1,9}")) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid connection limit: " + option.getText());
    }
    return Integer.parseInt(option.getText());
  }
}
