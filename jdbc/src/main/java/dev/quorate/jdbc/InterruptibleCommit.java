package dev.quorate.jdbc;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.jdbc.PgStatement;

/**
 * The two requests of a commit. The node may wait in them for deferred locks, so they take the
 * timeout and the cancel requests of the autocommit statement that they belong to.
 */
final class InterruptibleCommit {
  private static final String SQL = "SELECT pg_catalog.pg_current_xact_id_if_assigned()";

  private final long startNanos = System.nanoTime();
  private final int timeoutSeconds;
  private volatile @Nullable PreparedStatement running;
  private volatile boolean canceled;

  /** A {@code timeoutSeconds} of 0 is no limit. */
  InterruptibleCommit(int timeoutSeconds) {
    this.timeoutSeconds = timeoutSeconds;
  }

  /**
   * Returns the ID, or null if the transaction wrote nothing.
   *
   * @param closesCursors whether to close them first, so that the node computes no unread row
   */
  @Nullable String readId(BaseConnection physical, boolean closesCursors) throws SQLException {
    try (PreparedStatement query =
        physical.prepareStatement(closesCursors ? "CLOSE ALL; " + SQL : SQL)) {
      if (!execute(query)) {
        query.getMoreResults();
      }
      ResultSet rows = query.getResultSet();
      rows.next();
      return rows.getString(1);
    }
  }

  void sendCommit(BaseConnection physical) throws SQLException {
    try (PreparedStatement commit = physical.prepareStatement("COMMIT")) {
      execute(commit);
    }
  }

  private boolean execute(PreparedStatement request) throws SQLException {
    if (timeoutSeconds > 0) {
      request.unwrap(PgStatement.class).setQueryTimeoutMs(Math.max(1, getRemainingMillis()));
    }
    running = request;
    checkNotInterrupted();
    return request.execute();
  }

  private long getRemainingMillis() {
    return TimeUnit.SECONDS.toMillis(timeoutSeconds)
        - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  void checkNotInterrupted() throws SQLException {
    if (canceled || (timeoutSeconds > 0 && getRemainingMillis() <= 0)) {
      throw new SQLException("canceling statement due to user request", "57014");
    }
  }

  /** Any thread may call this. pgjdbc ignores it for a statement that has returned. */
  void cancel() throws SQLException {
    canceled = true;
    PreparedStatement query = running;
    if (query != null) {
      query.cancel();
    }
  }
}
