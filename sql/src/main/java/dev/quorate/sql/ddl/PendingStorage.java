package dev.quorate.sql.ddl;

import dev.quorate.sql.codec.KeySpace;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.runtime.SideTransactions;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The records of storage that a build is filling and no catalog names yet. The build's transaction
 * holds a lock for each and deletes it. So a record whose lock is free is that of a failed build.
 */
final class PendingStorage {
  private PendingStorage() {}

  /** Must precede {@link #addRecord}. */
  static void lock(Transaction builder, int storageId) {
    // A locking read can move the snapshot, and so invalidate the query that fills the storage.
    if (!builder.tryLock(getLockKey(storageId), LockMode.EXCLUSIVE)) {
      builder.getForUpdate(getLockKey(storageId), LockMode.EXCLUSIVE, ColumnMasks.NONE);
    }
  }

  static void addRecord(Transaction side, int storageId) {
    side.put(KeySpace.PENDING_STORAGE.getPrefix(storageId), new byte[0], ColumnMasks.ALL);
  }

  static void deleteRecord(Transaction transaction, int storageId) {
    transaction.delete(KeySpace.PENDING_STORAGE.getPrefix(storageId));
  }

  /**
   * Tells a reader of the log that the range deletion of {@code storageId} discards no committed
   * row. Only a build's storage otherwise loses its record and its keys in one transaction.
   */
  static void markRowsMoved(Transaction transaction, int storageId) {
    deleteRecord(transaction, storageId);
  }

  /** The keys go in a side transaction, since the statement may be a retry that fails too. */
  static void discardAbandoned(ExecutionContext context) {
    List<Integer> storageIds = new ArrayList<>();
    try (KeyCursor cursor =
        context
            .getTransaction()
            .scanWithoutValidation(
                KeySpace.PENDING_STORAGE.getPrefix(0), KeySpace.PENDING_STORAGE.getEnd(), false)) {
      while (cursor.next()) {
        storageIds.add(KeySpace.getId(cursor.getKey()));
      }
    }
    if (storageIds.isEmpty()) {
      return;
    }
    List<Integer> abandonedIds =
        SideTransactions.run(
            context, side -> storageIds.stream().filter(id -> tryDiscard(side, id)).toList());
    for (int id : abandonedIds) {
      // Another schema change may be deleting the record.
      if (context
          .getTransaction()
          .tryLock(KeySpace.PENDING_STORAGE.getPrefix(id), LockMode.EXCLUSIVE)) {
        deleteRecord(context.getTransaction(), id);
      }
    }
  }

  static boolean tryDiscard(Transaction side, int storageId) {
    if (!side.tryLock(getLockKey(storageId), LockMode.EXCLUSIVE)) {
      return false;
    }
    // The build may have committed since this snapshot. A nested statement sees the newest commit.
    side.refreshSerializableSnapshot();
    if (side.runNestedStatement(
        () -> side.getWithoutValidation(KeySpace.PENDING_STORAGE.getPrefix(storageId)) == null)) {
      return false;
    }
    side.discardRange(KeySpace.DATA.getPrefix(storageId), KeySpace.DATA.getPrefix(storageId + 1));
    return true;
  }

  /** The record's own key would block the side transaction that writes it. */
  private static byte[] getLockKey(int storageId) {
    return Arrays.copyOf(KeySpace.PENDING_STORAGE.getPrefix(storageId), KeySpace.PREFIX_LENGTH + 1);
  }
}
