package dev.quorate.sql.dml;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.PartitionTree;
import dev.quorate.transaction.ColumnMasks;
import dev.quorate.transaction.LockMode;
import java.util.SortedMap;
import java.util.TreeMap;

/** Updates each row with the updater of its leaf, or moves it to the leaf of its new key. */
final class PartitionedUpdater extends RowUpdater {
  private final PartitionRouter router;
  private final SortedMap<Integer, Scalar> assignments;
  private final boolean changesKey;
  private final boolean hasReferrers;

  /** These evaluate the assignments on the statement's frame. */
  private final LeafPlans<RowUpdater> directUpdaters;

  /** The frame of these is the new row, with the positions of the root. */
  private final LeafPlans<RowUpdater> copyingUpdaters;

  private final LeafPlans<RowInserter> inserters =
      new LeafPlans<>((expressions, _) -> forInsert(expressions));
  private final LeafPlans<RowDeleter> deleters =
      new LeafPlans<>((expressions, _) -> forDelete(expressions));

  PartitionedUpdater(
      TableExpressions expressions,
      RowRules rules,
      SortedMap<Integer, Scalar> assignments,
      int firstSlot) {
    super(expressions, rules, assignments, firstSlot);
    this.assignments = assignments;
    router = new PartitionRouter(expressions);
    changesKey = router.getKeyColumns().intersects(rules.getChangedColumns());
    hasReferrers = LeafPlans.hasReferrers(expressions.getCatalog(), router.getRoot());
    directUpdaters =
        new LeafPlans<>((leafExpressions, _) -> forUpdate(leafExpressions, assignments, firstSlot));
    copyingUpdaters =
        new LeafPlans<>((leafExpressions, leaf) -> {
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
    if (!changesKey && leaf.getColumns().isIdentity()) {
      return directUpdaters.getPlan(context, leaf).tryUpdate(context, key, value, frame, firstSlot);
    }
    Object[] row = computeRow(context, leaf, value, frame);
    if (context.getTransaction().isWrittenByStatement(key)) {
      return false;
    }
    StoredRow after = storeRow(context, leaf, key, value, row, mayMove);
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
  StoredRow update(ExecutionContext context, byte[] key, byte[] value, Object[] frame) {
    PartitionTree leaf = LeafPlans.lockLeaf(context, router.getRoot(), key);
    return storeRow(context, leaf, key, value, computeRow(context, leaf, value, frame), true);
  }

  private Object[] computeRow(
      ExecutionContext context, PartitionTree leaf, byte[] value, Object[] frame) {
    Object[] row = leaf.getLayout().getRowCodec().decode(value);
    assignments.forEach((position, assigned) -> row[position] = assigned.evaluate(frame, context));
    return row;
  }

  private StoredRow storeRow(
      ExecutionContext context,
      PartitionTree leaf,
      byte[] key,
      byte[] value,
      Object[] row,
      boolean mayMove) {
    context.getTransaction().dependOnPendingChanges(key, ColumnMasks.ALL, null);
    PartitionTree target = changesKey ? router.lockLeaf(context, row) : leaf;
    if (target.equals(leaf)) {
      return copyingUpdaters.getPlan(context, leaf).update(context, key, value, row);
    }
    if (!mayMove) {
      throw SqlException.unsupported(
          "an ON CONFLICT DO UPDATE that moves a row to another partition");
    }
    return moveRow(context, leaf, key, value, target, row);
  }

  private StoredRow moveRow(
      ExecutionContext context,
      PartitionTree source,
      byte[] key,
      byte[] value,
      PartitionTree target,
      Object[] row) {
    RowInserter inserter = inserters.getPlan(context, target);
    Object[] targetRow = target.getColumns().toPartitionRow(row);
    inserter.prepare(context, targetRow);
    context.getTransaction().lockAndReread(key, value, LockMode.EXCLUSIVE, ColumnMasks.NONE);
    RowDeleter deleter = deleters.getPlan(context, source);
    return deleter.moveRow(
        context,
        new StoredRow(key, value, deleter.codec.decode(value)),
        inserter,
        targetRow,
        source.getColumns().toPartitionRow(target.getColumns().toParentRow(targetRow)),
        context.getCatalog().listAncestry(target.getTable()));
  }
}
