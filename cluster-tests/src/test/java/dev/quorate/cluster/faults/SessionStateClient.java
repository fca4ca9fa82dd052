package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Kind;
import java.sql.SQLException;

/** Keeps using one session's setting, prepared statement, temporary table and held cursor. */
final class SessionStateClient {
  private final RecordingSession session;
  private int useCount;

  SessionStateClient(RecordingSession session) {
    this.session = session;
  }

  /** Uses the state once. A failure leaves the counter unknown, so it starts a new session. */
  void runStep() {
    if (session.runTransaction(Kind.AUTOCOMMIT, this::useState).failure() != null) {
      session.close();
      useCount = 0;
    }
  }

  private void useState() throws SQLException {
    if (useCount == 0) {
      session.execute("SET application_name = 'use-'");
      session.execute("CREATE TEMPORARY TABLE counter AS SELECT 0 AS n");
      session.execute(
          "PREPARE increment AS UPDATE counter SET n = n + 1"
              + " RETURNING current_setting('application_name') || n");
      session.execute("DECLARE numbers CURSOR WITH HOLD FOR SELECT generate_series(1, 50000)");
    }
    useCount++;
    session.recordValue(Promise.SESSION_STATE, "EXECUTE increment", "use-" + useCount);
    session.recordValue(Promise.SESSION_STATE, "SELECT n FROM counter", String.valueOf(useCount));
    session.recordValue(Promise.SESSION_STATE, "FETCH numbers", String.valueOf(useCount));
  }
}
