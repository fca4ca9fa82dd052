package dev.quorate.transaction.engine;

import dev.quorate.transaction.versions.Snapshot;

/** What one statement of a read-write transaction sees. A nested statement has its own frame. */
final class StatementFrame {
  /** The snapshot of its reads. */
  final Snapshot snapshot;

  /** The snapshot that its locks advance. Only a resumed statement reads from another. */
  final Snapshot movingSnapshot;

  /** The writes from this index on count as the statement's own. */
  int firstWriteIndex;

  StatementFrame(Snapshot snapshot, Snapshot movingSnapshot, int firstWriteIndex) {
    this.snapshot = snapshot;
    this.movingSnapshot = movingSnapshot;
    this.firstWriteIndex = firstWriteIndex;
  }
}
