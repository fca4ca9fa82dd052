package dev.quorate.sql.dml;

import dev.quorate.sql.ast.TriggerStatement.Event;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Publication;
import dev.quorate.sql.catalog.PublishedTable;
import dev.quorate.sql.catalog.ReplicaIdentity;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.Annotation;
import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.table.ColumnMap;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.Transaction;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Logs the {@link Annotation}s of one kind of write to a published table. */
final class RowPublisher {
  private final Table table;
  private final RowCodec codec;
  private final Publication.Action action;
  private final boolean hasFullIdentity;
  private final int[] identityPositions;

  /** Whether the write can give a row another replica identity. */
  private final boolean changesIdentity;

  /** Why a consumer could not find the old row, or null if it can. */
  private final @Nullable String restriction;

  private RowPublisher(
      Catalog catalog,
      Table table,
      Publication.Action action,
      BitSet changedColumns,
      List<PublishedTable> publications) {
    this.table = table;
    this.action = action;
    codec = new TableLayout(table).getRowCodec();
    ReplicaIdentity identity = ReplicaIdentity.get(catalog, table);
    BitSet identityColumns = identity.findColumns(table);
    hasFullIdentity = identity.isFull();
    identityPositions = identityColumns.stream().toArray();
    changesIdentity = identityColumns.intersects(changedColumns);
    restriction =
        action == Publication.Action.INSERT ? null : findRestriction(publications, identityColumns);
  }

  /** Returns null if no publication sends {@code action} for {@code table}. */
  static @Nullable RowPublisher create(
      Catalog catalog, Table table, Publication.Action action, BitSet changedColumns) {
    List<PublishedTable> publications = listPublications(catalog, table, action);
    return publications.isEmpty()
        ? null
        : new RowPublisher(catalog, table, action, changedColumns, publications);
  }

  /**
   * Returns a publisher that refuses the old rows of one of {@code kinds} of write to {@code
   * table}, or null. If the statement may prune the partitions that refuse them, only a row of one
   * is refused.
   */
  static @Nullable RowPublisher findRefusing(
      Catalog catalog, Table table, List<Event> kinds, BooleanSupplier mayPrunePartitions) {
    for (Event kind : kinds) {
      if (kind == Event.INSERT || catalog.list(Publication.class).isEmpty()) {
        continue;
      }
      List<Table> leaves =
          catalog.listSubtree(table).stream().filter(leaf -> !leaf.isPartitioned()).toList();
      List<RowPublisher> refusing =
          leaves.stream()
              .map(leaf ->
                  create(catalog, leaf, Publication.Action.valueOf(kind.name()), new BitSet()))
              .filter(Objects::nonNull)
              .filter(publisher -> !publisher.hasIdentity())
              .toList();
      if (!refusing.isEmpty()
          && (refusing.size() == leaves.size() || !mayPrunePartitions.getAsBoolean())) {
        return refusing.getFirst();
      }
    }
    return null;
  }

  private static List<PublishedTable> listPublications(
      Catalog catalog, Table table, Publication.Action action) {
    // A view's writer has a transient table.
    return catalog.find(Table.class, table.oid()) == null
        ? List.of()
        : PublishedTable.listAll(catalog, table).stream()
            .filter(published -> published.publishes(action))
            .toList();
  }

  private @Nullable String findRestriction(
      List<PublishedTable> publications, BitSet identityColumns) {
    for (PublishedTable published : publications) {
      ColumnMap map = ColumnMap.of(published.relation(), table);
      if (!RowFilters.findColumns(published.findFilter()).stream()
          .allMatch(position -> identityColumns.get(map.toPartitionPosition(position)))) {
        return "Column used in the publication WHERE expression is not part of the replica identity.";
      }
      BitSet missingColumns = (BitSet) identityColumns.clone();
      published
          .listColumns()
          .forEach(position -> missingColumns.clear(map.toPartitionPosition(position)));
      if (published.hasColumnList() && (hasFullIdentity || !missingColumns.isEmpty())) {
        return "Column list used by the publication does not cover the replica identity.";
      }
    }
    return null;
  }

  /** Logs the replacement of the stored {@code oldValue} by {@code newValue}. */
  void publishRow(Transaction transaction, byte @Nullable [] oldValue, byte @Nullable [] newValue) {
    if (oldValue != null) {
      requireIdentity();
      if (newValue == null) {
        Annotation.write(transaction, Annotation.Kind.DELETE, table.oid(), toIdentity(oldValue));
      } else if (hasFullIdentity
          || (changesIdentity && !Arrays.equals(toIdentity(oldValue), toIdentity(newValue)))) {
        Annotation.write(transaction, Annotation.Kind.OLD_ROW, table.oid(), toIdentity(oldValue));
      }
    }
    if (newValue != null) {
      Annotation.Kind kind = oldValue == null ? Annotation.Kind.INSERT : Annotation.Kind.UPDATE;
      Annotation.write(transaction, kind, table.oid(), newValue);
    }
  }

  /** Returns the row {@code value} with nulls outside its replica identity. */
  private byte[] toIdentity(byte[] value) {
    if (hasFullIdentity) {
      return value;
    }
    Object[] row = new Object[table.columns().size()];
    codec.decodeColumns(value, identityPositions, row, 0);
    return codec.encode(row);
  }

  private boolean hasIdentity() {
    return restriction == null && (hasFullIdentity || identityPositions.length > 0);
  }

  void requireIdentity() {
    if (hasIdentity()) {
      return;
    }
    boolean isUpdate = action == Publication.Action.UPDATE;
    String message =
        (isUpdate ? "cannot update" : "cannot delete from") + " table \"" + table.name() + "\"";
    if (restriction != null) {
      throw new SqlException(SqlState.INVALID_COLUMN_REFERENCE, message)
          .with(SqlException.Field.DETAIL, restriction);
    }
    throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            message
                + " because it does not have a replica identity and publishes "
                + (isUpdate ? "updates" : "deletes"))
        .with(SqlException.Field.HINT, "Set REPLICA IDENTITY with ALTER TABLE.");
  }
}
