package dev.quorate.server.diagnostics;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Role;
import dev.quorate.sql.runtime.ExecutionContext;

/** The role that queries a view or signals a session. */
record Viewer(int roleOid, @JsonProperty("superuser") boolean inspectsAllRoles) {
  static Viewer of(ExecutionContext context) {
    Role role = context.readNewestRole();
    return new Viewer(
        role.oid(), context.getCatalog().isMember(role, Catalog.READ_ALL_STATS_ROLE_OID));
  }

  static Viewer forSignals(ExecutionContext context) {
    Role role = context.readNewestRole();
    return new Viewer(role.oid(), role.superuser());
  }

  /** Returns whether it may read the statements of a role, or signal its sessions. */
  boolean canInspect(int targetRoleOid) {
    return inspectsAllRoles || roleOid == targetRoleOid;
  }

  String filterQuery(int targetRoleOid, String query) {
    return canInspect(targetRoleOid) ? query : "<insufficient privilege>";
  }
}
