package dev.quorate.server.session;

import dev.quorate.sql.ast.Option;
import java.util.List;

/** A command of the replication protocol, whose grammar is not that of SQL. */
sealed interface ReplicationCommand {
  record IdentifySystem() implements ReplicationCommand {}

  /** What becomes of the snapshot at a new slot's position. */
  enum SnapshotAction {
    EXPORT,
    USE,
    NOTHING
  }

  record CreateSlot(String name, boolean isTemporary, String plugin, SnapshotAction snapshotAction)
      implements ReplicationCommand {}

  record DropSlot(String name, boolean waits) implements ReplicationCommand {}

  record StartReplication(String name, long position, List<Option> options)
      implements ReplicationCommand {}
}
