package dev.quorate.cluster.faults;

import dev.quorate.cli.local.Launcher;
import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs every fault in seeded orders, each order on a new cluster, and prints a summary. */
@Command(
    name = "scripts/fault-test",
    showDefaultValues = true,
    sortOptions = false,
    subcommands = RemoteFaultRun.class)
public final class FaultCampaign implements Callable<Integer> {
  private static final int PORTS_PER_CLUSTER = 300;

  /** At full load, a cluster and its clients use about nine. */
  private static final int CORES_PER_CLUSTER = 10;

  /** Further faults come last, so that a new one does not change the order of a recorded seed. */
  private static final int MAX_SHUFFLED_FAULT_COUNT = 31;

  @Option(names = "--failovers", description = "Start runs until this many failovers are planned.")
  int targetFailoverCount = 200;

  @Option(names = "--seed", description = "The seed of the first run; each later run adds 1.")
  long firstSeed = 1;

  @Option(names = "--clusters", description = "The number of runs at a time.")
  int clusterCount = Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_CLUSTER);

  @Option(names = "--faults", split = ",", description = "The faults of each run.")
  List<Fault> faults = List.of(Fault.values());

  @Mixin WorkloadOptions workloadOptions = new WorkloadOptions();

  @Option(names = "--output-directory", description = "Keeps the files of the runs that fail.")
  Path outputDirectory = Path.of("cluster-tests/target/faults");

  @Option(
      names = "--sql-port",
      description = "The first port, with 300 for each cluster; 0 for any.")
  int firstSqlPort;

  @Option(names = "--server-home", description = "The built checkout or release to test.")
  Path serverHomeDirectory = Launcher.getHomeDirectory();

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean helpRequested;

  private final AtomicLong startedRunCount = new AtomicLong();

  /** The failovers of finished runs, and the expected ones of runs in progress. */
  private long plannedFailoverCount;

  private final CampaignSummary summary = new CampaignSummary();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FaultCampaign()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    System.setProperty("quorate.home", serverHomeDirectory.toString());
    try (ExecutorService threads = Executors.newFixedThreadPool(clusterCount)) {
      List<Callable<Boolean>> workers = new ArrayList<>();
      for (int index = 0; index < clusterCount; index++) {
        int sqlPort = firstSqlPort == 0 ? 0 : firstSqlPort + index * PORTS_PER_CLUSTER;
        workers.add(() -> executeRuns(sqlPort));
      }
      for (Future<Boolean> result : threads.invokeAll(workers)) {
        result.get();
      }
    }
    summary.printSummary();
    return summary.hasPassed() ? 0 : 1;
  }

  private boolean executeRuns(int sqlPort) throws IOException, InterruptedException {
    while (planRun()) {
      long seed = firstSeed + startedRunCount.getAndIncrement();
      List<Fault> shuffledFaults = new ArrayList<>(faults);
      Collections.shuffle(
          shuffledFaults.subList(0, Math.min(faults.size(), MAX_SHUFFLED_FAULT_COUNT)),
          new SplittableRandom(seed));
      shuffledFaults.sort(Comparator.comparing(Fault::bypassesProxies));
      Files.createDirectories(outputDirectory);
      Path directory = Files.createTempDirectory(outputDirectory, "seed-" + seed + "-");
      FaultRun run = FaultRun.execute(directory, sqlPort, seed, workloadOptions, shuffledFaults);
      addResult(seed, run);
      if (run.failure().isEmpty()) {
        DurableFiles.deleteRecursively(directory);
      }
    }
    return true;
  }

  private synchronized boolean planRun() {
    if (plannedFailoverCount >= targetFailoverCount) {
      return false;
    }
    plannedFailoverCount += getExpectedFailoverCount();
    return true;
  }

  private long getExpectedFailoverCount() {
    return Math.max(1, faults.stream().filter(f -> f.election == Fault.Election.EXPECTED).count());
  }

  private synchronized void addResult(long seed, FaultRun run) {
    if (run.getFailoverCount() > 0) {
      plannedFailoverCount += run.getFailoverCount() - getExpectedFailoverCount();
    }
    summary.addRun(seed, run);
  }
}
