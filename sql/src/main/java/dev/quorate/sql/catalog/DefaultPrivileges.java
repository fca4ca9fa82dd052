package dev.quorate.sql.catalog;

import java.util.Set;

/**
 * What the new objects of one kind that {@code acl}'s owner creates are granted.
 *
 * @param schemaOid the schema of the objects, or {@link #ANY_SCHEMA}
 */
public record DefaultPrivileges(int oid, int schemaOid, Target target, Acl acl)
    implements CatalogObject {
  public static final int ANY_SCHEMA = 0;

  /** {@link #TABLES} includes views. */
  public enum Target {
    TABLES,
    SEQUENCES,
    SCHEMAS,
    /** All routines. Without an entry for {@link #ANY_SCHEMA}, every role may execute them. */
    FUNCTIONS
  }

  /** Returns the ACL that the absence of an entry stands for. */
  public static Acl createImplicitAcl(int ownerOid, int schemaOid, Target target) {
    Acl acl = Acl.ownedBy(ownerOid);
    return target == Target.FUNCTIONS && schemaOid == ANY_SCHEMA
        ? acl.grant(Acl.PUBLIC, Set.of(Privilege.EXECUTE))
        : acl;
  }

  /** Returns whether this entry is equivalent to its absence. */
  public boolean isImplicit() {
    return acl.equals(createImplicitAcl(acl.ownerOid(), schemaOid, target));
  }

  static String createName(int ownerOid, int schemaOid, Target target) {
    return "default privileges of role %d on %s in schema %d"
        .formatted(ownerOid, target, schemaOid);
  }

  @Override
  public String name() {
    return createName(acl.ownerOid(), schemaOid, target);
  }
}
