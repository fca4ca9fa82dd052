package dev.quorate.sql.runtime;

import dev.quorate.sql.function.VolatileSource;
import dev.quorate.transaction.NeedsCoordinatorException;
import dev.quorate.transaction.SequenceOperations;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The values that a session's running statement takes from sequences and other generators. They are
 * recorded so that a replay can supply them, and so give the same reply.
 *
 * <p>An array of values holds pairs of source and value, in the order of use. A source is a
 * sequence's ID with its rewind count in the upper 32 bits, or negative for a {@link
 * VolatileSource}.
 */
public final class VolatileValues {
  public static final long[] NONE = {};

  /** These fill the 256 KB of a replay record. */
  private static final int MAX_LENGTH = 32_768;

  /** Its one value is a digest of {@link #recordUtilityStatement}, and is never supplied. */
  private static final long UTILITY_SOURCE = Integer.MIN_VALUE;

  private long[] supplied = NONE;

  /** The indexes of the pairs of {@link #supplied} that the attempt has used. */
  private final BitSet usedPairs = new BitSet(0);

  private long[] recorded = NONE;
  private int recordedLength;
  private boolean isReplayable;
  private boolean requiresReplay;
  private boolean hasViewLock;

  /** The index of the value of {@link #UTILITY_SOURCE} in {@link #recorded}, or 0. */
  private int utilityIndex;

  /**
   * Starts an attempt at a statement.
   *
   * @param suppliedValues the values that it uses before it generates any
   * @param isLocal whether it must fail instead of doing what a replay would not repeat
   */
  public void startAttempt(long[] suppliedValues, boolean isLocal) {
    supplied = suppliedValues;
    usedPairs.clear();
    recorded = NONE;
    recordedLength = 0;
    isReplayable = true;
    requiresReplay = isLocal;
    hasViewLock = false;
    utilityIndex = 0;
  }

  /** Makes whatever runs before the next attempt, such as a deferred check, generate its values. */
  public void endAttempt() {
    supplied = NONE;
    recorded = NONE;
    isReplayable = false;
    requiresReplay = false;
  }

  /**
   * Returns false if the attempt has used a value. Otherwise it no longer fails for what a replay
   * would not repeat, since it is about to send output.
   */
  public boolean tryWaiveReplay() {
    requiresReplay &= recordedLength > 0;
    return !requiresReplay;
  }

  /** Returns the values that the attempt has used, or null if it cannot be replayed. */
  public long @Nullable [] getRecording() {
    if (!isReplayable) {
      return null;
    }
    return recordedLength == recorded.length ? recorded : Arrays.copyOf(recorded, recordedLength);
  }

  /** Returns whether one of {@code values} is from a sequence or the clock, which only advance. */
  public static boolean hasOrderedValue(long[] values) {
    for (int index = 0; index < values.length; index += 2) {
      if (values[index] >= 0 || values[index] == getSource(VolatileSource.CLOCK)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the source of each sequence value in {@code values}. */
  public static long[] listSequenceIds(long[] values) {
    if (values.length == 0) {
      return values;
    }
    long[] sources = new long[values.length / 2];
    int count = 0;
    for (int index = 0; index < values.length; index += 2) {
      if (values[index] >= 0) {
        sources[count++] = values[index];
      }
    }
    return count == sources.length ? sources : Arrays.copyOf(sources, count);
  }

  /** Returns whether a sequence of {@code values} was rewound after they were drawn. */
  public static boolean hasRewoundValue(long[] values, SequenceOperations sequences) {
    for (int index = 0; index < values.length; index += 2) {
      int sequenceId = (int) values[index];
      if (values[index] >= 0 && values[index] != getSource(sequenceId, sequences)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Notes that the attempt locks rows through a view or a routine, so that its later values follow
   * a lock.
   */
  public void recordViewLock() {
    hasViewLock = true;
  }

  public boolean hasViewLock() {
    return hasViewLock;
  }

  /** Returns the source of a sequence's values since its last rewind. */
  public static long getSource(long sequenceId, SequenceOperations sequences) {
    return ((long) sequences.getRewindCount(sequenceId) << Integer.SIZE) | sequenceId;
  }

  static long getSource(VolatileSource generator) {
    return -1L - generator.ordinal();
  }

  /** Returns {@code values} followed by {@code drawn}, which are from {@code source}. */
  public static long[] appendDraws(long[] values, long source, long[] drawn) {
    long[] extended = Arrays.copyOf(values, values.length + 2 * drawn.length);
    for (int index = 0; index < drawn.length; index++) {
      extended[values.length + 2 * index] = source;
      extended[values.length + 2 * index + 1] = drawn[index];
    }
    return extended;
  }

  /** Returns the next supplied value of {@code source}, or else that of {@code generator}. */
  public long getNext(long source, LongSupplier generator) {
    int pair = usedPairs.nextClearBit(0);
    while (2 * pair < supplied.length && supplied[2 * pair] != source) {
      pair = usedPairs.nextClearBit(pair + 1);
    }
    long value;
    if (2 * pair < supplied.length) {
      usedPairs.set(pair);
      value = supplied[2 * pair + 1];
    } else {
      value = generator.getAsLong();
    }
    if (isReplayable) {
      record(source, value);
    }
    return value;
  }

  /**
   * Notes a statement of a routine, such as SET, that can change the session. A local execution
   * would discard that change. A replay leaves the session that of the first execution, and so must
   * run the same statements.
   */
  public void recordUtilityStatement(String text) {
    if (requiresReplay) {
      forbidReplay();
    }
    if (isReplayable && utilityIndex == 0) {
      record(UTILITY_SOURCE, 0);
      utilityIndex = recordedLength - 1;
    }
    if (isReplayable) {
      // FNV-1a, which unlike String.hashCode tells short literals apart.
      for (int index = 0; index < text.length(); index++) {
        recorded[utilityIndex] = (recorded[utilityIndex] ^ text.charAt(index)) * 0x100000001b3L;
      }
    }
  }

  /** Returns a digest of the calls of {@link #recordUtilityStatement}, or 0 if there were none. */
  public static long findUtilityDigest(long[] values) {
    for (int index = 0; index < values.length; index += 2) {
      if (values[index] == UTILITY_SOURCE) {
        return values[index + 1];
      }
    }
    return 0;
  }

  void forbidReplay() {
    isReplayable = false;
    if (requiresReplay) {
      throw new NeedsCoordinatorException();
    }
  }

  private void record(long source, long value) {
    if (recordedLength == MAX_LENGTH) {
      forbidReplay();
      return;
    }
    if (recordedLength == recorded.length) {
      recorded = Arrays.copyOf(recorded, Math.max(2, 2 * recordedLength));
    }
    recorded[recordedLength++] = source;
    recorded[recordedLength++] = value;
  }
}
