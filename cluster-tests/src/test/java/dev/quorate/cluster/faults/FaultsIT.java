package dev.quorate.cluster.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cluster.faults.History.Round;
import dev.quorate.cluster.faults.Workload.ClientMix;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A fixed subset of the faults. {@code scripts/fault-test} runs all of them, many times. */
class FaultsIT {
  private static final long SEED = 1;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void keepsPromisesThroughCrashesPausesAndPartitions() throws Exception {
    assertPromisesKept(
        ClientMix.LISTS,
        Fault.KILL_COORDINATOR_AND_FOLLOWER,
        Fault.PAUSE_FOLLOWERS,
        Fault.PAUSE_COORDINATOR,
        Fault.ISOLATE_COORDINATOR,
        Fault.BRIDGE_COORDINATOR,
        Fault.BLOCK_COORDINATOR_INPUT,
        Fault.FAIL_SUCCESSOR_DURING_TAKEOVER,
        Fault.KILL_ALL);
  }

  @Test
  void keepsPromisesThroughDiskAndClockFaults() throws Exception {
    assertPromisesKept(
        ClientMix.LISTS,
        Fault.STALL_COORDINATOR_DISK,
        Fault.STALL_THREE_SYNCS,
        Fault.JUMP_CLOCKS,
        Fault.FAIL_COORDINATOR_SYNC,
        Fault.FILL_DISK,
        Fault.WIPE_COORDINATOR_DISK,
        Fault.FORM_STALE_MAJORITY,
        Fault.REBOOT_ALL);
  }

  @Test
  void keepsPromisesOfOtherFeaturesThroughFailoversAndHandovers() throws Exception {
    assertPromisesKept(
        ClientMix.FEATURES, Fault.PAUSE_COORDINATOR, Fault.SWITCH_OVER, Fault.KILL_COORDINATOR);
  }

  private void assertPromisesKept(ClientMix mix, Fault... faults) throws Exception {
    FaultRun run = FaultRun.execute(directory, SEED, mix, List.of(faults));

    assertThat(run.failure()).as("the run in %s", directory).isEmpty();
    assertThat(run.history().rounds)
        .filteredOn(round -> round.fault().election == Fault.Election.EXPECTED)
        .allMatch(Round::isFailover);
  }
}
