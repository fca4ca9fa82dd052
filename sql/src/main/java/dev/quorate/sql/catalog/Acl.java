package dev.quorate.sql.catalog;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * An object's owner, who holds every privilege, and the privileges granted to other roles.
 *
 * @param grants privileges by role OID, or by {@link #PUBLIC}
 */
public record Acl(int ownerOid, Map<Integer, Set<Privilege>> grants) {
  /** The grantee that stands for every role. */
  public static final int PUBLIC = 0;

  /** The ACL of the built-in relations that every role may read. */
  public static final Acl PUBLIC_READ =
      ownedBy(Catalog.BOOTSTRAP_ROLE_OID).grant(PUBLIC, Set.of(Privilege.SELECT));

  public static Acl ownedBy(int ownerOid) {
    return new Acl(ownerOid, Map.of());
  }

  public Acl withOwner(int newOwnerOid) {
    return new Acl(newOwnerOid, grants);
  }

  public Acl grant(int granteeOid, Set<Privilege> privileges) {
    return change(granteeOid, privileges, Set.of());
  }

  public Acl revoke(int granteeOid, Set<Privilege> privileges) {
    return change(granteeOid, Set.of(), privileges);
  }

  public Acl withoutGrantees(Set<Integer> granteeOids) {
    Map<Integer, Set<Privilege>> kept = new TreeMap<>(grants);
    kept.keySet().removeAll(granteeOids);
    return new Acl(ownerOid, Collections.unmodifiableMap(kept));
  }

  private Acl change(int granteeOid, Set<Privilege> added, Set<Privilege> removed) {
    Set<Privilege> held = EnumSet.noneOf(Privilege.class);
    held.addAll(grants.getOrDefault(granteeOid, Set.of()));
    held.addAll(added);
    held.removeAll(removed);
    Map<Integer, Set<Privilege>> changed = new TreeMap<>(grants);
    if (held.isEmpty()) {
      changed.remove(granteeOid);
    } else {
      changed.put(granteeOid, Collections.unmodifiableSet(held));
    }
    return new Acl(ownerOid, Collections.unmodifiableMap(changed));
  }
}
