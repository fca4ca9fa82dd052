package dev.quorate.transaction.sequences;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.quorate.storage.rows.DiskPolicy;
import dev.quorate.storage.rows.RowSnapshot;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.SequenceRange;
import dev.quorate.transaction.SequenceState;
import dev.quorate.transaction.TransactionException;
import dev.quorate.transaction.TransactionException.Reason;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.locks.LockGroup;
import dev.quorate.transaction.versions.Commit;
import dev.quorate.transaction.versions.History;
import dev.quorate.transaction.versions.View;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The sequences of one term. Values come from blocks whose end is logged first, and a new term
 * starts after the logged end. Nobody waits for a block: its values are usable at once, and the
 * replies that depend on them wait for its commit, like any read of an undurable commit.
 */
public final class Sequences {
  public static final long OBJECT_ID_SEQUENCE = 0;
  public static final SequenceRange OBJECT_IDS =
      new SequenceRange(16_384, 1, 16_384, Integer.MAX_VALUE, false);

  private static final int MIN_BLOCK_SIZE = 32;
  private static final int MAX_BLOCK_SIZE = 4_096;

  /** A stored value and its flag. The rewind count follows unless it is 0. */
  private static final int STATE_BYTES = Long.BYTES + 1;

  /**
   * A value, the step to it, the commit that reserved it, and the number of its sequence's draws up
   * to it.
   */
  public record Draw(
      long sequenceId, long value, long increment, Commit reservation, long drawCount) {}

  /** The value that a session took last, and how many after it are reserved for that session. */
  private record Cache(long value, long remainingCount) {}

  private static final class Sequence {
    /** The keys are weak, so that a cache ends with its session. */
    @GuardedBy("this")
    final Map<LockGroup, Cache> caches = new WeakHashMap<>(0);

    @GuardedBy("this")
    @Nullable SequenceState state;

    /** The logged state, at which the next term starts. */
    @GuardedBy("this")
    @Nullable SequenceState storedState;

    @GuardedBy("this")
    @Nullable SequenceRange blockRange;

    @GuardedBy("this")
    Commit reservation;

    @GuardedBy("this")
    long remainingCount;

    @GuardedBy("this")
    long drawCount;

    @GuardedBy("this")
    int blockSize = MIN_BLOCK_SIZE;

    /** Changes only under the lock. */
    volatile int rewindCount;

    Sequence(@Nullable SequenceState state, int rewindCount, Commit reservation) {
      this.rewindCount = rewindCount;
      this.state = state;
      storedState = state;
      this.reservation = reservation;
    }
  }

  private final History history;
  private final Function<Change, Commit> committer;
  private final ConcurrentHashMap<Long, Sequence> sequences = new ConcurrentHashMap<>();

  /** {@code committer} commits one change apart from any transaction. */
  public Sequences(History history, Function<Change, Commit> committer) {
    this.history = history;
    this.committer = committer;
  }

  public static @Nullable SequenceState readState(
      RowSnapshot rows, long sequenceId, DiskPolicy policy) {
    byte[] stored = rows.get(ReservedKeys.forSequence(sequenceId), policy);
    return stored == null
        ? null
        : new SequenceState(ByteBuffer.wrap(stored).getLong(), stored[Long.BYTES] != 0);
  }

  private static int readRewindCount(RowSnapshot rows, long sequenceId) {
    byte[] stored = rows.get(ReservedKeys.forSequence(sequenceId));
    return stored == null || stored.length == STATE_BYTES
        ? 0
        : ByteBuffer.wrap(stored).getInt(STATE_BYTES);
  }

  /**
   * Brings the stored state into the row store's cache if {@code policy} allows it, or else throws
   * before any effect. The other methods then need no disk.
   */
  public void cacheState(long sequenceId, DiskPolicy policy) {
    if (!isLoaded(sequenceId)) {
      try (View view = history.acquireView()) {
        var _ = readState(view.rows, sequenceId, policy);
      }
    }
  }

