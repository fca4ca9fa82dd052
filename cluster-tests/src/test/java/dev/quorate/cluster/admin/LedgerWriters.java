package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.PairWriters.waitUntil;

import dev.quorate.cli.local.LocalCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** One client on each node that dispatches, moves and purges shipments of a small ledger. */
final class LedgerWriters implements AutoCloseable {
  /** The columns that every consumer shows as the same text. */
  static final Map<String, String> COLUMNS_BY_TABLE =
      Map.of(
          "account", "id, balance",
          "shipment", "id, customer_id, location_id, event_count, manifest",
          "shipment_event", "shipment_id, event_number, warehouse_id, kind",
          "ledger_entry", "shipment_id, leg, account_id, amount");

  private final AtomicLong lastId = new AtomicLong();
  private final AtomicLong commitCount = new AtomicLong();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean isStopped;

  LedgerWriters(LocalCluster cluster) throws SQLException {
    AdminCommands.runSql(cluster, 1, "INSERT INTO account (id) SELECT generate_series(0, 200)");
    cluster
        .getNodeIds()
        .forEach(
            nodeId -> threads.add(Thread.ofPlatform().start(() -> runWriter(cluster, nodeId))));
    waitForCommits();
  }

  private void runWriter(LocalCluster cluster, int nodeId) {
    while (!isStopped) {
      try (Connection connection = cluster.connect(nodeId);
          Statement statement = connection.createStatement()) {
        while (!isStopped) {
          statement.execute(createTransaction(lastId.incrementAndGet()));
          commitCount.incrementAndGet();
          LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
      } catch (SQLException _) {
        // The consumers are compared with the tables, whatever has committed.
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
    }
  }

  private static String createTransaction(long shipmentId) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int accountId = random.nextInt(1, 100);
    int amount = random.nextInt(1, 1_000);
    long movedId = random.nextLong(shipmentId);
    long purgedId = random.nextLong(4 * shipmentId);
    return """
    BEGIN;
    INSERT INTO shipment (id, customer_id, location_id, sku, quantity, manifest)
      VALUES (%1$d, %2$d, 1, 1, 1, md5(random()::text));
    INSERT INTO shipment_event VALUES (%1$d, 1, 1, 'dispatched');
    INSERT INTO ledger_entry VALUES (%1$d, 1, %2$d, -%3$d), (%1$d, 2, %2$d + 100, %3$d);
    UPDATE account SET balance = balance - %3$d WHERE id = %2$d;
    UPDATE account SET balance = balance + %3$d WHERE id = %2$d + 100;
    UPDATE shipment SET location_id = %3$d, event_count = event_count + 1 WHERE id = %4$d;
    UPDATE shipment_event SET event_number = event_number + 1 WHERE shipment_id = %4$d;
    DELETE FROM shipment WHERE id = %5$d;
    COMMIT
    """
        .formatted(shipmentId, accountId, amount, movedId, purgedId);
  }

  void waitForCommits() {
    long expectedCount = commitCount.get() + 100;
    waitUntil(() -> commitCount.get() >= expectedCount);
  }

  void stop() {
    isStopped = true;
    waitUntil(() -> threads.stream().noneMatch(Thread::isAlive));
  }

  @Override
  public void close() {
    stop();
  }
}
