package dev.quorate.transaction.engine;

import dev.quorate.transaction.Isolation;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.ReservedKeys;
import dev.quorate.transaction.SequenceRange;
import dev.quorate.transaction.SequenceState;
import dev.quorate.transaction.locks.LockGroup;
import dev.quorate.transaction.sequences.Sequences;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The operations on sequences and object IDs of a {@link ReadWriteTransaction}. */
abstract sealed class SequenceAccessTransaction extends KeyAccessTransaction
    permits ReadWriteTransaction {
  private record OriginalSequence(long id, SequenceRange range) {}

  private final List<Long> droppedSequenceIds = new ArrayList<>();
  private final List<Long> allocatedObjectIds = new ArrayList<>();

  /** Null until {@link #linkSequenceCopy}. */
  private @Nullable Map<Long, OriginalSequence> originalsByCopyId;

  SequenceAccessTransaction(
      Coordinator coordinator, long id, Isolation isolation, LockGroup lockGroup) {
    super(coordinator, id, isolation, lockGroup);
  }

  @Override
  public long allocateObjectId() {
    allocatedObjectIds.add(nextSequenceValue(Sequences.OBJECT_ID_SEQUENCE, Sequences.OBJECT_IDS));
    return allocatedObjectIds.getLast();
  }

  @Override
  public long nextSequenceValue(long sequenceId, SequenceRange range) {
    return drawValue(sequenceId, range, () -> coordinator.sequences.draw(sequenceId, range));
  }

  @Override
  public long nextCachedSequenceValue(
      long sequenceId, SequenceRange range, long cacheSize, boolean discardsCache) {
    return drawValue(
        sequenceId,
        range,
        () ->
            coordinator.sequences.drawCached(
                sequenceId, range, cacheSize, locks.getGroup(), discardsCache));
  }

  private long drawValue(long sequenceId, SequenceRange range, Supplier<Sequences.Draw> generator) {
    coordinator.sequences.cacheState(sequenceId, control);
    Sequences.Draw draw =
        getStatements().draws.draw(coordinator.sequences, sequenceId, range.increment(), generator);
    replies.dependOnReservation(draw.reservation());
    OriginalSequence original =
        originalsByCopyId == null ? null : originalsByCopyId.get(sequenceId);
    if (original != null) {
      replies.dependOnReservation(
          coordinator.sequences.reserveValue(original.id(), original.range(), draw.value()));
    }
    return draw.value();
  }

  @Override
  public int getRewindCount(long sequenceId) {
    coordinator.sequences.cacheState(sequenceId, control);
    return coordinator.sequences.getRewindCount(sequenceId);
  }

  @Override
  public void setSequenceState(long sequenceId, SequenceState state, long increment) {
    coordinator.sequences.cacheState(sequenceId, control);
    getStatements().draws.clear();
    if (originalsByCopyId != null) {
      originalsByCopyId.remove(sequenceId);
    }
    replies.dependOnReservation(
        coordinator.sequences.setState(sequenceId, state, increment, locks.getGroup()));
  }

  @Override
  public @Nullable SequenceState getSequenceState(long sequenceId) {
    coordinator.sequences.cacheState(sequenceId, control);
    return coordinator.sequences.getState(sequenceId, getStatements().getSnapshot()::dependOn);
  }

  @Override
  public void linkSequenceCopy(long newId, long oldId, SequenceRange oldRange) {
    if (originalsByCopyId == null) {
      originalsByCopyId = new HashMap<>();
    }
    originalsByCopyId.put(
        newId, originalsByCopyId.getOrDefault(oldId, new OriginalSequence(oldId, oldRange)));
  }

  @Override
  public void discardSequenceCache(long sequenceId) {
    coordinator.sequences.discardCache(sequenceId, locks.getGroup());
  }

  @Override
  public void dropSequence(long sequenceId) {
    delete(ReservedKeys.forSequence(sequenceId));
    droppedSequenceIds.add(sequenceId);
  }

  /** Follows the commit. A rollback to a savepoint may have undone a drop. */
  final void forgetDroppedSequences() {
    for (long sequenceId : droppedSequenceIds) {
      if (writes.hasWritten(coordinator.rows.find(new Key(ReservedKeys.forSequence(sequenceId))))) {
        coordinator.sequences.forget(sequenceId);
      }
    }
  }

  /** Precedes the rollback, which drops any sequence that the transaction has created. */
  final void forgetAllocatedObjects() {
    allocatedObjectIds.forEach(coordinator.sequences::forget);
  }
}
