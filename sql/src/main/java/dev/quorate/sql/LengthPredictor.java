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

  private int consecutiveLongCount;
  private int remainingSkipCount;

  /** Returns whether the caller should skip its attempt, and counts that. */
  boolean trySkipAttempt() {
    return remainingSkipCount > 0 && remainingSkipCount-- > 0;
  }

  void recordLongAttempt() {
    if (++consecutiveLongCount >= MIN_LONG_ATTEMPT_COUNT) {
      remainingSkipCount = SKIPS_PER_LONG_ATTEMPT;
    }
  }

  void recordShortAttempt() {
    // A plan that is always short is never written, so its cache line stays shared.
    if (consecutiveLongCount != 0) {
      consecutiveLongCount = 0;
      remainingSkipCount = 0;
    }
  }
}
