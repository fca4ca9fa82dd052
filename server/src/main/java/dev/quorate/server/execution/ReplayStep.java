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
 * @param accessLog see {@link CoordinatedTransaction#repeatAccesses}
 * @param expectedReply the reply of an earlier execution, if there was one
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
    byte @Nullable [] accessLog,
    @Nullable ReplyDigest expectedReply,
    boolean writesRows,
    boolean hasProvisionalValues) {

  /** Returns a step for a request that has not run, in the present state of {@code session}. */
  public static ReplayStep of(Request request, SessionState session) {
    return new ReplayStep(
        request,
        session.getSessionSettings(),
        session.getStatementTimestamp(),
        VolatileValues.NONE,
        null,
        null,
        false,
        false);
  }

  public ReplayStep withValues(long[] values, boolean areProvisional) {
    return new ReplayStep(
        request,
        settings,
        statementTimestamp,
        values,
        null,
        null,
        false,
        areProvisional && VolatileValues.hasOrderedValue(values));
  }

  boolean keepsSnapshot() {
    return VolatileValues.findMarker(volatileValues, VolatileValues.KEPT_SNAPSHOT_MARKER) != 0;
  }

  /** Returns the savepoint as of which a session of cluster version 3 reads its own writes. */
  @Nullable Integer findSavepoint() {
    long marker = VolatileValues.findMarker(volatileValues, VolatileValues.SAVEPOINT_MARKER);
    return marker == 0 ? null : (int) (marker + 1);
  }

  /** Returns this step after an execution that gave {@code reply}. */
  public ReplayStep withResult(
      ReplyDigest reply, byte @Nullable [] newAccessLog, boolean wroteRows) {
    return new ReplayStep(
        request,
        settings,
        statementTimestamp,
        volatileValues,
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
        || VolatileValues.findMarker(volatileValues, VolatileValues.VIEW_LOCK_MARKER) != 0;
  }

  /** See {@link VolatileValues#hasOrderedValue}. */
  boolean hasOrderedValues() {
    return VolatileValues.hasOrderedValue(volatileValues);
  }

  /** Returns whether submitting {@link #request} by itself is the same as replaying this step. */
  public boolean isPlain() {
    return expectedReply == null && volatileValues.length == 0;
  }

  /** Returns about how much heap the step retains, which also bounds its encoding. */
  public long estimateBytes() {
    long sizeBytes = 256L + Long.BYTES * (long) volatileValues.length;
    sizeBytes += accessLog == null ? 0 : accessLog.length;
    if (request instanceof Request.Execute execute) {
      sizeBytes += execute.source().text().length() + execute.parameters().countBytes();
    }
    return sizeBytes;
  }
}
