package dev.quorate.server.logical;

import dev.quorate.replication.LogEvent;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.Transaction;
import dev.quorate.transaction.apply.AppliedSnapshot;
import dev.quorate.transaction.apply.Payload;
import dev.quorate.transaction.engine.Database;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * This node's copies of the snapshots that slots export. Every node takes its own at the event that
 * creates the slot, so a consumer can import it on any node. Thread-safe.
 */
final class ExportedSnapshots implements Database.SnapshotListener {
  private final Database database;
  private final Map<String, AppliedSnapshot> snapshotsByName = new HashMap<>();
  private boolean isClosed;

  ExportedSnapshots(Database database) {
    this.database = database;
  }

  static String getName(Slot slot) {
    return "%08X-%08X-1".formatted(slot.id() >>> Integer.SIZE, (int) slot.id());
  }

  @Override
  public void onSnapshotRequested(LogEvent event, AppliedSnapshot snapshot) {
    Payload.decodeChanges(
        event.getPayload(),
        change ->
            addSnapshot(getName(SlotTable.decode(change.value()).slots().getLast()), snapshot));
  }

  private synchronized void addSnapshot(String name, AppliedSnapshot snapshot) {
    if (isClosed || snapshotsByName.putIfAbsent(name, snapshot) != null) {
      snapshot.rows().close();
    }
  }

  /** Begins a transaction that reads the snapshot {@code name}. */
  synchronized Transaction beginTransaction(String name) {
    return database.beginImported(getSnapshot(name));
  }

  /** The caller gets no reference to the rows. */
  synchronized AppliedSnapshot getSnapshot(String name) {
    AppliedSnapshot snapshot = snapshotsByName.get(name);
    if (snapshot == null) {
      throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"" + name + "\"")
          .with(
              SqlException.Field.HINT,
              "A snapshot ends with the next command of its exporter, and on a node that restarts.");
    }
    return snapshot;
  }

  /** Releases the snapshots that are no longer exported. */
  void releaseUnused() {
    Set<String> names;
    synchronized (this) {
      names = new HashSet<>(snapshotsByName.keySet());
    }
    if (!names.isEmpty()) {
      // The table is read second, so it has the slots of all of those snapshots.
      SlotTable.readApplied(database).slots().stream()
          .filter(Slot::exportsSnapshot)
          .forEach(slot -> names.remove(getName(slot)));
      names.forEach(this::releaseSnapshot);
    }
  }

  private synchronized void releaseSnapshot(String name) {
    AppliedSnapshot snapshot = snapshotsByName.remove(name);
    if (snapshot != null) {
      snapshot.rows().close();
    }
  }

  synchronized void close() {
    isClosed = true;
    List.copyOf(snapshotsByName.keySet()).forEach(this::releaseSnapshot);
  }
}
