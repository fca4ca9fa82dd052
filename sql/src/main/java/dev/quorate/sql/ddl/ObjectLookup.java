package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement.ObjectKind;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.CompositeType;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.DomainType;
import dev.quorate.sql.catalog.InstalledExtension;
import dev.quorate.sql.catalog.NameResolver;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.UserType;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the object that ALTER, DROP, COMMENT or GRANT names. */
final class ObjectLookup {
  private ObjectLookup() {}

  static CatalogObject resolve(DdlContext context, ObjectKind kind, QualifiedName name) {
    return Objects.requireNonNull(find(context, kind, name, false, getMissingState(kind)));
  }

  /** Returns an object that the current role controls, or null if {@code ifExists} skips it. */
  static @Nullable CatalogObject findOwned(
      DdlContext context, ObjectKind kind, QualifiedName name, boolean ifExists) {
    CatalogObject object = find(context, kind, name, ifExists, getMissingState(kind));
    requireControl(context, object);
    return object;
  }

  /**
   * Returns the object {@code name}, or null if it is missing and {@code ifExists} is set. The
   * current role must own the object or its schema.
   */
  static @Nullable CatalogObject findDroppable(
      DdlContext context, ObjectKind kind, QualifiedName name, boolean ifExists) {
    SqlState missingState =
        kind == ObjectKind.INDEX ? SqlState.UNDEFINED_OBJECT : getMissingState(kind);
    CatalogObject object = find(context, kind, name, ifExists, missingState);
    Schema schema = findSchemaOf(context, object);
    if (schema == null
        || schema.isSystem()
        || !context.getCatalog().isMember(context.getCurrentRole(), schema.acl().ownerOid())) {
      requireControl(context, object);
    }
    return object;
  }

  /** Returns the schema that contains {@code object}, unless that is the temporary one. */
  static @Nullable Schema findSchemaOf(DdlContext context, @Nullable CatalogObject object) {
    return switch (object) {
      case Relation relation when !relation.isTemporary() ->
          context.getCatalog().get(Schema.class, relation.schemaOid());
      case RoutineDefinition routine -> context.getCatalog().get(Schema.class, routine.schemaOid());
      case UserType type -> context.getCatalog().get(Schema.class, type.schemaOid());
      case null, default -> null;
    };
  }

  private static void requireControl(DdlContext context, @Nullable CatalogObject object) {
    switch (object) {
      case null -> {}
      case Relation relation -> context.requireOwner(relation);
      case Schema schema -> context.requireOwner(schema.acl().ownerOid(), "schema", schema);
      case DatabaseDefinition database ->
          context.requireOwner(database.acl().ownerOid(), "database", database);
      case UserType type -> context.requireOwner(type.ownerOid(), "type", type);
      case InstalledExtension extension ->
          context.requireOwner(extension.ownerOid(), "extension", extension);
      default -> RoleDdl.requireAdministrator(context, (Role) object);
    }
  }

  private static @Nullable CatalogObject find(
      DdlContext context,
      ObjectKind kind,
      QualifiedName name,
      boolean ifExists,
      SqlState missingState) {
    Catalog catalog = context.getCatalog();
    NameResolver resolver = context.createResolver();
    String kindName = kind.toString().toLowerCase(Locale.ROOT);
    CatalogObject object =
        switch (kind) {
          case SCHEMA -> catalog.findSchema(name.name());
          case ROLE -> catalog.findRole(name.name());
          case EXTENSION -> catalog.findExtension(name.name());
          case TYPE, DOMAIN -> resolver.findTypeDefinition(name);
          case DATABASE -> catalog.findDatabase(name.name());
          default -> resolver.findRelation(name);
        };
    if (object == null) {
      if (name.schema() != null && !ifExists) {
        resolver.resolveSchema(name.schema());
      }
      if (kind == ObjectKind.TYPE && !ifExists && isBuiltInType(resolver, name)) {
        throw SqlException.unsupported("changing the built-in type \"" + name + "\"");
      }
      context.skipOrThrow(
          ifExists,
          new SqlException(
              missingState,
              (kind == ObjectKind.DOMAIN ? "type" : kindName)
                  + " \""
                  + name
                  + "\" does not exist"));
    } else if (kind == ObjectKind.DOMAIN && !(object instanceof DomainType)) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name.name() + "\" is not a domain");
    } else if (object instanceof Relation relation
        && !NameResolver.getKindName(relation).equals(kindName)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"" + name.name() + "\" is not " + (kind == ObjectKind.INDEX ? "an " : "a ") + kindName);
    }
    return object;
  }

  private static boolean isBuiltInType(NameResolver resolver, QualifiedName name) {
    DataType type = resolver.findType(name);
    return type != null && Types.isBuiltIn(type);
  }

  /** Returns the kind of the relation {@code name}, for statements in which TABLE means any. */
  static ObjectKind getActualKind(DdlContext context, ObjectKind writtenKind, QualifiedName name) {
    Relation relation =
        writtenKind == ObjectKind.TABLE ? context.createResolver().findRelation(name) : null;
    return relation == null || relation instanceof CompositeType
        ? writtenKind
        : ObjectKind.valueOf(
            NameResolver.getKindName(relation).toUpperCase(Locale.ROOT).replace(' ', '_'));
  }

  private static SqlState getMissingState(ObjectKind kind) {
    return switch (kind) {
      case TABLE, VIEW, MATERIALIZED_VIEW, SEQUENCE, INDEX -> SqlState.UNDEFINED_TABLE;
      case SCHEMA -> SqlState.INVALID_SCHEMA_NAME;
      case DATABASE -> SqlState.INVALID_CATALOG_NAME;
      default -> SqlState.UNDEFINED_OBJECT;
    };
  }
}
