package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.ResolvedFunction;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RangeValue;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Enforces an exclusion constraint on an ordered index, whose equality keys come first. The lock on
 * their common prefix orders the transactions whose rows can conflict.
 */
final class ExclusionCheck {
  private final IndexWriter writer;
  private final Table table;
  private final Index index;
  private final TableLayout layout;
  private final KeyCodec codec;
  private final int equalityCount;

  /** The operators of the keys after the equality keys. */
  private final List<ResolvedFunction> operators = new ArrayList<>();

  /**
   * Whether the only other key is a range that must not overlap. The checked ranges of a prefix are
   * then disjoint, so a scan can end at the first one that precedes the new range.
   */
  private final boolean hasDisjointRanges;

  private record Conflict(byte[] rowKey, Object[] row) {}

  /**
   * What a scan from {@code from} up to {@code to} has found, the checked row if {@code exists}.
   */
  private record Scan(byte[] from, byte[] to, boolean exists, @Nullable Conflict conflict) {}

  ExclusionCheck(TableExpressions expressions, IndexWriter writer) {
    this.writer = writer;
    table = expressions.getTable();
    index = writer.getIndex();
    layout = new TableLayout(table);
    codec = TableLayout.createKeyCodec(index);
    List<String> symbols = Objects.requireNonNull(index.method()).exclusionOperators();
    equalityCount = Collections.frequency(symbols, "=");
    for (int number = equalityCount; number < symbols.size(); number++) {
      DataType type = index.keys().get(number).type();
      operators.add(expressions.getFunctions().resolveOperator(symbols.get(number), type, type));
    }
    hasDisjointRanges =
        operators.size() == 1
            && symbols.getLast().equals("&&")
            && index.keys().getLast().type().isRange();
  }

  /**
   * Throws 23P01 if {@code row}, whose entry exists if {@code isIndexed}, conflicts with another.
   */
  void checkRow(ExecutionContext context, Object[] row, boolean isIndexed) {
    Conflict conflict = lockAndFindConflict(context, row, true, isIndexed);
    if (conflict != null) {
      throw createViolation(context, "conflicting key value violates", row, conflict);
    }
  }

  /**
   * Is {@link #checkRow} for {@code rows} that have entries. It waits for the writers of
   * conflicting rows before it locks any prefix, which their own deferred checks may need.
   */
  void checkIndexedRows(ExecutionContext context, List<Object[]> rows) {
    Transaction transaction = context.getTransaction();
    for (Object[] row : rows) {
      Object[] values = writer.computeValues(context, row);
      if (canConflict(values)) {
        transaction.invalidateAccessLog();
        transaction.refreshSerializableSnapshot();
        Scan scan = transaction.runNestedStatement(() -> scanEntries(context, values, true, true));
        // The scan has locked the conflicting entry, which the prefix's holder may want to delete.
        if (scan.exists() && scan.conflict() != null) {
          throw createViolation(context, "conflicting key value violates", row, scan.conflict());
        }
      }
    }
    rows.forEach(row -> checkRow(context, row, true));
  }

  /** Is {@link #checkRow} for a table that has no other writer. */
  void checkBuiltRow(ExecutionContext context, Object[] row) {
    Object[] values = writer.computeValues(context, row);
    Conflict conflict = canConflict(values) ? findConflict(context, values, true, false) : null;
    if (conflict != null) {
      throw createViolation(context, "could not create", row, conflict);
    }
  }

  /** Returns the key of a row that conflicts with the proposed {@code row}, or null. */
  byte @Nullable [] findConflictingKey(ExecutionContext context, Object[] row) {
    Conflict conflict =
        writer.coversRow(context, row) ? lockAndFindConflict(context, row, false, false) : null;
    return conflict == null ? null : conflict.rowKey();
  }

