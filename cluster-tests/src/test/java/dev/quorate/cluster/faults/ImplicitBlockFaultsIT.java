package dev.quorate.cluster.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ImplicitBlockFaultsIT {
  private static final long SEED = 1;

  @Test
  void implicitBlocksSurviveFailovers(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    WorkloadOptions options = new WorkloadOptions();
    // A fault lasts until the probes commit again.
    options.groups = Set.of(ClientGroup.PROBES, ClientGroup.IMPLICIT_BLOCKS);
    options.coreCount = 2;
    List<Fault> faults = List.of(Fault.ISOLATE_COORDINATOR, Fault.KILL_COORDINATOR);

    FaultRun run = FaultRun.execute(directory, 0, SEED, options, faults);

    assertThat(run.failure()).as("the run in %s", directory).isEmpty();
    assertThat(run.getFailoverCount()).isEqualTo(faults.size());
    assertThat(run.history().sequenceValues).isNotEmpty();
  }
}
