package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.DdlStatement.ObjectKind;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.ClusterVersion;
import dev.quorate.sql.catalog.CompositeType;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.DefaultPrivileges;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.RoutineDefinition;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.catalog.UserType;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** GRANT and REVOKE of privileges, which only an object's owner may do. */
final class Grants {

  private Grants() {}

  static void apply(DdlContext context, DdlStatement.Grant statement) {
    List<Integer> granteeOids = resolveGrantees(context, statement);
    if (!statement.columnPrivileges().isEmpty()) {
      context.getCatalog().requireClusterVersion(ClusterVersion.V4, "a column privilege");
    }
    if (statement.kind().isRoutine()) {
      applyToRoutines(context, statement, listRoutinesInSchemas(context, statement));
      return;
    }
    for (CatalogObject target : resolveTargets(context, statement)) {
      boolean isType = target instanceof UserType || target instanceof CompositeType;
      if (statement.revoke() && isType) {
        throw SqlException.unsupported("revoking the USAGE of a type");
      }
      if (!isType) {
        ObjectKind kind =
            switch (target) {
              case DatabaseDefinition _ -> ObjectKind.DATABASE;
              case Schema _ -> ObjectKind.SCHEMA;
              case Sequence _ -> ObjectKind.SEQUENCE;
              default -> ObjectKind.TABLE;
            };
        Set<Privilege> privileges =
            statement.privileges().isEmpty() && !statement.columnPrivileges().isEmpty()
                ? Set.of()
                : listStorable(context, statement, resolvePrivileges(statement.privileges(), kind));
        ObjectAlteration.changeAcl(
            context,
            target,
            acl ->
                changeColumns(
                    changeAcl(acl, statement.revoke(), granteeOids, privileges),
                    target,
                    statement,
                    granteeOids));
      }
    }
  }

  /** Before cluster version 4, every role holds CONNECT and TEMPORARY, which no record can name. */
  private static Set<Privilege> listStorable(
      DdlContext context, DdlStatement.Grant statement, Set<Privilege> privileges) {
    Set<Privilege> storable = new HashSet<>(privileges);
    if (!context.getCatalog().getClusterVersion().isAtLeast(ClusterVersion.V4)
        && storable.removeAll(DatabaseDefinition.PUBLIC_PRIVILEGES)
        && statement.revoke()) {
      context
          .getCatalog()
          .requireClusterVersion(ClusterVersion.V4, "revoking CONNECT or TEMPORARY");
    }
    return storable;
  }

  /**
   * Applies the column privileges of {@code statement} to {@code old}, the ACL of {@code target}.
   */
  private static Acl changeColumns(
      Acl old, CatalogObject target, DdlStatement.Grant statement, List<Integer> granteeOids) {
    Acl acl = old;
    for (DdlStatement.ColumnPrivilege clause : statement.columnPrivileges()) {
      Set<Privilege> privileges = resolvePrivileges(clause.privileges(), ObjectKind.COLUMN);
      acl =
          acl.changeColumns(
              clause.columns().stream().map(((Relation) target)::resolveColumn).toList(),
              column -> changeAcl(column, statement.revoke(), granteeOids, privileges));
    }
    return acl;
  }

