package dev.quorate.sql.catalog;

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
    SCHEMAS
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
