package dev.quorate.sql.dml;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.Description;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An ON CONFLICT clause.
 *
 * @param arbiters the unique indexes whose conflicts it handles
 * @param update null for DO NOTHING
 */
record ConflictHandler(TableLayout layout, List<IndexWriter> arbiters, @Nullable Update update) {
  private static final byte[] NO_LOCATOR = {};

  /**
   * DO UPDATE.
   *
   * @param revealedMask the columns of the existing row that {@code condition} and RETURNING read
   */
  record Update(
      RowUpdater updater,
      @Nullable Scalar condition,
      int firstSlot,
      int firstExcludedSlot,
      long revealedMask) {}

  /**
   * Returns the key of a row that conflicts with {@code row}, or locks its keys and returns null.
   */
  byte @Nullable [] findConflict(ExecutionContext context, Object[] row) {
    Transaction transaction = context.getTransaction();
    for (IndexWriter arbiter : arbiters) {
      IndexWriter.Entry entry = arbiter.computeEntry(context, row, NO_LOCATOR);
      if (entry == null || !entry.isUnique()) {
        continue;
      }
      UntrustedIndex untrusted = arbiter.getUntrusted();
      if (untrusted != null) {
        byte[] locator = untrusted.findDuplicate(context, entry.key(), NO_LOCATOR);
        if (locator != null) {
          return layout.toRowKey(locator);
        }
        continue;
      }
      boolean isRowKey = arbiter.getIndex().isPrimary();
      // An existing entry is read without a lock: DO NOTHING needs none, and other writers lock a
      // row before its index entries. A concurrent change to the entry reruns the statement.
      boolean locksAtOnce =
          (isRowKey && update != null) || transaction.isWrittenByStatement(entry.key());
      byte[] value = locksAtOnce ? null : transaction.get(entry.key(), ColumnMasks.NONE);
      if (value == null) {
        value = transaction.getForUpdate(entry.key(), LockMode.UPDATE, ColumnMasks.NONE);
      }
      if (value != null) {
        return isRowKey ? entry.key() : layout.toRowKey(value);
      }
    }
    return null;
  }

  /** Returns whether the row {@code key} was updated, in which case {@code frame} holds it. */
  boolean resolveConflict(
      ExecutionContext context, byte[] key, Object[] excludedRow, Object[] frame) {
    if (update == null) {
      return false;
    }
    Transaction transaction = context.getTransaction();
    if (transaction.isWrittenByStatement(key)) {
      throw new SqlException(
              SqlState.CARDINALITY_VIOLATION,
              "ON CONFLICT DO UPDATE command cannot affect row a second time")
          .with(
              SqlException.Field.HINT,
              "Ensure that no rows proposed for insertion within the same command have duplicate constrained values.");
    }
    byte[] value = transaction.getForUpdate(key, LockMode.UPDATE, update.revealedMask());
    if (value == null) {
      // The row was deleted after its index entry was read, so this attempt is discarded.
      return false;
    }
    System.arraycopy(
        layout.getRowCodec().decode(value), 0, frame, update.firstSlot(), excludedRow.length);
    System.arraycopy(excludedRow, 0, frame, update.firstExcludedSlot(), excludedRow.length);
    if (update.condition() != null && !update.condition().test(frame, context)) {
      return false;
    }
    update.updater().updateInFrame(context, key, value, frame, update.firstSlot());
    return true;
  }

  Description addDetails(Description description) {
    return description
        .withDetail("Conflict Resolution", update == null ? "NOTHING" : "UPDATE")
        .withDetail(
            "Conflict Arbiter Indexes",
            arbiters.stream().map(arbiter -> arbiter.getIndex().name()).toList());
  }
}