  private @Nullable Conflict lockAndFindConflict(
      ExecutionContext context, Object[] row, boolean isStored, boolean isIndexed) {
    Object[] values = writer.computeValues(context, row);
    if (!canConflict(values)) {
      return null;
    }
    Transaction transaction = context.getTransaction();
    transaction.invalidateAccessLog();
    transaction.getForUpdate(
        codec.encode(values, equalityCount), LockMode.UPDATE, ColumnMasks.NONE);
    transaction.refreshSerializableSnapshot();
    // The frame sees the rows that the statement has written, which its own scans must not.
    return transaction.<@Nullable Conflict>runNestedStatement(() ->
        writer.getUntrusted() == null
            ? findConflict(context, values, isIndexed, true)
            : scanTable(context, values, isStored));
  }

  /** Is {@link #findConflict} for an index whose entries may be stale, or may overlap. */
  private @Nullable Conflict scanTable(
      ExecutionContext context, Object[] values, boolean isStored) {
    Transaction transaction = context.getTransaction();
    byte[] ownKey = codec.encode(values);
    byte[] prefix = codec.encode(values, equalityCount);
    boolean exists = !isStored;
    Conflict conflict = null;
    try (KeyCursor rows = transaction.scanForConstraint(layout.getStartKey(), layout.getEndKey())) {
      while (!(exists && conflict != null) && rows.next()) {
        context.chargeWork(1);
        Object[] other = layout.getRowCodec().decode(rows.getValue());
        IndexWriter.Entry entry =
            writer.computeStoredEntry(
                context, other, TableLayout.toLocator(rows.getKey()), _ -> {});
        if (entry == null || Arrays.mismatch(prefix, entry.key()) != prefix.length) {
          continue;
        }
        if (!exists && Arrays.mismatch(ownKey, entry.key()) == ownKey.length) {
          exists = true;
          continue;
        }
        Object[] otherValues = writer.computeValues(context, other);
        if (conflict == null
            && canConflict(otherValues)
            && conflicts(context, values, otherValues)
            && transaction.lockIfPresent(rows.getKey(), LockMode.KEY_SHARE) != null) {
          conflict = new Conflict(rows.getKey(), other);
        }
      }
    }
    if (exists && conflict != null) {
      return conflict;
    }
    transaction.recordConstraintScan(prefix, KeyCodec.getSuccessor(prefix));
    return null;
  }

  private boolean canConflict(Object[] values) {
    return !Arrays.asList(values).contains(null)
        && !(hasDisjointRanges && ((RangeValue) values[equalityCount]).isEmpty());
  }

  /** A deferred check may be of a row that is gone, which conflicts with nothing. */
  private @Nullable Conflict findConflict(
      ExecutionContext context, Object[] values, boolean isIndexed, boolean hasOtherWriters) {
    Scan scan = scanEntries(context, values, isIndexed, hasOtherWriters);
    if (scan.exists() && scan.conflict() != null) {
      return scan.conflict();
    }
    if (!scan.exists() && hasDisjointRanges) {
      checkNextRow(context, values, hasOtherWriters);
    }
    if (hasOtherWriters && Arrays.compareUnsigned(scan.from(), scan.to()) < 0) {
      context.getTransaction().recordConstraintScan(scan.from(), scan.to());
    }
    return null;
  }

  private Scan scanEntries(
      ExecutionContext context, Object[] values, boolean isIndexed, boolean hasOtherWriters) {
    Transaction transaction = context.getTransaction();
    byte[] ownKey = codec.encode(values);
    byte[] from = findScanStart(values);
    byte[] to = KeyCodec.getSuccessor(codec.encode(values, equalityCount));
    boolean exists = !isIndexed;
    Conflict conflict = null;
    try (KeyCursor entries = transaction.scanForConstraint(from, to)) {
      while (!(exists && conflict != null) && entries.next()) {
        byte[] key = entries.getKey();
        if (!exists && Arrays.mismatch(ownKey, key) == ownKey.length) {
          exists = true;
          continue;
        }
        byte[] rowKey = layout.toRowKey(entries.getValue());
        Object[] other = readNewestRow(transaction, rowKey);
        if (other == null || (index.callsRoutine() && !writer.coversRow(context, other))) {
          continue;
        }
        Object[] otherValues = writer.computeValues(context, other);
        byte[] otherKey = codec.encode(otherValues);
        if (Arrays.mismatch(otherKey, key) != otherKey.length) {
          // A commit since the start of the scan has removed the entry.
          continue;
        }
        if (hasDisjointRanges && precedesRange(otherValues[equalityCount], values)) {
          to = key;
          break;
        }
        // The lock waits for a transaction that is deleting the entry.
        if (conflict == null
            && conflicts(context, values, otherValues)
            && (!hasOtherWriters || transaction.lockIfPresent(key, LockMode.KEY_SHARE) != null)) {
          conflict = new Conflict(rowKey, other);
        }
      }
    }
    return new Scan(from, to, exists, conflict);
  }

