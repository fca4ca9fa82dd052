package dev.quorate.sql.dml;

import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.PartitionTree;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.LockedRow;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies a publisher's row changes to one table. As in PostgreSQL, it fires row triggers but no
 * statement triggers, and ignores a change to a row that is missing. Each change is one statement,
 * which has locked the table. It is valid for one catalog, and one thread uses it.
 */
public final class SubscribedTableWriter {
  /** Bounds the plans for the combinations of unchanged columns. */
  private static final int MAX_UPDATER_COUNT = 64;

  private final Table table;
  private final BitSet identityColumns;
  private final boolean isFullIdentity;
  private final RowInserter inserter;
  private final RowDeleter deleter;
  private final Map<BitSet, RowUpdater> updatersByColumns = new HashMap<>();
  private final @Nullable PartitionRouter router;
  private final Map<Integer, IdentityLookup> lookupsByTableOid = new ConcurrentHashMap<>();

  /** By position; null for the columns that the publisher supplies. */
  private final Scalar[] defaults;

  /** The last two parameters are those of {@link IdentityLookup}. */
  public SubscribedTableWriter(
      ExecutionContext context,
      Table table,
      BitSet publishedColumns,
      BitSet identityColumns,
      boolean isFullIdentity) {
    this.table = table;
    this.identityColumns = identityColumns;
    this.isFullIdentity = isFullIdentity;
    TableExpressions expressions = new TableExpressions(context, table);
    inserter = TableWriter.forInsert(expressions);
    deleter = TableWriter.forDelete(expressions);
    router = table.isPartitioned() ? new PartitionRouter(expressions) : null;
    defaults = new Scalar[table.columns().size()];
    table.getLivePositions().stream()
        .filter(position -> !publishedColumns.get(position))
        .forEach(position -> defaults[position] = expressions.compileDefault(position));
  }

  /** Inserts {@code row}, which has the published columns. */
  public void insertRow(ExecutionContext context, Object[] row) {
    long rowBytes = 0;
    for (int position = 0; position < row.length; position++) {
      if (defaults[position] != null) {
        row[position] = defaults[position].evaluate(row, context);
        rowBytes = Scalars.reserveRow(rowBytes, defaults[position], row[position]);
      }
    }
    if (inserter.fireBeforeTriggers(context, row)) {
      inserter.prepare(context, row);
      inserter.insert(context, row);
    }
    context.runEndActions();
  }

  /** Copies {@code columns} of {@code newRow} to the row that {@code identity} names. */
  public void updateRow(
      ExecutionContext context, Object[] identity, Object[] newRow, BitSet columns) {
    LockedRow old = lockRow(context, identity, LockMode.UPDATE);
    if (old != null) {
      getUpdater(context, columns).applyPublishedUpdate(context, old.key(), old.value(), newRow);
      context.runEndActions();
    }
  }

  public void deleteRow(ExecutionContext context, Object[] identity) {
    LockedRow old = lockRow(context, identity, LockMode.EXCLUSIVE);
    if (old != null) {
      deleter.delete(context, old.key(), old.value());
      context.runEndActions();
    }
  }

  /**
   * Returns the key of the row that {@code identity} names, or null if that takes a search or no
   * row has been looked up yet. Unlike the other methods, it is thread-safe.
   */
  public byte @Nullable [] findRowKey(Object[] identity) {
    IdentityLookup lookup = lookupsByTableOid.get(table.oid());
    return lookup == null ? null : lookup.findRowKey(identity);
  }

  private @Nullable LockedRow lockRow(ExecutionContext context, Object[] identity, LockMode mode) {
    PartitionTree leaf = router == null ? null : router.lockLeaf(context, identity);
    return lookupsByTableOid
        .computeIfAbsent(leaf == null ? table.oid() : leaf.getTable().oid(), _ -> planLookup(leaf))
        .lockRow(
            context.getTransaction(),
            leaf == null ? identity : leaf.getColumns().toPartitionRow(identity),
            mode);
  }

  private IdentityLookup planLookup(@Nullable PartitionTree leaf) {
    if (leaf == null) {
      return new IdentityLookup(table, identityColumns, isFullIdentity);
    }
    BitSet leafColumns = new BitSet();
    identityColumns.stream().map(leaf.getColumns()::toPartitionPosition).forEach(leafColumns::set);
    return new IdentityLookup(leaf.getTable(), leafColumns, isFullIdentity);
  }

  private RowUpdater getUpdater(ExecutionContext context, BitSet columns) {
    RowUpdater updater = updatersByColumns.get(columns);
    if (updater == null) {
      SortedMap<Integer, Scalar> assignments = new TreeMap<>();
      columns.stream()
          .forEach(position ->
              assignments.put(
                  position, new Slot(position, table.columns().get(position).type(), "")));
      updater =
          TableWriter.forUpdate(new TableExpressions(context, table), assignments, Slot.NO_INDEX);
      if (updatersByColumns.size() == MAX_UPDATER_COUNT) {
        updatersByColumns.clear();
      }
      updatersByColumns.put(columns, updater);
    }
    return updater;
  }
}
