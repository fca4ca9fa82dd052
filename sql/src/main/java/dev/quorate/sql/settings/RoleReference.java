package dev.quorate.sql.settings;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Role;
import org.jspecify.annotations.Nullable;

/**
 * A role that a session holds. Once resolved it denotes the role with {@code oid}, so it follows a
 * rename, and never passes to a later role of the same name.
 *
 * @param name the name that the session used
 * @param oid {@link #UNRESOLVED} until the name has been looked up
 */
public record RoleReference(String name, int oid) {
  public static final int UNRESOLVED = 0;

  /** Returns null if the role does not exist, or no longer does. */
  public @Nullable Role findIn(Catalog catalog) {
    return oid == UNRESOLVED ? catalog.findRole(name) : catalog.find(Role.class, oid);
  }

  /** Returns the OID, looking it up if needed. It stays unresolved if there is no such role. */
  int resolveOid(Catalog catalog) {
    Role role = oid == UNRESOLVED ? findIn(catalog) : null;
    return role == null ? oid : role.oid();
  }
}
