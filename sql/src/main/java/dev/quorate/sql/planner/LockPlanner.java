package dev.quorate.sql.planner;

import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.executor.LockRows;
import dev.quorate.sql.executor.Measured;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.PartitionScan;
import dev.quorate.sql.executor.PointLookup;
import dev.quorate.sql.executor.SkippingScan;
import dev.quorate.sql.executor.TableReader;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Simplifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Plans row locks. The columns that only later nodes read are decoded after the lock is taken, so
 * they stay out of the scan's column mask, and a concurrent change to them forces no rerun.
 */
final class LockPlanner {
  private static final double MIN_PARALLEL_COST_PER_ROW = 1.5 * Costs.SCANNED_ROW;

  private final Planner planner;

  /** The slots of the tables whose rows the statement locks. */
  private final BitSet lockedSlots = new BitSet();

  /** The slots under a barrier. The newest version of a locked row may be one that it hides. */
  private final BitSet barrierSlots = new BitSet();

  LockPlanner(Planner planner) {
    this.planner = planner;
  }

  /**
   * Plans {@code node} and the locks of other tables directly below it, which share one recheck.
   */
  Plan plan(LogicalNode.Lock node, PlanRequirements request) {
    if (!request.order().isEmpty()) {
      // The newest version of a locked row may have another sort key than the scanned one.
      return plan(node, request.withoutOrder()).withOrdered(false);
    }
    if (request.conjuncts().stream().anyMatch(LockPlanner::hasCorrelatedSubquery)) {
      // As in PostgreSQL, such a condition of an enclosing query sees only the newest versions.
      return planner.planBelowFilter(
          request, conjunct -> !hasCorrelatedSubquery(conjunct), rest -> plan(node, rest));
    }
    List<BoundTable> tables = new ArrayList<>();
    LogicalNode rows = node;
    while (rows instanceof LogicalNode.Lock lock && !tables.contains(lock.lock().table())) {
      tables.add(lock.lock().table());
      rows = lock.input();
    }
    FullRecheckPlanner full =
        new FullRecheckPlanner(
            planner,
            tables,
            new LogicalNode.Filter(rows, Junction.and(request.conjuncts())),
            request.requiredSlots(),
            new BitSet());
    Plan locked =
        planLocks(
            node,
            tables.size(),
            request.withRequiredSlots(
                SlotSets.unite(request.requiredSlots(), full.getInputSlots())),
            full);
    return full.isVolatile() || hasFixedColumns(locked.operator())
        ? locked.extend(full.createOperator(locked.operator()), 1)
        : locked;
  }

  /** See {@link Planner#planRecheck}. */
  LockRows.Recheck planRecheck(
      BoundTable table, Scalar condition, BitSet reloadedSlots, BitSet outerJoinedSlots) {
    LogicalNode rows = new LogicalNode.Filter(new LogicalNode.TableScan(table), condition);
    FullRecheckPlanner full =
        new FullRecheckPlanner(planner, List.of(table), rows, reloadedSlots, outerJoinedSlots);
    return createRecheck(
        table,
        Simplifier.toConjuncts(condition),
        new BitSet(),
        SlotSets.unite(reloadedSlots, full.getReadSlots()),
        full,
        full::compileRecheck);
  }

  private static boolean hasCorrelatedSubquery(Scalar conjunct) {
    return Scalars.anyMatch(
        conjunct, part -> part instanceof Subquery && !Scalars.getSlots(part).isEmpty());
  }

  private static boolean hasFixedColumns(Operator operator) {
    return Measured.unwrap(operator) instanceof LockRows locks
        && (locks.recheck().fixedPositions().length > 0 || hasFixedColumns(locks.input()));
  }

  private Plan planLocks(
      LogicalNode.Lock node, int tableCount, PlanRequirements request, FullRecheckPlanner full) {
    RowLock rowLock = node.lock();
    BoundTable table = rowLock.table();
    List<Scalar> conditions = new ArrayList<>(request.conjuncts());
    BitSet fixedSlots = new BitSet();
    collectConditions(node.input(), conditions, fixedSlots);
    lockedSlots.or(Scalars.getSlots(table.getColumns()));
    BitSet conditionSlots = Scalars.getSlots(conditions);
    BitSet inputSlots = SlotSets.unite(request.requiredSlots(), conditionSlots);
    inputSlots.clear(table.getFirstSlot(), table.getKeySlot());
    inputSlots.set(table.getKeySlot(), table.getValueSlot() + 1);
    SkippingScan.Plan skipping =
        rowLock.waitPolicy() == Query.WaitPolicy.SKIP_LOCKED
            ? SkippingScanPlanner.plan(node, conditions, request.order())
            : null;
    if (skipping != null) {
      planner.access.skipValidation(table);
    }
    PlanRequirements inputRequest = request.withRequiredSlots(inputSlots);
    Plan input =
        tableCount == 1
            ? planner.planNode(node.input(), inputRequest)
            : planner.measure(
                planLocks((LogicalNode.Lock) node.input(), tableCount - 1, inputRequest, full));
    // Locks are taken by one thread, so only a scan that discards rows gains from several.
    if (rowLock.waitPolicy() == Query.WaitPolicy.WAIT
        && input.totalCost() > input.rowCount() * MIN_PARALLEL_COST_PER_ROW) {
      input = planner.parallel.parallelize(input, node.input(), inputRequest);
    }
    BitSet revealedSlots =
        Objects.requireNonNullElse(rowLock.revealedSlots(), request.requiredSlots());
    planner.lockedTableOids.add(table.getTable().oid());
    LockRows.Lock lock =
        new LockRows.Lock(
            table.getTable().oid(),
            table.getTable().name(),
            rowLock.mode(),
            rowLock.waitPolicy(),
            table.getColumnMask(
                SlotSets.unite(revealedSlots, SlotSets.unite(conditionSlots, full.getReadSlots()))),
            rowLock.isForModification());
    TableReader reader = table.createReader(request.requiredSlots());
    // With another condition, the key is not locked until the row is known to satisfy it.
    if (rowLock.waitPolicy() == Query.WaitPolicy.WAIT
        && input.isSingleRow()
        && readsOnlyOneKey(input.operator())) {
      // The conditions only name the key, whose columns no update changes.
      LockRows.Lock keyLock =
          new LockRows.Lock(
              lock.tableOid(),
              lock.tableName(),
              lock.mode(),
              lock.waitPolicy(),
              table.getColumnMask(revealedSlots),
              lock.isForModification());
      return input.extend(addKeyLock(input.operator(), keyLock, reader), 1);
    }
    return input.extend(
        new LockRows(
            input.operator(),
            lock,
            reader,
            createRecheck(table, conditions, fixedSlots, new BitSet(), full, () -> Constant.TRUE),
            skipping),
        1);
  }

