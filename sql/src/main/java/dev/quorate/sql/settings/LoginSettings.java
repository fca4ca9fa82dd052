package dev.quorate.sql.settings;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.SettingDefaults;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DateStyle;
import java.util.Map;
import java.util.function.Consumer;

/** Combines the stored defaults of a role with the values of a startup message. */
public final class LoginSettings {
  /** It has an effect only in a startup message. */
  static final String AVOID_COORDINATOR = "quorate.avoid_coordinator";

  /**
   * As a stored default, it stands for the DateStyle of postgresql.conf: it supplies the fields
   * that the other defaults and the startup message omit.
   */
  public static final String SERVER_DATE_STYLE = "quorate.server_date_style";

  private LoginSettings() {}

  /** Returns whether {@code startupValues} ask for a node other than the coordinator. */
  public static boolean avoidsCoordinator(Map<String, String> startupValues) {
    return startupValues.entrySet().stream()
        .anyMatch(entry ->
            entry.getKey().equalsIgnoreCase(AVOID_COORDINATOR)
                && SettingValues.normalizeBoolean(AVOID_COORDINATOR, entry.getValue())
                    .equals("on"));
  }

  /** Returns the DateStyle that results from two values of a startup message. */
  public static String combineDateStyles(String earlierValue, String laterValue) {
    DateStyle earlier = SettingValues.parseDateStyle(earlierValue, DateStyle.DEFAULT);
    return SettingValues.parseDateStyle(laterValue, earlier).toString();
  }

  /**
   * Returns the settings of a new session of {@code user}. As in PostgreSQL, a stored default that
   * has become unusable does not prevent the login: {@code warningHandler} gets the reason.
   *
   * @param nodeValues the unchangeable settings that differ between nodes
   */
  public static SessionSettings create(
      Catalog catalog,
      Role user,
      Map<String, String> nodeValues,
      Map<String, String> startupValues,
      Consumer<SqlException> warningHandler) {
    for (String name : startupValues.keySet()) {
      if (!user.superuser() && SettingDefinitions.needsSuperuser(name)) {
        throw SettingDefinitions.createPermissionError(name);
      }
    }

    Settings settings = new Settings(user.name(), nodeValues, RoleOids.UNRESOLVED);
    Map<String, String> defaults = SettingDefaults.resolveValues(catalog, user.oid());
    DateStyle serverStyle = DateStyle.DEFAULT;
    if (defaults.containsKey(SERVER_DATE_STYLE)) {
      try {
        settings = settings.withValue(Settings.DATE_STYLE, defaults.get(SERVER_DATE_STYLE));
        serverStyle = settings.getDateStyle();
      } catch (SqlException e) {
        warningHandler.accept(e);
      }
    }
    for (var entry : defaults.entrySet()) {
      try {
        if (entry.getKey().equals("role")) {
          checkRole(catalog, user, entry.getValue());
        }
        settings = settings.withValue(entry.getKey(), entry.getValue());
      } catch (SqlException e) {
        warningHandler.accept(e);
      }
    }
    if (startupValues.keySet().stream().anyMatch(Settings.DATE_STYLE::equalsIgnoreCase)) {
      // As in PostgreSQL, a client's "ISO" replaces the field order of its role too.
      settings = settings.withValue(Settings.DATE_STYLE, serverStyle.toString());
    }
    SessionSettings created = SessionSettings.create(settings, startupValues);
    created.current().requireSupported(catalog);
    return created.resolveRoles(catalog);
  }

  private static void checkRole(Catalog catalog, Role user, String roleName) {
    Role role = roleName.equals("none") ? user : catalog.findRole(roleName);
    if (role == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "role \"" + roleName + "\" does not exist");
    }
    if (!catalog.isMember(user, role.oid())) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"" + roleName + "\"");
    }
  }
}
