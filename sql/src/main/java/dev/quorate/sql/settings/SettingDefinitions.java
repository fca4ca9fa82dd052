package dev.quorate.sql.settings;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DateStyle;
import dev.quorate.sql.type.Encoding;
import dev.quorate.sql.type.Resources;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The built-in settings. */
public final class SettingDefinitions {
  static final List<String> MESSAGE_LEVELS =
      List.of(
          "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "notice", "warning",
          "error");

  private static final Set<String> REPORTED_NAMES =
      Set.of(
          "application_name",
          "client_encoding",
          "DateStyle",
          "default_transaction_read_only",
          "in_hot_standby",
          "integer_datetimes",
          "IntervalStyle",
          "server_encoding",
          "server_version",
          "session_authorization",
          "standard_conforming_strings",
          "TimeZone");

  private static final Set<String> SUPERUSER_NAMES =
      Set.of(
          "deadlock_timeout",
          "lc_messages",
          "log_min_duration_statement",
          "log_statement",
          "session_replication_role");

  private static final Set<String> DEFAULT_STYLES =
      Set.of("ISO", "MDY", "ISOMDY", "UTF8", "UNICODE", "SQLASCII");

  private static final Set<String> UNSUPPORTED_NAMES =
      Resources.readWords(SettingDefinitions.class, "unsupported.txt");
  private static final Map<String, SettingDefinition> BY_NAME =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  static {
    defineConstants();
    defineEffectiveSettings();
    defineSingleValuedSettings();
    defineIgnoredSettings();
  }

  private SettingDefinitions() {}

  /** Returns the setting called {@code name}, in any case. */
  public static @Nullable SettingDefinition find(String name) {
    return BY_NAME.get(name);
  }

  /** Returns whether {@code name} is a setting of PostgreSQL that has no definition here. */
  static boolean isUnsupported(String name) {
    return UNSUPPORTED_NAMES.contains(name.toLowerCase(Locale.ROOT));
  }

  /** Returns whether only a superuser may set or reset {@code name}, in any case. */
  public static boolean needsSuperuser(String name) {
    SettingDefinition definition = find(name);
    return definition != null && SUPERUSER_NAMES.contains(definition.name());
  }

  /** Returns whether {@link Settings#requireSupported} must follow this assignment. */
  public static boolean needsVersionCheck(String name, List<String> values) {
    return (name.equalsIgnoreCase(Settings.DATE_STYLE)
            || name.equalsIgnoreCase(Settings.CLIENT_ENCODING))
        && !values.stream()
            .allMatch(value -> DEFAULT_STYLES.contains(Encoding.normalizeName(value)));
  }

