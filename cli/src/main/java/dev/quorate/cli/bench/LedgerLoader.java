package dev.quorate.cli.bench;

import dev.quorate.cli.ParallelTasks;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;

/** Creates the ledger's tables and loads the same rows as {@code ledger.sh load}. */
final class LedgerLoader {
  static final int DEFAULT_JOB_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final String SERIALIZATION_FAILURE = "40001";
  private static final String DUPLICATE_TABLE = "42P07";

  /**
   * {@code rows} is a column list and a select list over n, which runs from 1 to {@code rowCount}.
   */
  private record TableLoad(String table, long rowCount, String rows) {
    /** After TRUNCATE the INSERT is a bulk load, and the transaction can be repeated. */
    String formatSql() {
      return "SET maintenance_work_mem = '256MB'; TRUNCATE %s; INSERT INTO %s %s FROM generate_series(1, %d::bigint) AS n"
          .formatted(table, table, rows, rowCount);
    }
  }

  private LedgerLoader() {}

  static void load(Target target, int shipmentCount, int jobCount, PrintStream output)
      throws SQLException, IOException, InterruptedException {
    if (shipmentCount < LedgerTransaction.BATCH_ROW_COUNT || jobCount < 1) {
      throw new IllegalArgumentException("--shipments must be at least 5000, and --jobs positive");
    }
    long startNanos = System.nanoTime();
    createTables(target);
    ParallelTasks.runAll(
        listLoads(shipmentCount),
        jobCount,
        load -> {
          execute(target, List.of(load.formatSql()));
          output.printf(
              "loaded %s after %.1f s%n", load.table, (System.nanoTime() - startNanos) / 1e9);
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

  /** The largest come first. Each gives its rows in the order of the primary key. */
  private static List<TableLoad> listLoads(long shipmentCount) {
    return List.of(
        new TableLoad(
            "shipment",
            shipmentCount,
            "(id, customer_id, location_id, sku, quantity, manifest)"
                + " SELECT n, 1 + n * 7919 % 1000000, 1 + n * 104729 % 30000, 1 + n / 7 % 20, 1 + n % 50,"
                + " rpad('ref=' || md5(n::text), 300, ';pallet,standard,dry')"),
        new TableLoad(
            "ledger_entry",
            2 * shipmentCount,
            "(shipment_id, leg, account_id, amount) SELECT (n + 1) / 2, 2 - n % 2,"
                + " CASE n % 2 WHEN 1 THEN 1 + (n + 1) / 2 * 7919 % 1000000 ELSE 1000001 + n / 2 % 4000 END,"
                + " (1 - n % 2 * 2) * (100 + (n + 1) / 2 % 900)"),
        new TableLoad(
            "shipment_event",
            shipmentCount,
            "(shipment_id, event_number, warehouse_id, kind)"
                + " SELECT n, 1, 1 + n * 104729 % 30000, 'dispatched'"),
        new TableLoad("account", 1_004_000, "(id) SELECT n"),
        new TableLoad(
            "inventory",
            600_000,
            "(warehouse_id, sku, on_hand) SELECT 1 + (n - 1) / 20, 1 + (n - 1) % 20, 1000000000"),
        new TableLoad(
            "warehouse",
            30_000,
            "(id, name, unit_rate) SELECT n, 'warehouse-' || n, 100 + n % 400"));
  }

  private static void execute(Target target, List<String> statements) throws SQLException {
    try (Connection connection = target.connect();
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        executeWithRetries(statement, sql);
      }
    }
  }

  /** A load gets 40001, and has had no effect, if it cannot be replayed after a failover. */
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
