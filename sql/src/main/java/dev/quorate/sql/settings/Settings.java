package dev.quorate.sql.settings;

import com.github.benmanes.caffeine.cache.Interner;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.type.DateStyle;
import dev.quorate.sql.type.Encoding;
import dev.quorate.sql.type.TimeZones;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An immutable value for every setting. Those that statements need are parsed once. */
public final class Settings {
  /** The value of {@code max_replication_slots}. */
  public static final int MAX_SLOT_COUNT = 32;

  public static final String DATE_STYLE = "DateStyle";
  static final String CLIENT_ENCODING = "client_encoding";

  /** The limit on the total length of a session's names and values. */
  private static final int MAX_TOTAL_LENGTH = 1 << 20;

  private static final String DEFERRABLE = "transaction_deferrable";
  private static final String IDLE_TIMEOUT = "idle_in_transaction_session_timeout";

  // These exist only while a portal runs. No statement can set a name with a capital, and an older
  // release returns one with a dot unchanged.
  private static final String SESSION_SEARCH_PATH = "quorate.Session search path";
  private static final String BOUND_ROLE_OID = "quorate.Bound role OID";

  private static final Interner<Environment> ENVIRONMENTS = Interner.newWeakInterner();

  /**
   * The settings that a plan depends on. Equal environments are one instance.
   *
   * @param boundRoleOid the role that plans in place of {@code currentUser}, or 0
   * @param timeZone null if another node has set a zone that this node's JDK lacks
   */
  public record Environment(
      RoleReference authenticatedUser,
      RoleReference sessionUser,
      RoleReference currentUser,
      int boundRoleOid,
      List<String> searchPath,
      @Nullable ZoneId timeZone,
      DateStyle dateStyle,
      boolean hasExactFloatOutput,
      boolean permitsRowSecurity) {
    /** Returns the environment of a plan that needs the privileges of the role {@code oid}. */
    public Environment withBoundRoleOid(int oid) {
      return new Environment(
          authenticatedUser,
          sessionUser,
          currentUser,
          oid,
          searchPath,
          timeZone,
          dateStyle,
          hasExactFloatOutput,
          permitsRowSecurity);
    }
  }

  private final Map<String, String> values;
  private final Environment environment;
  private final Encoding clientEncoding;
  private final int extraFloatDigits;
  private final long workMemoryBytes;
  private final String planCacheMode;
  private final long statementTimeoutMillis;
  private final long lockTimeoutMillis;
  private final LocalExecutionMode localExecutionMode;
  private final OptionalLong idleInTransactionTimeoutMillis;
  private final String defaultIsolationName;
  private final boolean defaultReadOnly;
  private final boolean skipsForeignKeys;
  private final RoleOids roleOids;

  /** {@code values} holds the normalized values that were set, by their canonical names. */
  public Settings(String authenticatedUser, Map<String, String> values, RoleOids roleOids) {
    this.values = Map.copyOf(values);
    RoleReference authenticated =
        new RoleReference(authenticatedUser, roleOids.authenticatedUser());
    String authorization = values.get("session_authorization");
    RoleReference sessionUser =
        authorization == null
            ? authenticated
            : new RoleReference(authorization, roleOids.sessionUser());
    String role = get("role");
    String dateStyle = values.get(DATE_STYLE);
    String encodingName = get(CLIENT_ENCODING);
    clientEncoding = encodingName.equals("UTF8") ? Encoding.UTF8 : Encoding.parse(encodingName);
    extraFloatDigits = Integer.parseInt(get("extra_float_digits"));
    environment =
        ENVIRONMENTS.intern(
            new Environment(
                authenticated,
                sessionUser,
                role.equals("none") ? sessionUser : new RoleReference(role, roleOids.currentUser()),
                Integer.parseInt(values.getOrDefault(BOUND_ROLE_OID, "0")),
                SettingValues.splitIdentifiers("search_path", get("search_path")),
                TimeZones.findSetting(get("TimeZone")),
                dateStyle == null
                    ? DateStyle.DEFAULT
                    : SettingValues.parseDateStyle(dateStyle, DateStyle.DEFAULT),
                extraFloatDigits > 0,
                get("row_security").equals("on")));
    workMemoryBytes = SettingValues.parseKibibytes("work_mem", get("work_mem")) * 1024;
    planCacheMode = get("plan_cache_mode");
    statementTimeoutMillis = getMillis("statement_timeout");
    lockTimeoutMillis = getMillis("lock_timeout");
    localExecutionMode =
        LocalExecutionMode.valueOf(get("quorate.local_execution").toUpperCase(Locale.ROOT));
    idleInTransactionTimeoutMillis =
        values.containsKey(IDLE_TIMEOUT)
            ? OptionalLong.of(getMillis(IDLE_TIMEOUT))
            : OptionalLong.empty();
    defaultIsolationName = get("default_transaction_isolation");
    defaultReadOnly = get("default_transaction_read_only").equals("on");
    skipsForeignKeys = get("session_replication_role").equals("replica");
    this.roleOids = roleOids;
  }

