package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.DdlStatement.ObjectKind;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.SettingDefaults;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.settings.SessionSettings;
import dev.quorate.sql.settings.SettingDefinition;
import dev.quorate.sql.settings.SettingDefinitions;
import dev.quorate.sql.settings.Settings;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** SET and RESET in ALTER ROLE and ALTER DATABASE, with the privileges of PostgreSQL 15. */
final class SettingDdl {

  /** Every login reads four records, which must fit well within a session's limit. */
  private static final int MAX_TOTAL_LENGTH = 64 << 10;

  private SettingDdl() {}

  static void alter(DdlContext context, DdlStatement.AlterSettings statement) {
    int roleOid = authorizeRole(context, statement);
    int databaseOid = SettingDefaults.ANY;
    if (statement.database() != null) {
      QualifiedName database = QualifiedName.of(null, statement.database());
      databaseOid = ObjectLookup.resolve(context, ObjectKind.DATABASE, database).oid();
      if (roleOid == SettingDefaults.ANY) {
        ObjectLookup.findOwned(context, ObjectKind.DATABASE, database, false);
      }
    } else if (roleOid == SettingDefaults.ANY) {
      context.createExecutionContext().requireSuperuser("alter settings globally");
    }

    SettingDefaults old = SettingDefaults.find(context.getCatalog(), roleOid, databaseOid);
    Map<String, String> values = new LinkedHashMap<>(old == null ? Map.of() : old.values());
    if (statement.name() == null) {
      values.keySet().removeIf(name -> maySet(context, name));
    } else {
      assign(context, values, statement.name(), statement);
    }
    if (!values.isEmpty()) {
      int oid = old == null ? context.editor.allocateId() : old.oid();
      context.editor.put(
          new SettingDefaults(oid, roleOid, databaseOid, Collections.unmodifiableMap(values)));
    } else if (old != null) {
      context.editor.remove(old.oid());
    }
  }

  /** Removes the settings of the role or the database {@code oid}. */
  static void dropSettings(DdlContext context, int oid) {
    for (SettingDefaults defaults : context.getCatalog().list(SettingDefaults.class)) {
      if (defaults.roleOid() == oid || defaults.databaseOid() == oid) {
        context.editor.remove(defaults.oid());
      }
    }
  }

  private static int authorizeRole(DdlContext context, DdlStatement.AlterSettings statement) {
    if (statement.role() == null) {
      return SettingDefaults.ANY;
    }
    Role role = context.resolveRole(statement.role());
    RoleDdl.requireNotReserved(role);
    if (role.oid() != context.getCurrentRole().oid()) {
      RoleDdl.requireAdministrator(context, role);
    }
    return role.oid();
  }

  private static void assign(
      DdlContext context,
      Map<String, String> values,
      String writtenName,
      DdlStatement.AlterSettings statement) {
    SettingDefinition definition = SettingDefinitions.find(writtenName);
    String name = definition == null ? writtenName : definition.name();
    String value = Settings.joinValues(name, statement.values());
    if (name.equals("session_authorization")) {
      throw SqlException.unsupported("session_authorization for a role or the database");
    }
    // It throws the error that SET or RESET would.
    SessionSettings.create(Catalog.BOOTSTRAP_ROLE_NAME, Map.of())
        .set(name, value, false)
        .current()
        .requireSupported(context.getCatalog());
    if (!maySet(context, name)) {
      throw SettingDefinitions.createPermissionError(name);
    }
    if (value == null) {
      values.remove(name);
      return;
    }
    values.put(name, value);
    if (values.entrySet().stream()
            .mapToInt(entry -> entry.getKey().length() + entry.getValue().length())
            .sum()
        > MAX_TOTAL_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the settings of a role or the database cannot exceed "
              + MAX_TOTAL_LENGTH
              + " characters");
    }
  }

  /** A custom setting needs a superuser too. */
  private static boolean maySet(DdlContext context, String name) {
    return context.getCurrentRole().superuser()
        || (SettingDefinitions.find(name) != null && !SettingDefinitions.needsSuperuser(name));
  }
}
