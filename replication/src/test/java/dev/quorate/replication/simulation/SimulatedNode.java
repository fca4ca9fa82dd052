package dev.quorate.replication.simulation;

import dev.quorate.replication.Configuration;
import dev.quorate.replication.HighWaterMark;
import dev.quorate.replication.PeerMessage;
import dev.quorate.replication.Placement;
import dev.quorate.replication.Replica;
import dev.quorate.replication.ReplicaStatus;
import dev.quorate.replication.Startup;
import java.util.Collection;
import java.util.function.Consumer;

/** A machine: a disk, memory-backed storage and at most one process, with the faults of each. */
public final class SimulatedNode {
  private final SimulatedCluster cluster;
  private final int id;

  SimulatedDisk disk;
  HighWaterMark highWaterMark;
  HighWaterMark foreignMark;
  boolean diskStalled;
  boolean applierStalled;
  int maxDiskLatencyMillis = 2;
  int minDiskLatencyMillis;
  long wallClockOffsetMillis;
  int addedRoundTripMillis;
  Placement placement = Placement.NONE;

  /** The --cluster of later starts, or null for the current members. */
  Configuration commandLineConfiguration;

  private SimulatedProcess process;
  private double clockRate = 1;
  private long clockBaseMillis;
  private long rateChangeMillis;

  SimulatedNode(SimulatedCluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
    disk = new SimulatedDisk(cluster.application.getEmptyImage());
  }

  public int getId() {
    return id;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Returns the running process, or null. */
  public SimulatedProcess getProcess() {
    return process;
  }

  public ReplicaStatus getStatus() {
    return process.getReplica().getStatus();
  }

  public boolean isProven() {
    return highWaterMark != null && highWaterMark.proven() && isRunning();
  }

  /** Keeps the current members in --cluster, as an operator does who never updates it. */
  public void freezeCommandLine() {
    commandLineConfiguration = cluster.getCommandLineConfiguration(id);
  }

  /** Sets the --cluster of later starts. It may list nodes that do not exist yet. */
  public void setCommandLine(Collection<Integer> nodeIds) {
    commandLineConfiguration = SimulatedCluster.createCommandLine(nodeIds);
  }

  public void start() {
    start(Startup.Mode.NORMAL);
  }

  public void start(Startup.Mode mode) {
    if (process == null) {
      cluster.trace(id, "starts in mode " + mode);
      process = new SimulatedProcess(cluster, this);
      process.start(mode);
    }
  }

  /** Ends the process as SIGKILL does: the page cache and the high-water mark survive. */
  public void kill() {
    if (stopProcess("is killed")) {
      for (SimulatedNode peer : cluster.getNodes()) {
        cluster.network.closeConnections(id, peer);
      }
    }
  }

  /** Loses the process, the high-water mark and unsynced writes, and closes no connection. */
  public void cutPower() {
    stopProcess("loses power");
    highWaterMark = null;
    foreignMark = null;
    disk.loseUnsyncedWrites(cluster.random);
  }

  /** Kills the process and replaces the disk with a copy of an earlier image. */
  public void restoreDisk(SimulatedDisk image) {
    kill();
    cluster.trace(id, "gets a disk image that ends at LSN " + image.syncedLsn);
    disk = image.copy();
  }

  /** Kills the process and mounts the disk at a path that the high-water mark does not name. */
  public void moveDisk() {
    kill();
    foreignMark = highWaterMark;
    highWaterMark = null;
  }

  public void wipeDisk() {
    restoreDisk(new SimulatedDisk(cluster.application.getEmptyImage()));
  }

  /** Keeps only the metadata, as when damaged rows are quarantined with their trimmed log. */
  public void loseLogAndRows() {
    SimulatedDisk previous = disk;
    wipeDisk();
    disk.metadata = previous.metadata;
  }

  private boolean stopProcess(String description) {
    if (process == null) {
      return false;
    }
    cluster.trace(id, description);
    process.stop();
    process = null;
    return true;
  }

  public void setPaused(boolean paused) {
    if (process != null) {
      cluster.trace(id, paused ? "pauses" : "resumes");
      process.setPaused(paused);
    }
  }

  public void setDiskStalled(boolean stalled) {
    cluster.trace(id, "diskStalled=" + stalled);
    diskStalled = stalled;
  }

  public void setApplierStalled(boolean stalled) {
    cluster.trace(id, "applierStalled=" + stalled);
    applierStalled = stalled;
  }

  public void setDiskLatency(int minMillis, int maxMillis) {
    minDiskLatencyMillis = minMillis;
    maxDiskLatencyMillis = maxMillis;
  }

  public void setPlacement(Placement placement) {
    this.placement = placement;
    submit(replica -> replica.setPlacement(placement));
  }

  public void setWallClockOffset(long offsetMillis) {
    wallClockOffsetMillis = offsetMillis;
  }

  public void setClockRate(double rate) {
    clockBaseMillis = getMonotonicMillis();
    rateChangeMillis = cluster.getNowMillis();
    clockRate = rate;
  }

  long getMonotonicMillis() {
    return clockBaseMillis + (long) ((cluster.getNowMillis() - rateChangeMillis) * clockRate);
  }

  void receive(PeerMessage message) {
    submit(replica -> replica.onMessage(message));
  }

  /** Passes an input to the replica, later if the process is paused and never if there is none. */
  public void submit(Consumer<Replica> input) {
    if (process != null) {
      process.submit(input);
    }
  }
}
