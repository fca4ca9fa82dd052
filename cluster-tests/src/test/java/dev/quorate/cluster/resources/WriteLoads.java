package dev.quorate.cluster.resources;

import static dev.quorate.cluster.resources.QueryLoads.createRows;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Large or numerous read-write transactions. No two clients write the same row. */
final class WriteLoads {
  private WriteLoads() {}

  /** Runs clients on a new table, which is dropped afterwards to bound the disk space. */
  private static void runOnTable(LoadClient parent, int clientCount, LoadClient.Task task)
      throws SQLException {
    parent.execute(
        "CREATE TABLE %s (client int, id int, body text, PRIMARY KEY (client, id))"
            .formatted(parent.getTableName()));
    parent.runClients(clientCount, task);
    parent.execute("DROP TABLE " + parent.getTableName());
  }

  private static void insertRow(LoadClient client, int id, String body) throws SQLException {
    client.execute(
        "INSERT INTO %s VALUES (?, ?, ?)".formatted(client.getTableName()),
        client.getIndex(),
        id,
        body);
  }

  private static void insertRows(LoadClient client, int rowCount) throws SQLException {
    client.execute(
        "INSERT INTO %s SELECT %d, * FROM %s r"
            .formatted(client.getTableName(), client.getIndex(), createRows(rowCount)));
  }

  private static void checkOwnRows(LoadClient client, long expected, String aggregate)
      throws SQLException {
    client.checkQuery(
        expected,
        "SELECT %s FROM %s WHERE client = ?".formatted(aggregate, client.getTableName()),
        client.getIndex());
  }

  static void growReadSets(LoadClient parent) throws SQLException {
    runOnTable(
        parent,
        parent.drawSize(60),
        client -> {
          client.execute("BEGIN");
          insertRow(client, 0, "");
          int scanCount = client.drawCount(200);
          for (int index = 1; index <= scanCount; index++) {
            int[] excludedIds = IntStream.range(-client.drawCount(10_000), 0).toArray();
            client.checkQuery(
                3,
                "SELECT count(*) FROM source WHERE id BETWEEN ? AND ? AND id <> ALL (?)",
                5 * index,
                5 * index + 2,
                excludedIds);
          }
          client.checkQuery(
              MixRun.SOURCE_ROW_COUNT,
              "SELECT count((SELECT body FROM source WHERE id = g)) FROM generate_series(1, 30000) g");
          client.holdResources();
          client.execute("COMMIT");
        });
  }

  /** One client in eight commits, and the others disconnect. */
  static void bufferWrites(LoadClient parent) throws SQLException {
    int rowCount = parent.drawCount(2_000);
    runOnTable(
        parent,
        parent.drawSize(600),
        client -> {
          client.execute("BEGIN");
          insertRows(client, rowCount);
          client.holdResources();
          if (client.getIndex() % 8 == 0) {
            client.execute("COMMIT");
            checkOwnRows(client, rowCount, "count(*)");
          }
        });
  }

  static void takeLocks(LoadClient parent) {
    parent.runClients(
        parent.drawSize(60),
        client -> {
          client.execute("BEGIN");
          client.checkQuery(
              MixRun.SOURCE_ROW_COUNT,
              "SELECT count(*) FROM (SELECT id FROM source FOR KEY SHARE) t");
          client.execute(
              "SELECT count(pg_advisory_xact_lock_shared(?, g)) FROM generate_series(1, ?) g",
              client.getIndex(),
              client.drawCount(60_000));
          client.holdResources();
          client.execute("COMMIT");
        });
  }

  /** Each savepoint must keep the version of the row that it would restore. */
  static void nestSavepoints(LoadClient parent) throws SQLException {
    runOnTable(
        parent,
        parent.drawCount(8),
        client -> {
          int length = client.drawCount(100_000);
          client.execute("BEGIN");
          insertRow(client, 0, "s".repeat(length));
          client.execute("SAVEPOINT initial");
          for (int count = client.drawSize(3_000); count > 0; count--) {
            client.execute(
                "SAVEPOINT s; UPDATE %s SET body = body || 's' WHERE client = ? AND id = 0"
                    .formatted(client.getTableName()),
                client.getIndex());
          }
          client.execute("ROLLBACK TO initial; COMMIT");
          checkOwnRows(client, length, "length(body)");
        });
  }

  static void storeLargeValues(LoadClient parent) throws SQLException {
    runOnTable(
        parent,
        parent.drawCount(8),
        client -> {
          int length = client.drawSize(30_000_000);
          insertRow(client, 0, "v".repeat(length));
          checkOwnRows(client, length, "length(body), body");
        });
  }

  static void copyRows(LoadClient parent) throws SQLException {
    runOnTable(
        parent,
        parent.drawCount(3),
        client -> {
          int rowCount = client.drawSize(800_000);
          CopyIn copy =
              client
                  .beginRequest()
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyIn("COPY %s FROM STDIN".formatted(client.getTableName()));
          String body = "c".repeat(client.drawCount(100));
          for (int id = 0; id < rowCount; id++) {
            byte[] line = (client.getIndex() + "\t" + id + "\t" + body + "\n").getBytes(UTF_8);
            copy.writeToCopy(line, 0, line.length);
          }
          copy.endCopy();
          checkOwnRows(client, rowCount, "count(*)");
        });
  }

  static void changeTable(LoadClient parent) throws SQLException {
    runOnTable(
        parent,
        1,
        client -> {
          int rowCount = client.drawSize(200_000);
          insertRows(client, rowCount);
          String change =
              client.drawElement(
                  "CREATE INDEX ON %s (body)",
                  "UPDATE %s SET body = repeat(body, 3)",
                  "UPDATE %s SET id = -id",
                  "ALTER TABLE %s ALTER id TYPE bigint");
          client.execute(change.formatted(client.getTableName()));
          checkOwnRows(client, rowCount, "count(*)");
        });
  }

  /** The tables stay, so the catalog grows throughout the run. */
  static void createTables(LoadClient client) throws SQLException {
    for (int groupIndex = client.drawSize(20); groupIndex > 0; groupIndex--) {
      StringBuilder statements = new StringBuilder();
      for (int index = 0; index < 50; index++) {
        statements.append(
            "CREATE TABLE %s_%d_%d (id serial PRIMARY KEY, name text UNIQUE, total int CHECK (total > 0));"
                .formatted(client.getTableName(), groupIndex, index));
      }
      client.execute(statements.toString());
    }
    client.checkQuery(1, "SELECT sign(count(*)) FROM information_schema.columns");
  }
}
