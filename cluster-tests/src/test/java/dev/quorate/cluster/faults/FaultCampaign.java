package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Workload.ClientMix;
import dev.quorate.storage.log.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs every fault in seeded orders, each order on a new cluster, and prints a summary. */
@Command(
    name = "scripts/fault-test",
    showDefaultValues = true,
    sortOptions = false,
    subcommands = RemoteFaultRun.class)
public final class FaultCampaign implements Callable<Integer> {
  @Option(names = "--failovers", description = "Start runs until this many failovers are planned.")
  int targetFailoverCount = 200;

  @Option(names = "--seed", description = "The seed of the first run; each later run adds 1.")
  long firstSeed = 1;

  @Option(names = "--clusters", description = "The number of runs at a time.")
  int clusterCount = 3;

  @Option(names = "--faults", split = ",", description = "The faults of each run.")
  List<Fault> faults = List.of(Fault.values());

  @Option(names = "--clients", description = "One of ${COMPLETION-CANDIDATES}.")
  ClientMix mix = ClientMix.LISTS;

  @Option(names = "--output-directory", description = "Keeps the files of the runs that fail.")
  Path outputDirectory = Path.of("cluster-tests/target/faults");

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
    try (ExecutorService threads = Executors.newFixedThreadPool(clusterCount)) {
      Callable<Boolean> worker = this::executeRuns;
      for (Future<Boolean> result : threads.invokeAll(Collections.nCopies(clusterCount, worker))) {
        result.get();
      }
    }
    summary.printSummary();
    return summary.hasPassed() ? 0 : 1;
  }

  private boolean executeRuns() throws IOException, InterruptedException {
    while (planRun()) {
      long seed = firstSeed + startedRunCount.getAndIncrement();
      List<Fault> shuffledFaults = new ArrayList<>(faults);
      Collections.shuffle(shuffledFaults, new SplittableRandom(seed));
      Files.createDirectories(outputDirectory);
      Path directory = Files.createTempDirectory(outputDirectory, "seed-" + seed + "-");
      FaultRun run = FaultRun.execute(directory, seed, mix, shuffledFaults);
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
