package dev.quorate.server.execution;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Chooses how many transaction blocks an event loop keeps open, from their duration alone, so the
 * bottleneck can be anywhere: this node, the coordinator, the network or the clients. The limit
 * covers the part of the duration that is not spent in queues, with a margin.
 *
 * <p>A probe finds that part. It holds the limit for one round and halves it for the next: time in
 * queues then halves too, while distance and think time stay. A round measures only blocks that
 * started in it, since earlier ones would report an earlier limit, and the limit would oscillate.
 * It is confined to its loop. See journal/transaction-window.md.
 */
final class WindowLimit {
  private enum Phase {
    ADJUSTING,
    HOLDING,
    HALVED
  }

  /** Fewer leave the bottleneck idle at times, and make its batches small. */
  static final int MIN_LIMIT = 152;

  /** The minimum until a probe has shown a queue. It covers clients that are slow for a moment. */
  private static final int MIN_UNVERIFIED_LIMIT = 224;

  /** Each loop gets this many beyond its need, so that loops with one bottleneck converge. */
  private static final int QUEUED_COUNT = 48;

  /** The limit grows by this factor in a round without queues. */
  private static final double GAIN = 1.5;

  /** A limit that grows by less is verified by probes. */
  private static final double MIN_UNVERIFIED_GROWTH = 1.2;

  /** A probe has found a queue if less than this share of the duration remains without one. */
  private static final double MIN_UNQUEUED_SHARE = 0.85;

  private static final long MIN_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MIN_ROUND_SAMPLE_COUNT = 32;

  /** Longer blocks wait for their users, or for something else that no limit would shorten. */
  private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** If no block ends for this and two durations, the limit is lifted. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * Probes start at multiples of this on the wall clock, because a shared queue shrinks only if all
   * loops of all nodes probe together. Skewed clocks only make the limit higher.
   */
  static final long PROBE_PERIOD_MILLIS = 4_000;

  /** A high limit is trusted after this many probes, since one may not have met the others'. */
  private static final int REQUIRED_PROBE_COUNT = 3;

  private static final long NO_PERIOD = -1;

  private final LongSupplier wallClockMillis;
  private double limit = Double.POSITIVE_INFINITY;
  private Phase phase = Phase.ADJUSTING;

  /** The geometric mean of the last round, which a few lock waits hardly change. */
  private double durationNanos;

  /** The part of the duration that a lower limit would not remove. */
  private double baseNanos = MAX_DURATION_NANOS;

  private long roundStartNanos;
  private long lastSampleNanos;
  private double logDurationSum;
  private int sampleCount;
  private int peakOpenCount;

  // Unlike the samples, these include the blocks of earlier rounds, and so the long ones.
  private int endCount;
  private int idleClientCount;

  private boolean needsProbe;
  private boolean hasFoundQueue;
  private int remainingProbeCount = REQUIRED_PROBE_COUNT;
  private long lastProbePeriod = NO_PERIOD;

  WindowLimit(LongSupplier wallClockMillis) {
    this.wallClockMillis = wallClockMillis;
  }

  int getLimit() {
    return (int) limit;
  }

  /** Returns whether the last probe has shown that more open blocks would only wait longer. */
  boolean hasFoundQueue() {
    return hasFoundQueue;
  }

  void recordOpenCount(int openCount) {
    peakOpenCount = Math.max(peakOpenCount, openCount);
  }

  /** Is {@link #recordEnd} for a block that leaves the window because its client is idle. */
  void recordIdleClient(long startNanos, long nowNanos) {
    idleClientCount++;
    recordEnd(startNanos, nowNanos);
  }

  void recordEnd(long startNanos, long nowNanos) {
    endCount++;
    if (nowNanos - startNanos <= MAX_DURATION_NANOS) {
      lastSampleNanos = nowNanos;
      if (startNanos - roundStartNanos >= 0) {
        logDurationSum += Math.log((double) Math.max(1, nowNanos - startNanos));
        sampleCount++;
      }
    }
  }

  /** Returns the duration that is about to replace the present one, or else that one. */
  long peekDurationNanos(long nowNanos) {
    return (long) (isRoundComplete(nowNanos) ? computeRoundDurationNanos() : durationNanos);
  }

