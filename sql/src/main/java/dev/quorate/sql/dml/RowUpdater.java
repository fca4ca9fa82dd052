package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Assigns to a fixed set of columns of locked rows. It decodes only the columns, and touches only
 * the indexes and constraints, that this set affects.
 */
final class RowUpdater {
  /** A row after its update. At least the changed columns of {@code row} are set. */
  record Result(byte[] key, byte[] value, Object[] row) {}

  private record Change(Object[] oldRow, Object[] newRow, byte[] newValue) {}

  private final RowCodec codec;
  private final int columnCount;
  private final int[] assignedPositions;
  private final Scalar[] assignedValues;
  private final RowRules rules;
  private final int[] changedPositions;
  private final long changedMask;
  private final int[] readPositions;

  /** The changed columns that a foreign key could reference, as they are in a unique index. */
  private final int[] keyPositions;

  /** Null unless a column of the primary key is assigned. */
  private final @Nullable RowKeys keys;

  private final IndexWriter[] indexes;
  private final ForeignKeyEnforcer[] outgoingKeys;
  private final ForeignKeyEnforcer[] incomingKeys;

  private final UpdateDependencies dependencies;

  /**
   * Plans the update.
   *
   * @param assignments maps column positions to expressions over the caller's frame
   * @param firstSlot where that frame has the old row, or {@link Slot#NO_INDEX}
   */
  RowUpdater(TableExpressions expressions, SortedMap<Integer, Scalar> assignments, int firstSlot) {
    Table table = expressions.getTable();
    TableLayout layout = new TableLayout(table);
    codec = layout.getRowCodec();
    columnCount = table.columns().size();
    assignedPositions = assignments.keySet().stream().mapToInt(Integer::intValue).toArray();
    assignedValues = assignments.values().toArray(Scalar[]::new);
    BitSet assigned = new BitSet();
    assignments.keySet().forEach(assigned::set);
    rules = new RowRules(expressions, assigned);
    BitSet changed = rules.getChangedColumns();
    changedPositions = changed.stream().toArray();
    changedMask = ColumnMasks.of(changed);

    keyPositions =
        table.indexes().stream()
            .filter(index -> index.kind() != Index.Kind.NON_UNIQUE && index.coversPlainColumns())
            .flatMap(index -> index.keys().stream())
            .mapToInt(Index.Key::position)
            .filter(changed::get)
            .distinct()
            .toArray();
    Index primaryKey = table.findPrimaryKey();
    boolean mayMove =
        primaryKey != null
            && primaryKey.keys().stream().anyMatch(key -> changed.get(key.position()));
    keys = mayMove ? new RowKeys(expressions, layout) : null;
    BitSet read = new BitSet();
    List<IndexWriter> affectedIndexes = new ArrayList<>();
    for (Index index : table.indexes()) {
      IndexWriter writer = new IndexWriter(expressions, index);
      if (mayMove || writer.getColumns().intersects(changed)) {
        read.or(writer.getColumns());
        if (!index.isPrimary()) {
          affectedIndexes.add(writer);
        }
      }
    }
    indexes = affectedIndexes.toArray(IndexWriter[]::new);

    Catalog catalog = expressions.getCatalog();
    List<Constraint.ForeignKey> outgoing =
        table.getConstraints(Constraint.ForeignKey.class).stream()
            .filter(key ->
                (mayMove && !key.validated()) || key.columns().stream().anyMatch(changed::get))
            .toList();
    outgoing.forEach(key -> key.columns().forEach(read::set));
    outgoingKeys =
        outgoing.stream()
            .map(key -> new ForeignKeyEnforcer(catalog, table, key))
            .toArray(ForeignKeyEnforcer[]::new);
    // The referenced columns are those of an affected index, so they are read already.
    incomingKeys =
        catalog.getReferrers(table.oid()).stream()
            .filter(referrer ->
                referrer.foreignKey().referencedColumns().stream().anyMatch(changed::get))
            .map(referrer ->
                new ForeignKeyEnforcer(catalog, referrer.table(), referrer.foreignKey()))
            .toArray(ForeignKeyEnforcer[]::new);
    dependencies =
        new UpdateDependencies(table, codec, assignments, firstSlot, rules, read, mayMove);
    read.or(rules.getReadColumns());
    readPositions = read.stream().toArray();
  }

