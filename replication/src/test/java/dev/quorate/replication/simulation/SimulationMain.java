package dev.quorate.replication.simulation;

import dev.quorate.replication.simulation.ReconfigurationSimulation.Evidence;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Runs a range of seeds in parallel, or one seed with its trace: FIRST_SEED SEED_COUNT [MODE]. */
public final class SimulationMain {
  private static final int MAX_PRINTED_FAILURES = 30;
  private static final int PRINTED_OUTAGE_COUNT = 5;

  private final Map<String, Long> totals = new ConcurrentSkipListMap<>();
  private final AtomicLong failureCount = new AtomicLong();
  private final NavigableMap<Long, Long> seedsByOutageMillis = new ConcurrentSkipListMap<>();

  private SimulationMain() {}

  public static void main(String[] arguments) {
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    String mode = arguments.length > 2 ? arguments[2] : "";
    SimulationMain runner = new SimulationMain();
    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .forEach(seed -> runner.runSeed(seed, mode, seedCount == 1));
    System.out.printf(
        "%d seeds from %d: %d failed; longest outages with at most two faulty nodes: %s%n%s%n",
        seedCount,
        firstSeed,
        runner.failureCount.get(),
        runner.seedsByOutageMillis.reversed().entrySet().stream()
            .limit(PRINTED_OUTAGE_COUNT)
            .map(entry -> entry.getKey() + " ms in seed " + entry.getValue())
            .collect(Collectors.joining(", ")),
        runner.totals);
    System.exit(runner.failureCount.get() == 0 ? 0 : 1);
  }

  private void runSeed(long seed, String mode, boolean traced) {
    SeededRun simulation =
        switch (mode) {
          case "" -> new Simulation(seed, new ModelApplication());
          case "grow" -> new Simulation(seed, new ModelApplication(), true);
          case "slow-links" -> Simulation.withSlowLinks(seed);
          case "zones" -> Simulation.withZones(seed);
          case "reconfigure" -> new ReconfigurationSimulation(seed, Evidence.MARK_OR_COMMAND_LINE);
          case "reconfigure-running" -> new ReconfigurationSimulation(seed, Evidence.MARK);
          case "reconfigure-rebooted" -> new ReconfigurationSimulation(seed, Evidence.GROWTH_RULES);
          default -> throw new IllegalArgumentException("unknown mode " + mode);
        };
    try {
      Simulation.Result result = simulation.run();
      result.counters().forEach((name, count) -> totals.merge(name, count, Long::sum));
      seedsByOutageMillis.merge(result.longestOutageMillis(), seed, Math::min);
    } catch (AssertionError e) {
      if (failureCount.incrementAndGet() <= MAX_PRINTED_FAILURES) {
        System.out.println(e.getMessage());
      }
      if (traced) {
        e.getCause().printStackTrace(System.out);
      }
    }
    if (traced) {
      System.out.println(simulation.describe());
    }
  }
}
