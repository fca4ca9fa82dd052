package dev.quorate.cli.bench;

import dev.quorate.cli.ParallelTasks;
import dev.quorate.cli.admin.ProgressPrinter;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/** Creates the ledger's tables and loads the same rows as {@code ledger.sh load}. */
final class LedgerLoader {
  static final int DEFAULT_JOB_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

  private static final int CHUNK_ROW_COUNT = 50_000;
  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final String SERIALIZATION_FAILURE = "40001";
  private static final String DUPLICATE_TABLE = "42P07";

  private static final String WAREHOUSES =
      "warehouse (id, name, unit_rate) SELECT n, 'warehouse-' || n, 100 + n % 400";
  private static final String INVENTORY =
      "inventory (warehouse_id, sku, on_hand) SELECT 1 + (n - 1) / 20, 1 + (n - 1) % 20, 1000000000";
  private static final String ACCOUNTS = "account (id) SELECT n";
  private static final String[] SHIPMENTS = {
    "shipment (id, customer_id, location_id, sku, quantity, manifest)"
        + " SELECT n, 1 + n * 7919 % 1000000, 1 + n * 104729 % 30000, 1 + n / 7 % 20, 1 + n % 50,"
        + " rpad('ref=' || md5(n::text), 300, ';pallet,standard,dry')",
    "shipment_event (shipment_id, event_number, warehouse_id, kind)"
        + " SELECT n, 1, 1 + n * 104729 % 30000, 'dispatched'",
    "ledger_entry (shipment_id, leg, account_id, amount)"
        + " SELECT n, 1, 1 + n * 7919 % 1000000, -100 - n % 900",
    "ledger_entry (shipment_id, leg, account_id, amount)"
        + " SELECT n, 2, 1000001 + n % 4000, 100 + n % 900"
  };

  private LedgerLoader() {}

  static void load(Target target, int shipmentCount, int jobCount, PrintStream output)
      throws SQLException, IOException, InterruptedException {
    if (shipmentCount < LedgerTransaction.BATCH_ROW_COUNT || jobCount < 1) {
      throw new IllegalArgumentException("--shipments must be at least 5000, and --jobs positive");
    }
    long startNanos = System.nanoTime();
    createTables(target);
    List<List<String>> chunks = new ArrayList<>();
    addChunks(chunks, 30_000, WAREHOUSES);
    addChunks(chunks, 600_000, INVENTORY);
    addChunks(chunks, 1_004_000, ACCOUNTS);
    addChunks(chunks, shipmentCount, SHIPMENTS);
    ProgressPrinter progress = new ProgressPrinter();
    AtomicInteger finishedCount = new AtomicInteger();
    ParallelTasks.runAll(
        chunks,
        jobCount,
        chunk -> {
          execute(target, chunk);
          int percent = 100 * finishedCount.incrementAndGet() / chunks.size();
          progress.printProgress("loaded " + percent + "%");
        });
    // Inserted last, so that a run refuses a partial load.
    execute(target, List.of("INSERT INTO ledger_config VALUES (" + shipmentCount + ")", "ANALYZE"));
    output.printf(
        "Loaded 30,000 warehouses, 1,004,000 accounts and %,d shipments in %.1f s.%n",
        shipmentCount, (System.nanoTime() - startNanos) / 1e9);
  }

  private static void createTables(Target target) throws SQLException, IOException {
    try {
      execute(target, List.of(readResource("schema.sql")));
    } catch (SQLException e) {
      if (DUPLICATE_TABLE.equals(e.getSQLState())) {
        throw new SQLException(
            e.getMessage() + "; drop the tables of an earlier load first", e.getSQLState(), e);
      }
      throw e;
    }
  }

  private static void addChunks(List<List<String>> chunks, int rowCount, String... inserts) {
    for (long first = 1; first <= rowCount; first += CHUNK_ROW_COUNT) {
      String source =
          " FROM generate_series(%d::bigint, %d::bigint) AS n"
              .formatted(first, Math.min(first + CHUNK_ROW_COUNT - 1, rowCount));
      chunks.add(
          List.of(inserts).stream().map(insert -> "INSERT INTO " + insert + source).toList());
    }
  }

  private static void execute(Target target, List<String> statements) throws SQLException {
    try (Connection connection = target.connect();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        executeWithRetries(statement, sql);
      }
    }
  }

  /** An autocommit statement gets 40001, and has had no effect, if it meets two failovers. */
  static void executeWithRetries(Statement statement, String sql) throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try {
        statement.execute(sql);
        return;
      } catch (SQLException e) {
        if (!SERIALIZATION_FAILURE.equals(e.getSQLState()) || attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  static int readShipmentCount(Target target) throws SQLException {
    try (Connection connection = target.connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT preloaded_shipments FROM ledger_config")) {
      if (!rows.next()) {
        throw new SQLException("the ledger is only partly loaded: ledger_config is empty", "55000");
      }
      return rows.getInt(1);
    }
  }

  static String readResource(String name) throws IOException {
    try (InputStream input = Objects.requireNonNull(LedgerLoader.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
