package dev.quorate.sql.dml;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.executor.LockRows;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.ColumnMasks;
import java.util.BitSet;

/** Deletes locked rows of one table. */
sealed class RowDeleter extends TableWriter permits PartitionedDeleter {
  private final int[] readPositions;
  private final long referencedMask;

  RowDeleter(TableExpressions expressions) {
    super(expressions, WriteFootprint.ofDelete(expressions), TriggerStatement.Event.DELETE);
    readPositions = footprint.keyColumns().stream().toArray();
    BitSet referencedColumns = new BitSet();
    for (ForeignKeyEnforcer foreignKey : footprint.incomingKeys()) {
      foreignKey.getReferencedPositions().forEach(referencedColumns::set);
    }
    referencedMask = ColumnMasks.of(referencedColumns);
  }

  /**
   * Deletes a statement's target row, or returns false if the statement has already written it or a
   * trigger skips it.
   */
  boolean tryDelete(ExecutionContext context, byte[] key, byte[] value) {
    return !LockRows.isAlreadyModified(context.getTransaction(), key)
        && delete(context, key, value);
  }

  /** Returns false if a trigger skips the row. */
  boolean delete(ExecutionContext context, byte[] key, byte[] value) {
    if (!fireBeforeTriggers(context, key, value, null)) {
      return false;
    }
    if (referencedMask != ColumnMasks.NONE) {
      context.getTransaction().dependOnPendingChanges(key, referencedMask, null);
    }
    writeRow(context, decodeRow(key, value, readPositions), null);
    return true;
  }
}
