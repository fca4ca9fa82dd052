package dev.quorate.cli.bench;

import dev.quorate.cli.ParallelTasks;
import dev.quorate.cli.bench.CommitHistory.ExpectedRow;
import dev.quorate.cli.bench.driver.DriverConnection;
import dev.quorate.cli.bench.driver.JdbcConnection;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Compares the database with what clients were told, and collects each discrepancy. */
final class LedgerVerifier {
  static final int INVARIANT_COUNT = 8;

  /** A busy node starts only 20 long statements a second, so each must have many keys. */
  private static final int KEYS_PER_QUERY = 20_000;

  private static final int QUERIES_PER_HOST = 3;
  private static final int MAX_REPORTED_VIOLATIONS = 20;

  private static final String SELECT_DISPATCHES =
      "SELECT s.id, s.customer_id::bigint * 1000000 + e.amount FROM shipment s"
          + " JOIN ledger_entry e ON e.shipment_id = s.id WHERE s.id = ANY (?) AND e.leg = 2";
  private static final String SELECT_MOVES =
      "SELECT shipment_id, event_number::bigint * 1000000 + warehouse_id FROM shipment_event"
          + " WHERE shipment_id = ANY (?) AND kind = 'moved'";
  private static final String SELECT_BATCHES =
      "SELECT first_shipment_id, 0 FROM batch_run WHERE first_shipment_id = ANY (?)";

  private final Target target;
  private final List<String> violations = Collections.synchronizedList(new ArrayList<>());

  LedgerVerifier(Target target) {
    this.target = target;
  }

  /** Returns the number of dispatched shipments, moves and batches that the database holds. */
  long countStoredRows() throws SQLException, IOException {
    try (Connection connection = target.connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(LedgerLoader.readResource("count.sql"))) {
      rows.next();
      return rows.getLong(1);
    }
  }

  /** Checks that every acknowledged transaction is stored, and that no error was unexpected. */
  void checkAcknowledged(RunResult result) throws SQLException, InterruptedException {
    CommitHistory history = result.history();
    checkRowsExist("dispatch", SELECT_DISPATCHES, history.dispatches);
    checkRowsExist("move", SELECT_MOVES, history.moves);
    checkRowsExist("batch", SELECT_BATCHES, history.batches);
    if (result.total().writes().getTotalCount() == 0 && result.expectsWrites()) {
      violations.add("no write was acknowledged");
    }
    if (history.unresolvedCommitCount > 0) {
      violations.add(history.unresolvedCommitCount + " uncertain commits were never resolved");
    }
    result
        .errors()
        .forEach((state, group) -> {
          if (!LedgerClient.isTransient(group.first())) {
            violations.add("unexpected SQLSTATE " + state + ": " + group.first().getMessage());
          }
        });
  }

  /** Checks that nothing but the acknowledged transactions was stored since the initial count. */
  void checkStoredRowCount(long initialCount, long acknowledgedCount)
      throws SQLException, IOException {
    long storedCount = countStoredRows() - initialCount;
    if (storedCount != acknowledgedCount) {
      violations.add("acknowledged " + acknowledgedCount + " transactions, stored " + storedCount);
    }
  }

  /**
   * Checks that the host reports the outcome that the client saw for each interrupted transaction.
   */
  void checkOutcomes(String host, CommitHistory history) throws SQLException {
    try (DriverConnection connection = new JdbcConnection(Target.of(List.of(host)).connect())) {
      for (Map.Entry<Long, Boolean> entry : history.interruptedTransactions.entrySet()) {
        Boolean isCommitted = StatementPipeline.queryOutcome(connection, entry.getKey());
        if (!entry.getValue().equals(isCommitted)) {
          violations.add(
              "transaction %d has committed=%s for its client and committed=%s on %s"
                  .formatted(entry.getKey(), entry.getValue(), isCommitted, host));
        }
      }
    }
  }

  /** Runs check.sql, whose statements each return an invariant's name and its discrepancy. */
  void checkInvariants() throws SQLException, IOException {
    int checkedCount = 0;
    try (Connection connection = target.connect();
        Statement statement = connection.createStatement()) {
      for (String sql : LedgerLoader.readResource("check.sql").split(";\n")) {
        if (statement.execute(sql)) {
          ResultSet rows = statement.getResultSet();
          rows.next();
          checkedCount++;
          if (!"0".equals(rows.getString(2))) {
            violations.add("invariant " + rows.getString(1) + " is off by " + rows.getString(2));
          }
        }
      }
    }
    if (checkedCount != INVARIANT_COUNT) {
      violations.add("expected " + INVARIANT_COUNT + " invariants, got " + checkedCount);
    }
  }

  private void checkRowsExist(String kind, String sql, Collection<ExpectedRow> expectedRows)
      throws SQLException, InterruptedException {
    List<ExpectedRow> sorted = new ArrayList<>(expectedRows);
    sorted.sort(Comparator.comparingLong(ExpectedRow::key));
    // Equal keys share a chunk, so that one stored row cannot satisfy two acknowledgments.
    List<List<ExpectedRow>> chunks = new ArrayList<>();
    for (int start = 0, end; start < sorted.size(); start = end) {
      end = Math.min(start + KEYS_PER_QUERY, sorted.size());
      while (end < sorted.size() && sorted.get(end).key() == sorted.get(end - 1).key()) {
        end++;
      }
      chunks.add(sorted.subList(start, end));
    }
    ParallelTasks.runAll(
        IntStream.range(0, chunks.size()).boxed().toList(),
        QUERIES_PER_HOST * target.hosts.size(),
        index -> checkChunk(kind, sql, chunks.get(index), index));
  }

  private void checkChunk(String kind, String sql, List<ExpectedRow> chunk, int chunkIndex)
      throws SQLException {
    Map<ExpectedRow, Integer> storedCounts = new HashMap<>();
    try (Connection connection = target.connect(chunkIndex);
        PreparedStatement query = connection.prepareStatement(sql)) {
      query.setObject(1, chunk.stream().mapToLong(ExpectedRow::key).distinct().toArray());
      ResultSet rows = query.executeQuery();
      while (rows.next()) {
        storedCounts.merge(new ExpectedRow(rows.getLong(1), rows.getLong(2)), 1, Integer::sum);
      }
    }
    for (ExpectedRow row : chunk) {
      if (storedCounts.merge(row, -1, Integer::sum) < 0) {
        violations.add("an acknowledged " + kind + " of shipment " + row.key() + " is not stored");
      }
    }
  }

  /**
   * Prints the violations so far, or {@code successMessage}, and returns whether there are none.
   */
  boolean report(String successMessage) {
    violations.stream()
        .limit(MAX_REPORTED_VIOLATIONS)
        .forEach(violation -> System.out.println("VIOLATION: " + violation));
    System.out.println(
        violations.isEmpty()
            ? successMessage
            : "FAILED with " + violations.size() + " violations.");
    return violations.isEmpty();
  }
}
