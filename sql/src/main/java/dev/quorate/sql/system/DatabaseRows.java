package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.DefaultPrivileges;
import dev.quorate.sql.catalog.IndexMethod;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.SettingDefaults;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.SettingDefinition;
import dev.quorate.sql.settings.SettingDefinitions;
import dev.quorate.sql.settings.SettingUnit;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.Interval;
import dev.quorate.sql.type.TimeZones;
import dev.quorate.sql.type.ZoneAbbreviations;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows that describe the database as a whole: schemas, roles, settings and fixed objects. */
final class DatabaseRows {
  private DatabaseRows() {}

  /** Lists the privileges of built-in objects, which cannot change, so that a dump omits them. */
  static void writeInitialPrivileges(Catalog catalog, CatalogRowBuilder rows) {
    for (Schema schema : catalog.list(Schema.class)) {
      if (schema.isSystem()) {
        rows.addRow()
            .set("objoid", schema.oid())
            .set("classoid", SystemOids.PG_NAMESPACE)
            .set(
                "initprivs", AclItems.formatAcl(catalog, schema.acl(), AclItems.SCHEMA_PRIVILEGES));
      }
    }
    for (Relation relation : RelationRows.listRelations(catalog)) {
      if (relation.oid() < Catalog.FIRST_USER_OID) {
        rows.addRow()
            .set("objoid", relation.oid())
            .set("classoid", SystemOids.PG_CLASS)
            .set(
                "initprivs",
                AclItems.formatAcl(catalog, relation.acl(), AclItems.TABLE_PRIVILEGES));
      }
    }
  }

  static void writeNamespaces(Catalog catalog, CatalogRowBuilder rows) {
    for (Schema schema : catalog.list(Schema.class)) {
      rows.addRow()
          .set("oid", schema.oid())
          .set("nspname", schema.name())
          .set("nspowner", schema.acl().ownerOid())
          .set("nspacl", AclItems.formatAcl(catalog, schema.acl(), AclItems.SCHEMA_PRIVILEGES));
    }
  }

  static void writeDefaultPrivileges(Catalog catalog, CatalogRowBuilder rows) {
    for (DefaultPrivileges defaults : catalog.list(DefaultPrivileges.class)) {
      String ownerPrivileges =
          switch (defaults.target()) {
            case TABLES -> AclItems.TABLE_PRIVILEGES;
            case SEQUENCES -> AclItems.SEQUENCE_PRIVILEGES;
            case SCHEMAS -> AclItems.SCHEMA_PRIVILEGES;
            case FUNCTIONS -> AclItems.ROUTINE_PRIVILEGES;
          };
      // The entry of a schema only adds to the global one, so it omits the owner.
      boolean isGlobal = defaults.schemaOid() == DefaultPrivileges.ANY_SCHEMA;
      rows.addRow()
          .set("oid", defaults.oid())
          .set("defaclrole", defaults.acl().ownerOid())
          .set("defaclnamespace", defaults.schemaOid())
          .set(
              "defaclobjtype",
              switch (defaults.target()) {
                case TABLES -> "r";
                case SEQUENCES -> "S";
                case SCHEMAS -> "n";
                case FUNCTIONS -> "f";
              })
          .set(
              "defaclacl",
              AclItems.formatItems(catalog, defaults.acl(), isGlobal ? ownerPrivileges : ""));
    }
  }

  static void writeRoles(Catalog catalog, CatalogRowBuilder rows) {
    for (Role role : catalog.list(Role.class)) {
      rows.addRow()
          .set("oid", role.oid())
          .set("rolname", role.name())
          .set("rolsuper", role.superuser())
          .set("rolcreaterole", role.canCreateRole())
          .set("rolcanlogin", role.canLogin())
          .set("rolpassword", role.findPasswordVerifier());
      for (Role.Attribute attribute : Role.Attribute.values()) {
        rows.set("rol" + attribute.name().toLowerCase(Locale.ROOT), role.hasAttribute(attribute));
      }
    }
  }

  static void writeSettingDefaults(Catalog catalog, CatalogRowBuilder rows) {
    for (SettingDefaults defaults : catalog.list(SettingDefaults.class)) {
      rows.addRow()
          .set("setdatabase", defaults.databaseOid())
          .set("setrole", defaults.roleOid())
          .set(
              "setconfig",
              ArrayValue.of(
                  defaults.values().entrySet().stream()
                      .map(entry -> entry.getKey() + "=" + entry.getValue())
                      .toList()));
    }
  }

