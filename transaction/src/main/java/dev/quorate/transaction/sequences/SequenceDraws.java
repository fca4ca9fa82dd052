package dev.quorate.transaction.sequences;

import dev.quorate.transaction.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a rerun the sequence values of the discarded attempt, so that reruns leave no gaps. A value
 * must follow those of the earlier holders of its attempt's locks. So it is reused only behind the
 * locks that it was drawn under, or if no one else has drawn since.
 */
public final class SequenceDraws {
  /** Bounds the memory of a statement that draws without writing. */
  private static final int MAX_REMEMBERED_DRAWS = 65_536;

  private static final long NO_LOCKS = 0;
  private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** A value, and the {@link #lockDigest} at its last use. */
  private record Use(Sequences.Draw draw, long lockDigest) {}

  private final List<Use> attemptUses = new ArrayList<>(1);
  private @Nullable Map<Long, ArrayDeque<Use>> reusableDraws;

  /** Identifies the locks of the running attempt whose order its values must follow. */
  private long lockDigest = NO_LOCKS;

  /** How often the statement has released its locks, after which no earlier digest matches. */
  private int releaseCount;

  /** Reuses only a draw of the same {@code increment}, since a large one reserves a block. */
  public Sequences.Draw draw(
      Sequences sequences, long sequenceId, long increment, Supplier<Sequences.Draw> generator) {
    ArrayDeque<Use> reusable = reusableDraws == null ? null : reusableDraws.get(sequenceId);
    if (reusable != null && !reusable.isEmpty() && !mayReuse(sequences, reusable)) {
      reusable.clear();
    }
    Sequences.Draw draw =
        reusable == null
                || reusable.isEmpty()
                || reusable.getFirst().draw().increment() != increment
            ? generator.get()
            : reusable.removeFirst().draw();
    if (attemptUses.size() < MAX_REMEMBERED_DRAWS) {
      attemptUses.add(new Use(draw, lockDigest));
    }
    return draw;
  }

  private boolean mayReuse(Sequences sequences, ArrayDeque<Use> reusable) {
    Use first = reusable.getFirst();
    Sequences.Draw last = reusable.getLast().draw();
    return lockDigest == NO_LOCKS
        || lockDigest == first.lockDigest()
        || (last.drawCount() - first.draw().drawCount() < reusable.size()
            && sequences.isLatest(last));
  }

  public void markLockTaken(Key key) {
    lockDigest = ((lockDigest + key.hashCode()) * DIGEST_MULTIPLIER + 2L * releaseCount) | 1;
  }

  public void markLocksReleased() {
    releaseCount++;
  }

  public void discardAttempt() {
    lockDigest = NO_LOCKS;
    if (reusableDraws == null) {
      reusableDraws = new HashMap<>();
    }
    for (Use use : attemptUses.reversed()) {
      reusableDraws.computeIfAbsent(use.draw().sequenceId(), _ -> new ArrayDeque<>()).addFirst(use);
    }
    attemptUses.clear();
  }

  public void clear() {
    attemptUses.clear();
    reusableDraws = null;
    releaseCount = 0;
    lockDigest = NO_LOCKS;
  }
}