  /** Returns the value of {@code name}, in any case, or null if there is no such setting. */
  public @Nullable String find(String name) {
    SettingDefinition definition = SettingDefinitions.find(name);
    if (definition == null) {
      return values.get(name.toLowerCase(Locale.ROOT));
    }
    return definition.name().equals("session_authorization")
        ? environment.sessionUser().name()
        : values.getOrDefault(definition.name(), definition.defaultValue());
  }

  /** Is {@link #find} for a lower-case name with a dot, which has no definition. */
  public @Nullable String findCustom(String name) {
    return values.get(name);
  }

  /** Returns the value of {@code name}, or throws 42704. */
  public String get(String name) {
    String value = find(name);
    if (value == null) {
      throw createUnknownNameError(name);
    }
    return value;
  }

  /** Returns the value of a duration setting. */
  public long getMillis(String name) {
    return SettingValues.parseMillis(name, get(name));
  }

  /** Returns the values that ParameterStatus messages carry, except {@code is_superuser}. */
  public Map<String, String> getReportedValues() {
    Map<String, String> reported = new LinkedHashMap<>();
    for (SettingDefinition definition : SettingDefinitions.listAll()) {
      if (definition.reported()) {
        reported.put(definition.name(), get(definition.name()));
      }
    }
    return reported;
  }

  public Environment getEnvironment() {
    return environment;
  }

  /**
   * Throws 22023 if this node lacks the zone. The constructor must not, since it also decodes the
   * settings from another node, where an error would close the channel of many sessions.
   */
  public ZoneId getTimeZone() {
    ZoneId zone = environment.timeZone();
    return zone != null ? zone : TimeZones.parseSetting(get("TimeZone"));
  }

  public DateStyle getDateStyle() {
    return environment.dateStyle();
  }

  public Encoding getClientEncoding() {
    return clientEncoding;
  }

  /** Throws 0A000 if a member of the cluster may ignore one of these values. */
  public void requireSupported(Catalog catalog) {
    if (!getDateStyle().equals(DateStyle.DEFAULT)) {
      catalog.requireClusterVersion(ClusterVersion.V4, DATE_STYLE + " = " + getDateStyle());
    }
    if (clientEncoding != Encoding.UTF8) {
      catalog.requireClusterVersion(ClusterVersion.V4, CLIENT_ENCODING + " = " + clientEncoding);
    }
  }

  public int getExtraFloatDigits() {
    return extraFloatDigits;
  }

  /**
   * Returns whether {@code plan_cache_mode} asks for a custom plan, given the statement's length.
   */
  public boolean usesCustomPlan(boolean isLongStatement) {
    return isLongStatement
        ? !planCacheMode.equals("force_generic_plan")
        : planCacheMode.equals("force_custom_plan");
  }

