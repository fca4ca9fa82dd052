package dev.quorate.replication;

/**
 * The timeouts and size limits of the protocol. Safety depends on none of them.
 *
 * @param electionTimeoutMillis the silence after which a follower campaigns and a coordinator
 *     resigns; heartbeats are ten times as frequent
 * @param stallTimeoutMillis how long a live coordinator may make no progress before it resigns
 * @param maxBatchBytes the limit of one message, log read or delivery; one event may exceed it
 * @param maxInFlightBytes per follower, the events sent but not yet durable there; also the events
 *     delivered to the local applier but not yet applied, and those that a majority may leave
 *     unapplied before large transactions wait
 * @param retainedCacheBytes the recent events that stay in memory, for a takeover
 * @param maxCacheBytes the events in memory for laggards and the applier; a coordinator whose
 *     unapplied events exceed it delays new work
 * @param catchUp the log on disk, and snapshots
 * @param maxApplyLagEvents how far a majority's applied LSN may trail the commit LSN
 * @param replacementTimeoutMillis for how long a voter is dead before a spare replaces it
 */
public record ReplicaSettings(
    long electionTimeoutMillis,
    long stallTimeoutMillis,
    int maxBatchBytes,
    long maxInFlightBytes,
    long retainedCacheBytes,
    long maxCacheBytes,
    CatchUpSettings catchUp,
    long maxApplyLagEvents,
    long replacementTimeoutMillis) {
  public static final ReplicaSettings DEFAULTS =
      new ReplicaSettings(
          500,
          2_200,
          1 << 20,
          16L << 20,
          4L << 20,
          96L << 20,
          CatchUpSettings.DEFAULTS,
          100_000,
          600_000);

  public ReplicaSettings withElectionTimeout(long millis) {
    return new ReplicaSettings(
        millis,
        Math.max(stallTimeoutMillis, 2 * millis),
        maxBatchBytes,
        maxInFlightBytes,
        retainedCacheBytes,
        maxCacheBytes,
        catchUp,
        maxApplyLagEvents,
        replacementTimeoutMillis);
  }

  public ReplicaSettings withCatchUp(CatchUpSettings settings) {
    return new ReplicaSettings(
        electionTimeoutMillis,
        stallTimeoutMillis,
        maxBatchBytes,
        maxInFlightBytes,
        retainedCacheBytes,
        maxCacheBytes,
        settings,
        maxApplyLagEvents,
        replacementTimeoutMillis);
  }

  public ReplicaSettings withReplacementTimeout(long millis) {
    return new ReplicaSettings(
        electionTimeoutMillis,
        stallTimeoutMillis,
        maxBatchBytes,
        maxInFlightBytes,
        retainedCacheBytes,
        maxCacheBytes,
        catchUp,
        maxApplyLagEvents,
        millis);
  }

  /** Lowers {@code maxCacheBytes} to {@code limitBytes}, but not below two windows in flight. */
  public ReplicaSettings withCacheLimit(long limitBytes) {
    return new ReplicaSettings(
        electionTimeoutMillis,
        stallTimeoutMillis,
        maxBatchBytes,
        maxInFlightBytes,
        retainedCacheBytes,
        Math.min(maxCacheBytes, Math.max(limitBytes, 2 * maxInFlightBytes)),
        catchUp,
        maxApplyLagEvents,
        replacementTimeoutMillis);
  }

  /** Returns how long a coordinator's own disk or row store may hold up sessions. */
  public long getBlockingStallTimeoutMillis() {
    return Math.min(3 * electionTimeoutMillis, stallTimeoutMillis);
  }

  /** Returns for how long a node that has failed ranks below the others in elections. */
  public long getSuspicionMillis() {
    return 2 * stallTimeoutMillis;
  }

  /** Returns the time without replies from a majority after which a node counts as isolated. */
  public long getIsolationTimeoutMillis() {
    return 4 * getHeartbeatIntervalMillis();
  }

  /** Returns the time between two health reports. */
  public long getSampleIntervalMillis() {
    return electionTimeoutMillis / 2;
  }

  public long getHeartbeatIntervalMillis() {
    return electionTimeoutMillis / 10;
  }
}
