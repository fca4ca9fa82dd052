package dev.quorate.sql.ddl;

import dev.quorate.sql.ast.AlterAction;
import dev.quorate.sql.ast.DdlStatement;
import dev.quorate.sql.catalog.Acl;
import dev.quorate.sql.catalog.CatalogObject;
import dev.quorate.sql.catalog.DatabaseDefinition;
import dev.quorate.sql.catalog.DefaultPrivileges;
import dev.quorate.sql.catalog.Policy;
import dev.quorate.sql.catalog.Relation;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.catalog.Subscription;
import dev.quorate.sql.ddl.Dependencies.Item;
import dev.quorate.transaction.TableLockMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** REASSIGN OWNED and DROP OWNED, which remove what keeps a role from being dropped. */
final class OwnedObjects {
  private OwnedObjects() {}

  static void reassign(DdlContext context, DdlStatement.ReassignOwned statement) {
    Set<Integer> roleOids = resolveRoles(context, statement.roles());
    Role newOwner = context.resolveOwnerOrGrantee(statement.newOwner());
    context.requireMember(newOwner);
    roleOids.forEach(oid -> TemporaryDependencies.releaseRole(context, oid));
    for (CatalogObject object : context.getCatalog().list(CatalogObject.class)) {
      Acl acl = Acl.findFor(object);
      if (acl != null
          && roleOids.contains(acl.ownerOid())
          && !(object instanceof DefaultPrivileges)) {
        // PostgreSQL checks the schema's privileges here for a type, but not for a relation.
        if (!(object instanceof Relation)) {
          ObjectAlteration.checkPrivileges(
              context, object, new AlterAction.SetOwner(newOwner.name()));
        }
        ObjectAlteration.lockObject(context, object, TableLockMode.EXCLUSIVE);
        if (object instanceof DatabaseDefinition database) {
          DatabaseDdl.setOwner(context, database, newOwner);
        } else {
          ObjectAlteration.setOwner(context, object, newOwner);
        }
      }
    }
  }

  static void drop(DdlContext context, DdlStatement.DropOwned statement) {
    Set<Integer> roleOids = resolveRoles(context, statement.roles());
    roleOids.forEach(oid -> TemporaryDependencies.releaseRole(context, oid));
    List<Item> targets = new ArrayList<>();
    for (CatalogObject object : context.getCatalog().list(CatalogObject.class)) {
      if (object instanceof Policy policy && !PolicyDdl.tryRemoveRoles(context, policy, roleOids)) {
        targets.add(Item.of(policy));
      }
      Acl acl = Acl.findFor(object);
      // As in PostgreSQL, a subscription stays: dropping it needs a connection to its publisher.
      if (acl == null || object instanceof Subscription) {
        continue;
      }
      if (roleOids.contains(acl.ownerOid())
          && !(object instanceof DatabaseDefinition)
          && !DatabaseDdl.followsOwner(object, context.getCatalog().getDatabase())) {
        targets.add(Item.of(object));
      } else if (!Collections.disjoint(roleOids, acl.listGranteeOids())) {
        replaceAcl(context, object, acl.withoutGrantees(roleOids));
      }
    }
    Dropper.drop(context, targets, statement.cascade());
  }

  private static void replaceAcl(DdlContext context, CatalogObject object, Acl acl) {
    if (!(object instanceof DefaultPrivileges defaults)) {
      // The record of a database also has the ACLs of its system schemas, which may have changed.
      ObjectAlteration.changeAcl(
          context, context.getCatalog().get(CatalogObject.class, object.oid()), _ -> acl);
    } else {
      Grants.storeDefaults(
          context,
          defaults,
          new DefaultPrivileges(defaults.oid(), defaults.schemaOid(), defaults.target(), acl));
    }
  }

  private static Set<Integer> resolveRoles(DdlContext context, List<String> names) {
    Set<Integer> oids = new HashSet<>();
    for (String name : names) {
      Role role = context.resolveRole(name);
      context.requireMember(role);
      RoleDdl.requireUserDefined(role);
      oids.add(role.oid());
    }
    return oids;
  }
}
