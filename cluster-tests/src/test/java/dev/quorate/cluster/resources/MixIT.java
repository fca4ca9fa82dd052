package dev.quorate.cluster.resources;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The loads that reach a limit with little CPU time. {@code scripts/resource-test} runs all. A
 * short write has 1 s at full scale, so no other test may run at the same time.
 */
@Tag("exclusive")
class MixIT {
  /** Two cores for each of the three nodes, and two for the loads. */
  private static final int FULL_SCALE_CORE_COUNT = 8;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void loadsSucceedOrAreRefusedAndHarmNoOne() throws Exception {
    Findings findings =
        runLoads(
            List.of(
                Load.WIDE_ROWS,
                Load.COLLECTING_AGGREGATES,
                Load.PARSED_VALUES,
                Load.CURSORS,
                Load.STALLED_READERS,
                Load.OPEN_TRANSACTIONS,
                Load.SAVEPOINTS,
                Load.LARGE_PARAMETERS));

    // Large values alone could be refused without any other load reaching the budget.
    assertThat(findings.getOutcomeCounts().entrySet())
        .filteredOn(entry -> entry.getKey() != Load.LARGE_PARAMETERS)
        .map(Map.Entry::getValue)
        .anyMatch(counts -> counts.containsKey(Findings.SUCCESS))
        .anyMatch(counts -> counts.containsKey("53200"));
  }

  /** Beside the other loads, every large value can be refused. */
  @Test
  void largeValuesAreStoredAndHarmNoOne() throws Exception {
    Findings findings = runLoads(Collections.nCopies(4, Load.LARGE_PARAMETERS));

    assertThat(findings.getOutcomeCounts().get(Load.LARGE_PARAMETERS))
        .containsKey(Findings.SUCCESS);
  }

  private Findings runLoads(List<Load> loads) throws Exception {
    MixRun run = new MixRun();
    run.seconds = 0;
    run.nodeCount = 3;
    run.memoryMebibytes = 1_024;
    run.sizeFactor = 0.4;
    if (Runtime.getRuntime().availableProcessors() < FULL_SCALE_CORE_COUNT) {
      // The nodes wait for cores that the loads hold, so the write limit detects only a hang.
      run.memoryMebibytes = 512;
      run.sizeFactor = 0.2;
      run.javaOptions = "-XX:TieredStopAtLevel=1";
      run.writeLimitMillis = 5_000;
    }
    run.concurrency = 2;
    run.holdMillis = 1_200;
    run.skipsLedger = true;
    run.loads = loads;

    Findings findings = run.execute(directory);

    assertThat(findings.getViolations()).as("the run in %s", directory).isEmpty();
    assertThat(findings.getOutcomeCounts()).containsOnlyKeys(loads);
    return findings;
  }
}
