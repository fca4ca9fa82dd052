package dev.quorate.sql.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A user or a group. A role inherits the privileges of the roles that it is a member of.
 *
 * @param passwordVerifier {@code SCRAM-SHA-256$iterations:salt$StoredKey:ServerKey}, or null if the
 *     role has no password
 * @param memberOf the OIDs of the roles granted directly to this one
 */
public record Role(
    int oid,
    String name,
    boolean superuser,
    boolean canLogin,
    boolean canCreateRole,
    @Nullable String passwordVerifier,
    List<Integer> memberOf)
    implements CatalogObject {}
