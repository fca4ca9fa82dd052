package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Result;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Prints the verdict of each run, and the totals of all. */
final class CampaignSummary {
  private final long startNanos = System.nanoTime();
  private final Map<Fault, List<Duration>> outages = new EnumMap<>(Fault.class);
  private final Map<Result, Long> attemptCounts = new EnumMap<>(Result.class);
  private final DoubleSummaryStatistics loadAverages = new DoubleSummaryStatistics();
  private final List<Long> failedSeeds = new ArrayList<>();
  private long failoverCount;
  private long roundCount;
  private long statusQueryCount;
  private long valueCheckCount;
  private long runCount;

  void addRun(long seed, FaultRun run) {
    History history = run.history();
    runCount++;
    valueCheckCount += history.valueChecks.size();
    failoverCount += run.getFailoverCount();
    roundCount += history.rounds.size();
    statusQueryCount += history.outcomeQueries.size() + (long) history.idempotencyQueries.size();
    history.attempts.forEach(attempt -> attemptCounts.merge(attempt.result(), 1L, Long::sum));
    run.getOutages()
        .forEach((round, outage) ->
            outages.computeIfAbsent(round.fault(), _ -> new ArrayList<>()).add(outage));
    loadAverages.accept(ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    if (run.failure().isEmpty()) {
      System.out.printf("seed %d passed, with %d failovers%n", seed, run.getFailoverCount());
    } else {
      failedSeeds.add(seed);
      System.out.printf("seed %d FAILED, see %s%n%s%n", seed, run.directory(), run.failure());
    }
  }

  boolean hasPassed() {
    return failedSeeds.isEmpty();
  }

  void printSummary() {
    System.out.printf("%n%-32s %6s %10s %10s%n", "Write outage", "rounds", "median ms", "max ms");
    outages.forEach((fault, durations) -> {
      Collections.sort(durations);
      System.out.printf(
          "%-32s %6d %10d %10d%n",
          fault,
          durations.size(),
          durations.get(durations.size() / 2).toMillis(),
          durations.getLast().toMillis());
    });
    System.out.printf(
        "%d runs, %d faults and %d failovers in %d s, at load average %.0f to %.0f%n",
        runCount,
        roundCount,
        failoverCount,
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
        loadAverages.getMin(),
        loadAverages.getMax());
    System.out.printf(
        "Transactions: %s; outcome queries: %d; value checks: %d%n",
        attemptCounts, statusQueryCount, valueCheckCount);
    System.out.println(failedSeeds.isEmpty() ? "PASSED" : "FAILED: seeds " + failedSeeds);
  }
}
