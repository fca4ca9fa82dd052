package dev.quorate.cluster.admin;

import static dev.quorate.cluster.admin.AdminCommands.runSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.cluster.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the command with which docs/operations.md copies lost rows back. */
class UndoProcedureIT {
  @TempDir Path directory;

  @Test
  void copiesTheRowsAndLeavesTheLiveSequenceAlone() throws Exception {
    try (LocalCluster live = startNode("live");
        LocalCluster restored = startNode("restored")) {
      for (LocalCluster cluster : List.of(live, restored)) {
        runSql(
            cluster,
            1,
            "CREATE TABLE ledger_entry (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, amount int)");
        runSql(cluster, 1, createInsert(10));
        runSql(
            cluster,
            1,
            "CREATE SCHEMA billing; CREATE TABLE billing.ledger_entry (id int PRIMARY KEY)");
      }
      runSql(restored, 1, "INSERT INTO billing.ledger_entry SELECT generate_series(1, 7)");
      runSql(live, 1, "DELETE FROM ledger_entry; " + createInsert(5_000));

      String command = readCopyCommand(restored, live);
      CommandResult.run(new ProcessBuilder("bash", "-o", "pipefail", "-c", command))
          .assertSuccess();

      assertThat(runSql(live, 1, "SELECT count(*) FROM ledger_entry")).isEqualTo("5010");
      assertThat(runSql(live, 1, createInsert(1) + " RETURNING id > 5010")).isEqualTo("t");
      assertThat(runSql(live, 1, "SELECT count(*) FROM billing.ledger_entry")).isEqualTo("0");

      CommandResult.run(
              new ProcessBuilder(
                  "bash", "-o", "pipefail", "-c", command.replace("public", "billing")))
          .assertSuccess();
      assertThat(runSql(live, 1, "SELECT count(*) FROM billing.ledger_entry")).isEqualTo("7");
    }
  }

  @Test
  void copiesThroughAStagingTable() throws Exception {
    String manual = Files.readString(Path.of("../docs/operations.md"));
    List<String> statements =
        manual.substring(manual.indexOf("CREATE TABLE lost_rows")).lines().limit(3).toList();
    try (LocalCluster live = startNode("live");
        LocalCluster restored = startNode("restored")) {
      for (LocalCluster cluster : List.of(live, restored)) {
        runSql(
            cluster,
            1,
            """
            CREATE TABLE ledger_entry (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
              amount int UNIQUE DEFERRABLE, parent_id bigint DEFAULT 1100 REFERENCES ledger_entry)
            """);
        runSql(cluster, 1, createInsert(1_100));
      }
      runSql(
          live, 1, "UPDATE ledger_entry SET parent_id = 1; DELETE FROM ledger_entry WHERE id > 1");

      runSql(restored, 1, statements.get(0));
      runSql(live, 1, statements.get(1));
      String command = readCopyCommand(restored, live).replace("ledger_entry", "lost_rows");
      CommandResult.run(new ProcessBuilder("bash", "-o", "pipefail", "-c", command))
          .assertSuccess();
      runSql(live, 1, statements.get(2));

      assertThat(runSql(live, 1, "SELECT count(*) FROM ledger_entry")).isEqualTo("1100");
    }
  }

  private static String readCopyCommand(LocalCluster restored, LocalCluster live) throws Exception {
    String manual = Files.readString(Path.of("../docs/operations.md"));
    int start = manual.indexOf("pg_dump -h", manual.indexOf("## Undo a mistake"));
    String command =
        manual
            .substring(start, manual.indexOf("```", start))
            .replace("-p 6441", "-p " + restored.getSqlPort(1))
            .replace("-h db1 -p 5441", "-h 127.0.0.1 -p " + live.getSqlPort(1));
    assertThat(command).doesNotContain("db1");
    return command;
  }

  private static String createInsert(int rowCount) {
    return "INSERT INTO ledger_entry (amount) SELECT generate_series(1, " + rowCount + ")";
  }

  private LocalCluster startNode(String name) throws Exception {
    return AdminCommands.createBuilder(directory.resolve(name)).nodeCount(1).start();
  }
}