  public static SqlException createPermissionError(String name) {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set parameter \"" + name + "\"");
  }

  /** Returns every setting, in name order. */
  public static List<SettingDefinition> listAll() {
    return List.copyOf(BY_NAME.values());
  }

  private static void defineConstants() {
    define("server_version", "15.0 (Quorate)", "string", null);
    define("server_version_num", "150000", "integer", null);
    define("server_encoding", "UTF8", "string", null);
    define("lc_collate", "C", "string", null);
    define("lc_ctype", "C.UTF-8", "string", null);
    define("integer_datetimes", "on", "bool", null);
    define("in_hot_standby", "off", "bool", null);
    define("fsync", "on", "bool", null);
    define("wal_level", "logical", "enum", null);
    define("data_directory_mode", "0700", "integer", null);
    define("max_replication_slots", Integer.toString(Settings.MAX_SLOT_COUNT), "integer", null);
    define("max_wal_senders", Integer.toString(Settings.MAX_SLOT_COUNT), "integer", null);
    // A client session gets its node's value from LoginSettings.create.
    define("max_connections", "0", "integer", null);
    define("max_identifier_length", "63", "integer", null);
    define("max_index_keys", "32", "integer", null);
    define("max_function_args", "100", "integer", null);
    define("max_prepared_transactions", "0", "integer", null);
  }

  private static void defineEffectiveSettings() {
    define(
        "application_name",
        "",
        "string",
        (_, value) -> SettingValues.normalizeApplicationName(value));
    define("session_replication_role", "origin", "enum", choose("origin", "replica", "local"));
    define(
        Settings.CLIENT_ENCODING,
        "UTF8",
        "string",
        (_, value) -> SettingValues.normalizeEncoding(value));
    // Settings.withValue merges it with the current value.
    defineText(Settings.DATE_STYLE, DateStyle.DEFAULT.toString());
    define("IntervalStyle", "postgres", "enum", SettingValues::normalizeIntervalStyle);
    define("TimeZone", "UTC", "string", SettingValues::normalizeTimeZone);
    define(
        "search_path",
        "\"$user\", public",
        "string",
        (name, value) -> {
          SettingValues.splitIdentifiers(name, value);
          return value;
        });
    defineText("role", "none");
    defineText("session_authorization", "");
    define(
        "extra_float_digits",
        "1",
        "integer",
        (name, value) -> SettingValues.normalizeInteger(name, value, -15, 3));
    defineQuantity("work_mem", "16MB", SettingUnit.KIBIBYTES, SettingValues::normalizeMemory);
    define(
        "client_min_messages",
        "notice",
        "enum",
        (name, value) -> SettingValues.normalizeChoice(name, value, MESSAGE_LEVELS));
    define(
        "quorate.local_execution",
        "auto",
        "enum",
        (name, value) ->
            SettingValues.normalizeChoice(name, value, List.of("auto", "always", "off")));
    defineBoolean(LoginSettings.AVOID_COORDINATOR, "off");
    defineQuantity(
        "statement_timeout", "0", SettingUnit.MILLISECONDS, SettingValues::normalizeDuration);
    defineQuantity(
        "wal_sender_timeout", "1min", SettingUnit.MILLISECONDS, SettingValues::normalizeDuration);
    defineQuantity("lock_timeout", "0", SettingUnit.MILLISECONDS, SettingValues::normalizeDuration);
    defineQuantity(
        "log_min_duration_statement",
        "-1",
        SettingUnit.MILLISECONDS,
        SettingValues::normalizeThreshold);
    defineQuantity(
        "idle_in_transaction_session_timeout",
        "0",
        SettingUnit.MILLISECONDS,
        SettingValues::normalizeDuration);
    define(
        "default_transaction_isolation",
        "serializable",
        "enum",
        choose("serializable", "repeatable read", "read committed", "read uncommitted"));
    defineBoolean("default_transaction_read_only", "off");
    defineBoolean("row_security", "on");
    BinaryOperator<String> refuse =
        (name, _) -> {
          throw SqlException.unsupported("setting " + name + " by name")
              .with(SqlException.Field.HINT, "Use SET TRANSACTION.");
        };
    define("transaction_isolation", "serializable", "enum", refuse);
    define("transaction_read_only", "off", "bool", refuse);
    define("transaction_deferrable", "off", "bool", refuse);
  }

  /** Defines the settings of which only the default is implemented. */
  private static void defineSingleValuedSettings() {
    defineSingleValued("bytea_output", "hex", "enum", choose("hex", "escape"));
    defineSingleValued(
        "standard_conforming_strings", "on", "bool", SettingValues::normalizeBoolean);
    defineSingleValued(
        "password_encryption", "scram-sha-256", "enum", choose("scram-sha-256", "md5"));
    defineSingleValued("default_table_access_method", "heap", "string", (_, value) -> value);
    defineEquivalent("default_tablespace", "", "|pg_default");
    // The locale en_US differs from C only in the currency symbol.
    for (String name : List.of("lc_messages", "lc_numeric", "lc_time")) {
      defineEquivalent(name, "C", "|POSIX|(C|en_US)(\\.(?i)utf-?8)?");
    }
    defineEquivalent("lc_monetary", "C", "|POSIX|C(\\.(?i)utf-?8)?");
    defineSingleValued("array_nulls", "on", "bool", SettingValues::normalizeBoolean);
    defineSingleValued("transform_null_equals", "off", "bool", SettingValues::normalizeBoolean);
    defineSingleValued("default_with_oids", "off", "bool", SettingValues::normalizeBoolean);

    defineSingleValued("idle_session_timeout", "0", "integer", SettingValues::normalizeDuration);
    defineSingleValued("transaction_timeout", "0", "integer", SettingValues::normalizeDuration);
  }

  /** Defines the settings that tools set, and that change no result. */
  private static void defineIgnoredSettings() {
    for (String name :
        List.of(
            "check_function_bodies",
            "synchronize_seqscans",
            "escape_string_warning",
            "jit",
            "enable_seqscan",
            "enable_indexscan",
            "enable_indexonlyscan",
            "enable_bitmapscan",
            "enable_hashjoin",
            "enable_mergejoin",
            "enable_nestloop",
            "enable_hashagg",
            "enable_sort",
            "enable_material")) {
      defineBoolean(name, "on");
    }
    defineBoolean("default_transaction_deferrable", "off");
    define(
        "synchronous_commit",
        "on",
        "enum",
        (name, value) ->
            Set.of("local", "remote_write", "remote_apply").contains(value)
                ? value
                : SettingValues.normalizeBoolean(name, value));
    define(
        "plan_cache_mode",
        "auto",
        "enum",
        choose("auto", "force_generic_plan", "force_custom_plan"));
    define("xmloption", "content", "enum", choose("content", "document"));
    defineQuantity(
        "maintenance_work_mem", "64MB", SettingUnit.KIBIBYTES, SettingValues::normalizeMemory);
    defineQuantity(
        "deadlock_timeout", "1s", SettingUnit.MILLISECONDS, SettingValues::normalizeDuration);
    for (String name :
        List.of(
            "tcp_keepalives_idle",
            "tcp_keepalives_interval",
            "tcp_keepalives_count",
            "tcp_user_timeout")) {
      define(
          name,
          "0",
          "integer",
          (setting, value) -> SettingValues.normalizeInteger(setting, value, 0, Integer.MAX_VALUE));
    }
    define(
        "max_parallel_workers_per_gather",
        "11",
        "integer",
        (name, value) -> SettingValues.normalizeInteger(name, value, 0, 1024));
    define(
        "parallel_setup_cost",
        "3000",
        "integer",
        (name, value) -> SettingValues.normalizeInteger(name, value, 0, Integer.MAX_VALUE));
    defineText("random_page_cost", "4");
    defineText("seq_page_cost", "1");
    defineText("effective_cache_size", "4GB");
    define("log_statement", "none", "enum", choose("none", "ddl", "mod", "all"));
    defineText("default_text_search_config", "pg_catalog.simple");
    define("default_toast_compression", "pglz", "enum", choose("pglz", "lz4"));
  }

  private static BinaryOperator<String> choose(String... choices) {
    return (name, value) -> SettingValues.normalizeChoice(name, value, List.of(choices));
  }

  private static void defineSingleValued(
      String name, String onlyValue, String valueType, BinaryOperator<String> normalizer) {
    define(
        name,
        onlyValue,
        valueType,
        (_, value) -> {
          if (!normalizer.apply(name, value).equals(onlyValue)) {
            throw SqlException.unsupported(name + " = " + value);
          }
          return onlyValue;
        });
  }

  /** Defines a setting that accepts only {@code pattern}, the values that act as its default. */
  private static void defineEquivalent(String name, String defaultValue, String pattern) {
    define(
        name,
        defaultValue,
        "string",
        (_, value) -> {
          if (!value.matches(pattern)) {
            throw SqlException.unsupported(name + " = " + value);
          }
          return value;
        });
  }

  private static void defineQuantity(
      String name, String defaultValue, SettingUnit unit, BinaryOperator<String> normalizer) {
    BY_NAME.put(
        name, new SettingDefinition(name, defaultValue, "integer", unit, false, normalizer));
  }

  private static void defineText(String name, String defaultValue) {
    define(name, defaultValue, "string", (_, value) -> value);
  }

  private static void defineBoolean(String name, String defaultValue) {
    define(name, defaultValue, "bool", SettingValues::normalizeBoolean);
  }

  private static void define(
      String name,
      String defaultValue,
      String valueType,
      @Nullable BinaryOperator<String> normalizer) {
    BY_NAME.put(
        name,
        new SettingDefinition(
            name,
            defaultValue,
            valueType,
            SettingUnit.NONE,
            REPORTED_NAMES.contains(name),
            normalizer));
  }
}
