package dev.quorate.server.diagnostics;

import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.runtime.ExecutionContext;

/** The role that queries a view or signals a session. */
record Viewer(int roleOid, boolean superuser) {
  static Viewer of(ExecutionContext context) {
    Role role = context.readNewestRole();
    return new Viewer(role.oid(), role.superuser());
  }

  /** Returns whether it may read the statements of a role, and signal its sessions. */
  boolean canInspect(int targetRoleOid) {
    return superuser || roleOid == targetRoleOid;
  }

  String filterQuery(int targetRoleOid, String query) {
    return canInspect(targetRoleOid) ? query : "<insufficient privilege>";
  }
}
