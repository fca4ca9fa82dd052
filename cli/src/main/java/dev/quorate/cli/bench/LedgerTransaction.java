package dev.quorate.cli.bench;

import dev.quorate.cli.bench.CommitHistory.ExpectedRow;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One transaction of the workload, with its random inputs fixed so that a retry repeats it. */
sealed interface LedgerTransaction {
  int BATCH_ROW_COUNT = 5_000;
  String CREDIT_ACCOUNT = "UPDATE account SET balance = balance + ? WHERE id = ?";
  String DEBIT_ACCOUNT = "UPDATE account SET balance = balance - ? WHERE id = ?";
  String STAGE_STOCK =
      "UPDATE inventory SET on_hand = on_hand - ?, staged = staged + ?"
          + " WHERE warehouse_id = ? AND sku = ?";

  /**
   * An attempt that has run everything before COMMIT.
   *
   * @param key the unique key of a row that it inserts or deletes
   * @param recorder records the transaction, once it has committed
   */
  record Attempt(long key, Consumer<CommitHistory> recorder) {}

  /**
   * Runs everything before COMMIT.
   *
   * <p>{@code inDoubt} is an earlier attempt whose COMMIT got no reply. That COMMIT may still be in
   * flight, so finding nothing stored proves nothing. The new attempt therefore writes the same
   * key, which lets at most one of the two commit. If {@code inDoubt} has committed, it writes
   * nothing, and returns {@code inDoubt}.
   */
  Attempt execute(StatementPipeline pipeline, @Nullable Attempt inDoubt) throws SQLException;

  /** dispatch.sql. */
  record Dispatch(int origin, int customer, int service, int sku, int quantity, long nonce)
      implements LedgerTransaction {
    private static final String MANIFEST =
        "rpad('ref=' || md5(?::text), 300, ';pallet,standard,dry')";
    private static final String INSERT_SHIPMENT =
        "INSERT INTO shipment (customer_id, location_id, sku, quantity, manifest)"
            + (" VALUES (?, ?, ?, ?, " + MANIFEST + ") RETURNING id AS shipment_id");
    private static final String REINSERT_SHIPMENT =
        "INSERT INTO shipment (id, customer_id, location_id, sku, quantity, manifest)"
            + (" VALUES (?, ?, ?, ?, ?, " + MANIFEST + ") ON CONFLICT DO NOTHING RETURNING id");

    @Override
    public Attempt execute(StatementPipeline pipeline, @Nullable Attempt inDoubt)
        throws SQLException {
      pipeline.begin();
      long amount =
          quantity * pipeline.query("SELECT unit_rate FROM warehouse WHERE id = ?", 1, origin)[0];
      if (inDoubt != null
          && pipeline.queryOptional(
                  REINSERT_SHIPMENT, 1, inDoubt.key(), customer, origin, sku, quantity, nonce)
              == null) {
        return inDoubt;
      }
      long shipmentId =
          inDoubt != null
              ? inDoubt.key()
              : pipeline.query(INSERT_SHIPMENT, 1, customer, origin, sku, quantity, nonce)[0];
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
      return new Attempt(
          shipmentId,
          history -> history.dispatches.add(ExpectedRow.of(shipmentId, customer, amount)));
    }
  }

  /** move.sql. */
  record Move(long shipmentId, int destination) implements LedgerTransaction {
    private static final String SELECT_DESTINATION =
        "SELECT warehouse_id FROM shipment_event WHERE shipment_id = ? AND event_number = ?";

    @Override
    public Attempt execute(StatementPipeline pipeline, @Nullable Attempt inDoubt)
        throws SQLException {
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
      // If another move has taken its event number, the attempt in doubt can never commit.
      if (inDoubt != null
          && eventNumber > inDoubt.key()
          && pipeline.query(SELECT_DESTINATION, 1, shipmentId, (int) inDoubt.key())[0]
              == destination) {
        return inDoubt;
      }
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
      return new Attempt(
          eventNumber,
          history -> history.moves.add(ExpectedRow.of(shipmentId, eventNumber, destination)));
    }
  }

