package dev.quorate.sql.dml;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.catalog.Catalog;
import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Publication;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.codec.RowCodec;
import dev.quorate.sql.executor.Counters;
import dev.quorate.sql.executor.LockRows;
import dev.quorate.sql.executor.RelationCounter;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.runtime.ActiveStatements;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.TableLayout;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.LockMode;
import dev.quorate.transaction.Transaction;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of one table, for INSERT, UPDATE, DELETE, MERGE, ON CONFLICT, COPY and
 * foreign-key actions. Every row takes these steps, in this order:
 *
 * <ol>
 *   <li>BEFORE ROW triggers, which can change the row or skip it.
 *   <li>{@link #prepareRow}: generated columns, policies, NOT NULL, CHECK. It writes nothing, so
 *       the caller may still discard the row. A deletion has no such step.
 *   <li>{@link #writeRow}: the row under its key, its annotation if it is published, the index
 *       entries, check options, and then the events for the end of the statement.
 * </ol>
 *
 * <p>The subclasses only supply the old and the new row, and the locks and dependencies of the old
 * one.
 */
public abstract sealed class TableWriter permits RowInserter, RowUpdater, RowDeleter {
  final RowCodec codec;
  final WriteFootprint footprint;

  /** Null if the table has none for this kind of write. */
  final @Nullable RowTriggers triggers;

  /** Null if the statement has no policy and no check option. */
  final @Nullable RowGuard guard;

  private final Table table;
  private final Counters<RelationCounter> counters;
  private final int columnCount;
  private final RowKeys keys;
  private final boolean hasDeferrableForeignKey;

  /** Null for insertions. */
  private final @Nullable AddedReferrers addedReferrers;

  final int[] changedPositions;
  private final long changedMask;

  /** Null unless a publication sends this kind of write. */
  private final @Nullable RowPublisher publisher;

  /** For the deletion of a row that an update moves to another partition. */
  private final @Nullable RowPublisher movePublisher;

  TableWriter(
      TableExpressions expressions,
      WriteFootprint footprint,
      BitSet changedColumns,
      @Nullable RowTriggers triggers,
      Publication.Action action) {
    this.triggers = triggers;
    guard = RowGuard.create(expressions);
    table = expressions.getTable();
    counters = expressions.getContext().getCounters(table, null);
    TableLayout layout = new TableLayout(expressions.getTable());
    codec = layout.getRowCodec();
    this.footprint = footprint;
    columnCount = expressions.getTable().columns().size();
    keys = new RowKeys(expressions, layout);
    hasDeferrableForeignKey =
        table.constraints().stream()
            .anyMatch(constraint ->
                constraint instanceof Constraint.ForeignKey
                    && table.getTiming(constraint) != Constraint.Timing.NOT_DEFERRABLE);
    changedPositions = changedColumns.stream().toArray();
    changedMask = ColumnMasks.of(changedColumns);
    Catalog catalog = expressions.getCatalog();
    addedReferrers =
        action == Publication.Action.INSERT ? null : new AddedReferrers(catalog, table);
    publisher = RowPublisher.create(catalog, table, action, changedColumns);
    movePublisher =
        table.partition() == null
            ? null
            : RowPublisher.create(catalog, table, Publication.Action.DELETE, changedColumns);
  }

  /** Creates a writer of whole rows. */
  TableWriter(
      TableExpressions expressions, WriteFootprint footprint, TriggerStatement.Event event) {
    this(
        expressions,
        footprint,
        RowRules.getAllColumns(expressions.getTable()),
        RowTriggers.compile(expressions, event, new BitSet()),
        Publication.Action.valueOf(event.name()));
  }

  public static RowInserter forInsert(TableExpressions expressions) {
    if (ViewModification.isView(expressions.getCatalog(), expressions.getTable())) {
      return new ViewInserter(expressions);
    }
    return expressions.getTable().isPartitioned()
        ? new PartitionedInserter(expressions)
        : new RowInserter(expressions, new RowRules(expressions));
  }

  /**
   * Plans an update, which touches only the indexes and constraints of the columns that it changes.
   *
   * @param assignments maps column positions to expressions over the caller's frame
   * @param firstSlot where that frame has the old row, or {@link Slot#NO_INDEX}
   */
  static RowUpdater forUpdate(
      TableExpressions expressions, SortedMap<Integer, Scalar> assignments, int firstSlot) {
    RowRules rules = createRules(expressions, assignments);
    if (expressions.getTable().isPartitioned()) {
      return new PartitionedUpdater(expressions, rules, assignments, firstSlot);
    }
    RowTriggers triggers =
        RowTriggers.compile(expressions, TriggerStatement.Event.UPDATE, rules.getChangedColumns());
    // A BEFORE trigger can change any column.
    boolean changesAll = triggers != null && triggers.hasBeforeTriggers();
    return new RowUpdater(
        expressions,
        changesAll ? new RowRules(expressions) : rules,
        assignments,
        firstSlot,
        triggers);
  }

  /** Plans an update that only corrects stored values, and so fires no trigger. */
  static RowUpdater forRepair(
      TableExpressions expressions, SortedMap<Integer, Scalar> assignments) {
    return new RowUpdater(
        expressions, createRules(expressions, assignments), assignments, Slot.NO_INDEX, null);
  }

  /**
   * Returns the columns that UPDATE OF counts as targets: those assigned, and those generated from
   * them.
   */
  static BitSet findTargetColumns(
      TableExpressions expressions, SortedMap<Integer, Scalar> assignments) {
    return expressions.getCatalog().getTriggers(expressions.getTable().oid()).isEmpty()
        ? new BitSet()
        : createRules(expressions, assignments).getChangedColumns();
  }

  private static RowRules createRules(
      TableExpressions expressions, SortedMap<Integer, Scalar> assignments) {
    BitSet assignedColumns = new BitSet();
    assignments.keySet().forEach(assignedColumns::set);
    return new RowRules(expressions, assignedColumns);
  }

  final boolean hasBeforeTriggers() {
    return triggers != null && triggers.hasBeforeTriggers();
  }

  /**
   * Returns false if a BEFORE trigger skips the change of the locked row {@code value}. Otherwise
   * {@code newRow}, a whole row or null for a deletion, has the triggers' values.
   */
  final boolean fireBeforeTriggers(
      ExecutionContext context, byte[] key, byte[] value, Object @Nullable [] newRow) {
    if (triggers == null || !triggers.hasBeforeTriggers()) {
      return true;
    }
    Transaction transaction = context.getTransaction();
    transaction.dependOnPendingChanges(key, ColumnMasks.ALL, null);
    int writePosition = transaction.getWritePosition();
    if (!triggers.fireBefore(context, codec.decode(value), key, newRow)) {
      return false;
    }
    if (transaction.isWrittenByNestedStatement(key, writePosition)) {
      throw LockRows.createTriggeredChangeError();
    }
    return true;
  }

  static RowDeleter forDelete(TableExpressions expressions) {
    return expressions.getTable().isPartitioned()
        ? new PartitionedDeleter(expressions)
        : new RowDeleter(expressions);
  }

  /**
   * Returns whether a bulk load may replace {@link #writeRow} for prepared rows. A load builds the
   * rows and the indexes, and queues no event.
   */
  public boolean allowsBulkLoad() {
    return guard == null
        && triggers == null
        && publisher == null
        && Arrays.stream(footprint.indexes()).noneMatch(index -> index.getIndex().isExclusion())
        && footprint.incomingKeys().length + footprint.outgoingKeys().length == 0;
  }

  /** Returns whether a key that a foreign key references can be removed. */
  boolean removesParents() {
    return footprint.incomingKeys().length > 0;
  }

  final boolean checksSeveralParents() {
    return footprint.outgoingKeys().length > 1;
  }

  /** Returns the row that is stored as {@code value}, with the columns at {@code positions} set. */
  final StoredRow decodeRow(byte[] key, byte[] value, int[] positions) {
    Object[] row = new Object[columnCount];
    if (positions.length > 0) {
      codec.decodeColumns(value, positions, row, 0);
    }
    return new StoredRow(key, value, row);
  }

  /**
   * Sets the generated columns of {@code newRow}, and throws if it violates {@code rules}.
   *
   * @param before the version that {@code newRow} replaces, or null for an insertion
   */
  final void prepareRow(
      ExecutionContext context, RowRules rules, @Nullable StoredRow before, Object[] newRow) {
    boolean isValid = rules.completeAndTest(context, newRow);
    if (guard != null) {
      guard.checkPolicies(context, newRow);
    }
    if (!isValid) {
      throw rules.createViolation(
          context, before == null ? newRow : codec.decode(encodeUpdate(before, newRow)));
    }
  }

  /**
   * Replaces {@code before} with {@code newRow}, and returns the new version, if there is one.
   *
   * @param before a locked row with the footprint's key columns, or null for an insertion
   * @param newRow a prepared row, or null for a deletion
   */
  final @Nullable StoredRow writeRow(
      ExecutionContext context, @Nullable StoredRow before, Object @Nullable [] newRow) {
    declareNestedWrite(context);
    if (before != null) {
      requireCurrent(context.getTransaction(), before);
    }
    if (triggers != null && before != null) {
      // A trigger sees the whole row.
      context.getTransaction().dependOnPendingChanges(before.key(), ColumnMasks.ALL, null);
    }
    boolean isRewrite =
        before != null
            && footprint.replacesKey()
            && footprint.outgoingKeys().length > 0
            && context.getTransaction().isWrittenByStatement(before.key());
    StoredRow after = null;
    if (newRow == null) {
      context.getTransaction().delete(Objects.requireNonNull(before).key());
    } else {
      after =
          before == null ? storeNewRow(context, newRow) : storeUpdatedRow(context, before, newRow);
    }
    if (before != null && hasDeferrableForeignKey) {
      DeferredChecks.recordReplacedRow(
          context.getSession(), table, before.key(), after == null ? null : after.key());
    }
    counters.increment(
        newRow == null
            ? RelationCounter.DELETED_ROWS
            : before == null ? RelationCounter.INSERTED_ROWS : RelationCounter.UPDATED_ROWS);
    if (publisher != null) {
      publisher.publishRow(
          context.getTransaction(),
          before == null ? null : before.value(),
          after == null ? null : after.value());
    }
    if (footprint.indexes().length > 0) {
      writeIndexEntries(context, before, after);
    }
    if (after != null) {
      checkViews(context, after);
    }
    queueEvents(context, before, after, isRewrite);
    queueAfterTriggers(context, before, after);
    return after;
  }

  /**
   * Deletes {@code before} from this partition, and stores {@code targetRow} with {@code target}. A
   * foreign key that references one of {@code targetAncestry} sees an update.
   *
   * @param newRow is {@code targetRow} with the positions of this partition
   */
  final StoredRow moveRow(
      ExecutionContext context,
      StoredRow before,
      TableWriter target,
      Object[] targetRow,
      Object[] newRow,
      List<Table> targetAncestry) {
    declareNestedWrite(context);
    target.declareNestedWrite(context);
    requireCurrent(context.getTransaction(), before);
    context.getTransaction().deleteForMove(before.key());
    if (hasDeferrableForeignKey) {
      DeferredChecks.recordReplacedRow(context.getSession(), table, before.key(), null);
    }
    StoredRow after = target.storeNewRow(context, targetRow);
    counters.increment(RelationCounter.DELETED_ROWS);
    target.counters.increment(RelationCounter.INSERTED_ROWS);
    if (movePublisher != null) {
      movePublisher.publishRow(context.getTransaction(), before.value(), null);
    }
    if (target.publisher != null) {
      target.publisher.publishRow(context.getTransaction(), null, after.value());
    }
    writeIndexEntries(context, before, null);
    target.writeIndexEntries(context, null, after);
    target.checkViews(context, after);
    for (ForeignKeyEnforcer foreignKey :
        Stream.concat(Arrays.stream(footprint.incomingKeys()), listAddedKeys(context).stream())
            .toList()) {
      boolean staysInTable =
          targetAncestry.stream().anyMatch(table -> table.oid() == foreignKey.mapping.parent.oid());
      foreignKey.checkReferencedRow(context, before.row(), staysInTable ? newRow : null);
    }
    queueAfterTriggers(context, before, null);
    target.queueEvents(context, null, after, false);
    target.queueAfterTriggers(context, null, after);
    return after;
  }

  /**
   * Throws 27000 if a routine, such as a default or a check, has replaced {@code row} since it was
   * read.
   */
  private static void requireCurrent(Transaction transaction, StoredRow row) {
    if (transaction.isWrittenByNestedStatement(row.key(), 0)
        && !Arrays.equals(
            row.value(), transaction.getForUpdate(row.key(), LockMode.UPDATE, ColumnMasks.NONE))) {
      throw LockRows.createTriggeredChangeError();
    }
  }

  private void declareNestedWrite(ExecutionContext context) {
    if (context.isNested()) {
      ActiveStatements statements = context.getSession().getActiveStatements();
      statements.requireUnaltered(table);
      statements.recordWrite(table.oid());
    }
  }

  private List<ForeignKeyEnforcer> listAddedKeys(ExecutionContext context) {
    return addedReferrers != null && context.hasObsoleteCatalog()
        ? addedReferrers.listEnforcers(context)
        : List.of();
  }

  private void checkViews(ExecutionContext context, StoredRow row) {
    if (guard != null) {
      guard.checkViews(context, row.row(), () -> codec.decode(row.value()));
    }
  }

  private void queueAfterTriggers(
      ExecutionContext context, @Nullable StoredRow before, @Nullable StoredRow after) {
    if (triggers != null && triggers.hasAfterWork()) {
      triggers.queueAfter(
          context,
          before == null ? null : codec.decode(before.value()),
          after == null ? null : codec.decode(after.value()));
    }
  }

  private StoredRow storeNewRow(ExecutionContext context, Object[] row) {
    byte[] key = keys.claimNewKey(context, row);
    byte[] value = codec.encode(row);
    context.getTransaction().put(key, value, ColumnMasks.ALL);
    return new StoredRow(key, value, row);
  }

  private StoredRow storeUpdatedRow(ExecutionContext context, StoredRow before, Object[] row) {
    Transaction transaction = context.getTransaction();
    byte[] value = encodeUpdate(before, row);
    if (footprint.replacesKey()) {
      byte[] newKey = keys.createKey(context, row);
      if (!Arrays.equals(newKey, before.key())) {
        transaction.deleteForMove(before.key());
        keys.claimKey(context, newKey, row);
        transaction.put(newKey, value, ColumnMasks.ALL);
        return new StoredRow(newKey, value, row);
      }
    }
    transaction.put(before.key(), value, changedMask);
    return new StoredRow(before.key(), value, row);
  }

  private byte[] encodeUpdate(StoredRow before, Object[] newRow) {
    return codec.replaceColumns(before.value(), changedPositions, newRow);
  }

  private void writeIndexEntries(
      ExecutionContext context, @Nullable StoredRow before, @Nullable StoredRow after) {
    if (before != null && after != null) {
      byte[] oldLocator = TableLayout.toLocator(before.key());
      byte[] newLocator = TableLayout.toLocator(after.key());
      for (IndexWriter index : footprint.indexes()) {
        index.update(context, before.row(), oldLocator, after.row(), newLocator);
      }
    } else if (after != null) {
      byte[] locator = TableLayout.toLocator(after.key());
      for (IndexWriter index : footprint.indexes()) {
        index.insert(context, after.row(), locator);
      }
    } else if (before != null) {
      byte[] locator = TableLayout.toLocator(before.key());
      for (IndexWriter index : footprint.indexes()) {
        index.delete(context, before.row(), locator);
      }
    }
  }

  /**
   * Queues the foreign-key actions of a row before its checks, as PostgreSQL does.
   *
   * @param isRewrite whether the row can move, and the statement had already written it
   */
  private void queueEvents(
      ExecutionContext context,
      @Nullable StoredRow before,
      @Nullable StoredRow after,
      boolean isRewrite) {
    if (before != null) {
      for (ForeignKeyEnforcer foreignKey : footprint.incomingKeys()) {
        foreignKey.checkReferencedRow(context, before.row(), after == null ? null : after.row());
      }
      for (ForeignKeyEnforcer foreignKey : listAddedKeys(context)) {
        // The footprint may lack the referenced columns.
        foreignKey.checkReferencedRow(
            context,
            codec.decode(before.value()),
            after == null ? null : codec.decode(after.value()));
      }
    }
    if (after != null) {
      for (ForeignKeyEnforcer foreignKey : footprint.outgoingKeys()) {
        if (before == null) {
          foreignKey.checkReferencingRow(context, after);
        } else {
          foreignKey.checkUpdatedReferencingRow(context, before, after, isRewrite);
        }
      }
      if (before != null && hasDeferrableForeignKey) {
        DeferredChecks.recheckUpdatedChild(
            context,
            table,
            after.key(),
            () -> new StoredRow(after.key(), after.value(), codec.decode(after.value())));
      }
    }
  }
}
