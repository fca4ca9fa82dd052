package dev.quorate.cluster.faults;

import static dev.quorate.cluster.Queries.execute;
import static dev.quorate.cluster.Queries.queryValue;

import dev.quorate.cluster.Queries;
import dev.quorate.cluster.differential.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.SplittableRandom;

/**
 * Writes to a PostgreSQL server to which the cluster subscribes, and reads the result on random
 * nodes. One table has no key, so a change that is applied twice leaves an extra row.
 */
final class SubscriptionClient implements StreamClient {
  private static final String SCHEMA =
      """
      CREATE TABLE published_total (id int PRIMARY KEY, entry_count int, entry_sum bigint);
      CREATE TABLE published_entry (number int)
      """;

  /** It commits transactions of one to ten entries, and one in 200 has 1,500. */
  private static final String WRITE_ENTRIES =
      """
      DO $$ DECLARE added int; last int; BEGIN FOR round IN 1..10 LOOP
        added := CASE WHEN random() < 0.005 THEN 1500 ELSE 1 + floor(random() * 10) END;
        UPDATE published_total SET entry_count = entry_count + added RETURNING entry_count INTO last;
        INSERT INTO published_entry SELECT generate_series(last - added + 1, last);
        UPDATE published_total SET entry_sum = last::bigint * (last + 1) / 2;
        COMMIT; PERFORM pg_sleep(0.01);
      END LOOP; END $$
      """;

  /** Returns the number of entries, or a description if they disagree with the total. */
  private static final String READ_STATE =
      """
      SELECT CASE WHEN (count, sum) = (entry_count, entry_sum) THEN count::text
        ELSE concat_ws(' ', count, sum, entry_count, entry_sum) END
      FROM published_total, (SELECT count(*), coalesce(sum(number), 0) AS sum FROM published_entry) e
      """;

  private static final int STEPS_PER_READ = 4;
  private static final int READ_TIMEOUT_MILLIS = 500;

  private final SqlAddresses addresses;
  private final History history;
  private final SplittableRandom random;
  private final PostgresServer postgres;
  private final Connection publisher;
  private long maxEntryCount;
  private volatile boolean isFinishing;

  SubscriptionClient(SqlAddresses addresses, History history, SplittableRandom random)
      throws SQLException, IOException, InterruptedException {
    this.addresses = addresses;
    this.history = history;
    this.random = random;
    postgres = PostgresServer.start("wal_level=logical");
    try (Connection connection = addresses.connect(1)) {
      publisher = postgres.connect();
      execute(publisher, SCHEMA, "CREATE PUBLICATION faults FOR ALL TABLES");
      execute(
          connection,
          SCHEMA,
          "CREATE SUBSCRIPTION faults CONNECTION '%s' PUBLICATION faults WITH (copy_data = false)"
              .formatted(postgres.getConnectionString()));
      execute(publisher, "INSERT INTO published_total VALUES (1, 0, 0)");
    } catch (SQLException e) {
      postgres.close();
      throw e;
    }
  }

  @Override
  public synchronized void runStep() throws SQLException {
    if (!isFinishing) {
      execute(publisher, WRITE_ENTRIES);
      if (random.nextInt(STEPS_PER_READ) == 0) {
        readState(random.nextInt(addresses.getNodeIds().size()) + 1);
      }
    }
  }

  /** A faulty node must not delay the writes for long. */
  private void readState(int nodeId) {
    String timeouts = "&loginTimeout=" + READ_TIMEOUT_MILLIS / 1000.0;
    try (Connection connection = DriverManager.getConnection(addresses.getUrl(nodeId) + timeouts)) {
      connection.setNetworkTimeout(Runnable::run, READ_TIMEOUT_MILLIS);
      for (String state : Queries.queryRows(connection, READ_STATE)) {
        if (state.matches("\\d+") && Long.parseLong(state) >= maxEntryCount) {
          maxEntryCount = Long.parseLong(state);
        } else {
          addCheck(nodeId, "at least " + maxEntryCount + " whole entries", state);
        }
      }
    } catch (SQLException _) {
      // The other clients check availability.
    }
  }

  private void addCheck(int nodeId, String expected, String actual) {
    history.valueChecks.add(
        new History.ValueCheck(
            Promise.SUBSCRIPTION_EXACTLY_ONCE,
            nodeId,
            System.nanoTime(),
            READ_STATE,
            expected,
            actual));
  }

  @Override
  public void finish() throws SQLException {
    isFinishing = true;
    synchronized (this) {
      String expected = queryValue(publisher, READ_STATE);
      String lsn = queryValue(publisher, "SELECT pg_current_wal_flush_lsn()");
      try (Connection connection = addresses.connect(1)) {
        if (!history.disasterRecoveries.isEmpty()) {
          waitUntilTrue(connection, "SELECT NOT subenabled FROM pg_subscription");
          execute(connection, "ALTER SUBSCRIPTION faults ENABLE");
        }
        waitUntilTrue(
            connection, "SELECT latest_end_lsn >= '" + lsn + "' FROM pg_stat_subscription");
        addCheck(1, expected, queryValue(connection, READ_STATE));
      }
    }
  }

  private static void waitUntilTrue(Connection connection, String query) {
    Timing.waitUntil(
        query,
        () -> {
          try {
            return Queries.queryRows(connection, query).contains("t");
          } catch (SQLException e) {
            throw new IllegalStateException(e);
          }
        });
  }

  @Override
  public boolean isFinished() {
    return isFinishing;
  }

  @Override
  public void close() throws IOException {
    postgres.close();
  }
}
