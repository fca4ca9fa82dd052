package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Kind;
import dev.quorate.cluster.faults.Attempt.Result;
import java.sql.SQLException;

/** Fills a table without a key, in blocks that have no BEGIN and whose results have a row limit. */
final class ImplicitBlockClient {
  /**
   * After DISCARD SEQUENCES, a cache of this size makes the next draw reserve a new block. The
   * history has one set for the values of all sequences, so this one starts above the others.
   */
  static final String SCHEMA =
      """
      CREATE SEQUENCE audit_id START 1000000000000 CACHE 4096;
      CREATE TABLE audit_log (client_id int, id bigint DEFAULT nextval('audit_id'))
      """;

  private final RecordingSession session;
  private int acknowledgedCount;
  private int unknownCount;

  ImplicitBlockClient(RecordingSession session) {
    this.session = session;
  }

  void runStep() {
    Result result = session.runTransaction(Kind.AUTOCOMMIT, this::insertPair).result();
    acknowledgedCount += result == Result.ACKNOWLEDGED ? 1 : 0;
    unknownCount += result == Result.UNKNOWN ? 1 : 0;
    session.runTransaction(Kind.AUTOCOMMIT, this::checkState);
  }

  private void insertPair() throws SQLException {
    session.recordSequenceValue(
        Long.parseLong(
            session.queryWithRowLimit(
                "DISCARD SEQUENCES; INSERT INTO audit_log VALUES (%1$d), (%1$d) RETURNING id"
                    .formatted(session.getClientId()))));
  }

  private void checkState() throws SQLException {
    String setting =
        session.queryWithRowLimit(
            "SELECT set_config('app.count', '" + acknowledgedCount + "', false)");
    session.recordValue(Promise.SESSION_STATE, "SHOW app.count", setting);
    session.recordValue(
        Promise.DURABILITY,
        "SELECT count(*) BETWEEN 2 * %d AND 2 * %d FROM audit_log WHERE client_id = %d"
            .formatted(acknowledgedCount, acknowledgedCount + unknownCount, session.getClientId()),
        "t");
  }
}
