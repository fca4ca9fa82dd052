package dev.quorate.server.diagnostics;

import org.jspecify.annotations.Nullable;

/** Records the statements of the sessions of one event loop, to which it is confined. */
public final class StatementRecorder {
  private static final int CACHE_SIZE = 1_024;
  private static final double NANOS_PER_MILLI = 1e6;

  final LatencyHistogram statementTimes = new LatencyHistogram();
  final LatencyHistogram commitTimes = new LatencyHistogram();

  private final StatementTable table;
  private final int loopIndex;

  /** A two-way associative cache of {@link #table}. */
  private final @Nullable LoopTotals[] cachedTotals = new LoopTotals[CACHE_SIZE];

  StatementRecorder(StatementTable table, int loopIndex) {
    this.table = table;
    this.loopIndex = loopIndex;
  }

  /**
   * Records an execution that succeeded.
   *
   * @param sql the client's text, of which the statement with {@code queryId} may be a template
   * @param earlierNanos 0, unless this continues a suspended execution that had taken that long
   */
  public void recordSuccess(
      int databaseOid,
      int roleOid,
      long queryId,
      String sql,
      long earlierNanos,
      long nanos,
      long rowCount) {
    ExecutionTotals totals = getTotals(databaseOid, roleOid, queryId, sql);
    if (earlierNanos == 0 || totals.callCount == 0) {
      totals.addCall(nanos / NANOS_PER_MILLI, rowCount);
    } else {
      totals.extendCall(earlierNanos / NANOS_PER_MILLI, nanos / NANOS_PER_MILLI, rowCount);
    }
    statementTimes.record(nanos);
  }

  public void recordFailure(int databaseOid, int roleOid, long queryId, String sql, long nanos) {
    getTotals(databaseOid, roleOid, queryId, sql).addFailure(nanos / NANOS_PER_MILLI);
    statementTimes.record(nanos);
  }

  public void recordCommit(long nanos) {
    commitTimes.record(nanos);
  }

  private ExecutionTotals getTotals(int databaseOid, int roleOid, long queryId, String sql) {
    int index = (2 * (Long.hashCode(queryId) + databaseOid + roleOid)) & (CACHE_SIZE - 1);
    LoopTotals newer = cachedTotals[index];
    if (newer != null && newer.matches(databaseOid, roleOid, queryId)) {
      return newer;
    }
    LoopTotals older = cachedTotals[index + 1];
    if (older != null && older.matches(databaseOid, roleOid, queryId)) {
      return older;
    }
    LoopTotals totals =
        table.findOrCreate(StatementTable.Key.of(databaseOid, roleOid, queryId), sql, loopIndex);
    cachedTotals[index + 1] = newer;
    cachedTotals[index] = totals;
    return totals;
  }
}
