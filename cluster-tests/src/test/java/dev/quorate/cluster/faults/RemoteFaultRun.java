package dev.quorate.cluster.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.cli.local.StatusClient;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Records and checks a history on a running cluster, whose faults another program injects. */
@Command(
    name = "remote",
    description = "Check a running, empty cluster while another program injects faults.",
    showDefaultValues = true,
    sortOptions = false)
final class RemoteFaultRun implements Callable<Integer> {
  private static final int TERM_POLL_MILLIS = 50;

  @Option(
      names = "--hosts",
      split = ",",
      required = true,
      description = "HOST:SQL_PORT of nodes 1 to 5. The password is QUORATE_PASSWORD.")
  List<String> sqlAddresses = List.of();

  @Option(names = "--http", split = ",", required = true, description = "Their HOST:HTTP_PORT.")
  List<String> httpAddresses = List.of();

  @Option(names = "--seconds", description = "How long the clients run.")
  int durationSeconds = 300;

  @Option(names = "--fault-log", description = "Lists the faults. It is read when the clients end.")
  Path faultLogFile = Path.of("faults.log");

  @Option(names = "--seed", description = "The seed of the clients.")
  long seed = 1;

  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();

  @Option(names = "--output-directory", description = "Receives rounds.log and history.log.")
  Path outputDirectory = Path.of("cluster-tests/target/faults/remote");

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean helpRequested;

  private final Map<Long, Long> firstSeenNanosByTerm = new ConcurrentHashMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    CampaignSummary summary = new CampaignSummary();
    summary.addRun(seed, FaultRun.recordAndCheck(outputDirectory, this::recordHistory));
    summary.printSummary();
    return summary.hasPassed() ? 0 : 1;
  }

  private void recordHistory(History history)
      throws IOException, InterruptedException, SQLException {
    String password = System.getenv().getOrDefault("QUORATE_PASSWORD", "");
    SqlAddresses addresses =
        new SqlAddresses(
            sqlAddresses, "user=quorate&password=" + URLEncoder.encode(password, UTF_8));
    try (StreamClients streams = new StreamClients()) {
      runWorkload(addresses, streams, history);
      streams.finishClients();
    }
    FinalState.recordFinalState(addresses, history);
  }

  private void runWorkload(SqlAddresses addresses, StreamClients streams, History history)
      throws IOException, InterruptedException, SQLException {
    long epochNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
    try (ScheduledExecutorService pollers = Executors.newScheduledThreadPool(httpAddresses.size());
        Workload workload =
            new Workload(
                addresses, history, new SplittableRandom(seed), workloadOptions.getCapacity())) {
      for (String address : httpAddresses) {
        var _ =
            pollers.scheduleWithFixedDelay(
                () -> pollTerm(address), 0, TERM_POLL_MILLIS, TimeUnit.MILLISECONDS);
      }
      workload.start(workloadOptions.groups, streams);
      System.out.println("The clients are running.");
      Thread.sleep(Duration.ofSeconds(durationSeconds));
      workload.waitForProgress(Set.of());
    }
    new FaultLog(epochNanos, this::getTermAt).addLines(Files.readAllLines(faultLogFile), history);
    for (History.Round round : history.rounds) {
      FaultRun.logRound(outputDirectory, history, round);
    }
  }

  private void pollTerm(String httpAddress) {
    StatusClient.fetchStatus(httpAddress)
        .ifPresent(status -> firstSeenNanosByTerm.putIfAbsent(status.term(), System.nanoTime()));
  }

  private long getTermAt(long nanos) {
    return firstSeenNanosByTerm.entrySet().stream()
        .filter(entry -> entry.getValue() <= nanos)
        .mapToLong(Map.Entry::getKey)
        .max()
        .orElse(0);
  }
}