  static void writeMemberships(Catalog catalog, CatalogRowBuilder rows) {
    for (Role member : catalog.list(Role.class)) {
      for (int roleOid : member.memberOf()) {
        rows.addRow().set("roleid", roleOid).set("member", member.oid());
      }
    }
  }

  static void writeAccessMethods(CatalogRowBuilder rows) {
    rows.addRow()
        .set("oid", SystemOids.HEAP_ACCESS_METHOD)
        .set("amname", "heap")
        .set("amtype", "t");
    IndexMethod.OIDS.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .forEach(method ->
            rows.addRow()
                .set("oid", method.getValue().longValue())
                .set("amname", method.getKey())
                .set("amtype", "i"));
  }

  static void writeCollations(CatalogRowBuilder rows) {
    rows.addRow()
        .set("oid", SystemOids.DEFAULT_COLLATION)
        .set("collname", "default")
        .set("collprovider", "d");
    rows.addRow()
        .set("oid", SystemOids.C_COLLATION)
        .set("collname", "C")
        .set("collprovider", "c")
        .set("collcollate", "C")
        .set("collctype", "C");
    rows.addRow()
        .set("oid", SystemOids.POSIX_COLLATION)
        .set("collname", "POSIX")
        .set("collprovider", "c")
        .set("collcollate", "POSIX")
        .set("collctype", "POSIX");
  }

  static void writeTablespaces(CatalogRowBuilder rows) {
    rows.addRow().set("oid", SystemOids.DEFAULT_TABLESPACE).set("spcname", "pg_default");
  }

  /** Returns null for an unknown OID, and throws 3D000 for an unknown name. */
  static @Nullable DatabaseDefinition findDatabase(Catalog catalog, Object nameOrOid) {
    if (nameOrOid instanceof Long oid) {
      return catalog.find(DatabaseDefinition.class, oid.intValue());
    }
    DatabaseDefinition database = catalog.findDatabase((String) nameOrOid);
    if (database == null) {
      throw DatabaseDefinition.createMissingError((String) nameOrOid);
    }
    return database;
  }

  static void writeDatabases(ExecutionContext context, CatalogRowBuilder rows) {
    for (DatabaseDefinition database : context.getCatalog().list(DatabaseDefinition.class)) {
      rows.addRow()
          .set("oid", database.oid())
          .set("datname", database.name())
          .set("datdba", database.acl().ownerOid())
          .set("datistemplate", database.getOptions().isTemplate())
          .set("datallowconn", database.getOptions().allowsConnections())
          .set("datconnlimit", database.getOptions().connectionLimit())
          .set("datacl", AclItems.formatDatabaseAcl(context.getCatalog(), database));
    }
  }

  static void writeSettings(ExecutionContext context, CatalogRowBuilder rows) {
    SessionState session = context.getSession();
    for (SettingDefinition definition : SettingDefinitions.listAll()) {
      String name = definition.name();
      SettingUnit unit = definition.unit();
      String value = session.findSetting(name);
      rows.addRow()
          .set("name", name)
          .set("setting", unit.convertValue(name, value))
          .set("unit", unit.getSymbol())
          .set("vartype", definition.valueType())
          .set(
              "context",
              definition.normalizer() == null
                  ? "internal"
                  : SettingDefinitions.needsSuperuser(definition.name()) ? "superuser" : "user")
          .set("source", definition.defaultValue().equals(value) ? "default" : "session")
          .set("boot_val", unit.convertValue(name, definition.defaultValue()))
          .set(
              "reset_val",
              unit.convertValue(name, session.getSessionSettings().initial().find(name)));
    }
  }

  static void writeTimeZones(ExecutionContext context, CatalogRowBuilder rows) {
    Instant now = DateTimes.toInstant(context.getTransactionTimestamp());

    for (String name : TimeZones.listNames()) {
      ZonedDateTime local = now.atZone(ZoneId.of(name));
      rows.addRow()
          .set("name", name)
          .set("abbrev", ZoneAbbreviations.findAbbreviation(local))
          .set("utc_offset", new Interval(0, 0, local.getOffset().getTotalSeconds() * 1_000_000L))
          .set("is_dst", local.getZone().getRules().isDaylightSavings(now));
    }
  }
}
