package dev.quorate.cli.bench;

import dev.quorate.cli.local.LocalCluster;
import dev.quorate.server.NodeStatus;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Kills the coordinator in the middle of a batch, and checks each promise. */
@Command(
    name = "demo",
    description = {
      "Starts five nodes, runs the ledger, kills the coordinator in the middle of a 5,000-row"
          + " batch, and verifies that nothing was lost."
    })
public final class DemoCommand implements Callable<Integer> {
  private static final Duration WARMUP = Duration.ofSeconds(6);
  private static final Duration DURATION = Duration.ofSeconds(8);
  private static final double MAX_OUTAGE_MILLIS = 3_000;

  @Mixin TemporaryLedger ledger = new TemporaryLedger(50_000);

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    return ledger.run(DemoCommand::runDemo);
  }

  private static boolean runDemo(LocalCluster cluster, Target target)
      throws IOException, SQLException, InterruptedException {
    Workload workload = new Workload();
    workload.requestsTransactionIds = true;
    workload.clientCount = Math.clamp(4L * Runtime.getRuntime().availableProcessors(), 10, 64);
    System.out.printf(
        "%nRunning the ledger with %d clients of stock pgjdbc, spread over all five nodes.%n",
        workload.clientCount);
    LedgerRun run = new LedgerRun(target, workload, WARMUP, DURATION);
    int victimId = cluster.waitForCoordinator();
    AtomicBoolean armed = new AtomicBoolean();
    run.setBatchListener(() -> {
      if (armed.getAndSet(false)) {
        System.out.printf(
            ">>> SIGKILL to node %d, the coordinator: a batch has updated 5,000 rows and not"
                + " committed.%n",
            victimId);
        cluster.kill(victimId);
      }
    });
    RunResult result = run.run(System.out, () -> armed.set(true));
    System.out.println();
    result.print(System.out);
    if (cluster.getRunningNodeIds().contains(victimId)) {
      System.out.println("FAILED: no batch finished its update, so no node was killed.");
      return false;
    }

    NodeStatus successor = cluster.getStatus(cluster.waitForCoordinator()).orElseThrow();
    System.out.printf("%nTakeover: %s%n", successor.lastTakeover());
    cluster.start(victimId);
    cluster.waitUntilCaughtUp();
    System.out.printf("Node %d restarted and caught up. Verifying against its copy.%n%n", victimId);
    return verify(cluster, victimId, result);
  }

  private static boolean verify(LocalCluster cluster, int restartedId, RunResult result)
      throws IOException, SQLException, InterruptedException {
    CommitHistory history = result.history();
    LedgerVerifier verifier =
        new LedgerVerifier(Target.of(List.of(cluster.getSqlAddresses().get(restartedId - 1))));
    verifier.checkAcknowledged(result);
    verifier.checkStoredRowCount(0, history.getRowCount());
    verifier.checkInvariants();
    for (String host : cluster.getSqlAddresses()) {
      verifier.checkOutcomes(host, history);
    }
    int interruptedCount = history.interruptedTransactions.size();
    int committedCount = Collections.frequency(history.interruptedTransactions.values(), true);
    boolean verified =
        verifier.report(
            """
            OK  All %,d acknowledged transactions are stored, and no others.
            OK  None is partial: the ledger's %d invariants hold.
            OK  All five nodes agree on the %d interrupted transactions: %d committed, %d aborted.\
            """
                .formatted(
                    history.getRowCount(),
                    LedgerVerifier.INVARIANT_COUNT,
                    interruptedCount,
                    committedCount,
                    interruptedCount - committedCount));
    boolean resumedInTime = result.getOutageMillis() < MAX_OUTAGE_MILLIS;
    System.out.printf(
        "%s  Writes resumed after %.0f ms; the promise is %.0f ms.%n",
        resumedInTime ? "OK" : "FAILED", result.getOutageMillis(), MAX_OUTAGE_MILLIS);
    return verified && resumedInTime;
  }
}