  /** Returns whether a key that a foreign key references can be removed. */
  boolean removesParents() {
    return incomingKeys.length > 0;
  }

  boolean checksSeveralParents() {
    return outgoingKeys.length > 1;
  }

  /** Returns whether one of the columns at {@code positions} gets a new value. */
  boolean changesAny(int[] positions) {
    return Arrays.stream(positions).anyMatch(rules.getChangedColumns()::get);
  }

  /**
   * Is {@link #update} for a statement's own target, as a {@link Modify.RowAction}. It writes the
   * changed columns to {@code frame} for RETURNING, unless {@code firstSlot} is {@link
   * Slot#NO_INDEX}.
   */
  boolean tryUpdate(
      ExecutionContext context, byte[] key, byte[] value, Object[] frame, int firstSlot) {
    Change change = computeChange(context, value, frame);
    if (context.getTransaction().isWrittenByStatement(key)) {
      return false;
    }
    Object[] row = applyChange(context, key, value, change, frame).row();
    if (firstSlot != Slot.NO_INDEX) {
      for (int position : changedPositions) {
        frame[firstSlot + position] = row[position];
      }
    }
    return true;
  }

  /** Updates the row that is stored as {@code value} under {@code key}. */
  Result update(ExecutionContext context, byte[] key, byte[] value, Object[] frame) {
    return applyChange(context, key, value, computeChange(context, value, frame), frame);
  }

  private Change computeChange(ExecutionContext context, byte[] value, Object[] frame) {
    Object[] oldRow = new Object[columnCount];
    Object[] newRow = oldRow;
    if (readPositions.length > 0) {
      codec.decodeColumns(value, readPositions, oldRow, 0);
      newRow = oldRow.clone();
    }
    for (int index = 0; index < assignedPositions.length; index++) {
      newRow[assignedPositions[index]] = assignedValues[index].evaluate(frame, context);
    }
    boolean isValid = rules.completeAndTest(context, newRow);
    byte[] newValue = codec.replaceColumns(value, changedPositions, newRow);
    if (!isValid) {
      throw rules.createViolation(context, codec.decode(newValue));
    }
    return new Change(oldRow, newRow, newValue);
  }

  private Result applyChange(
      ExecutionContext context, byte[] key, byte[] value, Change change, Object[] frame) {
    Object[] oldRow = change.oldRow();
    Object[] newRow = change.newRow();
    byte[] newValue = change.newValue();
    dependencies.record(context, key, frame, newRow);
    if (keyPositions.length > 0 && !codec.hasIdenticalColumns(oldRow, newRow, keyPositions)) {
      context.getTransaction().lockAndReread(key, value, LockMode.EXCLUSIVE, ColumnMasks.NONE);
    }
    boolean isRewrite = keys != null && context.getTransaction().isWrittenByStatement(key);
    byte[] newKey = writeRow(context, key, newRow, newValue);
    if (indexes.length > 0) {
      byte[] oldLocator = TableLayout.toLocator(key);
      byte[] newLocator = TableLayout.toLocator(newKey);
      for (IndexWriter index : indexes) {
        index.update(context, oldRow, oldLocator, newRow, newLocator);
      }
    }
    // As in PostgreSQL, the actions of a row precede its checks.
    for (ForeignKeyEnforcer foreignKey : incomingKeys) {
      foreignKey.checkReferencedRow(context, oldRow, newRow);
    }
    Result result = new Result(newKey, newValue, newRow);
    for (ForeignKeyEnforcer foreignKey : outgoingKeys) {
      foreignKey.checkUpdatedReferencingRow(context, key, oldRow, result, isRewrite);
    }
    return result;
  }

  private byte[] writeRow(ExecutionContext context, byte[] oldKey, Object[] row, byte[] value) {
    Transaction transaction = context.getTransaction();
    if (keys != null) {
      byte[] newKey = keys.createKey(context, row);
      if (!Arrays.equals(newKey, oldKey)) {
        transaction.deleteForMove(oldKey);
        keys.claimKey(context, newKey, row);
        transaction.put(newKey, value, ColumnMasks.ALL);
        return newKey;
      }
    }
    transaction.put(oldKey, value, changedMask);
    return oldKey;
  }
}
