package dev.quorate.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Who may access an object. Its owner holds every privilege that has not been revoked from it. The
 * last three components are not stored if empty, so that releases that lack them read the record.
 *
 * @param grants privileges by role OID, or by {@link #PUBLIC}
 * @param revokedFromOwner never overlaps the owner's entry in {@code grants}
 * @param rowSecurity empty except for a table
 * @param columnGrants the {@code grants} of each column that has any, by its position
 */
public record Acl(
    int ownerOid,
    Map<Integer, Set<Privilege>> grants,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Set<Privilege> revokedFromOwner,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Set<RowSecurity> rowSecurity,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<Integer, Map<Integer, Set<Privilege>>> columnGrants) {

  /** The flags of row-level security. */
  public enum RowSecurity {
    ENABLED,
    /** If it is enabled, it applies to the owner too. */
    FORCED
  }

  /** The grantee that stands for every role. */
  public static final int PUBLIC = 0;

  /** The ACL of the built-in relations that every role may read. */
  public static final Acl PUBLIC_READ =
      ownedBy(Catalog.BOOTSTRAP_ROLE_OID).grant(PUBLIC, Set.of(Privilege.SELECT));

  public static Acl ownedBy(int ownerOid) {
    return new Acl(ownerOid, Map.of(), Set.of(), Set.of(), Map.of());
  }

  /** Returns the owner and the grantees of {@code object}, or null if it has no owner. */
  public static @Nullable Acl findFor(CatalogObject object) {
    return switch (object) {
      case Relation relation -> relation.acl();
      case Schema schema -> schema.acl();
      case RoutineDefinition routine -> routine.acl();
      case DatabaseDefinition database -> database.acl();
      case DefaultPrivileges defaults -> defaults.acl();
      case InstalledExtension extension -> ownedBy(extension.ownerOid());
      case Subscription subscription -> ownedBy(subscription.ownerOid());
      case UserType type -> ownedBy(type.ownerOid());
      case Publication publication -> ownedBy(publication.ownerOid());
      default -> null;
    };
  }

  /** Returns {@code object} with this ACL, or null if its kind has no privileges. */
  public @Nullable CatalogObject tryAttachTo(CatalogObject object) {
    return switch (object) {
      case Table table -> table.withAcl(this);
      case ViewDefinition view -> view.withAcl(this);
      case CompositeType type -> type.withAcl(this);
      case Sequence sequence -> sequence.withAcl(this);
      case RoutineDefinition routine -> routine.withAcl(this);
      case Schema schema -> new Schema(schema.oid(), schema.name(), this);
      case DatabaseDefinition database -> database.withAcl(this);
      default -> null;
    };
  }

  /** Returns whether nothing has been granted or revoked. */
  public boolean hasDefaultPrivileges() {
    return grants.isEmpty() && revokedFromOwner.isEmpty();
  }

  /** Returns whether {@code granteeOid} itself holds {@code privilege}, memberships aside. */
  public boolean isHeldBy(int granteeOid, Privilege privilege) {
    return (granteeOid == ownerOid && !revokedFromOwner.contains(privilege))
        || getGranted(granteeOid).contains(privilege);
  }

  /** Returns whether {@code other} differs from this ACL at most by further grants. */
  boolean isIncludedIn(Acl other) {
    return ownerOid == other.ownerOid
        && rowSecurity.equals(other.rowSecurity)
        && revokedFromOwner.containsAll(other.revokedFromOwner)
        && grants.keySet().stream()
            .allMatch(oid -> other.getGranted(oid).containsAll(getGranted(oid)))
        && columnGrants.keySet().stream()
            .allMatch(
                position -> getColumnAcl(position).isIncludedIn(other.getColumnAcl(position)));
  }

  public Set<Privilege> getGranted(int granteeOid) {
    return grants.getOrDefault(granteeOid, Set.of());
  }

  /** The new owner keeps its privileges, and takes those of the old owner from it. */
  public Acl withOwner(int newOwnerOid) {
    if (newOwnerOid == ownerOid) {
      return this;
    }
    return new Acl(newOwnerOid, grants, revokedFromOwner, rowSecurity, columnGrants)
        .grant(newOwnerOid, getGranted(newOwnerOid))
        .withoutGrantees(Set.of(ownerOid));
  }

  public Acl withRowSecurity(RowSecurity flag, boolean isSet) {
    Set<RowSecurity> flags = EnumSet.noneOf(RowSecurity.class);
    flags.addAll(rowSecurity);
    if (isSet) {
      flags.add(flag);
    } else {
      flags.remove(flag);
    }
    return new Acl(
        ownerOid, grants, revokedFromOwner, Collections.unmodifiableSet(flags), columnGrants);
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
    return new Acl(
            ownerOid,
            Collections.unmodifiableMap(kept),
            revokedFromOwner,
            rowSecurity,
            columnGrants)
        .changeColumns(columnGrants.keySet(), column -> column.withoutGrantees(granteeOids));
  }

  /** Returns the roles that have been granted a privilege on the object or on a column. */
  public Set<Integer> listGranteeOids() {
    Set<Integer> oids = new TreeSet<>(grants.keySet());
    columnGrants.values().forEach(column -> oids.addAll(column.keySet()));
    return oids;
  }

  /** Returns the grants of the column at {@code position}, without those of its relation. */
  public Acl getColumnAcl(int position) {
    return new Acl(
        ownerOid, columnGrants.getOrDefault(position, Map.of()), Set.of(), Set.of(), Map.of());
  }

  /** Applies {@code change} to the {@link #getColumnAcl} of each of {@code positions}. */
  public Acl changeColumns(Collection<Integer> positions, UnaryOperator<Acl> change) {
    Map<Integer, Map<Integer, Set<Privilege>>> changed = new TreeMap<>(columnGrants);
    positions.forEach(
        position -> changed.put(position, change.apply(getColumnAcl(position)).grants()));
    changed.values().removeIf(Map::isEmpty);
    return new Acl(
        ownerOid, grants, revokedFromOwner, rowSecurity, Collections.unmodifiableMap(changed));
  }

  public Acl withRevokedFromOwner(Set<Privilege> privileges) {
    return new Acl(ownerOid, grants, privileges, rowSecurity, columnGrants);
  }

  private Acl change(int granteeOid, Set<Privilege> added, Set<Privilege> removed) {
    Set<Privilege> held = combine(getGranted(granteeOid), added, removed);
    Map<Integer, Set<Privilege>> changed = new TreeMap<>(grants);
    if (held.isEmpty()) {
      changed.remove(granteeOid);
    } else {
      changed.put(granteeOid, held);
    }
    return new Acl(
        ownerOid,
        Collections.unmodifiableMap(changed),
        granteeOid == ownerOid
            ? combine(revokedFromOwner, /* added= */ removed, /* removed= */ added)
            : revokedFromOwner,
        rowSecurity,
        columnGrants);
  }

  private static Set<Privilege> combine(
      Set<Privilege> old, Set<Privilege> added, Set<Privilege> removed) {
    Set<Privilege> result = EnumSet.noneOf(Privilege.class);
    result.addAll(old);
    result.addAll(added);
    result.removeAll(removed);
    return Collections.unmodifiableSet(result);
  }
}