  /** Returns whether {@code operator} is a lookup by key alone, in each partition that it reads. */
  private static boolean readsOnlyOneKey(Operator operator) {
    return switch (Measured.unwrap(operator)) {
      case PointLookup lookup -> lookup.filter() == null && lookup.lock() == null;
      case PartitionScan scan ->
          scan.selector().bounds() != null
              && !scan.inputs().isEmpty()
              && scan.inputs().stream().allMatch(LockPlanner::readsOnlyOneKey);
      default -> false;
    };
  }

  private static Operator addKeyLock(Operator operator, LockRows.Lock lock, TableReader reader) {
    if (Measured.unwrap(operator) instanceof PartitionScan scan) {
      return new PartitionScan(
          scan.selector(),
          scan.inputs().stream().map(input -> addKeyLock(input, lock, reader)).toList(),
          scan.inputIndexesByOid(),
          scan.combiner());
    }
    return ((PointLookup) Measured.unwrap(operator)).withLock(lock, reader);
  }

  /**
   * A subquery that may be running as a member of the join cannot run a second time, and a
   * condition on two locked tables must not see the new row of only one. Only the full recheck
   * tests the conditions under a barrier first.
   */
  private LockRows.Recheck createRecheck(
      BoundTable table,
      List<Scalar> conditions,
      BitSet fixedSlots,
      BitSet reloadedSlots,
      FullRecheckPlanner full,
      Supplier<Scalar> fullRecheck) {
    BitSet ownSlots = Scalars.getSlots(table.getColumns());
    BitSet otherLockedSlots = SlotSets.subtract(lockedSlots, ownSlots);
    List<Scalar> repeatable = new ArrayList<>();
    for (Scalar condition : conditions) {
      if (condition instanceof Subquery
          || full.hasUnions()
          || Subquery.findAntiJoinInput(condition) != null
          || Scalars.isVolatile(condition)
          || (barrierSlots.intersects(ownSlots) && !Scalars.isLeakproof(condition))
          || Scalars.getSlots(condition).intersects(otherLockedSlots)) {
        condition.collectSlots(fixedSlots);
      } else {
        repeatable.add(condition);
      }
    }
    fixedSlots.and(ownSlots);
    return new LockRows.Recheck(
        planner.compiler.compileConjuncts(repeatable),
        table.createReader(SlotSets.unite(Scalars.getSlots(repeatable), reloadedSlots)),
        fixedSlots.stream().map(slot -> slot - table.getFirstSlot()).toArray(),
        full.isVolatile(),
        full.getScannedValueSlot(table),
        fixedSlots.isEmpty() && !full.isVolatile() ? Constant.TRUE : fullRecheck.get());
  }

  /**
   * Collects the conditions that every row of {@code node} satisfies, and in {@code fixedSlots},
   * the slots that it uses in any other way than to sort.
   */
  private void collectConditions(LogicalNode node, List<Scalar> conditions, BitSet fixedSlots) {
    switch (node) {
      case LogicalNode.Filter filter -> {
        addConjuncts(filter.condition(), conditions);
        collectConditions(filter.input(), conditions, fixedSlots);
      }
      // Either input of a full join can be null-extended, so none of their conditions holds.
      case LogicalNode.Join join when join.type() != FromItem.JoinType.FULL -> {
        collectConditions(join.left(), conditions, fixedSlots);
        if (join.type() == FromItem.JoinType.INNER) {
          addConjuncts(join.condition(), conditions);
          collectConditions(join.right(), conditions, fixedSlots);
        } else {
          join.condition().collectSlots(fixedSlots);
        }
        fixedSlots.or(join.right().getFreeSlots());
      }
      case LogicalNode.Sort _, LogicalNode.Project _, LogicalNode.Lock _, LogicalNode.Limit _ -> {
        fixedSlots.or(Scalars.getSlots(node.getExpressions()));
        collectConditions(node.getInputs().getFirst(), conditions, fixedSlots);
      }
      case LogicalNode.Barrier barrier -> {
        List<Scalar> inner = new ArrayList<>();
        collectConditions(barrier.input(), inner, fixedSlots);
        conditions.addAll(0, inner);
        barrierSlots.or(barrier.getProducedSlots());
      }
      case LogicalNode.TableScan _ -> {}
      default -> fixedSlots.or(node.getProducedSlots());
    }
  }

  private static void addConjuncts(Scalar condition, List<Scalar> conditions) {
    conditions.addAll(Simplifier.toConjuncts(condition));
  }
}
