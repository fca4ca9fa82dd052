package dev.quorate.cluster.resources;

import static dev.quorate.cluster.resources.QueryLoads.createRows;
import static dev.quorate.cluster.resources.QueryLoads.joinItems;

import java.io.IOException;

/** Sessions that make a node hold statements, results and input. */
final class SessionLoads {
  private SessionLoads() {}

  static void prepareStatements(LoadClient parent) {
    parent.runClients(
        parent.drawCount(24),
        client -> {
          String columns = joinItems(client.drawCount(60), "id + %d"::formatted);
          int statementCount = client.drawSize(1_500);
          for (int index = 0; index < statementCount; index++) {
            client.execute(
                "PREPARE s%d AS SELECT %s, id AS %s_%d_%1$d FROM source WHERE id = $1"
                    .formatted(index, columns, client.getTableName(), client.getIndex()));
            client.checkQuery(7, "EXECUTE s%d (7)".formatted(index));
          }
          client.holdResources();
        });
  }

  static void openCursors(LoadClient parent) {
    parent.runClients(
        parent.drawSize(40),
        client -> {
          int cursorCount = client.drawCount(12);
          client.execute("BEGIN READ ONLY");
          for (int index = 0; index < cursorCount; index++) {
            client.execute(
                "DECLARE c%d CURSOR FOR SELECT * FROM source ORDER BY -id".formatted(index));
            client.checkQuery(MixRun.SOURCE_ROW_COUNT, "FETCH 1 FROM c" + index);
          }
          client.holdResources();
          client.checkQuery(MixRun.SOURCE_ROW_COUNT - 1, "FETCH 100 FROM c0");
        });
  }

  static void holdCursors(LoadClient parent) {
    parent.runClients(
        parent.drawSize(40),
        client -> {
          client.execute("DECLARE c CURSOR WITH HOLD FOR " + createRows(client.drawCount(80_000)));
          client.holdResources();
          client.checkQuery(1, "FETCH 1000 FROM c");
        });
  }

  /** Half of the clients resume reading, and the others disconnect. */
  static void stallReaders(LoadClient parent) {
    int rowLength = Integer.parseInt(parent.drawElement("1000", "100000", "2000000"));
    int rowCount = 12_000_000 / rowLength;
    parent.runClients(
        parent.drawSize(300),
        client -> {
          try (PipelineConnection pipeline = client.openPipeline()) {
            pipeline.sendQuery(
                "SELECT repeat('r', %d) || g FROM generate_series(1, %d) g"
                    .formatted(rowLength, rowCount));
            client.holdResources();
            if (client.getIndex() % 2 == 0) {
              client.checkValue(rowCount, pipeline.readResult(), "rows after a stall");
            }
          }
        });
  }

  static void sendPipelines(LoadClient parent) {
    parent.runClients(
        parent.drawSize(120),
        client -> {
          int queryCount = client.drawCount(3_000);
          String query =
              "SELECT * FROM source WHERE id = 1 AND body <> '%s'"
                  .formatted("p".repeat(client.drawCount(2_000)));
          try (PipelineConnection pipeline = client.openPipeline()) {
            Thread.startVirtualThread(() -> {
              try {
                for (int index = 0; index < queryCount; index++) {
                  pipeline.sendQuery(query);
                }
              } catch (IOException e) {
                // The reader reports why the connection closed.
              }
            });
            client.holdResources();
            for (int index = 0; index < queryCount; index++) {
              client.checkValue(1, pipeline.readResult(), "rows of a pipelined query");
            }
          }
        });
  }

  static void openConnections(LoadClient parent) {
    parent.runClients(
        parent.drawSize(2_000),
        client -> {
          String context = "c".repeat(client.drawCount(15_000));
          client.execute("SELECT set_config('application.context', ?, false)", context);
          client.holdResources();
          client.checkQuery(
              context.length(), "SELECT length(current_setting('application.context'))");
        });
  }
}
