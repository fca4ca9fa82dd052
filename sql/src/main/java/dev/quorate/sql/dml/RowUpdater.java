package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Publication;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.executor.LockRows;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.LockMode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** Assigns to a fixed set of columns of locked rows, and decodes only the columns that it needs. */
sealed class RowUpdater extends TableWriter permits PartitionedUpdater {
  private final int[] assignedPositions;
  private final Scalar[] assignedValues;
  private final RowRules rules;
  private final int[] readPositions;

  /** The changed columns that a foreign key could reference, as they are in a unique index. */
  private final int[] keyPositions;

  private final UpdateDependencies dependencies;

  RowUpdater(
      TableExpressions expressions,
      RowRules rules,
      SortedMap<Integer, Scalar> assignments,
      int firstSlot,
      @Nullable RowTriggers triggers) {
    super(
        expressions,
        WriteFootprint.ofUpdate(expressions, rules.getChangedColumns()),
        rules.getChangedColumns(),
        triggers,
        Publication.Action.UPDATE);
    Table table = expressions.getTable();
    this.rules = rules;
    assignedPositions = assignments.keySet().stream().mapToInt(Integer::intValue).toArray();
    assignedValues = assignments.values().toArray(Scalar[]::new);
    keyPositions =
        table.indexes().stream()
            .filter(index -> index.kind() != Index.Kind.NON_UNIQUE && index.coversPlainColumns())
            .flatMap(index -> index.keys().stream())
            .mapToInt(Index.Key::position)
            .filter(rules.getChangedColumns()::get)
            .distinct()
            .toArray();
    BitSet readColumns = (BitSet) footprint.keyColumns().clone();
    if (guard != null) {
      readColumns.or(guard.getReadColumns());
    }
    dependencies =
        new UpdateDependencies(
            table, codec, assignments, firstSlot, rules, readColumns, footprint.replacesKey());
    readColumns.or(rules.getReadColumns());
    if (hasBeforeTriggers()) {
      readColumns.or(rules.getChangedColumns());
    }
    readPositions = readColumns.stream().toArray();
  }

  /** Returns whether a column that a foreign key could reference gets a new value. */
  boolean assignsKey() {
    return keyPositions.length > 0;
  }

  /** Returns whether one of the columns at {@code positions} gets a new value. */
  boolean changesAny(int[] positions) {
    return Arrays.stream(positions).anyMatch(rules.getChangedColumns()::get);
  }

  /**
   * Updates a statement's target row, or returns false if the statement has already written it or a
   * trigger skips it. It writes the changed columns to {@code frame} for RETURNING, unless {@code
   * firstSlot} is {@link Slot#NO_INDEX}.
   */
  boolean tryUpdate(
      ExecutionContext context, byte[] key, byte[] value, Object[] frame, int firstSlot) {
    StoredRow before = decodeRow(key, value, readPositions);
    Object[] newRow = computeNewRow(context, before, frame);
    if (newRow == null || LockRows.isAlreadyModified(context.getTransaction(), key)) {
      return false;
    }
    applyUpdate(context, before, newRow, frame);
    if (firstSlot != Slot.NO_INDEX) {
      for (int position : changedPositions) {
        frame[firstSlot + position] = newRow[position];
      }
    }
    return true;
  }

  /** Is {@link #tryUpdate} for ON CONFLICT, which cannot move a row to another partition. */
  boolean tryUpdateOnConflict(
      ExecutionContext context, byte[] key, byte[] value, Object[] frame, int firstSlot) {
    return tryUpdate(context, key, value, frame, firstSlot);
  }

  /**
   * Updates the row that is stored as {@code value} under {@code key}, and returns its new version,
   * or null if a trigger skips it.
   */
  @Nullable StoredRow update(ExecutionContext context, byte[] key, byte[] value, Object[] frame) {
    StoredRow before = decodeRow(key, value, readPositions);
    Object[] newRow = computeNewRow(context, before, frame);
    return newRow == null ? null : applyUpdate(context, before, newRow, frame);
  }

  /** Is {@link #update} for a subscription's change. */
  void applyPublishedUpdate(ExecutionContext context, byte[] key, byte[] value, Object[] frame) {
    update(context, key, value, frame);
  }

  /** Is {@link #update} for a whole {@code newRow} that has been through the BEFORE triggers. */
  final StoredRow replaceRow(
      ExecutionContext context, byte[] key, byte[] value, Object[] newRow, Object[] frame) {
    StoredRow before = decodeRow(key, value, readPositions);
    prepareRow(context, rules, before, newRow);
    return applyUpdate(context, before, newRow, frame);
  }

  private Object @Nullable [] computeNewRow(
      ExecutionContext context, StoredRow before, Object[] frame) {
    // If no step reads the old row, both versions share one array.
    Object[] newRow = readPositions.length == 0 ? before.row() : before.row().clone();
    long rowBytes = 0;
    for (int index = 0; index < assignedPositions.length; index++) {
      newRow[assignedPositions[index]] = assignedValues[index].evaluate(frame, context);
      rowBytes =
          Scalars.reserveRow(rowBytes, assignedValues[index], newRow[assignedPositions[index]]);
    }
    if (!fireBeforeTriggers(context, before.key(), before.value(), newRow)) {
      return null;
    }
    prepareRow(context, rules, before, newRow);
    return newRow;
  }

  private StoredRow applyUpdate(
      ExecutionContext context, StoredRow before, Object[] newRow, Object[] frame) {
    dependencies.record(context, before.key(), frame, newRow);
    if (keyPositions.length > 0 && !codec.hasIdenticalColumns(before.row(), newRow, keyPositions)) {
      context
          .getTransaction()
          .lockAndReread(before.key(), before.value(), LockMode.EXCLUSIVE, ColumnMasks.NONE);
    }
    return Objects.requireNonNull(writeRow(context, before, newRow));
  }
}
