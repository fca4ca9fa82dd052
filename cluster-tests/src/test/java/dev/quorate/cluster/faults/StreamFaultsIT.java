package dev.quorate.cluster.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("exclusive")
class StreamFaultsIT {
  private static final long SEED = 1;

  @Test
  void slotAndSubscriptionHaveEachCommitOnce(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    WorkloadOptions options = new WorkloadOptions();
    options.groups =
        Set.of(ClientGroup.LISTS, ClientGroup.PROBES, ClientGroup.SLOT, ClientGroup.SUBSCRIPTION);
    options.coreCount = 2;
    List<Fault> faults =
        List.of(Fault.ISOLATE_COORDINATOR, Fault.PAUSE_COORDINATOR, Fault.WIPE_COORDINATOR_DISK);

    FaultRun run = FaultRun.execute(directory, 0, SEED, options, faults);

    assertThat(run.failure()).as("the run in %s", directory).isEmpty();
    assertThat(run.getFailoverCount()).isEqualTo(faults.size());
    assertThat(run.history().finalStates.get(SlotFollower.STATE_ID)).isNotEmpty();
  }
}
