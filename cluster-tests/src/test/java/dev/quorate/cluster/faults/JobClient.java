package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Kind;
import java.sql.SQLException;
import java.util.SplittableRandom;

/**
 * Claims one of a few rows with SKIP LOCKED. Each claim checks the row that the previous one
 * committed: that no two claims overlapped, and that they drew sequence values in lock order.
 */
final class JobClient {
  static final String SCHEMA =
      """
      CREATE SEQUENCE claim_id;
      CREATE TABLE job (
        id int PRIMARY KEY, claim_count bigint, update_count bigint,
        previous_claim_id bigint, last_claim_id bigint);
      INSERT INTO job SELECT generate_series(1, 2), 0, 0, -1, 0
      """;

  private static final int MAX_CLAIM_MILLIS = 50;

  private final RecordingSession session;
  private final SplittableRandom random;

  JobClient(RecordingSession session, SplittableRandom random) {
    this.session = session;
    this.random = random;
  }

  void claimJob() {
    session.runTransaction(
        random.nextBoolean() ? Kind.READ_COMMITTED : Kind.READ_WRITE, this::claimAndCheck);
  }

  private void claimAndCheck() throws SQLException {
    String id = session.execute("SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED");
    if (id == null) {
      return;
    }
    String source = " FROM job WHERE id = " + id;
    long claimCount = session.queryLong("SELECT claim_count" + source);
    session.recordValue(
        Promise.MUTUAL_EXCLUSION, "SELECT update_count - claim_count" + source, "0");
    session.recordValue(
        Promise.SEQUENCE_ORDER, "SELECT (last_claim_id > previous_claim_id)::int" + source, "1");
    Timing.sleepMillis(random.nextInt(MAX_CLAIM_MILLIS));
    session.execute(
        "UPDATE job SET claim_count = ?, update_count = update_count + 1,"
            + " previous_claim_id = last_claim_id, last_claim_id = nextval('claim_id') WHERE id = ?",
        claimCount + 1,
        Integer.valueOf(id));
  }
}
