package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.ast.DdlStatement.ObjectKind;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.Database;
import dev.quorate.sql.catalog.EnumType;
import dev.quorate.sql.catalog.Privilege;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Schema;
import dev.quorate.sql.catalog.Sequence;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;

/** GRANT and REVOKE of privileges, which only an object's owner may do. */
final class Grants {
  /** Every role holds these on the database, and they cannot be revoked. */
  private static final Set<String> UNIVERSAL_DATABASE_PRIVILEGES =
      Set.of("connect", "temp", "temporary");

  private Grants() {}

  static void apply(DdlContext context, DdlStatement.Grant statement) {
    if (statement.grantOption()) {
      throw SqlException.unsupported("GRANT OPTION");
    }
    List<Integer> granteeOids =
        statement.grantees().stream()
            .map(name ->
                name.equals("public") ? Acl.PUBLIC : context.resolveOwnerOrGrantee(name).oid())
            .toList();
    for (CatalogObject target : resolveTargets(context, statement)) {
      if (statement.revoke()
          && (target instanceof EnumType
              || (target instanceof Database
                  && !statement.privileges().equals(List.of("create"))))) {
        throw SqlException.unsupported("revoking CONNECT, TEMPORARY or the USAGE of a type");
      }
      if (!(target instanceof EnumType)) {
        Set<Privilege> privileges = resolvePrivileges(statement.privileges(), target);
        ObjectAlteration.changeAcl(
            context,
            target,
            old -> {
              Acl acl = old;
              for (int granteeOid : granteeOids) {
                acl =
                    statement.revoke()
                        ? acl.revoke(granteeOid, privileges)
                        : acl.grant(granteeOid, privileges);
              }
              return acl;
            });
      }
    }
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
            && (relation instanceof Sequence) == (statement.kind() == ObjectKind.SEQUENCE)) {
          context.requireOwner(relation);
          targets.add(relation);
        }
      }
    }
    return targets;
  }

  private static Set<Privilege> resolvePrivileges(List<String> names, CatalogObject target) {
    Set<Privilege> applicable =
        switch (target) {
          case Database _ -> EnumSet.of(Privilege.CREATE);
          case Schema _ -> EnumSet.of(Privilege.USAGE, Privilege.CREATE);
          case Sequence _ -> EnumSet.of(Privilege.USAGE, Privilege.SELECT, Privilege.UPDATE);
          default -> EnumSet.range(Privilege.INSERT, Privilege.TRIGGER);
        };
    if (names.isEmpty()) {
      return applicable;
    }
    Set<Privilege> privileges = EnumSet.noneOf(Privilege.class);
    for (String name : names) {
      if (!(target instanceof Database && UNIVERSAL_DATABASE_PRIVILEGES.contains(name))) {
        privileges.add(
            applicable.stream()
                .filter(privilege -> privilege.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() ->
                    new SqlException(
                        SqlState.INVALID_GRANT_OPERATION,
                        "invalid privilege type "
                            + name.toUpperCase(Locale.ROOT)
                            + " for \""
                            + target.name()
                            + "\"")));
      }
    }
    return privileges;
  }
}
