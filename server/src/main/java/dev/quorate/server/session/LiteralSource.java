package dev.quorate.server.session;

import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.type.DateStyle;
import dev.quorate.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * The client's text of a prepared statement whose literals were replaced by their values, or can be
 * after a change of a column's type. As in PostgreSQL, they are read again once the search path or
 * one of its tables has changed.
 *
 * @param hasTimeValues whether a value came from the time zone, the field order or the clock
 * @param hasLabels whether the statement has {@link dev.quorate.sql.binder.EnumLiterals}
 * @param fieldOrder that in which {@code sql} was read
 * @param inputSettings those in which {@code sql} gives the same values again, or null if they came
 *     from the clock
 * @param verified the last check at which the values held
 */
record LiteralSource(
    String sql,
    boolean hasTimeValues,
    boolean hasLabels,
    DateStyle.FieldOrder fieldOrder,
    @Nullable Settings inputSettings,
    Check verified) {
  /** What this node knows, with no request, of whether a statement's tables may have changed. */
  record SchemaState(String searchPath, @Nullable Long appliedVersion, int ownChangeCount) {
    static SchemaState read(Session session, String searchPath, int ownChangeCount) {
      return new SchemaState(
          searchPath,
          session.services.execution().tryReadAppliedData(Transaction::getSchemaVersion),
          ownChangeCount);
    }
  }

  /**
   * What an analysis has found of a statement's tables.
   *
   * @param state read before the analysis
   * @param tableDigest that of {@link dev.quorate.sql.SqlEngine#digestTables} in the transaction's
   *     catalog. A coordinator of an earlier release can give 0, which shows no change.
   * @param newestDigest the same in the newest catalog, by which PostgreSQL decides
   */
  record Check(SchemaState state, long transactionTimestamp, long tableDigest, long newestDigest) {
    private boolean isChangedIn(long digest) {
      return tableDigest != 0 && digest != 0 && digest != tableDigest && digest != newestDigest;
    }
  }

  LiteralSource withCheck(Check check) {
    return new LiteralSource(sql, hasTimeValues, hasLabels, fieldOrder, inputSettings, check);
  }

  /**
   * Returns whether the values can be used without an analysis. The applied version lags
   * acknowledged changes, so time values need one in each transaction. After that, PostgreSQL's
   * table locks would exclude the changes of other sessions.
   */
  boolean isVerified(SchemaState current, SessionState session) {
    if (!current.equals(verified.state) || verified.tableDigest != verified.newestDigest) {
      return false;
    }
    return !hasTimeValues
        || (verified.transactionTimestamp == session.getTransactionTimestamp()
            && inputSettings != null
            && BoundTimeZone.hasSameDateInput(inputSettings, session.getSettings()));
  }

  boolean isOutdated(Check current) {
    return !current.state.searchPath().equals(verified.state.searchPath())
        || verified.isChangedIn(current.tableDigest)
        || verified.isChangedIn(current.newestDigest)
        // The annotations hold only for their own digest.
        || (hasLabels && current.tableDigest != verified.tableDigest);
  }
}
