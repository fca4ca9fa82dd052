package dev.quorate.sql.dml;

import dev.quorate.sql.ast.TriggerStatement;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.executor.LockRows;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.PartitionTree;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.LockMode;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Updates each row with the updater of its leaf, or moves it to the leaf of its new key. */
final class PartitionedUpdater extends RowUpdater {
  private final PartitionRouter router;
  private final SortedMap<Integer, Scalar> assignments;
  private final boolean changesKey;
  private final boolean hasReferrers;
  private final boolean hasTriggers;

  /** These evaluate the assignments on the statement's frame. */
  private final LeafPlans<RowUpdater> directUpdaters;

  /** The frame of these is the new row, with the positions of the root. */
  private final LeafPlans<RowUpdater> copyingUpdaters;

  private final LeafPlans<RowInserter> inserters;
  private final LeafPlans<RowDeleter> deleters;

  PartitionedUpdater(
      TableExpressions expressions,
      RowRules rules,
      SortedMap<Integer, Scalar> assignments,
      int firstSlot) {
    super(expressions, rules, assignments, firstSlot, null);
    hasTriggers =
        StatementTriggers.mayFire(
            expressions.getCatalog(), expressions.getTable(), TriggerStatement.Event.UPDATE);
    this.assignments = assignments;
    deleters = new LeafPlans<>(expressions, (leafExpressions, _) -> forDelete(leafExpressions));
    inserters = new LeafPlans<>(expressions, (leafExpressions, _) -> forInsert(leafExpressions));
    router = new PartitionRouter(expressions);
    changesKey = router.getKeyColumns().intersects(rules.getChangedColumns());
    hasReferrers = LeafPlans.hasReferrers(expressions.getCatalog(), router.getRoot());
    directUpdaters =
        new LeafPlans<>(
            expressions,
            (leafExpressions, _) -> forUpdate(leafExpressions, assignments, firstSlot));
    copyingUpdaters =
        new LeafPlans<>(
            expressions,
            (leafExpressions, leaf) -> {
              SortedMap<Integer, Scalar> copies = new TreeMap<>();
              assignments.forEach((position, value) ->
                  copies.put(
                      leaf.getColumns().toPartitionPosition(position),
                      new Slot(position, value.type(), "")));
              return forUpdate(leafExpressions, copies, Slot.NO_INDEX);
            });
  }

  @Override
  boolean removesParents() {
    return hasReferrers;
  }

  @Override
  boolean tryUpdate(
      ExecutionContext context, byte[] key, byte[] value, Object[] frame, int firstSlot) {
    return tryUpdate(context, key, value, frame, firstSlot, true);
  }

  @Override
  boolean tryUpdateOnConflict(
      ExecutionContext context, byte[] key, byte[] value, Object[] frame, int firstSlot) {
    return tryUpdate(context, key, value, frame, firstSlot, false);
  }

  private boolean tryUpdate(
      ExecutionContext context,
      byte[] key,
      byte[] value,
      Object[] frame,
      int firstSlot,
      boolean mayMove) {
    PartitionTree leaf = LeafPlans.lockLeaf(context, router.getRoot(), key);
    if (!changesKey && !hasTriggers && leaf.getColumns().isIdentity()) {
      return directUpdaters.getPlan(context, leaf).tryUpdate(context, key, value, frame, firstSlot);
    }
    Object[] row = computeRow(context, leaf, value, frame);
    if (LockRows.isAlreadyModified(context.getTransaction(), key)) {
      return false;
    }
    StoredRow after = storeRow(context, leaf, key, value, row, mayMove);
    if (after == null) {
      return false;
    }
    if (firstSlot != Slot.NO_INDEX) {
      System.arraycopy(
          router.getRoot().getLayout().getRowCodec(after.key()).decode(after.value()),
          0,
          frame,
          firstSlot,
          row.length);
      frame[firstSlot + row.length] = after.key();
    }
    return true;
  }

  /** Returns the new version with the positions of its leaf. */
  @Override
  @Nullable StoredRow update(ExecutionContext context, byte[] key, byte[] value, Object[] frame) {
    PartitionTree leaf = LeafPlans.lockLeaf(context, router.getRoot(), key);
    return storeRow(context, leaf, key, value, computeRow(context, leaf, value, frame), true);
  }

