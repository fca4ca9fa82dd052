package dev.quorate.replication.health;

/** Spaces attempts by an interval that doubles with each, and is reset by a long period of none. */
final class Backoff {
  private static final int MAX_FACTOR = 128;
  private static final int MIN_RESET_FACTOR = 12;

  private final long minIntervalMillis;
  private long intervalMillis;
  private long nextAttemptMillis;

  Backoff(long minIntervalMillis) {
    this.minIntervalMillis = minIntervalMillis;
  }

  boolean allowsAttempt(long nowMillis) {
    return nowMillis >= nextAttemptMillis;
  }

  void recordAttempt(long nowMillis) {
    long resetMillis = Math.max(intervalMillis, MIN_RESET_FACTOR * minIntervalMillis);
    intervalMillis =
        nowMillis - nextAttemptMillis >= resetMillis
            ? minIntervalMillis
            : Math.clamp(2 * intervalMillis, minIntervalMillis, MAX_FACTOR * minIntervalMillis);
    nextAttemptMillis = nowMillis + intervalMillis;
  }
}
