package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Kind;
import java.sql.SQLException;
import java.util.SplittableRandom;

/**
 * Transactions that use what lists do not: READ COMMITTED, explicit locks, predicates, constraints,
 * sequences and DDL. Each preserves every {@link Invariant} only if the server keeps its promises.
 */
final class InvariantTransactions {
  static final String SCHEMA =
      """
      CREATE SEQUENCE row_id;
      CREATE TABLE wallet (id int PRIMARY KEY, is_advisory boolean, balance bigint);
      CREATE INDEX ON wallet (balance);
      INSERT INTO wallet SELECT n, n >= 4, 0 FROM generate_series(0, 7) AS n;
      CREATE TABLE booking (id bigint PRIMARY KEY, dock int, is_active boolean);
      CREATE INDEX ON booking (dock);
      CREATE TABLE parent (id bigint PRIMARY KEY, code int UNIQUE);
      CREATE TABLE child (
        id bigint PRIMARY KEY, parent_id bigint REFERENCES parent ON DELETE CASCADE);
      CREATE TABLE replaced (version bigint);
      CREATE TABLE replaced_version AS SELECT 0::bigint AS version, 0 AS row_count
      """;

  private static final int WALLETS_PER_GROUP = 4;
  private static final int KEY_COUNT = 2;
  private static final int MAX_STATEMENT_DELAY_MILLIS = 30;

  private final RecordingSession session;
  private final SplittableRandom random;

  InvariantTransactions(RecordingSession session, SplittableRandom random) {
    this.session = session;
    this.random = random;
  }

  void runRandomTransaction() {
    switch (random.nextInt(6)) {
      case 0 -> session.runTransaction(Kind.READ_COMMITTED, this::transferUnderRowLocks);
      case 1 -> session.runTransaction(Kind.READ_COMMITTED, this::transferUnderAdvisoryLock);
      case 2 -> session.runTransaction(Kind.READ_WRITE, this::toggleBooking);
      case 3, 4 -> session.runTransaction(Kind.READ_COMMITTED, this::changeConstrainedRow);
      default -> checkInvariants(session, random.nextBoolean() ? Kind.READ_ONLY : Kind.AUTOCOMMIT);
    }
  }

  static Attempt checkInvariants(RecordingSession session, Kind kind) {
    return session.runTransaction(
        kind,
        () -> {
          for (Invariant invariant : Invariant.values()) {
            session.recordValue(invariant.promise, invariant.query, "0");
          }
        });
  }

  /** Replaces a table and its index, and stores the new row count in another table. */
  void replaceTable() {
    session.runTransaction(
        Kind.READ_WRITE,
        () -> {
          long version = session.readSequenceValue();
          int rowCount = random.nextInt(1, 100);
          session.execute("DROP TABLE replaced");
          session.execute("CREATE TABLE replaced (id serial PRIMARY KEY, version bigint)");
          delayNextStatement();
          session.copyIn("COPY replaced (version) FROM STDIN", (version + "\n").repeat(rowCount));
          session.execute("CREATE INDEX ON replaced (version)");
          delayNextStatement();
          session.execute(
              "UPDATE replaced_version SET version = ?, row_count = ?", version, rowCount);
        });
  }

  private void transferUnderRowLocks() throws SQLException {
    int sourceId = random.nextInt(WALLETS_PER_GROUP - 1);
    int amount = random.nextInt(-100, 100);
    rewriteBalance(sourceId, -amount, " FOR UPDATE");
    session.execute("UPDATE wallet SET balance = balance + ? WHERE id = ?", amount, sourceId + 1);
  }

  private void transferUnderAdvisoryLock() throws SQLException {
    int sourceId = WALLETS_PER_GROUP + random.nextInt(WALLETS_PER_GROUP - 1);
    int amount = random.nextInt(-100, 100);
    session.execute("SELECT pg_advisory_xact_lock(1)");
    rewriteBalance(sourceId, -amount, "");
    rewriteBalance(sourceId + 1, amount, "");
  }

  /** Adds {@code amount} in the client, which loses a concurrent update unless a lock is held. */
  private void rewriteBalance(int id, int amount, String lockClause) throws SQLException {
    long balance = session.queryLong("SELECT balance FROM wallet WHERE id = ?" + lockClause, id);
    delayNextStatement();
    session.execute("UPDATE wallet SET balance = ? WHERE id = ?", balance + amount, id);
  }

  /** Books a dock only if it is free. A double booking stays, so the last check finds it. */
  private void toggleBooking() throws SQLException {
    int dock = random.nextInt(KEY_COUNT);
    long bookingCount =
        session.queryLong("SELECT count(*) FROM booking WHERE dock = ? AND is_active", dock);
    delayNextStatement();
    if (bookingCount == 0) {
      session.execute("INSERT INTO booking VALUES (?, ?, true)", session.readSequenceValue(), dock);
    } else if (bookingCount == 1) {
      session.execute("DELETE FROM booking WHERE dock = ? AND NOT is_active", dock);
      session.execute("UPDATE booking SET is_active = false WHERE dock = ?", dock);
    }
  }

  private void changeConstrainedRow() throws SQLException {
    long id = session.readSequenceValue();
    int code = random.nextInt(KEY_COUNT);
    switch (random.nextInt(3)) {
      case 0 ->
          session.execute("INSERT INTO parent VALUES (?, ?) ON CONFLICT DO NOTHING", id, code);
      case 1 ->
          session.execute("INSERT INTO child SELECT ?, id FROM parent WHERE code = ?", id, code);
      default -> session.execute("DELETE FROM parent WHERE code = ?", code);
    }
    delayNextStatement();
  }

  /** Keeps the transaction open, so that it overlaps with others and with faults. */
  private void delayNextStatement() {
    Timing.sleepMillis(random.nextInt(MAX_STATEMENT_DELAY_MILLIS));
  }
}
