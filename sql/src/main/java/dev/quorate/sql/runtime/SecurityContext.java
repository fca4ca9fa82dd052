package dev.quorate.sql.runtime;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.SettingDefaults;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.settings.RoleReference;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.settings.SettingDefinitions;
import dev.quorate.sql.settings.Settings;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The roles of one {@link ExecutionContext}. */
public final class SecurityContext {
  private final ExecutionContext context;
  private final SessionState session;

  /** The role that {@link #checkedSettings} name. A nested statement can change the settings. */
  private @Nullable Role callerRole;

  private @Nullable Settings checkedSettings;

  /** The current role during {@link #runAsRole}. */
  @Nullable Role assumedRole;

  /** Whether {@link #runRestricted} is running. */
  boolean isRestricted;

  private boolean isReplicatedStatement;
  private boolean isPartialTruncation;

  SecurityContext(ExecutionContext context) {
    this.context = context;
    session = context.getSession();
  }

  /**
   * Declares that this statement repeats a publisher's, so its caller resolves the tables, and no
   * policy refuses its COPY. Nested statements are not affected.
   */
  public void markAsReplicatedStatement() {
    isReplicatedStatement = true;
  }

  public boolean isReplicatedStatement() {
    return isReplicatedStatement;
  }

  /** Declares that this replicated TRUNCATE omits tables, so no foreign key refuses it. */
  public void markAsPartialTruncation() {
    isPartialTruncation = true;
  }

  public boolean isPartialTruncation() {
    return isPartialTruncation;
  }

  /** Returns the resolver for a replicated statement's tables, whose owners may lack USAGE. */
  public NameResolver createCallerResolver() {
    return new NameResolver(context.getCatalog(), getCallerRole(), List.of());
  }

  /** Returns {@code session_user}. */
  public Role getSessionRole() {
    Settings.Environment roles = session.getSettings().getEnvironment();
    Role authenticated = requireRole(roles.authenticatedUser());
    Role role = requireRole(roles.sessionUser());
    if (!authenticated.superuser() && role.oid() != authenticated.oid()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to set session authorization \"" + role.name() + "\"");
    }
    return role;
  }

  /** Returns {@code current_user}. */
  Role getCurrentRole() {
    Role owner = context.findAssumedRole();
    return owner != null ? owner : getCallerRole();
  }

  /**
   * Returns the role that runs the statement, whatever {@link #runAsRole} has set. Membership is
   * checked here, so no setting can bypass it.
   */
  public Role getCallerRole() {
    return callerRole != null && session.getSettings().equals(checkedSettings)
        ? callerRole
        : checkRoleSettings();
  }

  /**
   * Runs {@code task} with the owner of {@code table} as the current role. A write that the caller
   * did not name must not lend the caller's privileges to the table's defaults and checks.
   */
  public void runAsOwner(Table table, Runnable task) {
    runAsRole(
        context.getCatalog().get(Role.class, table.acl().ownerOid()),
        () -> {
          task.run();
          return null;
        });
  }

  /**
   * Runs {@code task}, which evaluates expressions of {@code table} for maintenance, as the owner
   * of that table. The owner's routines must leave nothing that later runs with the caller's
   * privileges, so their settings are discarded, and {@link #requireUnrestricted} fails.
   */
  public <T extends @Nullable Object> T runRestricted(Table table, Supplier<T> task) {
    return runRestricted(table.acl().ownerOid(), task);
  }

  /** Is {@link #runRestricted(Table, Supplier)} for any object of the role {@code ownerOid}. */
  public <T extends @Nullable Object> T runRestricted(int ownerOid, Supplier<T> task) {
    SessionSettings settings = session.getSessionSettings();
    boolean wasRestricted = isRestricted;
    Catalog catalog = context.getCatalog();
    Role caller = getCurrentRole();
    if (caller.oid() != ownerOid && !catalog.isMember(caller, ownerOid)) {
      // Otherwise the caller would choose what the names in the owner's routines denote.
      String path = SettingDefaults.resolveSearchPath(catalog, ownerOid);
      session.setSessionSettings(
          settings.set("search_path", path.isBlank() ? "pg_temp" : path + ", pg_temp", true));
    }
    isRestricted = true;
    try {
      return runAsRole(catalog.get(Role.class, ownerOid), task);
    } finally {
      isRestricted = wasRestricted;
      session.setSessionSettings(settings);
    }
  }

  /** Is {@link #runRestricted(Table, Supplier)} without a result. */
  public void runRestrictedAction(Table table, Runnable task) {
    runRestricted(
        table,
        () -> {
          task.run();
          return true;
        });
  }

  /** Throws 42501 during {@link #runRestricted}, whose end {@code action} would outlast. */
  public void requireUnrestricted(String action) {
    if (context.isInRestrictedOperation()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "cannot " + action + " within security-restricted operation");
    }
  }

  /** Runs {@code task}, and the statements nested in it, with {@code role} as the current role. */
  public <T extends @Nullable Object> T runAsRole(Role role, Supplier<T> task) {
    Role previous = assumedRole;
    assumedRole = role;
    try {
      return task.get();
    } finally {
      assumedRole = previous;
    }
  }

  /**
   * Throws 42501 if {@code name} needs a superuser and the current role is none, or during {@link
   * #runAsRole} if the session's user authorizes it.
   */
  public void requireSettable(String name) {
    if (SettingDefinitions.needsSuperuser(name) && !getCurrentRole().superuser()) {
      throw SettingDefinitions.createPermissionError(name);
    }
    if (context.findAssumedRole() != null
        && (name.equalsIgnoreCase("role") || name.equalsIgnoreCase("session_authorization"))) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "cannot set parameter \""
              + name
              + "\" within a security-definer function or as the owner of a table");
    }
  }

  /** Binds the session to the roles that a change of its settings named, and checks them. */
  public void applyRoleSettings() {
    session.setSessionSettings(session.getSessionSettings().resolveRoles(context.getCatalog()));
    checkRoleSettings();
  }

  /** Checks that the session may use the role that its settings name, and returns that role. */
  private Role checkRoleSettings() {
    Role role = requireRole(session.getSettings().getEnvironment().currentUser());
    if (!context.getCatalog().isMember(getSessionRole(), role.oid())) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"" + role.name() + "\"");
    }
    Settings settings = session.getSettings();
    // A node of an earlier release does not check this setting at login.
    if (settings.skipsForeignKeys()
        && !context.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V4)) {
      requireForeignKeyBypass(requireRole(settings.getEnvironment().authenticatedUser()));
    }
    callerRole = role;
    checkedSettings = settings;
    return role;
  }

  private void requireForeignKeyBypass(Role role) {
    if (!maySkipForeignKeys(role)) {
      throw SettingDefinitions.createPermissionError("session_replication_role");
    }
  }

  /** Only a superuser can store this default for a role. */
  private boolean maySkipForeignKeys(Role user) {
    return user.superuser()
        || "replica"
            .equalsIgnoreCase(
                SettingDefaults.resolveValues(context.getCatalog(), user.oid())
                    .get("session_replication_role"));
  }

  /** Returns false if the session has disabled foreign keys, which it must be permitted to do. */
  public boolean enforcesForeignKeys() {
    if (!session.getSettings().skipsForeignKeys()) {
      return true;
    }
    checkRoleSettings();
    return false;
  }

  private Role requireRole(RoleReference reference) {
    Role role = reference.findIn(context.getCatalog());
    if (role == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "role \"" + reference.name() + "\" does not exist");
    }
    return role;
  }
}
