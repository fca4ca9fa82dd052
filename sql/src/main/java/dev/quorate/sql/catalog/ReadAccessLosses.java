package dev.quorate.sql.catalog;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the roles from which a schema change may take the right to read some rows. */
final class ReadAccessLosses {
  private ReadAccessLosses() {}

  /** The stored objects of the two catalogs differ in {@code changedOids}. */
  static Set<Integer> listRoleOids(Catalog before, Catalog after, Set<Integer> changedOids) {
    Set<Integer> granteeOids = new HashSet<>();
    for (int oid : changedOids) {
      CatalogObject oldObject = before.find(CatalogObject.class, oid);
      CatalogObject newObject = after.find(CatalogObject.class, oid);
      if (oldObject instanceof Role old
          && !(newObject instanceof Role role && keepsAccess(old, role))) {
        granteeOids.add(oid);
      } else if (oldObject instanceof Relation old && newObject instanceof Relation relation) {
        addFormerReaders(old.acl(), relation.acl(), granteeOids);
      }
    }
    if (granteeOids.isEmpty()) {
      return Set.of();
    }
    List<Role> roles =
        before.list(Role.class).stream()
            .filter(role ->
                !(role.superuser()
                    && after.find(CatalogObject.class, role.oid()) instanceof Role successor
                    && successor.superuser()))
            .toList();
    Set<Integer> memberOids =
        roles.stream()
            .filter(role ->
                granteeOids.contains(Acl.PUBLIC)
                    || !Collections.disjoint(before.getMemberships(role), granteeOids))
            .map(Role::oid)
            .collect(Collectors.toSet());
    // Any role may be reading through a view, with the privileges of its owner.
    boolean includesViewOwner =
        before.listDatabaseCatalogs().stream()
            .flatMap(catalog -> catalog.list(ViewDefinition.class).stream())
            .anyMatch(view -> memberOids.contains(view.acl().ownerOid()));
    return includesViewOwner
        ? roles.stream().map(Role::oid).collect(Collectors.toSet())
        : memberOids;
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
