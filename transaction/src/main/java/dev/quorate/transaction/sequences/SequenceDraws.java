package dev.quorate.transaction.sequences;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives a rerun the sequence values of the discarded attempt, so that reruns leave no gaps. */
public final class SequenceDraws {
  /** Bounds the memory of a statement that draws without writing. */
  private static final int MAX_REMEMBERED_DRAWS = 65_536;

  private final List<Sequences.Draw> attemptDraws = new ArrayList<>(1);
  private @Nullable Map<Long, ArrayDeque<Sequences.Draw>> reusableDraws;

  /** Whether the statement has released the locks under which it drew {@link #reusableDraws}. */
  private boolean hasReleasedLocks;

  /** Whether the running attempt holds a lock whose order its values must follow. */
  private boolean followsLock;

  /** Reuses only a draw of the same {@code increment}, since a large one reserves a block. */
  public Sequences.Draw draw(
      Sequences sequences, long sequenceId, long increment, Supplier<Sequences.Draw> generator) {
    ArrayDeque<Sequences.Draw> reusable =
        reusableDraws == null ? null : reusableDraws.get(sequenceId);
    if (hasReleasedLocks
        && followsLock
        && reusable != null
        && !reusable.isEmpty()
        && !sequences.isLatest(reusable.getLast())) {
      // Whoever drew the later value may have held that lock meanwhile.
      reusable.clear();
    }
    Sequences.Draw draw =
        reusable == null || reusable.isEmpty() || reusable.getFirst().increment() != increment
            ? generator.get()
            : reusable.removeFirst();
    if (attemptDraws.size() < MAX_REMEMBERED_DRAWS) {
      attemptDraws.add(draw);
    }
    return draw;
  }

  public void markLockTaken() {
    followsLock = true;
  }

  public void markLocksReleased() {
    hasReleasedLocks = true;
  }

  public void discardAttempt() {
    followsLock = false;
    if (reusableDraws == null) {
      reusableDraws = new HashMap<>();
    }
    for (Sequences.Draw draw : attemptDraws.reversed()) {
      reusableDraws.computeIfAbsent(draw.sequenceId(), id -> new ArrayDeque<>()).addFirst(draw);
    }
    attemptDraws.clear();
  }

  public void clear() {
    attemptDraws.clear();
    reusableDraws = null;
    hasReleasedLocks = false;
    followsLock = false;
  }
}
