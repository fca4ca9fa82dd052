package dev.quorate.sql.system;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.CompositeType;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.DefaultPrivileges;
import dev.quorate.sql.catalog.InstalledExtension;
import dev.quorate.sql.catalog.Policy;
import dev.quorate.sql.catalog.Publication;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.catalog.Trigger;
import dev.quorate.sql.catalog.UserType;

/** The OIDs that PostgreSQL gives to the built-in objects that catalog rows refer to. */
final class SystemOids {
  static final int PG_DEFAULT_ACL = 826;
  static final int PG_TYPE = 1247;
  static final int PG_PROC = 1255;
  static final int PG_CLASS = 1259;
  static final int PG_AUTHID = 1260;
  static final int PG_DATABASE = 1262;
  static final int PG_ATTRDEF = 2604;
  static final int PG_CONSTRAINT = 2606;
  static final int PG_NAMESPACE = 2615;
  static final int PG_REWRITE = 2618;
  static final int PG_TRIGGER = 2620;
  static final int PG_EXTENSION = 3079;
  static final int PG_SUBSCRIPTION = 6100;
  static final int PG_PUBLICATION = 6104;
  static final int PG_POLICY = 3256;

  static final int HEAP_ACCESS_METHOD = 2;
  static final int BTREE_ACCESS_METHOD = 403;
  static final int DEFAULT_COLLATION = 100;
  static final int C_COLLATION = 950;
  static final int POSIX_COLLATION = 951;
  static final int INTERNAL_LANGUAGE = 12;
  static final int DEFAULT_TABLESPACE = 1663;

  private SystemOids() {}

  /** Returns the OID of the catalog table that lists the object {@code oid}. */
  static int getClassOid(Catalog catalog, int oid) {
    return switch (catalog.find(CatalogObject.class, oid)) {
      case CompositeType _ -> PG_TYPE;
      case Relation _ -> PG_CLASS;
      case Schema _ -> PG_NAMESPACE;
      case Trigger _ -> PG_TRIGGER;
      case Publication _ -> PG_PUBLICATION;
      case Policy _ -> PG_POLICY;
      case RoutineDefinition _ -> PG_PROC;
      case UserType _ -> PG_TYPE;

      case InstalledExtension _ -> PG_EXTENSION;
      case DefaultPrivileges _ -> PG_DEFAULT_ACL;
      case Subscription _ -> PG_SUBSCRIPTION;
      case Role _ -> PG_AUTHID;
      case DatabaseDefinition _ -> PG_DATABASE;
      case null, default -> PG_CONSTRAINT;
    };
  }
}
