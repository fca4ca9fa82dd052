package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Column;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.sql.type.DataType;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.KeyCursor;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.LockedRow;
import dev.quorate.transaction.Transaction;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the row of an unpartitioned table that a publisher's replica identity names. */
final class IdentityLookup {
  private final TableLayout layout;
  private final List<Column> columns;

  /** Null if each lookup scans the table. */
  private final @Nullable Index index;

  private final KeyCodec keyCodec;
  private final int[] keyPositions;

  /** The columns to compare, if {@link #index} can have several rows for one key. */
  private final int[] comparedPositions;

  /**
   * Plans lookups by {@code identityColumns}.
   *
   * @param isFullIdentity whether those are all the publisher's columns, and so need not be unique
   */
  IdentityLookup(Table table, BitSet identityColumns, boolean isFullIdentity) {
    layout = new TableLayout(table);
    columns = table.columns();
    index =
        table.indexes().stream()
            .filter(candidate ->
                candidate.valid()
                    && !candidate.isInverted()
                    && !candidate.isExclusion()
                    && candidate.coversPlainColumns()
                    && candidate.keys().stream()
                        .allMatch(key -> identityColumns.get(key.position())))
            .max(
                Comparator.comparing(Index::isPrimary)
                    .thenComparing(Index::isUnique)
                    .thenComparingInt(candidate -> candidate.keys().size()))
            .orElse(null);
    if (!isFullIdentity && (index == null || index.kind() == Index.Kind.NON_UNIQUE)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "logical replication target relation \""
              + table.name()
              + "\" has no primary key or unique index within the publisher's replica identity, and the published relation does not have REPLICA IDENTITY FULL");
    }
    keyCodec = index == null ? layout.getKeyCodec() : TableLayout.createKeyCodec(index);
    keyPositions =
        index == null ? new int[0] : index.keys().stream().mapToInt(Index.Key::position).toArray();
    boolean isKey =
        index != null
            && index.isUnique()
            && Arrays.stream(keyPositions).allMatch(key -> table.columns().get(key).notNull());
    comparedPositions = isKey ? new int[0] : identityColumns.stream().toArray();
  }

  /** Locks and returns one row that has the identity columns of {@code identity}, or null. */
  @Nullable LockedRow lockRow(Transaction transaction, Object[] identity, LockMode mode) {
    byte[] prefix = keyCodec.encodeRow(identity, keyPositions);
    if (usesPrimaryKey()) {
      byte[] value = transaction.findForUpdate(prefix, mode, ColumnMasks.NONE);
      return value == null ? null : new LockedRow(prefix, value);
    }
    LockedRow row =
        lockMatchingRow(transaction, prefix, mode, other -> isIdentical(other, identity));
    // The publisher can have changed a value's form without a change in the stream, as its scale.
    return row != null || comparedPositions.length == 0
        ? row
        : lockMatchingRow(transaction, prefix, mode, other -> isEqual(other, identity));
  }

  private @Nullable LockedRow lockMatchingRow(
      Transaction transaction, byte[] prefix, LockMode mode, Predicate<Object[]> matches) {
    boolean readsRows = index == null || index.isPrimary();
    try (KeyCursor cursor =
        transaction.scanWithoutValidation(prefix, KeyCodec.getSuccessor(prefix), false)) {
      while (cursor.next()) {
        byte[] key = readsRows ? cursor.getKey() : layout.toRowKey(cursor.getValue());
        byte[] value = readsRows ? cursor.getValue() : transaction.getWithoutValidation(key);
        if (value != null && hasIdentity(value, prefix, matches)) {
          LockedRow row = transaction.lockRow(key, value, mode, ColumnMasks.NONE, _ -> true);
          // A local transaction can have changed the row during the wait.
          if (row != null && hasIdentity(row.value(), prefix, matches)) {
            return row;
          }
        }
      }
    }
    return null;
  }

  /** Returns null if the row's key is not in {@code identity}. It is thread-safe. */
  byte @Nullable [] findRowKey(Object[] identity) {
    return usesPrimaryKey() ? keyCodec.encodeRow(identity, keyPositions) : null;
  }

  private boolean usesPrimaryKey() {
    return index != null && index.isPrimary() && index.isUnique();
  }

  private boolean hasIdentity(byte[] value, byte[] prefix, Predicate<Object[]> matches) {
    Object[] row = layout.getRowCodec().decode(value);
    return matches.test(row) && Arrays.equals(keyCodec.encodeRow(row, keyPositions), prefix);
  }

  private boolean isIdentical(Object[] row, Object[] identity) {
    return layout.getRowCodec().hasIdenticalColumns(row, identity, comparedPositions);
  }

  /** A column whose type has no equality must be identical. */
  private boolean isEqual(Object[] row, Object[] identity) {
    return Arrays.stream(comparedPositions)
        .allMatch(position -> {
          DataType type = columns.get(position).type();
          return (row[position] != null && identity[position] != null && type.isComparable())
              ? type.compare(row[position], identity[position]) == 0
              : layout.getRowCodec().hasIdenticalColumns(row, identity, new int[] {position});
        });
  }
}