  /**
   * Returns whether the client is the JDBC wrapper, which moves sessions and repeats statements by
   * itself. The setting is a custom one, so that earlier releases accept it.
   */
  public boolean isWrapperSession() {
    return "on".equals(findCustom("quorate.refuse_hidden_writes"));
  }

  /** Returns whether the client is pg_dump, which turns off a setting that has no effect here. */
  public boolean isDumpSession() {
    return get("synchronize_seqscans").equals("off");
  }

  public int getMaxHelperCount() {
    return Integer.parseInt(get("max_parallel_workers_per_gather"));
  }

  public long getMaintenanceMemoryBytes() {
    return SettingValues.parseKibibytes("maintenance_work_mem", get("maintenance_work_mem")) * 1024;
  }

  public long getWorkMemoryBytes() {
    return workMemoryBytes;
  }

  public long getStatementTimeoutMillis() {
    return statementTimeoutMillis;
  }

  public LocalExecutionMode getLocalExecutionMode() {
    return localExecutionMode;
  }

  public long getWalSenderTimeoutMillis() {
    return getMillis("wal_sender_timeout");
  }

  public long getLockTimeoutMillis() {
    return lockTimeoutMillis;
  }

  /** Parses {@code log_min_duration_statement}, which is -1 if no statement is to be logged. */
  public long getLogThresholdMillis() {
    String name = "log_min_duration_statement";
    return SettingValues.parseThresholdMillis(name, get(name));
  }

  /** Returns {@code idle_in_transaction_session_timeout} if it was set, even to 0. */
  public OptionalLong getIdleInTransactionTimeoutMillis() {
    return idleInTransactionTimeoutMillis;
  }

  /** Returns {@code default_transaction_isolation}, such as {@code read committed}. */
  public String getDefaultIsolationName() {
    return defaultIsolationName;
  }

  public boolean isDefaultReadOnly() {
    return defaultReadOnly;
  }

  /** Returns whether {@code session_replication_role} is {@code replica}, permitted or not. */
  public boolean skipsForeignKeys() {
    return skipsForeignKeys;
  }

  /** Returns whether {@code client_min_messages} admits {@code level}, such as {@code NOTICE}. */
  public boolean isMessageLevelEnabled(String level) {
    List<String> levels = SettingDefinitions.MESSAGE_LEVELS;
    return levels.indexOf(level.toLowerCase(Locale.ROOT))
        >= levels.indexOf(get("client_min_messages"));
  }

  /** Returns the values that were set, by their canonical names. */
  public Map<String, String> getChangedValues() {
    return values;
  }

  public RoleOids getRoleOids() {
    return roleOids;
  }

  /** Returns these settings with {@code value} for {@code name}. A name with a dot is custom. */
  Settings withValue(String name, String value) {
    SettingDefinition definition = SettingDefinitions.find(name);
    Map<String, String> changed = new HashMap<>(values);
    RoleOids changedOids = roleOids;
    if (definition == null) {
      if (name.indexOf('.') <= 0) {
        throw createUnknownNameError(name);
      }
      changed.put(name.toLowerCase(Locale.ROOT), value);
    } else if (definition.normalizer() == null) {
      throw new SqlException(
          SqlState.CANT_CHANGE_RUNTIME_PARAM,
          "parameter \"" + definition.name() + "\" cannot be changed");
    } else if (definition.name().equals(DATE_STYLE)) {
      changed.put(DATE_STYLE, SettingValues.parseDateStyle(value, getDateStyle()).toString());
    } else {
      changed.put(definition.name(), definition.normalizer().apply(definition.name(), value));
      if (definition.name().equals("session_authorization")) {
        changed.remove("role");
        changedOids = roleOids.withSessionUser(RoleReference.UNRESOLVED);
      } else if (definition.name().equals("role")) {
        changedOids = roleOids.withCurrentUser(RoleReference.UNRESOLVED);
      } else if (definition.name().equals("search_path")) {
        changed.remove(SESSION_SEARCH_PATH);
      }
    }
    return withValues(changed, changedOids);
  }

