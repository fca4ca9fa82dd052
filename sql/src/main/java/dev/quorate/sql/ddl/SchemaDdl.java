package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.DefaultPrivileges;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;

/** Creates and renames schemas. */
final class SchemaDdl {
  private SchemaDdl() {}

  static void create(DdlContext context, DdlStatement.CreateSchema statement) {
    Role owner =
        statement.owner() == null
            ? context.getCurrentRole()
            : context.resolveRole(statement.owner());
    context.requireMember(owner);
    String name = statement.name().equals(statement.owner()) ? owner.name() : statement.name();
    if (checkNewName(context, name, statement.ifNotExists())) {
      Acl acl =
          context
              .getCatalog()
              .createAcl(
                  owner.oid(), DefaultPrivileges.ANY_SCHEMA, DefaultPrivileges.Target.SCHEMAS);
      context.editor.put(new Schema(context.editor.allocateId(), name, acl));
    }
  }

  static void rename(DdlContext context, Schema schema, String name) {
    if (schema.isSystem()) {
      throw SqlException.unsupported("renaming a system schema");
    }
    checkNewName(context, name, false);
    context.editor.put(new Schema(schema.oid(), name, schema.acl()));
  }

  static void requireCreateOnDatabase(DdlContext context) {
    Catalog catalog = context.getCatalog();
    if (!catalog.hasPrivilege(
        context.getCurrentRole(), catalog.getDatabase().acl(), Privilege.CREATE)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for database " + catalog.getDatabase().name());
    }
  }

  private static boolean checkNewName(DdlContext context, String name, boolean skipsExisting) {
    requireCreateOnDatabase(context);
    if (name.startsWith("pg_")) {
      throw new SqlException(SqlState.RESERVED_NAME, "unacceptable schema name \"" + name + "\"")
          .with(SqlException.Field.DETAIL, "The prefix \"pg_\" is reserved for system schemas.");
    }
    if (context.getCatalog().findSchema(name) == null) {
      return true;
    }
    context.skipOrThrow(
        skipsExisting,
        new SqlException(SqlState.DUPLICATE_SCHEMA, "schema \"" + name + "\" already exists"));
    return false;
  }
}