  /** track.sql. */
  record Track(long shipmentId) implements LedgerTransaction {
    @Override
    public Attempt execute(StatementPipeline pipeline, @Nullable Attempt inDoubt)
        throws SQLException {
      pipeline.beginAutocommit();
      pipeline.query(
          "SELECT s.location_id, e.event_number, e.kind, e.recorded_at"
              + " FROM shipment s JOIN shipment_event e ON e.shipment_id = s.id"
              + " WHERE s.id = ? ORDER BY e.event_number DESC LIMIT 10",
          2,
          shipmentId);
      return new Attempt(shipmentId, _ -> {});
    }
  }

  /**
   * batch.sql.
   *
   * @param onUpdated runs after the 5,000 rows are updated and before the transaction commits
   */
  record Batch(long firstId, Runnable onUpdated) implements LedgerTransaction {
    private static final String INSERT_RUN =
        "INSERT INTO batch_run (first_shipment_id) VALUES (?) RETURNING id";
    private static final String REINSERT_RUN =
        "INSERT INTO batch_run (id, first_shipment_id) OVERRIDING SYSTEM VALUE VALUES (?, ?)"
            + " ON CONFLICT DO NOTHING RETURNING id";

    @Override
    public Attempt execute(StatementPipeline pipeline, @Nullable Attempt inDoubt)
        throws SQLException {
      pipeline.begin();
      if (inDoubt != null
          && pipeline.queryOptional(REINSERT_RUN, 1, inDoubt.key(), firstId) == null) {
        return inDoubt;
      }
      pipeline.update(
          "UPDATE shipment SET rate_revision = rate_revision + 1 WHERE id BETWEEN ? AND ?",
          BATCH_ROW_COUNT,
          firstId,
          firstId + BATCH_ROW_COUNT - 1);
      pipeline.flush();
      onUpdated.run();
      long runId = inDoubt != null ? inDoubt.key() : pipeline.query(INSERT_RUN, 1, firstId)[0];
      return new Attempt(runId, history -> history.batches.add(new ExpectedRow(firstId, 0)));
    }
  }

  /** Reverses a client's oldest dispatch, locking rows in the same order, so invariants hold. */
  record Purge(long shipmentId) implements LedgerTransaction {
    private static final String DELETE_SHIPMENT =
        "DELETE FROM shipment WHERE id = ? RETURNING location_id, sku, quantity";
    private static final String DELETE_ENTRY =
        "DELETE FROM ledger_entry WHERE shipment_id = ? AND leg = ? RETURNING account_id, amount";

    @Override
    public Attempt execute(StatementPipeline pipeline, @Nullable Attempt inDoubt)
        throws SQLException {
      pipeline.begin();
      long[] shipment = pipeline.queryOptional(DELETE_SHIPMENT, 3, shipmentId);
      if (shipment == null) {
        if (inDoubt == null) {
          throw StatementPipeline.createMissingRowError(DELETE_SHIPMENT, shipmentId);
        }
        return inDoubt;
      }
      pipeline.update("DELETE FROM shipment_event WHERE shipment_id = ?", 1, shipmentId);
      long[] debit = pipeline.query(DELETE_ENTRY, 2, shipmentId, (short) 1);
      long[] credit = pipeline.query(DELETE_ENTRY, 2, shipmentId, (short) 2);
      pipeline.update(
          STAGE_STOCK, 1, -shipment[2], -shipment[2], (int) shipment[0], (int) shipment[1]);
      pipeline.update(DEBIT_ACCOUNT, 1, debit[1], (int) debit[0]);
      pipeline.update(DEBIT_ACCOUNT, 1, credit[1], (int) credit[0]);
      return new Attempt(shipmentId, history -> history.dispatches.removeFirst());
    }
  }
}