  /**
   * Updates the limit if that is due.
   *
   * @param isEnforced whether the limit applies now. Otherwise a probe would show nothing
   */
  void advance(long nowNanos, int openCount, boolean isEnforced) {
    recordOpenCount(openCount);
    // A stall in an overload must not admit the whole backlog.
    boolean isSilent =
        nowNanos - lastSampleNanos
            > (hasFoundQueue ? MAX_DURATION_NANOS : SILENCE_TIMEOUT_NANOS) + 2 * durationNanos;
    if (isSilent || (!isEnforced && (hasFoundQueue || phase != Phase.ADJUSTING))) {
      limit = isSilent ? Double.POSITIVE_INFINITY : limit;
      phase = Phase.ADJUSTING;
      needsProbe = false;
      hasFoundQueue = false;
      lastProbePeriod = NO_PERIOD;
    } else if (isRoundComplete(nowNanos)) {
      finishRound(isEnforced ? Math.min(peakOpenCount, limit) : peakOpenCount);
      startRound(nowNanos);
    }
    if (needsProbe && isEnforced && readPeriod() != lastProbePeriod) {
      needsProbe = false;
      phase = Phase.HOLDING;
      limit = hasFoundQueue ? limit : Math.max(openCount, MIN_UNVERIFIED_LIMIT);
      startRound(nowNanos);
    }
  }

  private int getMinLimit() {
    return hasFoundQueue ? MIN_LIMIT : MIN_UNVERIFIED_LIMIT;
  }

  private long readPeriod() {
    return wallClockMillis.getAsLong() / PROBE_PERIOD_MILLIS;
  }

  private boolean isRoundComplete(long nowNanos) {
    return sampleCount >= MIN_ROUND_SAMPLE_COUNT && nowNanos - roundStartNanos >= MIN_ROUND_NANOS;
  }

  private double computeRoundDurationNanos() {
    return Math.exp(logDurationSum / sampleCount);
  }

  private void startRound(long nowNanos) {
    roundStartNanos = nowNanos;
    logDurationSum = 0;
    sampleCount = 0;
    peakOpenCount = 0;
    endCount = 0;
    idleClientCount = 0;
  }

  /** Follows a round that had up to {@code usedCount} open. */
  private void finishRound(double usedCount) {
    double previousNanos = durationNanos;
    durationNanos = computeRoundDurationNanos();
    if (usedCount < MIN_LIMIT / 2.0 || durationNanos * MIN_UNVERIFIED_GROWTH < baseNanos) {
      remainingProbeCount = REQUIRED_PROBE_COUNT;
    }
    baseNanos = Math.min(baseNanos, durationNanos);
    if (2 * idleClientCount > endCount) {
      // Most blocks wait for their clients, which is no queue, whatever a probe would say.
      phase = Phase.ADJUSTING;
      baseNanos = durationNanos;
      hasFoundQueue = false;
      needsProbe = false;
      lastProbePeriod = NO_PERIOD;
      limit = Math.max(getMinLimit(), QUEUED_COUNT + GAIN * usedCount);
      return;
    }
    switch (phase) {
      case ADJUSTING -> adjustLimit(usedCount);
      case HOLDING -> {
        phase = Phase.HALVED;
        limit = Math.ceil(usedCount / 2);
      }
      case HALVED -> {
        phase = Phase.ADJUSTING;
        finishProbe(previousNanos);
      }
    }
  }

  private void finishProbe(double fullNanos) {
    if (durationNanos > MIN_UNVERIFIED_GROWTH * fullNanos) {
      // The load of others has risen meanwhile, so the probe shows nothing.
      limit = Math.max(getMinLimit(), 2 * limit);
      lastProbePeriod = hasFoundQueue ? readPeriod() : NO_PERIOD;
      return;
    }
    double estimateNanos = Math.clamp(2 * durationNanos - fullNanos, 0, durationNanos);
    // A loop that misses the others' probes overestimates, so only a clear result raises the base.
    hasFoundQueue = estimateNanos < MIN_UNQUEUED_SHARE * fullNanos;
    baseNanos = hasFoundQueue ? Math.min(baseNanos, estimateNanos) : estimateNanos;
    remainingProbeCount = hasFoundQueue ? REQUIRED_PROBE_COUNT : remainingProbeCount - 1;
    lastProbePeriod = readPeriod();
    if (hasFoundQueue) {
      adjustLimit(limit);
    } else {
      limit = Math.max(getMinLimit(), QUEUED_COUNT + GAIN * 2 * limit);
    }
  }

  /** Only a probe makes the first cut, or a steep one. */
  private void adjustLimit(double usedCount) {
    double targetCount =
        Math.max(getMinLimit(), QUEUED_COUNT + usedCount * GAIN * baseNanos / durationNanos);
    needsProbe =
        targetCount < MIN_UNVERIFIED_GROWTH * usedCount
            || (usedCount > 2 * MIN_LIMIT && remainingProbeCount > 0);
    if (targetCount < usedCount / 2) {
      lastProbePeriod = NO_PERIOD;
    }
    limit = Math.max(targetCount, hasFoundQueue ? usedCount / 2 : usedCount);
  }
}
