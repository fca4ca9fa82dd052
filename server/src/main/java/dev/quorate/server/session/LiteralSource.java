package dev.quorate.server.session;

import dev.quorate.sql.settings.Settings;
import dev.quorate.sql.type.DateStyle;
import dev.quorate.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * The client's text of a prepared statement whose literals were replaced by their values. As in
 * PostgreSQL, they are read again once the search path or one of its tables has changed.
 *
 * @param tableDigest see {@link dev.quorate.sql.SqlEngine#digestTables}
 * @param verifiedState the state in which the values were last known to hold
 * @param fieldOrder that in which {@code sql} was read
 * @param inputSettings those in which {@code sql} gives the same values again, or null if they came
 *     from the clock
 */
record LiteralSource(
    String sql,
    long tableDigest,
    SchemaState verifiedState,
    DateStyle.FieldOrder fieldOrder,
    @Nullable Settings inputSettings) {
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
   * Returns whether the values can be used without an analysis. The applied version lags
   * acknowledged changes, so it suffices only while a missed change would give the same values.
   */
  boolean isVerified(SchemaState current, Settings currentSettings) {
    return current.equals(verifiedState)
        && inputSettings != null
        && BoundTimeZone.hasSameDateInput(inputSettings, currentSettings);
  }

  /** A coordinator of an earlier release gives the digest 0, which shows no change. */
  boolean isOutdated(long currentDigest, SchemaState current) {
    return !current.searchPath().equals(verifiedState.searchPath())
        || (tableDigest != 0 && currentDigest != 0 && currentDigest != tableDigest);
  }
}
