package dev.quorate.server.diagnostics;

import org.jspecify.annotations.Nullable;

/** Records the statements of the sessions of one event loop, to which it is confined. */
public final class StatementRecorder {
  private static final int CACHE_SIZE = 512;
  private static final double NANOS_PER_MILLI = 1e6;

  final LatencyHistogram statementTimes = new LatencyHistogram();
  final LatencyHistogram commitTimes = new LatencyHistogram();

  private final StatementTable table;
  private final int loopIndex;

  /** A direct-mapped cache of {@link #table}. */
  private final StatementTable.@Nullable Entry[] cachedEntries =
      new StatementTable.Entry[CACHE_SIZE];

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
      int roleOid, long queryId, String sql, long earlierNanos, long nanos, long rowCount) {
    ExecutionTotals totals = getTotals(roleOid, queryId, sql);
    if (earlierNanos == 0 || totals.callCount == 0) {
      totals.addCall(nanos / NANOS_PER_MILLI, rowCount);
    } else {
      totals.extendCall(earlierNanos / NANOS_PER_MILLI, nanos / NANOS_PER_MILLI, rowCount);
    }
    statementTimes.record(nanos);
  }

  public void recordFailure(int roleOid, long queryId, String sql, long nanos) {
    getTotals(roleOid, queryId, sql).addFailure(nanos / NANOS_PER_MILLI);
    statementTimes.record(nanos);
  }

  public void recordCommit(long nanos) {
    commitTimes.record(nanos);
  }

  private ExecutionTotals getTotals(int roleOid, long queryId, String sql) {
    int slot = (Long.hashCode(queryId) + roleOid) & (CACHE_SIZE - 1);
    StatementTable.Entry entry = cachedEntries[slot];
    if (entry == null || entry.queryId != queryId || entry.roleOid != roleOid || entry.isRemoved) {
      entry = table.findOrCreate(new StatementTable.Key(roleOid, queryId), sql);
      cachedEntries[slot] = entry;
    }
    return entry.getTotals(loopIndex);
  }
}
