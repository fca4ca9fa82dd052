package dev.quorate.sql;

/**
 * Predicts that a non-blocking attempt of a plan would prove too long and be discarded. Threads
 * share it without synchronization: a lost update only changes a prediction.
 *
 * <p>Only attempts that ran count as evidence, so predictions cannot sustain themselves. See
 * journal/custom-plans.md.
 */
final class LengthPredictor {
  private static final int MIN_LONG_ATTEMPT_COUNT = 4;
  private static final int SKIPS_PER_LONG_ATTEMPT = 15;

  /** Several times what planning a statement takes. */
  private static final long MIN_LONG_NESTED_NANOS = 1_000_000;

  private boolean wasNestedRunLong = true;
  private boolean wasLastAttemptShort;
  private int consecutiveLongCount;
  private int remainingSkipCount;

  /** Returns whether the caller should skip its attempt, and counts that. */
  boolean trySkipAttempt() {
    return remainingSkipCount > 0 && remainingSkipCount-- > 0;
  }

  /** Returns true also before the first run within another statement. */
  boolean wasNestedRunLong() {
    return wasNestedRunLong;
  }

  void recordNestedRun(long durationNanos) {
    boolean isLong = durationNanos >= MIN_LONG_NESTED_NANOS;
    if (isLong != wasNestedRunLong) {
      wasNestedRunLong = isLong;
    }
  }

  /** Returns false also before the first attempt that has ended or proved too long. */
  boolean wasLastAttemptShort() {
    return wasLastAttemptShort;
  }

  void recordLongAttempt() {
    wasLastAttemptShort = false;
    if (++consecutiveLongCount >= MIN_LONG_ATTEMPT_COUNT) {
      remainingSkipCount = SKIPS_PER_LONG_ATTEMPT;
    }
  }

  void recordShortAttempt() {
    // A plan that is always short is never written, so its cache line stays shared.
    if (!wasLastAttemptShort || consecutiveLongCount != 0) {
      wasLastAttemptShort = true;
      consecutiveLongCount = 0;
      remainingSkipCount = 0;
    }
  }
}