  /** As in PostgreSQL's apply worker, a row that moves fires no UPDATE trigger. */
  @Override
  void applyPublishedUpdate(ExecutionContext context, byte[] key, byte[] value, Object[] frame) {
    PartitionTree leaf = LeafPlans.lockLeaf(context, router.getRoot(), key);
    Object[] row = computeRow(context, leaf, value, frame);
    PartitionTree target = changesKey ? router.lockLeaf(context, row) : leaf;
    if (target.equals(leaf)) {
      storeRow(context, leaf, key, value, row, true);
    } else {
      context.getTransaction().dependOnPendingChanges(key, ColumnMasks.ALL, null);
      moveRow(context, leaf, key, value, target, row);
    }
  }

  private Object[] computeRow(
      ExecutionContext context, PartitionTree leaf, byte[] value, Object[] frame) {
    Object[] row = leaf.getLayout().getRowCodec().decode(value);
    Scalars.assignAll(assignments, row, frame, context);
    return row;
  }

  private @Nullable StoredRow storeRow(
      ExecutionContext context,
      PartitionTree leaf,
      byte[] key,
      byte[] value,
      Object[] row,
      boolean mayMove) {
    context.getTransaction().dependOnPendingChanges(key, ColumnMasks.ALL, null);
    RowUpdater updater = copyingUpdaters.getPlan(context, leaf);
    if (updater.hasBeforeTriggers()) {
      Object[] leafRow = leaf.getColumns().toPartitionRow(row);
      if (!updater.fireBeforeTriggers(context, key, value, leafRow)) {
        return null;
      }
      System.arraycopy(leaf.getColumns().toParentRow(leafRow), 0, row, 0, row.length);
    }
    PartitionTree target =
        changesKey || updater.hasBeforeTriggers() ? router.lockLeaf(context, row) : leaf;
    if (target.equals(leaf)) {
      return updater.hasBeforeTriggers()
          ? updater.replaceRow(context, key, value, leaf.getColumns().toPartitionRow(row), row)
          : updater.update(context, key, value, row);
    }
    if (!mayMove) {
      throw SqlException.unsupported(
          "an ON CONFLICT DO UPDATE that moves a row to another partition");
    }
    return moveRow(context, leaf, key, value, target, row);
  }

  private @Nullable StoredRow moveRow(
      ExecutionContext context,
      PartitionTree source,
      byte[] key,
      byte[] value,
      PartitionTree target,
      Object[] row) {
    RowInserter inserter = inserters.getPlan(context, target);
    RowDeleter deleter = deleters.getPlan(context, source);
    if (!deleter.fireBeforeTriggers(context, key, value, null)) {
      return null;
    }
    RowTriggers sourceTriggers = copyingUpdaters.getPlan(context, source).triggers;
    if (!PartitionedInserter.fireLeafTriggers(context, router, target, inserter, row)) {
      // As in PostgreSQL, the deletion stands.
      context.getTransaction().lockAndReread(key, value, LockMode.EXCLUSIVE, ColumnMasks.NONE);
      if (sourceTriggers != null) {
        sourceTriggers.captureMove(context, deleter.codec.decode(value), null);
      }
      deleter.writeRow(context, new StoredRow(key, value, deleter.codec.decode(value)), null);
      return null;
    }
    Object[] targetRow = target.getColumns().toPartitionRow(row);
    inserter.prepare(context, targetRow);
    context.getTransaction().lockAndReread(key, value, LockMode.EXCLUSIVE, ColumnMasks.NONE);
    if (sourceTriggers != null) {
      sourceTriggers.captureMove(
          context,
          deleter.codec.decode(value),
          source.getColumns().toPartitionRow(target.getColumns().toParentRow(targetRow)));
    }
    return deleter.moveRow(
        context,
        new StoredRow(key, value, deleter.codec.decode(value)),
        inserter,
        targetRow,
        source.getColumns().toPartitionRow(target.getColumns().toParentRow(targetRow)),
        context.withCurrentCatalog().getCatalog().listAncestry(target.getTable()));
  }
}
