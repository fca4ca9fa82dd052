package dev.quorate.transaction.engine;

import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.Key;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.SnapshotReader;
import dev.quorate.transaction.apply.Change;
import dev.quorate.transaction.versions.RowEntry;
import dev.quorate.transaction.versions.Snapshot;
import org.jspecify.annotations.Nullable;

/** A second snapshot of a read-write transaction. It stays readable after its view is frozen. */
final class FixedSnapshotReader implements SnapshotReader {
  private final ReadWriteTransaction transaction;
  private final Snapshot snapshot;

  FixedSnapshotReader(ReadWriteTransaction transaction) {
    this.transaction = transaction;
    snapshot = transaction.statements.getSnapshot().openNewest();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    transaction.countWork(1);
    RowEntry entry = transaction.coordinator.rows.find(new Key(key));
    Change own = transaction.writes.findExposed(key, entry);
    return own == null ? snapshot.get(key, entry, ColumnMasks.ALL) : own.value();
  }

  @Override
  public KeyCursor scan(byte[] from, byte[] to) {
    return transaction.openCursor(snapshot, from, to, false, null, transaction.cursors);
  }

  @Override
  public void close() {
    transaction.statements.getSnapshot().dependOn(snapshot.getPosition());
    snapshot.close();
  }
}
