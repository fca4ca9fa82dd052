package dev.quorate.sql.settings;

/**
 * The OIDs of the roles that a session names, each {@link RoleReference#UNRESOLVED} until it has
 * been looked up.
 *
 * @param sessionUser that of the setting {@code session_authorization}
 * @param currentUser that of the setting {@code role}
 */
public record RoleOids(int authenticatedUser, int sessionUser, int currentUser) {
  static final RoleOids UNRESOLVED =
      new RoleOids(RoleReference.UNRESOLVED, RoleReference.UNRESOLVED, RoleReference.UNRESOLVED);

  RoleOids withSessionUser(int oid) {
    return new RoleOids(authenticatedUser, oid, RoleReference.UNRESOLVED);
  }

  RoleOids withCurrentUser(int oid) {
    return new RoleOids(authenticatedUser, sessionUser, oid);
  }
}