  /** Executes ALTER DEFAULT PRIVILEGES. */
  static void alterDefaults(DdlContext context, DdlStatement.AlterDefaultPrivileges statement) {
    DdlStatement.Grant grant = statement.grant();
    List<Integer> granteeOids = resolveGrantees(context, grant);
    List<Role> owners = statement.roles().stream().map(context::resolveOwnerOrGrantee).toList();
    owners.forEach(context::requireMember);
    List<Integer> schemaOids =
        grant.objects().isEmpty()
            ? List.of(DefaultPrivileges.ANY_SCHEMA)
            : grant.objects().stream()
                .map(name -> ObjectLookup.resolve(context, ObjectKind.SCHEMA, name).oid())
                .toList();
    if (grant.kind() == ObjectKind.SCHEMA && !grant.objects().isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_GRANT_OPERATION,
          "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");
    }
    if (schemaOids.contains(Catalog.TEMPORARY_SCHEMA_OID)) {
      throw SqlException.unsupported("a default privilege in the temporary schema");
    }
    if (grant.kind().isRoutine()) {
      context
          .getCatalog()
          .requireClusterVersion(ClusterVersion.V4, "a default privilege on functions");
    }
    if (grant.kind() == ObjectKind.TYPE) {
      // Every role may use every type.
      if (grant.revoke()) {
        throw SqlException.unsupported("revoking the USAGE of types");
      }
      return;
    }
    Set<Privilege> privileges = resolvePrivileges(grant.privileges(), grant.kind());
    DefaultPrivileges.Target target =
        grant.kind().isRoutine()
            ? DefaultPrivileges.Target.FUNCTIONS
            : DefaultPrivileges.Target.valueOf(grant.kind() + "S");
    for (Role owner : owners) {
      for (int schemaOid : schemaOids) {
        DefaultPrivileges old =
            context.getCatalog().findDefaultPrivileges(owner.oid(), schemaOid, target);
        Acl oldAcl =
            old == null
                ? DefaultPrivileges.createImplicitAcl(owner.oid(), schemaOid, target)
                : old.acl();
        Acl acl = changeAcl(oldAcl, grant.revoke(), granteeOids, privileges);
        if (schemaOid != DefaultPrivileges.ANY_SCHEMA) {
          // The entry of a schema only adds to the global one.
          acl = acl.withRevokedFromOwner(Set.of());
        } else {
          // The owner holds whatever is not revoked.
          acl = acl.withoutGrantees(Set.of(owner.oid()));
        }
        storeDefaults(context, old, new DefaultPrivileges(0, schemaOid, target, acl));
      }
    }
  }

  /** Stores {@code entry}, whose OID is ignored, in place of {@code old}. */
  static void storeDefaults(
      DdlContext context, @Nullable DefaultPrivileges old, DefaultPrivileges entry) {
    if (!entry.isImplicit()) {
      int oid = old == null ? context.editor.allocateId() : old.oid();
      context.editor.put(
          new DefaultPrivileges(oid, entry.schemaOid(), entry.target(), entry.acl()));
    } else if (old != null) {
      context.editor.remove(old.oid());
    }
  }

  static void applyToRoutines(
      DdlContext context, DdlStatement.Grant grant, List<RoutineDefinition> routines) {
    List<Integer> granteeOids = resolveGrantees(context, grant);
    Set<Privilege> privileges = resolvePrivileges(grant.privileges(), grant.kind());
    for (RoutineDefinition routine : routines) {
      ObjectAlteration.changeAcl(
          context, routine, acl -> changeAcl(acl, grant.revoke(), granteeOids, privileges));
    }
  }

  private static List<RoutineDefinition> listRoutinesInSchemas(
      DdlContext context, DdlStatement.Grant grant) {
    List<RoutineDefinition> routines = new ArrayList<>();
    for (QualifiedName name : grant.objects()) {
      Schema schema = (Schema) ObjectLookup.resolve(context, ObjectKind.SCHEMA, name);
      if (schema.isSystem()) {
        throw SqlException.unsupported("a privilege on built-in functions");
      }
      for (RoutineDefinition routine : context.getCatalog().list(RoutineDefinition.class)) {
        if (routine.schemaOid() == schema.oid() && RoutineLookup.hasKind(routine, grant.kind())) {
          RoutineLookup.requireOwner(context, routine);
          routines.add(routine);
        }
      }
    }
    return routines;
  }

  private static List<Integer> resolveGrantees(DdlContext context, DdlStatement.Grant statement) {
    if (statement.grantOption()) {
      throw SqlException.unsupported("GRANT OPTION");
    }
    return statement.grantees().stream()
        .map(name -> name.equals("public") ? Acl.PUBLIC : context.resolveOwnerOrGrantee(name).oid())
        .toList();
  }

  private static Acl changeAcl(
      Acl old, boolean revokes, List<Integer> granteeOids, Set<Privilege> privileges) {
    Acl acl = old;
    for (int granteeOid : granteeOids) {
      // Revoking a privilege on a table also revokes it on each column.
      acl =
          revokes
              ? acl.revoke(granteeOid, privileges)
                  .changeColumns(
                      acl.columnGrants().keySet(), column -> column.revoke(granteeOid, privileges))
              : acl.grant(granteeOid, privileges);
    }
    return acl;
  }

  private static List<CatalogObject> resolveTargets(
      DdlContext context, DdlStatement.Grant statement) {
    List<CatalogObject> targets = new ArrayList<>();
    for (QualifiedName name : statement.objects()) {
      if (!statement.allInSchema()) {
        targets.add(
            Objects.requireNonNull(
                ObjectLookup.findOwned(
                    context,
                    ObjectLookup.getActualKind(context, statement.kind(), name),
                    name,
                    false)));
        continue;
      }
      int schemaOid = ObjectLookup.resolve(context, ObjectKind.SCHEMA, name).oid();
      for (Relation relation : context.getCatalog().list(Relation.class)) {
        if (relation.schemaOid() == schemaOid
            && !(relation instanceof CompositeType)
            && (relation instanceof Sequence) == (statement.kind() == ObjectKind.SEQUENCE)) {
          context.requireOwner(relation);
          targets.add(relation);
        }
      }
    }
    return targets;
  }

  private static Set<Privilege> resolvePrivileges(List<String> names, ObjectKind kind) {
    Set<Privilege> applicable =
        switch (kind) {
          case DATABASE -> EnumSet.range(Privilege.CREATE, Privilege.CONNECT);
          case COLUMN ->
              EnumSet.of(
                  Privilege.INSERT, Privilege.SELECT, Privilege.UPDATE, Privilege.REFERENCES);
          case FUNCTION, PROCEDURE, ROUTINE -> EnumSet.of(Privilege.EXECUTE);
          case SCHEMA -> EnumSet.of(Privilege.USAGE, Privilege.CREATE);
          case SEQUENCE -> EnumSet.of(Privilege.USAGE, Privilege.SELECT, Privilege.UPDATE);
          default -> EnumSet.range(Privilege.INSERT, Privilege.TRIGGER);
        };
    if (names.isEmpty()) {
      return applicable;
    }
    Set<Privilege> privileges = EnumSet.noneOf(Privilege.class);
    for (String name : names) {

      privileges.add(
          applicable.stream()
              .filter(privilege ->
                  privilege.name().equalsIgnoreCase(name.equals("temp") ? "temporary" : name))
              .findFirst()
              .orElseThrow(() ->
                  new SqlException(
                      SqlState.INVALID_GRANT_OPERATION,
                      "invalid privilege type "
                          + name.toUpperCase(Locale.ROOT)
                          + " for "
                          + kind.name().toLowerCase(Locale.ROOT))));
    }
    return privileges;
  }
}