  /** Does not load the sequence, which may have been dropped. */
  public int getRewindCount(long sequenceId) {
    Sequence sequence = sequences.get(sequenceId);
    if (sequence != null) {
      return sequence.rewindCount;
    }
    try (View view = history.acquireView()) {
      return readRewindCount(view.rows, sequenceId);
    }
  }

  public Draw draw(long sequenceId, SequenceRange range) {
    Sequence sequence = load(sequenceId);
    synchronized (sequence) {
      long value = getNextValue(sequence.state, range);
      advance(sequenceId, sequence, range, value, 0);
      return new Draw(
          sequenceId, value, range.increment(), sequence.reservation, ++sequence.drawCount);
    }
  }

  /** Implements {@code SequenceOperations.nextCachedSequenceValue} for {@code session}. */
  public Draw drawCached(
      long sequenceId,
      SequenceRange range,
      long cacheSize,
      LockGroup session,
      boolean discardsCache) {
    Sequence sequence = load(sequenceId);
    synchronized (sequence) {
      Cache cache = sequence.caches.get(session);
      if (cache == null || cache.remainingCount() == 0 || discardsCache) {
        long value = getNextValue(sequence.state, range);
        cache = new Cache(value, countSteps(value, range, cacheSize - 1));
        advance(sequenceId, sequence, range, value, cache.remainingCount());
      } else {
        cache = new Cache(cache.value() + range.increment(), cache.remainingCount() - 1);
      }
      sequence.caches.put(session, cache);
      return new Draw(
          sequenceId, cache.value(), range.increment(), sequence.reservation, ++sequence.drawCount);
    }
  }

  public void discardCache(long sequenceId, LockGroup session) {
    Sequence sequence = sequences.get(sequenceId);
    if (sequence != null) {
      synchronized (sequence) {
        sequence.caches.remove(session);
      }
    }
  }

  /** Returns whether nothing has been drawn from the sequence of {@code draw} after it. */
  boolean isLatest(Draw draw) {
    Sequence sequence = load(draw.sequenceId());
    synchronized (sequence) {
      return sequence.drawCount == draw.drawCount();
    }
  }

  /** Takes {@code value} and the {@code extraCount} values after it, which are within the range. */
  private void advance(
      long sequenceId, Sequence sequence, SequenceRange range, long value, long extraCount) {
    synchronized (sequence) {
      if (sequence.remainingCount <= extraCount || !range.equals(sequence.blockRange)) {
        sequence.remainingCount = reserveBlock(sequenceId, sequence, range, value, extraCount);
        sequence.blockRange = range;
      }
      sequence.remainingCount -= extraCount + 1;
      sequence.state = new SequenceState(value + extraCount * range.increment(), true);
    }
  }

  /**
   * Makes later terms start after {@code value} if they could otherwise draw it, and returns the
   * commit that makes this durable. The position in this term does not change.
   */
  public Commit reserveValue(long sequenceId, SequenceRange range, long value) {
    Sequence sequence = load(sequenceId);
    synchronized (sequence) {
      SequenceState stored =
          Objects.requireNonNullElse(sequence.storedState, new SequenceState(range.start(), false));
      if (value >= range.minimum()
          && value <= range.maximum()
          && stored.precedes(new SequenceState(value, true), range.increment())) {
        var _ = reserveBlock(sequenceId, sequence, range, roundToSeries(value, stored, range), 0);
        // A draw after a rollback logs this term's position again.
        sequence.remainingCount = 0;
      }
      return sequence.reservation;
    }
  }

  /**
   * Returns the last value that steps of {@code range} from {@code origin} reach without passing
   * {@code value}, which may come from another increment.
   */
  private static long roundToSeries(long value, SequenceState origin, SequenceRange range) {
    // The distance and the step's magnitude are unsigned, as in countSteps.
    return range.increment() > 0
        ? value - Long.remainderUnsigned(value - origin.value(), range.increment())
        : value + Long.remainderUnsigned(origin.value() - value, -range.increment());
  }

