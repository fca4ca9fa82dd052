package dev.quorate.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A user or a group. A role inherits the privileges of the roles that it is a member of.
 *
 * @param passwordVerifier {@code SCRAM-SHA-256$iterations:salt$StoredKey:ServerKey}, {@link
 *     #REMOVED_PASSWORD}, or null if the role has no password of its own
 * @param memberOf the OIDs of the roles granted directly to this one
 * @param attributes those that differ from the role's initial state; see {@link #hasAttribute}
 */
public record Role(
    int oid,
    String name,
    boolean superuser,
    boolean canLogin,
    boolean canCreateRole,
    @Nullable String passwordVerifier,
    List<Integer> memberOf,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Attribute> attributes)
    implements CatalogObject {
  /** An attribute of cluster version 4. The first permits only what does not exist here. */
  public enum Attribute {
    CREATEDB,
    REPLICATION,
    BYPASSRLS
  }

  /** Returns a role with no attribute or password. */
  public static Role createGroup(int oid, String name, Integer... memberOf) {
    return new Role(oid, name, false, false, false, null, List.of(memberOf), List.of());
  }

  /**
   * Marks a bootstrap role whose password was removed, for which null means the configured one. It
   * is a verifier that no password matches, so nodes of older releases refuse the login too.
   */
  public static final String REMOVED_PASSWORD =
      "SCRAM-SHA-256$4096:%1$s==$%2$s=:%2$s=".formatted("A".repeat(22), "A".repeat(43));

  /** The bootstrap role starts with every attribute, and other roles with none. */
  public boolean hasAttribute(Attribute attribute) {
    return attributes.contains(attribute) != (oid == Catalog.BOOTSTRAP_ROLE_OID);
  }

  /** Returns whether the role's password is the one in each node's configuration. */
  public boolean usesConfiguredPassword() {
    return oid == Catalog.BOOTSTRAP_ROLE_OID && passwordVerifier == null;
  }

  /** Returns the verifier of the password that SQL has set, if there is one. */
  public @Nullable String findPasswordVerifier() {
    return REMOVED_PASSWORD.equals(passwordVerifier) ? null : passwordVerifier;
  }
}
