package dev.quorate.sql.catalog;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Removes from a catalog the privileges that a later one lacks. It adds none: a later grant or
 * owner may rely on a policy, view or function body that the earlier catalog does not have.
 */
record PrivilegeIntersection(Catalog original, Catalog later) {
  /** Returns {@code original} itself if nothing was withdrawn. */
  Catalog createCatalog() {
    Catalog result = original;
    Set<Integer> ownerOids = new HashSet<>();
    for (CatalogObject object : original.list(CatalogObject.class)) {
      Acl acl = Acl.findFor(object);
      if (acl == null) {
        continue;
      }
      ownerOids.add(acl.ownerOid());
      CatalogObject successor = later.find(object.getClass(), object.oid());
      Acl laterAcl = successor == null ? null : Acl.findFor(successor);
      if (laterAcl != null && !laterAcl.equals(acl)) {
        Acl common = intersectAcls(acl, laterAcl);
        CatalogObject changed = common.equals(acl) ? null : common.tryAttachTo(object);
        result = changed == null ? result : result.withObject(object.oid(), changed);
      }
    }
    for (Role role : original.list(Role.class)) {
      Role successor = later.find(Role.class, role.oid());
      if (successor == null) {
        // The objects of a dropped role still need an owner.
        boolean isOwner = ownerOids.contains(role.oid());
        result =
            result.withObject(
                role.oid(), isOwner ? Role.createGroup(role.oid(), role.name()) : null);
      } else if (!role.equals(successor)) {
        result = result.withObject(role.oid(), intersectRoles(role, successor));
      }
    }
    return result;
  }

  private Role intersectRoles(Role role, Role successor) {
    Set<Integer> laterMemberships = later.getMemberships(successor);
    boolean isBootstrap = role.oid() == Catalog.BOOTSTRAP_ROLE_OID;
    return new Role(
        role.oid(),
        role.name(),
        role.superuser() && successor.superuser(),
        role.canLogin(),
        role.canCreateRole() && successor.canCreateRole(),
        role.passwordVerifier(),
        original.getMemberships(role).stream()
            .filter(oid -> oid != role.oid() && laterMemberships.contains(oid))
            .toList(),
        Arrays.stream(Role.Attribute.values())
            .filter(
                each -> (role.hasAttribute(each) && successor.hasAttribute(each)) != isBootstrap)
            .toList());
  }

  /** A privilege stays if a role holds it in both, even by different grants. */
  private Acl intersectAcls(Acl acl, Acl laterAcl) {
    Set<Integer> granteeOids = new HashSet<>();
    Set<Integer> positions = new HashSet<>();
    for (Acl each : List.of(acl, laterAcl)) {
      granteeOids.add(each.ownerOid());
      granteeOids.addAll(each.listGranteeOids());
      positions.addAll(each.columnGrants().keySet());
    }
    granteeOids.removeIf(oid -> oid != Acl.PUBLIC && original.find(Role.class, oid) == null);
    Acl common = acl;
    for (int oid : granteeOids) {
      for (Privilege privilege : Privilege.values()) {
        Set<Privilege> privileges = Set.of(privilege);
        if (!isHeld(later, oid, laterAcl, privilege)) {
          common = acl.isHeldBy(oid, privilege) ? common.revoke(oid, privileges) : common;
        } else if (isHeld(original, oid, acl, privilege) && !common.isHeldBy(oid, privilege)) {
          common = common.grant(oid, privileges);
        }
        for (int position : positions) {
          boolean isKept =
              isHeldOnColumn(original, oid, acl, privilege, position)
                  && isHeldOnColumn(later, oid, laterAcl, privilege, position)
                  && !common.isHeldBy(oid, privilege);
          if (isKept != acl.getColumnAcl(position).getGranted(oid).contains(privilege)) {
            common =
                common.changeColumns(
                    List.of(position),
                    column ->
                        isKept ? column.grant(oid, privileges) : column.revoke(oid, privileges));
          }
        }
      }
    }
    Role owner = later.find(Role.class, acl.ownerOid());
    if (owner != null && later.getMemberships(owner).contains(laterAcl.ownerOid())) {
      return common;
    }
    // The former owner is no longer exempt from the policies.
    Set<Acl.RowSecurity> rowSecurity = new HashSet<>(acl.rowSecurity());
    rowSecurity.add(Acl.RowSecurity.FORCED);
    return new Acl(
        acl.ownerOid(),
        common.grants(),
        common.revokedFromOwner(),
        rowSecurity,
        common.columnGrants());
  }

  private static boolean isHeld(Catalog catalog, int granteeOid, Acl acl, Privilege privilege) {
    return collectGrantees(catalog, granteeOid).stream()
        .anyMatch(oid -> acl.isHeldBy(oid, privilege));
  }

  private static boolean isHeldOnColumn(
      Catalog catalog, int granteeOid, Acl acl, Privilege privilege, int position) {
    Acl column = acl.getColumnAcl(position);
    return collectGrantees(catalog, granteeOid).stream()
        .anyMatch(
            oid -> acl.isHeldBy(oid, privilege) || column.getGranted(oid).contains(privilege));
  }

  /** Returns the grantees whose privileges {@code granteeOid} and all of its members inherit. */
  private static Set<Integer> collectGrantees(Catalog catalog, int granteeOid) {
    Role role = catalog.find(Role.class, granteeOid);
    Set<Integer> oids = role == null ? new HashSet<>() : catalog.getMemberships(role);
    oids.add(Acl.PUBLIC);
    return oids;
  }
}
