package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.Option;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.Policy;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Roles and their memberships. */
final class RoleDdl {
  private RoleDdl() {}

  static void create(DdlContext context, DdlStatement.CreateRole statement) {
    Role role = Role.createGroup(context.editor.allocateId(), statement.name());
    requireAdministrator(context, role);
    checkNewName(context, role.name());
    applyOptions(context, role, statement.options());
  }

  static void alter(DdlContext context, DdlStatement.AlterRole statement) {
    Role role = context.resolveRole(statement.name());
    boolean setsOwnPassword =
        role.oid() == context.getCurrentRole().oid()
            && statement.options().stream().allMatch(option -> option.name().equals("password"));
    if (!setsOwnPassword) {
      requireAdministrator(context, role);
      if (role.hasAttribute(Role.Attribute.REPLICATION)) {
        context.createExecutionContext().requireSuperuser("alter replication roles");
      }
    }
    requireNotReserved(role);
    applyOptions(context, role, statement.options());
  }

  static void requireNotReserved(Role role) {
    if (role.oid() < Catalog.FIRST_USER_OID && role.oid() != Catalog.BOOTSTRAP_ROLE_OID) {
      throw createReservedError(role.name());
    }
  }

  static void rename(DdlContext context, Role role, String name) {
    requireRemovable(context, role);
    checkNewName(context, name);
    context.editor.put(
        new Role(
            role.oid(),
            name,
            role.superuser(),
            role.canLogin(),
            role.canCreateRole(),
            role.passwordVerifier(),
            role.memberOf(),
            role.attributes()));
  }

  static void drop(DdlContext context, Role role) {
    requireRemovable(context, role);
    for (CatalogObject object : context.getCatalog().list(CatalogObject.class)) {
      String use = findUse(context.getCatalog(), object, role);
      if (use != null) {
        throw createInUseError(role, use);
      }
    }
    for (Catalog other : context.getCatalog().listDatabaseCatalogs()) {
      // The system schemas are shared, but have their own privileges in each database.
      if (Stream.concat(other.listOwnObjects().stream(), other.list(Schema.class).stream())
          .anyMatch(object -> findUse(other, object, role) != null)) {
        throw createInUseError(role, "objects in database " + other.getDatabase().name());
      }
    }
    TemporaryDependencies.checkRoleDrop(context, role);
    for (Role member : context.getCatalog().list(Role.class)) {
      if (member.memberOf().contains(role.oid())) {
        setMembership(context, role, member, false);
      }
    }
    SettingDdl.dropSettings(context, role.oid());
    context.editor.remove(role.oid());
  }

  /** Describes how {@code object} depends on {@code role}, or returns null. */
  private static @Nullable String findUse(Catalog catalog, CatalogObject object, Role role) {
    Acl acl = Acl.findFor(object);
    if (acl != null
        && (acl.ownerOid() == role.oid() || acl.listGranteeOids().contains(role.oid()))) {
      return (acl.ownerOid() == role.oid() ? "owner of " : "privileges for ") + object.name();
    }
    return object instanceof Policy policy && policy.roleOids().contains(role.oid())
        ? "target of policy "
            + policy.name()
            + " on table "
            + catalog.get(Table.class, policy.tableOid()).name()
        : null;
  }

