package dev.quorate.transaction.engine;

import dev.quorate.transaction.versions.Snapshot;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** What one statement of a read-write transaction sees. A nested statement has its own frame. */
final class StatementFrame {
  /** The snapshot of its reads. */
  final Snapshot snapshot;

  /** The snapshot that its locks advance. Only a resumed statement reads from another. */
  final Snapshot movingSnapshot;

  /** The writes from this index on count as the statement's own. */
  int firstWriteIndex;

  /** The writes of nested statements, by their distance from {@link #baseIndex}. */
  private @Nullable BitSet nestedWrites;

  private int baseIndex;

  StatementFrame(Snapshot snapshot, Snapshot movingSnapshot, int firstWriteIndex) {
    baseIndex = firstWriteIndex;
    this.snapshot = snapshot;
    this.movingSnapshot = movingSnapshot;
    this.firstWriteIndex = firstWriteIndex;
  }

  /** Reuses the outermost frame for an attempt whose first write has {@code index}. */
  void startStatement(int index) {
    firstWriteIndex = index;
    baseIndex = index;
    nestedWrites = null;
  }

  void markNestedWrites(int fromIndex, int toIndex) {
    if (toIndex > fromIndex) {
      nestedWrites = nestedWrites == null ? new BitSet() : nestedWrites;
      nestedWrites.set(fromIndex - baseIndex, toIndex - baseIndex);
    }
  }

  /** Forgets the writes from {@code index} on, which have been undone. */
  void clearNestedWrites(int index) {
    if (nestedWrites != null) {
      int offset = Math.max(0, index - baseIndex);
      nestedWrites.clear(offset, Math.max(offset, nestedWrites.length()));
    }
  }

  boolean hasNestedWrites() {
    return nestedWrites != null;
  }

  boolean isNestedWrite(int index) {
    return nestedWrites != null && index >= baseIndex && nestedWrites.get(index - baseIndex);
  }
}
