package dev.quorate.server.execution;

import java.util.concurrent.TimeUnit;

/**
 * Finds a statement that many sessions of one event loop run at once, and that proves too long for
 * it. Each first attempt costs the loop milliseconds, so {@link TransactionPacer} lets other
 * transactions pass those. It is confined to its loop. See journal/overload-pacing.md.
 */
final class BurstDetector {
  static final int MIN_STATEMENT_COUNT = 8;
  static final long MAX_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private long queryId;
  private int statementCount;
  private long lastNanos;

  void recordLongStatement(long longQueryId, long nowNanos) {
    boolean continues = nowNanos - lastNanos < MAX_GAP_NANOS;
    if (continues && longQueryId == queryId) {
      statementCount = Math.min(statementCount + 1, MIN_STATEMENT_COUNT);
    } else if (continues && statementCount == MIN_STATEMENT_COUNT) {
      return; // One other long statement does not end a burst.
    } else {
      queryId = longQueryId;
      statementCount = 1;
    }
    lastNanos = nowNanos;
  }

  boolean hasBurst(long nowNanos) {
    return statementCount == MIN_STATEMENT_COUNT && nowNanos - lastNanos < MAX_GAP_NANOS;
  }

  long getQueryId() {
    return queryId;
  }
}
