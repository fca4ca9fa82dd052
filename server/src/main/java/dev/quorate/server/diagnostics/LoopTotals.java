package dev.quorate.server.diagnostics;

/**
 * One event loop's totals of a statement. It repeats the key, so that recording touches no memory
 * of another loop. See journal/diagnostics.md.
 */
final class LoopTotals extends ExecutionTotals {
  final int databaseOid;
  final int roleOid;
  final long queryId;

  /** Set when the statement leaves its table, after which it must be looked up again. */
  volatile boolean isRemoved;

  // The collector moves the totals of all loops together. This prevents false sharing.
  @SuppressWarnings({"unused", "MultiVariableDeclaration"})
  private long padding1, padding2, padding3, padding4, padding5, padding6, padding7, padding8;

  LoopTotals(int databaseOid, int roleOid, long queryId) {
    this.databaseOid = databaseOid;
    this.roleOid = roleOid;
    this.queryId = queryId;
  }

  boolean matches(int otherDatabaseOid, int otherRoleOid, long otherQueryId) {
    return queryId == otherQueryId
        && roleOid == otherRoleOid
        && databaseOid == otherDatabaseOid
        && !isRemoved;
  }
}