  /** Returns whether the running transaction is DEFERRABLE, which changes no result. */
  public boolean isDeferrable() {
    return values.containsKey(DEFERRABLE);
  }

  public boolean isDefaultDeferrable() {
    return "on".equals(values.get("default_transaction_deferrable"));
  }

  Settings withDeferrable(boolean isDeferrable) {
    Map<String, String> changed = new HashMap<>(values);
    changed.compute(DEFERRABLE, (_, _) -> isDeferrable ? "on" : null);
    return withValues(changed, roleOids);
  }

  /** Returns the search path that the session has set, which a running portal may not use. */
  public String getSessionSearchPath() {
    return values.getOrDefault(SESSION_SEARCH_PATH, get("search_path"));
  }

  /** See {@link SessionSettings#enterPortal}. */
  Settings enterPortal(String boundPath) {
    Map<String, String> changed = new HashMap<>(values);
    changed.put(SESSION_SEARCH_PATH, get("search_path"));
    changed.put("search_path", boundPath);
    return withValues(changed, roleOids);
  }

  /** See {@link SessionSettings#leavePortal}. */
  Settings leavePortal(String boundPath) {
    Map<String, String> changed = new HashMap<>(values);
    String sessionPath = changed.remove(SESSION_SEARCH_PATH);
    // A coordinator of an older release leaves SESSION_SEARCH_PATH when it sets another path.
    if (sessionPath != null && boundPath.equals(get("search_path"))) {
      changed.put("search_path", sessionPath);
    }
    return withValues(changed, roleOids);
  }

  private Settings withValues(Map<String, String> changed, RoleOids changedOids) {
    long totalLength =
        changed.entrySet().stream()
            .mapToLong(entry -> (long) entry.getKey().length() + entry.getValue().length())
            .sum();
    if (totalLength > MAX_TOTAL_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the settings of a session cannot exceed " + MAX_TOTAL_LENGTH + " characters");
    }
    return changed.equals(values) && changedOids.equals(roleOids)
        ? this
        : new Settings(environment.authenticatedUser().name(), changed, changedOids);
  }

  /** Returns these settings with the value that {@code source} has for {@code name}. */
  Settings withValueOf(String name, Settings source) {
    Settings changed = withValue(name, Objects.requireNonNullElse(source.find(name), ""));
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "session_authorization" ->
          changed.withValues(
              changed.values,
              changed.roleOids.withSessionUser(source.environment.sessionUser().oid()));
      case "role" ->
          changed.withValues(
              changed.values, changed.roleOids.withCurrentUser(source.roleOids.currentUser()));
      // Without a value, the timeout differs from any that can be set.
      case IDLE_TIMEOUT ->
          source.values.containsKey(IDLE_TIMEOUT) ? changed : withoutValue(IDLE_TIMEOUT);
      default -> changed;
    };
  }

  private Settings withoutValue(String name) {
    Map<String, String> changed = new HashMap<>(values);
    changed.remove(name);
    return withValues(changed, roleOids);
  }

  /** Returns these settings with the OID of each role that they held only by name. */
  Settings resolveRoles(Catalog catalog) {
    return withValues(
        values,
        new RoleOids(
            environment.authenticatedUser().resolveOid(catalog),
            environment.sessionUser().resolveOid(catalog),
            environment.currentUser().resolveOid(catalog)));
  }

  /** Returns the text that the list of {@code values} in SET stands for, or null for DEFAULT. */
  public static @Nullable String joinValues(String name, List<String> values) {
    if (values.isEmpty()) {
      return null;
    }
    boolean isIdentifierList = name.equals("search_path");
    return values.stream()
        .map(value -> isIdentifierList ? Identifiers.quote(value) : value)
        .collect(Collectors.joining(", "));
  }

  public static SqlException createUnknownNameError(String name) {
    if (SettingDefinitions.isUnsupported(name)) {
      return SqlException.unsupported("the setting " + name);
    }
    return new SqlException(
        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
  }
}
