package dev.quorate.replication.simulation;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Runs a range of seeds in parallel, or one seed with its trace: FIRST_SEED SEED_COUNT. */
public final class SimulationMain {
  private static final int MAX_PRINTED_FAILURES = 30;

  private final Map<String, Long> totals = new ConcurrentSkipListMap<>();
  private final AtomicLong failureCount = new AtomicLong();
  private final AtomicLong longestOutageMillis = new AtomicLong();

  private SimulationMain() {}

  public static void main(String[] arguments) {
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    SimulationMain runner = new SimulationMain();
    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .forEach(seed -> runner.runSeed(seed, seedCount == 1));
    System.out.printf(
        "%d seeds from %d: %d failed; longest outage with at most two faulty nodes: %d ms%n%s%n",
        seedCount,
        firstSeed,
        runner.failureCount.get(),
        runner.longestOutageMillis.get(),
        runner.totals);
    System.exit(runner.failureCount.get() == 0 ? 0 : 1);
  }

  private void runSeed(long seed, boolean traced) {
    Simulation simulation = new Simulation(seed, new ModelApplication());
    try {
      Simulation.Result result = simulation.run();
      result.counters().forEach((name, count) -> totals.merge(name, count, Long::sum));
      longestOutageMillis.accumulateAndGet(result.longestOutageMillis(), Math::max);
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
