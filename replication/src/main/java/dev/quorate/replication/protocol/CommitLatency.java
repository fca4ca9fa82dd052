package dev.quorate.replication.protocol;

import java.util.Arrays;

/** Times one event after another, from its write on this node until this node knows its commit. */
final class CommitLatency {
  private static final int SAMPLE_COUNT = 3;

  private final long[] samplesMillis = new long[SAMPLE_COUNT];
  private int lastIndex;
  private long sustainedMillis;

  /** The event whose commit is being timed, or 0. */
  private long timedLsn;

  private long timedSinceMillis;

  void update(ReplicatedLog log, long nowMillis) {
    if (timedLsn != 0 && log.getCommitLsn() >= timedLsn) {
      lastIndex = (lastIndex + 1) % SAMPLE_COUNT;
      samplesMillis[lastIndex] = nowMillis - timedSinceMillis;
      sustainedMillis = Arrays.stream(samplesMillis).min().orElseThrow();
      timedLsn = 0;
    }
    if (timedLsn == 0 && log.getWrittenLsn() > log.getCommitLsn()) {
      timedLsn = log.getWrittenLsn();
      timedSinceMillis = nowMillis;
    }
  }

  /** Drops the timed event, which would otherwise measure an election. */
  void cancelSample() {
    timedLsn = 0;
  }

  long getLastMillis() {
    return samplesMillis[lastIndex];
  }

  /** Returns the latency that each of the last few commits had, which one stall does not raise. */
  long getSustainedMillis() {
    return sustainedMillis;
  }
}