  /**
   * Logs a block that has {@code value} and at least {@code extraCount} more, and returns its size.
   */
  private long reserveBlock(
      long sequenceId, Sequence sequence, SequenceRange range, long value, long extraCount) {
    synchronized (sequence) {
      long stepCount = countSteps(value, range, Math.max(sequence.blockSize - 1, extraCount));
      SequenceState end = new SequenceState(value + stepCount * range.increment(), true);
      sequence.reservation = store(sequenceId, end, sequence.rewindCount);
      sequence.storedState = end;
      sequence.blockSize = Math.min(2 * sequence.blockSize, MAX_BLOCK_SIZE);
      return stepCount + 1;
    }
  }

  /**
   * Returns the commit that makes the new state durable. Other sessions keep their caches. A move
   * against the sign of {@code increment} counts as a rewind.
   */
  public Commit setState(long sequenceId, SequenceState state, long increment, LockGroup session) {
    Sequence sequence = load(sequenceId);
    synchronized (sequence) {
      boolean isRewind = sequence.state != null && state.precedes(sequence.state, increment);
      int rewindCount = (sequence.rewindCount + (isRewind ? 1 : 0)) & Integer.MAX_VALUE;
      sequence.reservation = store(sequenceId, state, rewindCount);
      sequence.rewindCount = rewindCount;
      sequence.state = state;
      sequence.storedState = state;
      sequence.remainingCount = 0;
      sequence.caches.remove(session);
      return sequence.reservation;
    }
  }

  /** Returns the state, and passes the commit that makes it durable to {@code onReservation}. */
  public @Nullable SequenceState getState(long sequenceId, Consumer<Commit> onReservation) {
    Sequence sequence = load(sequenceId);
    synchronized (sequence) {
      onReservation.accept(sequence.reservation);
      return sequence.state;
    }
  }

  /** Frees the memory of a sequence whose drop has committed, or whose creation has not. */
  public void forget(long sequenceId) {
    sequences.remove(sequenceId);
  }

  public boolean isLoaded(long sequenceId) {
    return sequences.containsKey(sequenceId);
  }

  private Sequence load(long sequenceId) {
    Sequence sequence = sequences.get(sequenceId);
    if (sequence != null) {
      return sequence;
    }
    try (View view = history.acquireView()) {
      return sequences.computeIfAbsent(
          sequenceId,
          id ->
              new Sequence(
                  readState(view.rows, id, DiskPolicy.ALWAYS),
                  readRewindCount(view.rows, id),
                  view.base));
    }
  }

  private Commit store(long sequenceId, SequenceState state, int rewindCount) {
    ByteBuffer value =
        ByteBuffer.allocate(STATE_BYTES + (rewindCount == 0 ? 0 : Integer.BYTES))
            .putLong(state.value())
            .put((byte) (state.called() ? 1 : 0));
    if (rewindCount != 0) {
      value.putInt(rewindCount);
    }
    return committer.apply(Change.put(ReservedKeys.forSequence(sequenceId), value.array()));
  }

  private static long getNextValue(@Nullable SequenceState state, SequenceRange range) {
    if (state == null || !state.called()) {
      return state == null ? range.start() : state.value();
    }
    if (countSteps(state.value(), range, 1) == 1) {
      return state.value() + range.increment();
    }
    boolean ascending = range.increment() > 0;
    if (!range.cycle()) {
      throw new TransactionException(
          Reason.SEQUENCE_EXHAUSTED,
          ascending
              ? "nextval: reached maximum value of sequence (" + range.maximum() + ")"
              : "nextval: reached minimum value of sequence (" + range.minimum() + ")");
    }
    return ascending ? range.minimum() : range.maximum();
  }

  /** Returns how many increments, up to {@code maxCount}, keep {@code value} within the range. */
  private static long countSteps(long value, SequenceRange range, long maxCount) {
    boolean ascending = range.increment() > 0;
    if (ascending ? value > range.maximum() : value < range.minimum()) {
      return 0;
    }
    // The distance and the step's magnitude can exceed Long.MAX_VALUE, so they are unsigned.
    long stepCount =
        ascending
            ? Long.divideUnsigned(range.maximum() - value, range.increment())
            : Long.divideUnsigned(value - range.minimum(), -range.increment());
    return Long.compareUnsigned(stepCount, maxCount) < 0 ? stepCount : maxCount;
  }
}
