package dev.quorate.cluster.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.cluster.faults.History.Round;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A fixed subset of the faults. {@code scripts/fault-test} runs all of them, many times. The load
 * is sized for the whole machine, so the tag makes the build run it after the other tests.
 */
@Tag("exclusive")
class FaultsIT {
  /** Each round draws from it in turn, so a new fault goes at the end of its list. */
  private static final long SEED = 1;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void keepsPromisesThroughCrashesPausesAndPartitions() throws Exception {
    assertPromisesKept(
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
        Fault.STALL_COORDINATOR_DISK,
        Fault.STALL_THREE_SYNCS,
        Fault.JUMP_CLOCKS,
        Fault.FAIL_COORDINATOR_SYNC,
        Fault.FILL_DISK,
        Fault.WIPE_COORDINATOR_DISK,
        Fault.FORM_STALE_MAJORITY,
        Fault.REBOOT_ALL,
        Fault.LOSE_TWO_DISKS,
        Fault.STALL_COORDINATOR_DISK_BRIEFLY);
  }

  @Test
  void keepsPromisesThroughHandoversAndAStalledSuccessor() throws Exception {
    assertPromisesKept(
        Fault.PAUSE_COORDINATOR_AND_HANG_SUCCESSOR_DISK, Fault.SWITCH_OVER, Fault.KILL_COORDINATOR);
  }

  @Test
  void keepsPromisesThroughSlowNodes() throws Exception {
    assertPromisesKept(
        Fault.DELAY_FOLLOWER_LINKS,
        Fault.DELAY_COORDINATOR_LINKS,
        Fault.THROTTLE_FOLLOWER,
        Fault.THROTTLE_COORDINATOR);
  }

  @Test
  void keepsPromisesThroughZoneLossAndRepair() throws Exception {
    assertPromisesKept(
        Fault.LOSE_COORDINATOR_ZONE,
        Fault.RAISE_FOLLOWER_PRIORITY,
        Fault.REPLACE_COORDINATOR_WITH_SPARE,
        Fault.RECOVER_FROM_ONE_DISK);
  }

  private void assertPromisesKept(Fault... faults) throws Exception {
    WorkloadOptions options = new WorkloadOptions();
    options.coreCount = Capacity.getSharedCoreCount();
    FaultRun run = FaultRun.execute(directory, 0, SEED, options, List.of(faults));

    assertThat(run.failure())
        .as("the run for %d cores in %s", options.coreCount, directory)
        .isEmpty();
    assertThat(run.history().rounds)
        .filteredOn(round -> round.fault().election == Fault.Election.EXPECTED)
        .allMatch(Round::isFailover);
  }
}
