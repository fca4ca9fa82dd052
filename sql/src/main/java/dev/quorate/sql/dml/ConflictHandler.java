package dev.quorate.sql.dml;

import dev.quorate.sql.binder.RowCheck;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.OperatorDescription;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.ColumnMap;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An ON CONFLICT clause.
 *
 * @param arbiters the unique indexes whose conflicts it handles
 * @param update null for DO NOTHING
 * @param columns maps the positions of the statement's table to those of the partition that has
 *     {@code layout}
 * @param leaves null unless the table is partitioned
 */
record ConflictHandler(
    TableLayout layout,
    List<IndexWriter> arbiters,
    @Nullable Update update,
    ColumnMap columns,
    @Nullable Leaves leaves) {
  /** The handlers that do the work for a partitioned table. */
  record Leaves(PartitionRouter router, LeafPlans<ConflictHandler> handlers) {}

  private static final byte[] NO_LOCATOR = {};

  /**
   * DO UPDATE.
   *
   * @param revealedMask the columns of the existing row that {@code condition} and RETURNING read
   */
  record Update(
      RowUpdater updater,
      List<RowCheck> policyChecks,
      @Nullable Scalar condition,
      int firstSlot,
      int firstExcludedSlot,
      long revealedMask) {
    /** As in PostgreSQL, the columns of SET decide it, whether or not their values change. */
    LockMode getLockMode() {
      return updater.assignsKey() ? LockMode.EXCLUSIVE : LockMode.UPDATE;
    }
  }

  /** What became of a proposed row. */
  enum Resolution {
    /** It has no conflict, and its keys are locked for the insertion. */
    INSERT,
    SKIPPED,
    /** The conflicting row was updated, and is in the frame. */
    UPDATED
  }

  /**
   * If {@code hasTarget} is false, every unique index of a partition is an arbiter, as are those of
   * its parent.
   */
  static ConflictHandler create(
      TableExpressions expressions,
      List<IndexWriter> arbiters,
      boolean hasTarget,
      @Nullable Update update) {
    Leaves leaves =
        !expressions.getTable().isPartitioned()
            ? null
            : new Leaves(
                new PartitionRouter(expressions),
                new LeafPlans<>(
                    expressions,
                    (leafExpressions, leaf) ->
                        new ConflictHandler(
                            new TableLayout(leaf.getTable()),
                            hasTarget
                                ? arbiters.stream()
                                    .map(arbiter ->
                                        new IndexWriter(
                                            leafExpressions,
                                            leaf.getInheritedIndex(arbiter.getIndex())))
                                    .toList()
                                : InsertPlanner.requireImmediate(
                                    InsertPlanner.listUniqueIndexes(leafExpressions)),
                            update,
                            leaf.getColumns(),
                            null)));
    return new ConflictHandler(
        new TableLayout(expressions.getTable()), arbiters, update, ColumnMap.IDENTITY, leaves);
  }

  Resolution resolve(ExecutionContext context, Object[] proposedRow, Object[] frame) {
    if (leaves != null) {
      return leaves
          .handlers
          .getPlan(context, leaves.router.lockLeaf(context, proposedRow))
          .resolve(context, proposedRow, frame);
    }
    Object[] row = columns.toPartitionRow(proposedRow);
    while (true) {
      byte[] key = findConflict(context, row);
      if (key == null) {
        return Resolution.INSERT;
      }
      if (update == null) {
        return Resolution.SKIPPED;
      }
      byte[] value = lockConflictingRow(context.getTransaction(), key, update);
      // The row may have been deleted, or have lost its unique key, before it was locked.
      if (value != null) {
        Object[] existingRow = layout.getRowCodec().decode(value);
        if (hasSameKey(context, existingRow, row)) {
          System.arraycopy(
              columns.toParentRow(existingRow), 0, frame, update.firstSlot(), proposedRow.length);
          frame[update.firstSlot() + proposedRow.length] = key;
          System.arraycopy(proposedRow, 0, frame, update.firstExcludedSlot(), proposedRow.length);
          // PostgreSQL tests the condition first, which lets it read a hidden row.
          RowCheck.requireAll(update.policyChecks(), frame, context);
          if (update.condition() != null && !update.condition().test(frame, context)) {
            return Resolution.SKIPPED;
          }
          return update
                  .updater()
                  .tryUpdateOnConflict(context, key, value, frame, update.firstSlot())
              ? Resolution.UPDATED
              : Resolution.SKIPPED;
        }
      }
      // With the row locked, a second conflict on it would mean that its index entry is wrong.
      if (Arrays.equals(key, findConflict(context, row))) {
        throw new SqlException(
            SqlState.INTERNAL_ERROR,
            "an ON CONFLICT index has an entry that does not match its row");
      }
    }
  }

  /**
   * Returns the key of a row that conflicts with {@code row}, or locks its keys and returns null.
   */
  private byte @Nullable [] findConflict(ExecutionContext context, Object[] row) {
    // A row that is skipped must keep no lock of an earlier arbiter's key.
    byte[] key = update == null && arbiters.size() > 1 ? findExistingRow(context, row) : null;
    return key != null ? key : lockKeys(context, row);
  }

  /** Returns the key of a row that has a unique key of {@code row}. It keeps no lock. */
  private byte @Nullable [] findExistingRow(ExecutionContext context, Object[] row) {
    Transaction transaction = context.getTransaction();
    for (IndexWriter arbiter : arbiters) {
      IndexWriter.Entry entry =
          arbiter.hasExactEntries() ? arbiter.computeEntry(context, row, NO_LOCATOR) : null;
      if (entry == null || !entry.isUnique() || transaction.isWrittenByStatement(entry.key())) {
        continue;
      }
      byte[] value = transaction.awaitConflictingValue(entry.key());
      if (value != null && arbiter.getIndex().isPrimary()) {
        return entry.key();
      }
      while (value != null && transaction.awaitWriter(layout.toRowKey(value))) {
        value = transaction.awaitConflictingValue(entry.key());
      }
      if (value != null) {
        return layout.toRowKey(value);
      }
    }
    return null;
  }

  private byte @Nullable [] lockKeys(ExecutionContext context, Object[] row) {
    Transaction transaction = context.getTransaction();
    for (IndexWriter arbiter : arbiters) {
      ExclusionCheck exclusion = arbiter.getExclusion();
      byte[] excludingKey = exclusion == null ? null : exclusion.findConflictingKey(context, row);
      if (excludingKey != null) {
        return excludingKey;
      }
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
      byte[] value;
      if ((isRowKey && update != null) || transaction.isWrittenByStatement(entry.key())) {
        LockMode mode = isRowKey && update != null ? update.getLockMode() : LockMode.UPDATE;
        value = transaction.getForUpdate(entry.key(), mode, ColumnMasks.NONE);
      } else {
        // An existing entry is read without a lock: DO NOTHING needs none, and other writers lock a
        // row before its index entries.
        value = transaction.findConflictingValue(entry.key());
        value = value == null ? transaction.lockIfAbsent(entry.key()) : value;
      }
      if (value != null && !isRowKey && update == null) {
        value = arbiter.awaitDuplicate(transaction, entry.key(), value);
      }
      if (value != null && !isRowKey) {
        value = arbiter.confirmDuplicate(context, entry.key(), value, NO_LOCATOR);
      }
      if (value != null) {
        return isRowKey ? entry.key() : layout.toRowKey(value);
      }
    }
    return null;
  }

  private static byte @Nullable [] lockConflictingRow(
      Transaction transaction, byte[] key, Update update) {
    if (transaction.isWrittenByStatement(key)) {
      throw new SqlException(
              SqlState.CARDINALITY_VIOLATION,
              "ON CONFLICT DO UPDATE command cannot affect row a second time")
          .with(
              SqlException.Field.HINT,
              "Ensure that no rows proposed for insertion within the same command have duplicate constrained values.");
    }
    return transaction.getForUpdate(key, update.getLockMode(), update.revealedMask());
  }

  private boolean hasSameKey(ExecutionContext context, Object[] existingRow, Object[] row) {
    if (arbiters.size() == 1 && arbiters.getFirst().getIndex().isPrimary()) {
      return true;
    }
    for (IndexWriter arbiter : arbiters) {
      IndexWriter.Entry existing = arbiter.computeEntry(context, existingRow, NO_LOCATOR);
      IndexWriter.Entry proposed = arbiter.computeEntry(context, row, NO_LOCATOR);
      if (existing != null
          && proposed != null
          && proposed.isUnique()
          && Arrays.equals(existing.key(), proposed.key())) {
        return true;
      }
    }
    return false;
  }

  OperatorDescription addDetails(OperatorDescription description) {
    return description
        .withDetail("Conflict Resolution", update == null ? "NOTHING" : "UPDATE")
        .withDetail(
            "Conflict Arbiter Indexes",
            arbiters.stream().map(arbiter -> arbiter.getIndex().name()).toList());
  }
}
