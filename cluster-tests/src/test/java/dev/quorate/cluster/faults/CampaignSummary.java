package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Result;
import dev.quorate.cluster.faults.History.Round;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Prints the verdict of each run, and the totals of all. */
final class CampaignSummary {
  private final long startNanos = System.nanoTime();
  private final Map<String, List<Map.Entry<Round, Outage>>> outages = new TreeMap<>();
  private final Map<Result, Long> attemptCounts = new EnumMap<>(Result.class);
  private final LongSummaryStatistics loadAverages = new LongSummaryStatistics();
  private final LongSummaryStatistics transactionRates = new LongSummaryStatistics();
  private final List<Long> failedSeeds = new ArrayList<>();
  private long failoverCount;
  private long roundCount;
  private long statusQueryCount;
  private long valueCheckCount;
  private long runCount;

  void addRun(long seed, FaultRun run) {
    History history = run.history();
    runCount++;
    valueCheckCount += history.valueChecks.size() + (long) history.revelations.size();
    failoverCount += run.getFailoverCount();
    roundCount += history.rounds.size();
    statusQueryCount += history.outcomeQueries.size() + (long) history.idempotencyQueries.size();
    history.attempts.forEach(attempt -> attemptCounts.merge(attempt.result(), 1L, Long::sum));
    for (Round round : history.rounds) {
      for (Outage outage : Outage.findLongest(history, round)) {
        String label = round.fault() + (outage.usesWrapper() ? ", wrapper" : "");
        outages.computeIfAbsent(label, _ -> new ArrayList<>()).add(Map.entry(round, outage));
      }
      loadAverages.accept(round.loadAverage());
      transactionRates.accept(FaultRun.getTransactionRate(history, round));
    }
    if (run.failure().isEmpty()) {
      System.out.printf(
          "seed %d passed, with %d failovers, and a fixed load that reached %d a second%n",
          seed, run.getFailoverCount(), history.findUpperQuartileRate());
    } else {
      failedSeeds.add(seed);
      System.out.printf("seed %d FAILED, see %s%n%s%n", seed, run.directory(), run.failure());
    }
  }

  boolean hasPassed() {
    return failedSeeds.isEmpty();
  }

  void printSummary() {
    String format = "%-50s %6s %9s %6s %12s  %s%n";
    System.out.printf(
        "%n" + format, "Write outage", "rounds", "median ms", "max ms", "load average", "client");
    outages.forEach((label, roundOutages) -> {
      roundOutages.sort(Comparator.comparing(entry -> entry.getValue().duration()));
      Outage longest = roundOutages.getLast().getValue();
      System.out.printf(
          format,
          label,
          roundOutages.size(),
          roundOutages.get(roundOutages.size() / 2).getValue().duration().toMillis(),
          longest.duration().toMillis(),
          roundOutages.getLast().getKey().loadAverage(),
          Objects.toString(longest.probe(), "contended"));
    });
    System.out.printf(
        "%d runs, %d faults and %d failovers in %d s, at load average %d to %d%n",
        runCount,
        roundCount,
        failoverCount,
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
        loadAverages.getMin(),
        loadAverages.getMax());
    System.out.printf(
        "Transactions: %s; outcome queries: %d; value checks: %d%n",
        attemptCounts, statusQueryCount, valueCheckCount);
    System.out.printf(
        "Acknowledged transactions a second in a round: mean %.0f, maximum %d%n",
        transactionRates.getAverage(), transactionRates.getMax());
    System.out.println(failedSeeds.isEmpty() ? "PASSED" : "FAILED: seeds " + failedSeeds);
  }
}
