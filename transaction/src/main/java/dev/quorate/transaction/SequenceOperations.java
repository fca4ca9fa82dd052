package dev.quorate.transaction;

import org.jspecify.annotations.Nullable;

/**
 * Sequences. Their state is not transactional. Use a sequence ID once: a restart takes a new one.
 */
public interface SequenceOperations {

  /** Returns a positive number, at least 16384, that this cluster has never returned before. */
  long allocateObjectId();

  /** Returns the next value of a sequence. A rerun gets the values of the discarded attempt. */
  long nextSequenceValue(long sequenceId, SequenceRange range);

  /**
   * Returns the next value from a block of {@code cacheSize} values that only this session uses.
   * The block is lost with the term, at {@link #setSequenceState}, and with {@code discardsCache}.
   */
  long nextCachedSequenceValue(
      long sequenceId, SequenceRange range, long cacheSize, boolean discardsCache);

  /** Discards this session's block of {@link #nextCachedSequenceValue}, if it has one. */
  void discardSequenceCache(long sequenceId);

  /** Sets the state without counting a rewind. */
  default void setSequenceState(long sequenceId, SequenceState state) {
    setSequenceState(sequenceId, state, 0);
  }

  /** Sets the state, and counts a rewind if that moves it against the sign of {@code increment}. */
  void setSequenceState(long sequenceId, SequenceState state, long increment);

  /**
   * Returns how often a sequence was rewound. A value that was drawn at another count may be issued
   * again.
   */
  int getRewindCount(long sequenceId);

  /**
   * Returns the state of a sequence, or null if it was never used. A read-only transaction sees the
   * end of the reserved block.
   */
  @Nullable SequenceState getSequenceState(long sequenceId);

  /**
   * Declares that this transaction has replaced {@code oldId}, which has {@code oldRange}, by a
   * copy. Its draws from {@code newId} are then reserved under both IDs, because a failover aborts
   * it and must not repeat them. {@link #setSequenceState} of {@code newId} ends the link, since
   * the position that its caller chooses could exhaust {@code oldId}.
   */
  void linkSequenceCopy(long newId, long oldId, SequenceRange oldRange);

  /** Frees the state of a sequence at commit. */
  void dropSequence(long sequenceId);
}
