package dev.quorate.server.execution;

import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.effect.Effect;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.runtime.VolatileValues;
import dev.quorate.sql.settings.SessionSettings;
import org.jspecify.annotations.Nullable;

/**
 * A request with everything else that decides its reply, so that a coordinator can run it later, or
 * again.
 *
 * @param volatileValues see {@link VolatileValues}
 * @param portalSnapshot null unless a node of cluster version 3 starts a bound portal late
 * @param accessLog see {@link CoordinatedTransaction#repeatAccesses}
 * @param expectedReply the reply of an earlier execution, if there was one. A READ COMMITTED step
 *     that no client has seen has only an access log, which needs cluster version 4.
 * @param writesRows whether a local execution wrote anything, or another could with the same reply
 * @param hasProvisionalValues whether {@code volatileValues} were taken behind a row lock that is
 *     not held. Unless the access logs show that it was not contended, they are taken anew, so that
 *     they follow the lock's order.
 */
public record ReplayStep(
    Request request,
    SessionSettings settings,
    long statementTimestamp,
    long[] volatileValues,
    LockSummary locks,
    @Nullable PortalSnapshot portalSnapshot,
    byte @Nullable [] accessLog,
    @Nullable ReplyDigest expectedReply,
    boolean writesRows,
    boolean hasProvisionalValues) {

  /**
   * What a query reads in place of its transaction's present state.
   *
   * @param savepoint if not null, it misses the writes since then. That is 0 or a negative handle
   *     of {@link Request.RollbackToSavepoint}.
   * @param keepsSnapshot whether it keeps the snapshot of the previous statement
   */
  public record PortalSnapshot(@Nullable Integer savepoint, boolean keepsSnapshot) {}

  /** Returns a step for a request that has not run, in the present state of {@code session}. */
  public static ReplayStep of(Request request, SessionState session) {
    return new ReplayStep(
        request,
        session.getSessionSettings(),
        session.getStatementTimestamp(),
        VolatileValues.NONE,
        LockSummary.NONE,
        null,
        null,
        null,
        false,
        false);
  }

  public ReplayStep withValues(long[] values, LockSummary newLocks, boolean areProvisional) {
    return new ReplayStep(
        request,
        settings,
        statementTimestamp,
        values,
        newLocks,
        portalSnapshot,
        null,
        null,
        false,
        areProvisional && VolatileValues.hasOrderedValue(values));
  }

  /** Returns this step after an execution that gave {@code reply}. */
  public ReplayStep withResult(
      @Nullable ReplyDigest reply, byte @Nullable [] newAccessLog, boolean wroteRows) {
    return new ReplayStep(
        request,
        settings,
        statementTimestamp,
        volatileValues,
        locks,
        portalSnapshot,
        newAccessLog,
        reply,
        wroteRows,
        hasProvisionalValues);
  }

  /** Returns this step after the loss of a row lock that it followed. */
  public ReplayStep withLostLock() {
    return hasOrderedValues()
        ? new ReplayStep(
            request,
            settings,
            statementTimestamp,
            volatileValues,
            locks,
            portalSnapshot,
            null,
            expectedReply,
            writesRows,
            true)
        : this;
  }

  /** Returns whether its execution may have excluded other writers from a row that exists. */
  public boolean mayLockStoredRows() {
    SqlStatement statement = request.findStatement();
    return (statement != null && statement.getSyntacticEffects().contains(Effect.LOCKS_STORED_ROWS))
        || locks.locksThroughView();
  }

  /** See {@link VolatileValues#hasOrderedValue}. */
  boolean hasOrderedValues() {
    return VolatileValues.hasOrderedValue(volatileValues);
  }

  /** Returns whether submitting {@link #request} by itself is the same as replaying this step. */
  public boolean isPlain() {
    return expectedReply == null && accessLog == null && volatileValues.length == 0;
  }

  /** Returns about how much heap the step retains, which also bounds its encoding. */
  public long estimateBytes() {
    long sizeBytes = 256L + Long.BYTES * (long) volatileValues.length;
    sizeBytes += accessLog == null ? 0 : accessLog.length;
    sizeBytes += locks.rowLockSet() == null ? 0 : 64L * locks.rowLockSet().countHashes();
    if (request instanceof Request.Execute execute) {
      sizeBytes += execute.source().text().length() + execute.parameters().countBytes();
    }
    return sizeBytes;
  }
}