  private static SqlException createInUseError(Role role, String detail) {
    return new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "role \"" + role.name() + "\" cannot be dropped because some objects depend on it")
        .with(SqlException.Field.DETAIL, detail);
  }

  static void grant(DdlContext context, DdlStatement.GrantRole statement) {
    if (statement.adminOption()) {
      throw SqlException.unsupported("ADMIN OPTION");
    }
    for (String name : statement.roles()) {
      for (String grantee : statement.grantees()) {
        setMembership(
            context, context.resolveRole(name), context.resolveRole(grantee), !statement.revoke());
      }
    }
  }

  /** Throws 42501 unless the current role may manage {@code role}. */
  static void requireAdministrator(DdlContext context, Role role) {
    Role current = context.getCurrentRole();
    if (!current.superuser()
        && (!current.canCreateRole() || reachesSuperuser(context.getCatalog(), role))) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to manage role \"" + role.name() + "\"");
    }
  }

  /** Returns whether {@code role} is a superuser, or can become one by SET ROLE. */
  private static boolean reachesSuperuser(Catalog catalog, Role role) {
    return role.superuser()
        || catalog.getMemberships(role).stream()
            .anyMatch(oid -> oid != role.oid() && catalog.get(Role.class, oid).superuser());
  }

  private static void applyOptions(DdlContext context, Role old, List<Option> options) {
    boolean isSuperuser = old.superuser();
    boolean canLogin = old.canLogin();
    boolean canCreateRole = old.canCreateRole();
    String verifier = old.passwordVerifier();
    Set<Role.Attribute> attributes = new TreeSet<>(old.attributes());
    for (Option option : options) {
      context.checkInterrupt();
      switch (option.name()) {
        case "superuser" -> isSuperuser = option.getBoolean();
        case "login" -> canLogin = option.getBoolean();
        case "createrole" -> canCreateRole = option.getBoolean();
        case "password" -> verifier = createVerifier(old, option.value());
        case "inherit" -> requireDefault(option.getBoolean(), "NOINHERIT");
        case "connection_limit" ->
            requireDefault(option.getText().equals("-1"), "CONNECTION LIMIT");
        case "valid_until" ->
            requireDefault(option.getText().equalsIgnoreCase("infinity"), "VALID UNTIL");
        case "admin" -> throw SqlException.unsupported("ADMIN OPTION");
        case "createdb", "replication", "bypassrls" ->
            applyAttribute(context, old, option, attributes);
        default -> {}
      }
    }
    Role role =
        new Role(
            old.oid(),
            old.name(),
            isSuperuser,
            canLogin,
            canCreateRole,
            verifier,
            old.memberOf(),
            List.copyOf(attributes));
    if (isSuperuser && !old.superuser()) {
      requireAdministrator(context, role);
    }
    if (role.oid() == Catalog.BOOTSTRAP_ROLE_OID && !(isSuperuser && canLogin)) {
      throw SqlException.unsupported("removing SUPERUSER or LOGIN from role " + role.name());
    }
    context.editor.put(role);
    for (Option option : options) {
      for (String name : option.names()) {
        Role current = context.resolveRole(role.name());
        boolean joins = option.name().equals("in_role");
        setMembership(
            context,
            joins ? context.resolveRole(name) : current,
            joins ? current : context.resolveRole(name),
            true);
      }
    }
  }

  private static void applyAttribute(
      DdlContext context, Role old, Option option, Set<Role.Attribute> attributes) {
    Role.Attribute attribute = Role.Attribute.valueOf(option.name().toUpperCase(Locale.ROOT));
    if (option.getBoolean() != old.hasAttribute(attribute)) {
      if (!attributes.remove(attribute)) {
        attributes.add(attribute);
      }
      context.getCatalog().requireClusterVersion(ClusterVersion.V4, attribute.name());
      if (attribute != Role.Attribute.CREATEDB) {
        context.createExecutionContext().requireSuperuser("change the attribute " + attribute);
      }
    }
  }

  private static @Nullable String createVerifier(Role role, @Nullable String password) {
    if (password != null && !password.isEmpty()) {
      return PasswordVerifiers.create(password);
    }
    return role.oid() == Catalog.BOOTSTRAP_ROLE_OID ? Role.REMOVED_PASSWORD : null;
  }

  private static void setMembership(DdlContext context, Role group, Role member, boolean isMember) {
    requireAdministrator(context, group);
    if (isMember && context.getCatalog().getMemberships(group).contains(member.oid())) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION,
          "role \"" + group.name() + "\" is a member of role \"" + member.name() + "\"");
    }
    List<Integer> memberOf = new ArrayList<>(member.memberOf());
    memberOf.removeIf(oid -> oid == group.oid());
    if (isMember) {
      memberOf.add(group.oid());
    }
    context.editor.put(
        new Role(
            member.oid(),
            member.name(),
            member.superuser(),
            member.canLogin(),
            member.canCreateRole(),
            member.passwordVerifier(),
            List.copyOf(memberOf),
            member.attributes()));
  }

  private static void requireRemovable(DdlContext context, Role role) {
    if (role.oid() == context.getCurrentRole().oid()
        || role.oid() == context.createExecutionContext().getSecurity().getSessionRole().oid()) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE, "the current user cannot be dropped or renamed");
    }
    requireUserDefined(role);
  }

  static void requireUserDefined(Role role) {
    if (role.oid() < Catalog.FIRST_USER_OID) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "role " + role.name() + " is required by the database system");
    }
  }

  private static void checkNewName(DdlContext context, String name) {
    if (name.startsWith("pg_")
        || name.equals("public")
        || name.equals("none")
        || name.equals(DdlStatement.CURRENT_USER)) {
      throw createReservedError(name);
    }
    if (context.getCatalog().findRole(name) != null) {
      throw new SqlException(SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists");
    }
  }

  private static void requireDefault(boolean isDefault, String feature) {
    if (!isDefault) {
      throw SqlException.unsupported(feature);
    }
  }

  private static SqlException createReservedError(String name) {
    return new SqlException(SqlState.RESERVED_NAME, "role name \"" + name + "\" is reserved");
  }
}
