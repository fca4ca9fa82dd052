package dev.quorate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cli.local.Launcher;
import dev.quorate.cli.local.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ledger through stock psql and pgbench, and through {@code quorate bench}. */
class LedgerIT {
  private static LocalCluster cluster;

  @BeforeAll
  static void loadLedger(@TempDir Path directory) throws Exception {
    // The default memory on an 8 GB machine must hold the load's 1,004,000-row transaction.
    cluster = LocalCluster.builder(directory).memory("1440m").start();
    runLedgerScript("load", cluster.getConnectionString(findFollower()), "10000");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void pgbenchRunsOnTheCoordinator() throws Exception {
    String coordinator = cluster.getConnectionString(cluster.waitForCoordinator());
    assertThat(runLedgerScript("run", coordinator, "2", "8")).contains("write_tps=");
  }

  @Test
  void pgbenchRunsOnAFollower() throws Exception {
    String follower = cluster.getConnectionString(findFollower());
    assertThat(runLedgerScript("run", follower, "2", "8")).contains("write_tps=");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--protocol=pipelined --retain-shipments=16",
        "--protocol=pipelined --retain-shipments=16 --transaction-ids",
        "--protocol=pipelined --retain-shipments=16 --read-committed --transaction-ids",
        "--lightweight --retain-shipments=16",
        "--lightweight --read-committed --transaction-ids",
        "--protocol=simple --single-hot-row --rate=20 --read-rate=20 --wrapper"
      })
  void benchVerifiesItsTransactions(String options) throws Exception {
    String output =
        runBench("run --seconds=2 --warmup=0 --clients=10 --skip-invariants " + options)
            .assertSuccess();
    assertThat(output).contains("Every acknowledged transaction is stored", " failed=0 ");
  }

  @ParameterizedTest
  @EnumSource(CommitCuttingProxy.Cut.class)
  void benchStoresEachTransactionOnceWhenCommitsAreCut(CommitCuttingProxy.Cut cut)
      throws Exception {
    try (CommitCuttingProxy proxy = new CommitCuttingProxy(cluster.getSqlPort(findFollower()));
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      // The number is bounded, so that the last retry gets through however slow the machine is.
      AtomicInteger remainingCutCount = new AtomicInteger(20);
      Runnable armCut =
          () -> {
            if (proxy.hasCut() && remainingCutCount.getAndDecrement() > 0) {
              proxy.cutNextCommit(cut);
            }
          };
      var _ = timer.scheduleAtFixedRate(armCut, 0, 50, TimeUnit.MILLISECONDS);
      String arguments =
          "bench run --seconds=2 --warmup=0 --clients=2 --protocol=simple --retain-shipments=4"
              + " --batch-rate=2 --skip-invariants --sslmode=disable --hosts=127.0.0.1:";
      String output =
          CommandResult.runQuorate((arguments + proxy.getPort()).split(" ")).assertSuccess();

      assertThat(output).contains(" failed=0 ").doesNotContain(" 0 uncertain commits");
    }
  }

  @Test
  void checkReportsExactlyTheBrokenInvariant() throws Exception {
    try (Connection connection = cluster.connect(1);
        Statement statement = connection.createStatement()) {
      statement.execute("INSERT INTO batch_run (first_shipment_id) VALUES (0)");
      CommandResult result = runBench("check");
      statement.execute("DELETE FROM batch_run WHERE first_shipment_id = 0");

      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.output()).contains("batches_are_whole is off by -5000", "1 violations");
    }
  }

  @Test
  void statusDiscoversEveryNodeFromOne() throws Exception {
    String output =
        CommandResult.runQuorate("status", "--http=127.0.0.1:" + cluster.getHttpPort(1))
            .assertSuccess();
    assertThat(output.lines().filter(line -> line.matches("\\d .* follower .*"))).hasSize(4);
    assertThat(output).contains("coordinator", "of 5 voters");
    String version = CommandResult.runQuorate("--version").assertSuccess().strip().split(" ")[1];
    assertThat(version).matches("\\d+\\.\\d+\\.\\d+.*").isNotEqualTo("0.1.0");
    assertThat(output.lines().filter(line -> line.endsWith(version))).hasSize(5);
  }

  @Test
  void commandsReadTheirHostsFromTheEnvironment() throws Exception {
    ProcessBuilder builder = Launcher.createProcessBuilder(List.of("member", "list"));
    builder.environment().put("QUORATE_HOSTS", String.join(",", cluster.getSqlAddresses()));
    assertThat(CommandResult.run(builder).assertSuccess()).contains(":" + cluster.getPeerPort(1));
  }

  private static int findFollower() throws Exception {
    return cluster.waitForCoordinator() % 5 + 1;
  }

  private static CommandResult runBench(String arguments) throws Exception {
    String hosts = String.join(",", cluster.getSqlAddresses());
    return CommandResult.runQuorate(("bench " + arguments + " --hosts=" + hosts).split(" "));
  }

  private static String runLedgerScript(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(Launcher.getHomeDirectory().resolve("benchmarks/ledger/ledger.sh").toString());
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("THREADS", "2");
    return CommandResult.run(builder).assertSuccess();
  }
}
