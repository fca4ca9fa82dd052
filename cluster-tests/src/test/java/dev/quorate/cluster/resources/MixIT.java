package dev.quorate.cluster.resources;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The loads that reach a limit with little CPU time. {@code scripts/resource-test} runs all. */
class MixIT {
  @Test
  void loadsSucceedOrAreRefusedAndHarmNoOne(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    MixRun run = new MixRun();
    run.seconds = 0;
    run.nodeCount = 3;
    run.memoryMebibytes = 512;
    run.sizeFactor = 0.2;
    run.javaOptions = "-XX:TieredStopAtLevel=1";
    // The nodes, the loads and other tests may share two cores, so this detects only a hang.
    run.writeLimitMillis = 5_000;
    run.concurrency = 2;
    run.holdMillis = 1_200;
    run.skipsLedger = true;
    run.loads =
        List.of(
            Load.WIDE_ROWS,
            Load.COLLECTING_AGGREGATES,
            Load.PARSED_VALUES,
            Load.CURSORS,
            Load.STALLED_READERS,
            Load.OPEN_TRANSACTIONS,
            Load.SAVEPOINTS);

    Findings findings = run.execute(directory);

    assertThat(findings.getViolations()).as("the run in %s", directory).isEmpty();
    assertThat(findings.getOutcomeCounts()).containsOnlyKeys(run.loads);
    assertThat(findings.getOutcomeCounts().values())
        .anyMatch(counts -> counts.containsKey(Findings.SUCCESS))
        .anyMatch(counts -> counts.containsKey("53200"));
  }
}
