package dev.quorate.sql.catalog;

import dev.quorate.transaction.AlterationIds;
import dev.quorate.transaction.Transaction;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/** Marks the roles from which a schema change may take the right to read, and the relations. */
final class ReadAccessLosses {
  private ReadAccessLosses() {}

  /** The stored objects of the two catalogs differ in {@code changedOids}. */
  static void markLosses(
      Transaction transaction, Catalog before, Catalog after, Set<Integer> changedOids) {
    Set<Integer> reducedRoleOids = new HashSet<>();
    Set<Integer> granteeOids = new HashSet<>();
    for (int oid : changedOids) {
      CatalogObject oldObject = before.find(CatalogObject.class, oid);
      CatalogObject newObject = after.find(CatalogObject.class, oid);
      if (oldObject instanceof Role old
          && !(newObject instanceof Role role && keepsAccess(old, role))) {
        reducedRoleOids.add(oid);
      } else if (oldObject instanceof Relation old && newObject instanceof Relation relation) {
        Set<Integer> formerOids = new HashSet<>();
        addFormerReaders(old.acl(), relation.acl(), formerOids);
        if (!formerOids.isEmpty()) {
          granteeOids.addAll(formerOids);
          transaction.markAltered(AlterationIds.getReadAccessId(oid));
        }
      }
    }
    if (granteeOids.isEmpty() && reducedRoleOids.isEmpty()) {
      return;
    }
    Set<Integer> reducedOids = listMemberOids(before, after, reducedRoleOids);
    reducedOids.forEach(oid -> transaction.markAltered(AlterationIds.getReducedRoleId(oid)));
    Set<Integer> readerOids = listMemberOids(before, after, granteeOids);
    // Any role may be reading through a view, with the privileges of its owner.
    boolean includesViewOwner = false;
    for (Catalog catalog : before.listDatabaseCatalogs()) {
      for (ViewDefinition view : catalog.list(ViewDefinition.class)) {
        boolean hasReducedOwner = reducedOids.contains(view.acl().ownerOid());
        if (hasReducedOwner) {
          transaction.markAltered(AlterationIds.getReadAccessId(view.oid()));
        }
        includesViewOwner |= hasReducedOwner || readerOids.contains(view.acl().ownerOid());
      }
    }
    (includesViewOwner ? listMemberOids(before, after, Set.of(Acl.PUBLIC)) : readerOids)
        .forEach(oid -> transaction.markAltered(AlterationIds.getReadAccessId(oid)));
  }

  /** Returns the members of {@code groupOids}, except those that stay superusers. */
  private static Set<Integer> listMemberOids(
      Catalog before, Catalog after, Set<Integer> groupOids) {
    return before.list(Role.class).stream()
        .filter(role ->
            !(role.superuser()
                && after.find(CatalogObject.class, role.oid()) instanceof Role successor
                && successor.superuser()))
        .filter(role ->
            groupOids.contains(Acl.PUBLIC)
                || !Collections.disjoint(before.getMemberships(role), groupOids))
        .map(Role::oid)
        .collect(Collectors.toSet());
  }

  private static boolean keepsAccess(Role old, Role role) {
    return (!old.superuser() || role.superuser())
        && (!old.hasAttribute(Role.Attribute.BYPASSRLS)
            || role.hasAttribute(Role.Attribute.BYPASSRLS))
        && new HashSet<>(role.memberOf()).containsAll(old.memberOf());
  }

  private static void addFormerReaders(Acl old, Acl acl, Set<Integer> granteeOids) {
    Set<Integer> holderOids = new HashSet<>(old.listGranteeOids());
    holderOids.add(old.ownerOid());
    for (int oid : holderOids) {
      if (!acl.isHeldBy(oid, Privilege.SELECT)
          && (old.isHeldBy(oid, Privilege.SELECT)
              || old.columnGrants().keySet().stream()
                  .anyMatch(position ->
                      old.getColumnAcl(position).getGranted(oid).contains(Privilege.SELECT)
                          && !acl.getColumnAcl(position)
                              .getGranted(oid)
                              .contains(Privilege.SELECT)))) {
        granteeOids.add(oid);
      }
    }
  }
}