  /**
   * Checks the row whose range follows that of a deleted row with {@code values}. Its own check may
   * have ended at that row, which then was still unchecked.
   */
  private void checkNextRow(ExecutionContext context, Object[] values, boolean hasOtherWriters) {
    Transaction transaction = context.getTransaction();
    Object[] next = null;
    try (KeyCursor entries =
        transaction.scanWithoutValidation(
            codec.encode(values, equalityCount), codec.encode(values), true)) {
      while (next == null && entries.next()) {
        next = readIndexedRow(context, entries);
      }
    }
    if (next == null) {
      return;
    }
    Object[] nextValues = writer.computeValues(context, next);
    Conflict conflict =
        canConflict(nextValues) ? findConflict(context, nextValues, true, hasOtherWriters) : null;
    if (conflict != null) {
      throw createViolation(context, "conflicting key value violates", next, conflict);
    }
  }

  /** Returns the row of the current entry, or null if a later commit has removed the entry. */
  private Object @Nullable [] readIndexedRow(ExecutionContext context, KeyCursor entries) {
    Object[] row = readNewestRow(context.getTransaction(), layout.toRowKey(entries.getValue()));
    if (row == null) {
      return null;
    }
    byte[] key = codec.encode(writer.computeValues(context, row));
    return Arrays.mismatch(key, entries.getKey()) == key.length ? row : null;
  }

  /**
   * Ranges are in descending order, so this skips those that start after the end of the new one.
   */
  private byte[] findScanStart(Object[] values) {
    if (!hasDisjointRanges) {
      return codec.encode(values, equalityCount);
    }
    Object[] start = values.clone();
    RangeValue.Bound end = ((RangeValue) values[equalityCount]).getHull().upper();
    start[equalityCount] = new RangeValue(List.of(new RangeValue.Span(end, end)));
    return codec.encode(start);
  }

  private boolean precedesRange(@Nullable Object other, Object[] values) {
    return !(other instanceof RangeValue range)
        || range.isEmpty()
        || range.precedes(
            (RangeValue) values[equalityCount], index.keys().getLast().type().getSubtype());
  }

  private boolean conflicts(ExecutionContext context, Object[] values, Object[] otherValues) {
    for (int number = equalityCount; number < values.length; number++) {
      if (!(operators
                  .get(number - equalityCount)
                  .call(context, new Object[] {values[number], otherValues[number]})
              instanceof Boolean holds
          && holds)) {
        return false;
      }
    }
    return true;
  }

  private Object @Nullable [] readNewestRow(Transaction transaction, byte[] rowKey) {
    try (KeyCursor rows =
        transaction.scanForConstraint(rowKey, Arrays.copyOf(rowKey, rowKey.length + 1))) {
      return rows.next() ? layout.getRowCodec().decode(rows.getValue()) : null;
    }
  }

  private SqlException createViolation(
      ExecutionContext context, String problem, Object[] row, Conflict conflict) {
    String detail =
        writer.describeKey(context, row)
            + " conflicts with existing "
            + writer.describeKey(context, conflict.row()).replaceFirst("Key", "key")
            + ".";
    return Violations.create(
            context,
            SqlState.EXCLUSION_VIOLATION,
            table,
            problem + " exclusion constraint \"" + index.name() + "\"",
            detail)
        .with(SqlException.Field.CONSTRAINT, index.name());
  }
}
