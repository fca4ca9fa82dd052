package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Kind;
import java.sql.SQLException;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Moves stock between a few hot depots and their shipments. Most transactions have only plain
 * statements and never ask for their ID, so a session's node may run them by itself. The others
 * change the same rows at READ COMMITTED, or need the coordinator from some statement on.
 */
final class ShipmentTransactions {
  static final int INITIAL_STOCK = 400;
  private static final int DEPOT_COUNT = 16;
  private static final int CODE_COUNT = 2_000;
  private static final int MAX_WEIGHT = 10;
  private static final int IDLE_MILLIS = 1_200;

  /** The identity starts above the values of {@code row_id}, since one check covers both. */
  static final String SCHEMA =
      """
      CREATE TABLE depot (id int PRIMARY KEY, stock bigint CHECK (stock >= 0));
      INSERT INTO depot SELECT generate_series(0, %d), %d;
      CREATE TABLE shipment (
        id bigint GENERATED ALWAYS AS IDENTITY (START WITH 1000000000000) PRIMARY KEY,
        code int UNIQUE, depot_id int REFERENCES depot, weight int);
      CREATE TABLE label (shipment_id bigint PRIMARY KEY REFERENCES shipment, code int)
      """
          .formatted(DEPOT_COUNT - 1, INITIAL_STOCK);

  /** A depot can be empty, and another transaction can take a code first. */
  static final Set<String> EXPECTED_SQL_STATES =
      Set.of(SqlStates.CHECK_VIOLATION, SqlStates.UNIQUE_VIOLATION);

  private final RecordingSession session;
  private final SplittableRandom random;
  private final ListTransactions lists;

  /** Each transaction appends to {@code lists}, which makes it subject to the list checks. */
  ShipmentTransactions(RecordingSession session, SplittableRandom random, ListTransactions lists) {
    this.session = session;
    this.random = random;
    this.lists = lists;
  }

  void runRandomTransaction() {
    session.runTransaction(
        random.nextInt(10) == 0 ? Kind.READ_COMMITTED : Kind.READ_WRITE, this::changeShipment);
  }

  private void changeShipment() throws SQLException {
    int code = random.nextInt(1 + random.nextInt(CODE_COUNT));
    int depotId = code % DEPOT_COUNT;
    int weight = random.nextInt(1, MAX_WEIGHT + 1);
    String row =
        session.execute("SELECT id || ' ' || weight FROM shipment WHERE code = ? FOR UPDATE", code);
    int stockChange = -weight;
    if (row == null) {
      insertShipment(code, depotId, weight);
    } else {
      int separatorIndex = row.indexOf(' ');
      long id = Long.parseLong(row.substring(0, separatorIndex));
      int oldWeight = Integer.parseInt(row.substring(separatorIndex + 1));
      if (random.nextBoolean()) {
        session.execute("UPDATE shipment SET weight = ? WHERE id = ?", weight, id);
        stockChange = oldWeight - weight;
      } else {
        session.execute("DELETE FROM label WHERE shipment_id = ?", id);
        session.execute("DELETE FROM shipment WHERE id = ?", id);
        stockChange = oldWeight;
      }
    }
    if (random.nextInt(500) == 0) {
      // Before the hot rows, whose locks would otherwise stop all of these clients.
      Timing.sleepMillis(IDLE_MILLIS);
    }
    lists.appendByRandomStatement(session, random);
    session.execute("UPDATE depot SET stock = stock + ? WHERE id = ?", stockChange, depotId);
    switch (random.nextInt(20)) {
      case 0 -> session.readTransactionId();
      case 1 ->
          session.runAndRollBack(
              () -> session.execute("UPDATE depot SET stock = stock + 1 WHERE id = ?", depotId));
      case 2 -> session.requestRollback();
      default -> {}
    }
  }

  /** The label repeats the identity that the client was told, which a replay must not change. */
  private void insertShipment(int code, int depotId, int weight) throws SQLException {
    long id =
        session.querySequenceValue(
            "INSERT INTO shipment (code, depot_id, weight) VALUES (?, ?, ?) RETURNING id",
            code,
            depotId,
            weight);
    session.execute("INSERT INTO label VALUES (?, ?)", id, code);
  }
}
