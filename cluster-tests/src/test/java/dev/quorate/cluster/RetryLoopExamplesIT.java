package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.Launcher;
import dev.quorate.cli.local.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The programs in examples/, each connected to the coordinator when it fails. */
class RetryLoopExamplesIT {
  private static final int TRANSACTION_COUNT = 400;

  @TempDir Path directory;

  @Test
  void examplesCommitExactlyOnceThroughAKillAndAPause() throws Exception {
    List<List<String>> commands = buildExamples();
    try (LocalCluster cluster = LocalCluster.builder(directory).start()) {
      try (Connection connection = cluster.connect(1)) {
        connection.createStatement().execute("CREATE TABLE visit (client text)");
      }
      runThroughFault(cluster, commands, false);
      runThroughFault(cluster, commands, true);
    }
  }

  @Test
  void examplesReadThePasswordFromTheEnvironment() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory).nodeCount(1).memory("512m").start();
        Connection connection = cluster.connect(1);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE visit (client text); ALTER ROLE quorate PASSWORD 'secret'");
      for (List<String> command : buildExamples()) {
        ProcessBuilder builder = new ProcessBuilder(new ArrayList<>(command));
        builder.command().addAll(List.of(cluster.getSqlAddresses().getFirst(), "1"));
        builder.environment().put("PGPASSWORD", "secret");
        CommandResult.run(builder).assertSuccess();
      }
      assertThat(queryCount(statement, "DISTINCT client")).isEqualTo(3);
    }
  }

  @Test
  void examplesRetryAfterAnOverload() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory).nodeCount(1).memory("512m").start();
        CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(1));
        Connection connection = cluster.connect(1);
        Statement statement = connection.createStatement()) {
      for (List<String> command : buildExamples()) {
        statement.execute("CREATE TABLE visit (client text, attempt serial CHECK (attempt > 1))");
        proxy.replaceNextCheckViolation();
        ProcessBuilder builder = new ProcessBuilder(new ArrayList<>(command));
        builder.command().addAll(List.of("127.0.0.1:" + proxy.getPort(), "1"));
        CommandResult.run(builder).assertSuccess();

        assertThat(proxy.hasReplacedCheckViolation()).isTrue();
        assertThat(queryCount(statement, "*")).isEqualTo(1);
        statement.execute("DROP TABLE visit");
      }
    }
  }

  private List<List<String>> buildExamples() throws Exception {
    Path examples = Launcher.getHomeDirectory().resolve("examples");
    String build =
        "cc -I\"$(pg_config --includedir)\" \"$0/retry-loop.c\" -lpq -o retry-loop"
            + " && cp \"$0/retry-loop.js\" . && npm install --prefix . pg@8";
    CommandResult.run(
            new ProcessBuilder("sh", "-c", build, examples.toString())
                .directory(directory.toFile()))
        .assertSuccess();
    return List.of(
        List.of(directory.resolve("retry-loop").toString()),
        List.of("node", directory.resolve("retry-loop.js").toString()),
        List.of(
            System.getProperty("java.home") + "/bin/java",
            "-cp",
            Launcher.getHomeDirectory().resolve("cli/target/lib/postgresql.jar").toString(),
            examples.resolve("RetryLoop.java").toString()));
  }

  private static void runThroughFault(
      LocalCluster cluster, List<List<String>> commands, boolean pause) throws Exception {
    int victimId = cluster.waitForCoordinator();
    List<String> hosts = new ArrayList<>(cluster.getSqlAddresses());
    Collections.rotate(hosts, 1 - victimId);
    try (Connection connection = cluster.connect(victimId % 5 + 1);
        Statement statement = connection.createStatement();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      statement.execute("DELETE FROM visit");
      List<Future<CommandResult>> results = new ArrayList<>();
      // The JVM starts slowest, so each client starts once the previous one has committed.
      for (List<String> command : commands.reversed()) {
        ProcessBuilder builder = new ProcessBuilder(new ArrayList<>(command));
        builder.command().addAll(List.of(String.join(",", hosts), "" + TRANSACTION_COUNT));
        results.add(executor.submit(() -> CommandResult.run(builder)));
        while (queryCount(statement, "DISTINCT client") < results.size()
            && !results.getLast().isDone()) {
          Thread.sleep(20);
        }
      }
      if (pause) {
        cluster.pause(victimId);
      } else {
        cluster.kill(victimId);
      }

      for (Future<CommandResult> result : results) {
        String output = result.get().assertSuccess().strip();
        assertThat(Long.parseLong(output.replace("longest_wait_ms=", ""))).isLessThan(3_000);
      }
      assertThat(queryCount(statement, "*")).isEqualTo((long) commands.size() * TRANSACTION_COUNT);
    }
    cluster.restart(victimId);
    cluster.waitUntilCaughtUp();
  }

  private static long queryCount(Statement statement, String argument) throws SQLException {
    try (ResultSet rows = statement.executeQuery("SELECT count(" + argument + ") FROM visit")) {
      rows.next();
      return rows.getLong(1);
    }
  }
}
