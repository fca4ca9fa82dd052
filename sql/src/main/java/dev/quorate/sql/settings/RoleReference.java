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
  static final int UNRESOLVED = 0;

  /**
   * Is the inverse of {@link #encode}. A node of an older release changes the name and leaves the
   * encoded value, which then does not apply.
   */
  static RoleReference decode(String name, @Nullable String encoded) {
    String prefix = name + "=";
    return new RoleReference(
        name,
        encoded != null && encoded.startsWith(prefix) && encoded.indexOf('=', prefix.length()) < 0
            ? Integer.parseInt(encoded.substring(prefix.length()))
            : UNRESOLVED);
  }

  String encode() {
    return name + "=" + oid;
  }

  /** Returns null if the role does not exist, or no longer does. */
  public @Nullable Role findIn(Catalog catalog) {
    return oid == UNRESOLVED ? catalog.findRole(name) : catalog.find(Role.class, oid);
  }
}
