package dev.quorate.cli.bench;

import dev.quorate.cli.bench.CommitHistory.ExpectedRow;
import java.sql.SQLException;
import java.util.function.Consumer;

/** One transaction of the workload, with its random inputs fixed so that a retry repeats it. */
sealed interface LedgerTransaction {
  int BATCH_ROW_COUNT = 5_000;
  String CREDIT_ACCOUNT = "UPDATE account SET balance = balance + ? WHERE id = ?";
  String DEBIT_ACCOUNT = "UPDATE account SET balance = balance - ? WHERE id = ?";
  String STAGE_STOCK =
      "UPDATE inventory SET on_hand = on_hand - ?, staged = staged + ?"
          + " WHERE warehouse_id = ? AND sku = ?";

  /** Runs everything before COMMIT, and returns how to record the transaction if it commits. */
  Consumer<CommitHistory> execute(StatementPipeline pipeline) throws SQLException;

  /** dispatch.sql. */
  record Dispatch(int origin, int customer, int service, int sku, int quantity, long nonce)
      implements LedgerTransaction {
    @Override
    public Consumer<CommitHistory> execute(StatementPipeline pipeline) throws SQLException {
      pipeline.begin();
      long amount =
          quantity * pipeline.query("SELECT unit_rate FROM warehouse WHERE id = ?", 1, origin)[0];
      long shipmentId =
          pipeline
              .query(
                  "INSERT INTO shipment (customer_id, location_id, sku, quantity, manifest) VALUES (?,"
                      + " ?, ?, ?, rpad('ref=' || md5(?::text), 300, ';pallet,standard,dry'))"
                      + " RETURNING id AS shipment_id",
                  1,
                  customer,
                  origin,
                  sku,
                  quantity,
                  nonce)[0];
      pipeline.update(
          "INSERT INTO shipment_event (shipment_id, event_number, warehouse_id, kind)"
              + " VALUES (?, 1, ?, 'dispatched')",
          1,
          shipmentId,
          origin);
      pipeline.update(
          "INSERT INTO ledger_entry (shipment_id, leg, account_id, amount) VALUES (?, 1, ?, ?)",
          1,
          shipmentId,
          customer,
          -amount);
      pipeline.update(
          "INSERT INTO ledger_entry (shipment_id, leg, account_id, amount) VALUES (?, 2, ?, ?)",
          1,
          shipmentId,
          service,
          amount);
      pipeline.update(STAGE_STOCK, 1, (long) quantity, (long) quantity, origin, sku);
      pipeline.update(DEBIT_ACCOUNT, 1, amount, customer);
      pipeline.update(CREDIT_ACCOUNT, 1, amount, service);
      return history -> history.dispatches.add(ExpectedRow.of(shipmentId, customer, amount));
    }
  }

  /** move.sql. */
  record Move(long shipmentId, int destination) implements LedgerTransaction {
    @Override
    public Consumer<CommitHistory> execute(StatementPipeline pipeline) throws SQLException {
      pipeline.begin();
      long[] shipment =
          pipeline.query(
              "SELECT location_id, sku, quantity, event_count + 1 AS event_number FROM shipment"
                  + " WHERE id = ? FOR UPDATE",
              4,
              shipmentId);
      int lowId = Math.min((int) shipment[0], destination);
      int highId = Math.max((int) shipment[0], destination);
      int sku = (int) shipment[1];
      long lowDelta = lowId == destination ? shipment[2] : -shipment[2];
      int eventNumber = (int) shipment[3];
      pipeline.update(
          "UPDATE shipment SET location_id = ?, event_count = ? WHERE id = ?",
          1,
          destination,
          eventNumber,
          shipmentId);
      pipeline.update(
          "INSERT INTO shipment_event (shipment_id, event_number, warehouse_id, kind)"
              + " VALUES (?, ?, ?, 'moved')",
          1,
          shipmentId,
          eventNumber,
          destination);
      pipeline.update(
          "UPDATE inventory SET staged = staged + ? WHERE warehouse_id = ? AND sku = ?",
          1,
          lowDelta,
          lowId,
          sku);
      pipeline.update(
          "UPDATE inventory SET staged = staged - ? WHERE warehouse_id = ? AND sku = ?",
          1,
          lowDelta,
          highId,
          sku);
      pipeline.update(
          "UPDATE warehouse SET scan_count = scan_count + 1 WHERE id = ?", 1, destination);
      return history -> history.moves.add(ExpectedRow.of(shipmentId, eventNumber, destination));
    }
  }

  /** track.sql. */
  record Track(long shipmentId) implements LedgerTransaction {
    @Override
    public Consumer<CommitHistory> execute(StatementPipeline pipeline) throws SQLException {
      pipeline.beginAutocommit();
      pipeline.query(
          "SELECT s.location_id, e.event_number, e.kind, e.recorded_at"
              + " FROM shipment s JOIN shipment_event e ON e.shipment_id = s.id"
              + " WHERE s.id = ? ORDER BY e.event_number DESC LIMIT 10",
          2,
          shipmentId);
      return _ -> {};
    }
  }

  /**
   * batch.sql.
   *
   * @param onUpdated runs after the 5,000 rows are updated and before the transaction commits
   */
  record Batch(long firstId, Runnable onUpdated) implements LedgerTransaction {
    @Override
    public Consumer<CommitHistory> execute(StatementPipeline pipeline) throws SQLException {
      pipeline.begin();
      pipeline.update(
          "UPDATE shipment SET rate_revision = rate_revision + 1 WHERE id BETWEEN ? AND ?",
          BATCH_ROW_COUNT,
          firstId,
          firstId + BATCH_ROW_COUNT - 1);
      // The client must hold the transaction ID before it sends COMMIT.
      pipeline.flush();
      onUpdated.run();
      pipeline.update("INSERT INTO batch_run (first_shipment_id) VALUES (?)", 1, firstId);
      return history -> history.batches.add(new ExpectedRow(firstId, 0));
    }
  }

  /** Reverses a client's oldest dispatch, locking rows in the same order, so invariants hold. */
  record Purge(long shipmentId) implements LedgerTransaction {
    private static final String DELETE_ENTRY =
        "DELETE FROM ledger_entry WHERE shipment_id = ? AND leg = ? RETURNING account_id, amount";

    @Override
    public Consumer<CommitHistory> execute(StatementPipeline pipeline) throws SQLException {
      pipeline.begin();
      long[] shipment =
          pipeline.query(
              "DELETE FROM shipment WHERE id = ? RETURNING location_id, sku, quantity",
              3,
              shipmentId);
      pipeline.update("DELETE FROM shipment_event WHERE shipment_id = ?", 1, shipmentId);
      long[] debit = pipeline.query(DELETE_ENTRY, 2, shipmentId, (short) 1);
      long[] credit = pipeline.query(DELETE_ENTRY, 2, shipmentId, (short) 2);
      pipeline.update(
          STAGE_STOCK, 1, -shipment[2], -shipment[2], (int) shipment[0], (int) shipment[1]);
      pipeline.update(DEBIT_ACCOUNT, 1, debit[1], (int) debit[0]);
      pipeline.update(DEBIT_ACCOUNT, 1, credit[1], (int) credit[0]);
      return history -> history.dispatches.removeFirst();
    }
  }
}
