package dev.quorate.cli.bench;

import dev.quorate.cli.local.Launcher;
import dev.quorate.cli.local.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Repeats one fault under load on a local cluster, and reports what the clients saw. */
@Command(
    name = "failover",
    showDefaultValues = true,
    description = {
      "Starts five nodes and repeatedly fails the coordinator under load.",
      "Each trial connects anew, warms up, injects the fault, restores the node and verifies."
    })
final class FailoverCommand implements Callable<Integer> {
  private static final PrintStream NO_PROGRESS = new PrintStream(OutputStream.nullOutputStream());

  enum Fault {
    KILL,
    KILL_WITH_LAG,
    PAUSE,
    TERMINATE,
    SWITCHOVER
  }

  private record Trial(
      RunResult result,
      double takeoverMillis,
      double recoveryMillis,
      FailoverResult failover,
      String takeover) {}

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      description = {
        "KILL, PAUSE (until the trial ends), TERMINATE, SWITCHOVER, or KILL_WITH_LAG: a kill with a"
            + " batch and 150 more transactions open, and two followers over 10,000 events behind."
      })
  Fault fault = Fault.KILL;

  @Option(names = "--trials", paramLabel = "COUNT", description = "Number of faults.")
  int trialCount = 20;

  @Option(
      names = "--initial-warmup",
      paramLabel = "SECONDS",
      description = "Load before the first trial, so that it too starts without a backlog.")
  int initialSeconds = 15;

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Load before each fault.")
  int warmupSeconds = 10;

  @Option(names = "--seconds", paramLabel = "SECONDS", description = "Load after each fault.")
  int seconds = 7;

  @Option(names = "--timeline-dir", paramLabel = "DIR", description = "Write a CSV file per trial.")
  @Nullable Path timelineDirectory;

  @Mixin TemporaryLedger ledger = new TemporaryLedger(1_000_000);
  @Mixin Workload workload = new Workload();

  FailoverCommand() {
    workload.rate = 15_000;
    workload.clientCount = 256;
  }

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    workload.validate();
    if (trialCount < 1 || seconds < 2) {
      throw new IllegalArgumentException("--trials must be positive and --seconds at least 2");
    }
    return ledger.run(this::runTrials);
  }

  private boolean runTrials(LocalCluster cluster, Target target)
      throws IOException, SQLException, InterruptedException {
    LedgerVerifier verifier = new LedgerVerifier(target);
    CommitHistory history = new CommitHistory();
    if (initialSeconds > 0) {
      LedgerRun run =
          new LedgerRun(target, workload, Duration.ZERO, Duration.ofSeconds(initialSeconds));
      history.addAll(run.run(NO_PROGRESS, () -> {}).history());
    }
    List<Trial> trials = new ArrayList<>();
    for (int number = 1; number <= trialCount; number++) {
      Trial trial = runTrial(cluster, target);
      trials.add(trial);
      printTrial(number, trial);
      verifier.checkAcknowledged(trial.result());
      history.addAll(trial.result().history());
      if (timelineDirectory != null) {
        Files.createDirectories(timelineDirectory);
        trial.result().timeline().writeCsv(timelineDirectory.resolve("trial" + number + ".csv"));
      }
    }
    verifier.checkStoredRowCount(0, history.getRowCount());
    verifier.checkInvariants();
    for (String host : cluster.getSqlAddresses()) {
      verifier.checkOutcomes(host, history);
    }
    if (!verifier.report("Every acknowledged transaction is stored, and the invariants hold.")) {
      return false;
    }
    System.out.println(
        String.join(
            " ",
            summarize("outage_ms", trials, trial -> trial.result().getOutageMillis()),
            summarize("longest_wait_ms", trials, trial -> trial.result().getLongestWaitMillis()),
            summarize("latency_ms", trials, FailoverCommand::getMaxLatencyMillis),
            summarize("takeover_ms", trials, Trial::takeoverMillis),
            summarize("p99_recovery_ms", trials, Trial::recoveryMillis),
            summarize("interrupted", trials, trial -> trial.result().total().interruptedCount()),
            summarize("failed", trials, trial -> trial.result().total().failedCount())));
    return true;
  }

  private Trial runTrial(LocalCluster cluster, Target target)
      throws IOException, SQLException, InterruptedException {
    int victimId = cluster.waitForCoordinator();
    long victimTerm = cluster.getStatus(victimId).orElseThrow().term();
    LedgerRun run =
        new LedgerRun(
            target, workload, Duration.ofSeconds(warmupSeconds), Duration.ofSeconds(seconds));
    Map<Long, Long> writeEndsByStart = new ConcurrentHashMap<>();
    run.expectFailover();
    run.setWriteListener(writeEndsByStart::put);
    LaggingTakeover lagging =
        fault == Fault.KILL_WITH_LAG ? new LaggingTakeover(cluster, victimId) : null;
    FutureTask<Long> injection =
        new FutureTask<>(() -> {
          if (lagging != null) {
            return lagging.killCoordinator(run);
          }
          // A random phase relative to batches and heartbeats.
          Thread.sleep(ThreadLocalRandom.current().nextInt(1_000));
          long faultNanos = run.getElapsedNanos();
          injectFault(cluster, victimId);
          return faultNanos;
        });
    RunResult result = run.run(NO_PROGRESS, () -> Thread.ofPlatform().daemon().start(injection));
    long faultNanos;
    try {
      faultNanos = injection.get();
    } catch (ExecutionException e) {
      throw new IOException("cannot inject " + fault + ": " + e.getCause(), e);
    }
    switch (fault) {
      case KILL, KILL_WITH_LAG, TERMINATE -> cluster.start(victimId);
      case PAUSE -> cluster.resume(victimId);
      case SWITCHOVER -> {}
    }
    cluster.waitUntilCaughtUp();
    return new Trial(
        result,
        measureMillisToFirstWrite(
            run, writeEndsByStart, findElectionStart(cluster, victimTerm + 1)),
        result.timeline().measureRecoveryMillis(faultNanos),
        run.analyzeFailover(result),
        String.valueOf(
            cluster.getStatus(cluster.waitForCoordinator()).orElseThrow().lastTakeover()));
  }

  /** Counts only writes that began after {@code start}: an older one may just have been settled. */
  private static double measureMillisToFirstWrite(
      LedgerRun run, Map<Long, Long> writeEndsByStart, Instant start) {
    long startNanos = run.getElapsedNanos() - Duration.between(start, Instant.now()).toNanos();
    return writeEndsByStart.entrySet().stream()
        .filter(write -> write.getKey() >= startNanos)
        .mapToDouble(write -> (write.getValue() - startNanos) / 1e6)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  /** Reads from the nodes' logs when the first of them stood for {@code term}. */
  private static Instant findElectionStart(LocalCluster cluster, long term) throws IOException {
    List<Instant> starts = new ArrayList<>();
    for (int nodeId : cluster.getNodeIds()) {
      for (String line : Files.readAllLines(cluster.getLogFile(nodeId))) {
        if (line.contains("standing for term " + term + " ")) {
          starts.add(Instant.parse(line.substring(0, line.indexOf(' '))));
        }
      }
    }
    return starts.stream()
        .min(Comparator.naturalOrder())
        .orElseThrow(() -> new IOException("no node stood for term " + term));
  }

  private static double getMaxLatencyMillis(Trial trial) {
    return Timeline.getPercentileMillis(trial.result().total().writes(), 100);
  }

  private void injectFault(LocalCluster cluster, int victimId)
      throws IOException, InterruptedException {
    switch (fault) {
      case KILL, KILL_WITH_LAG -> cluster.kill(victimId);
      case PAUSE -> cluster.pause(victimId);
      case TERMINATE -> cluster.stop(victimId);
      case SWITCHOVER -> {
        // In turn, so that the trials include successors that have never coordinated.
        int successorId = victimId % 5 + 1;
        Process command =
            Launcher.createProcessBuilder(
                    List.of(
                        "switchover",
                        "--hosts=127.0.0.1:" + cluster.getSqlPort(successorId),
                        "--to=" + successorId))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.INHERIT)
                .start();
        if (command.waitFor() != 0) {
          throw new IOException("quorate switchover exited with code " + command.exitValue());
        }
      }
    }
  }

  private static void printTrial(int number, Trial trial) {
    RunResult result = trial.result();
    System.out.printf(
        Locale.ROOT,
        "trial=%d outage_ms=%.0f longest_wait_ms=%.0f latency_ms=%.0f takeover_ms=%.0f"
            + " p99_recovery_ms=%.0f write_tps=%.0f"
            + " interrupted=%d uncertain=%d failed=%d %s steal_percent=%.1f errors=%s%n  %s%n",
        number,
        result.getOutageMillis(),
        result.getLongestWaitMillis(),
        getMaxLatencyMillis(trial),
        trial.takeoverMillis(),
        trial.recoveryMillis(),
        result.total().writes().getTotalCount() / result.seconds(),
        result.total().interruptedCount(),
        result.history().uncertainCommitCount,
        result.total().failedCount(),
        trial.failover().formatOpenTransactions(),
        result.stealPercent(),
        result.errors().entrySet().stream()
            .map(entry -> entry.getKey() + ":" + entry.getValue().count().sum())
            .collect(Collectors.joining(",")),
        trial.takeover());
  }

  private static String summarize(String name, List<Trial> trials, ToDoubleFunction<Trial> metric) {
    double[] values = trials.stream().mapToDouble(metric).sorted().toArray();
    double median = (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
    return String.format(
        Locale.ROOT, "median_%s=%.0f max_%s=%.0f", name, median, name, values[values.length - 1]);
  }
}
