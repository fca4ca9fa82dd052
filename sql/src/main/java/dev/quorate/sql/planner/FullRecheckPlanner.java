package dev.quorate.sql.planner;

import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.executor.FullRecheck;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.RecheckRows;
import dev.quorate.sql.executor.Subplan;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Let;
import dev.quorate.sql.expression.NullTest;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Simplifier;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Plans the {@link FullRecheck} of the rows of one logical node. */
final class FullRecheckPlanner {
  private final Planner planner;
  private final Map<BoundTable, Slot> scannedValueSlots = new LinkedHashMap<>();
  private final BitSet lockedSlots = new BitSet();

  /** The columns of the locked tables, and the slots whose values follow from them. */
  private final BitSet changingSlots = new BitSet();

  private final BitSet rowSlots;
  private final BitSet requiredSlots;
  private final BitSet readSlots = new BitSet();
  private final BitSet overwrittenSlots = new BitSet();
  private final BitSet unionSlots = new BitSet();
  private final BitSet barrierSlots = new BitSet();
  private final List<Scalar> captures = new ArrayList<>();

  /** Collected from the last to the first, so that only what a later one reads is computed. */
  private final List<Scalar> reversedSteps = new ArrayList<>();

  /** The stages that follow {@link #reversedSteps}, from the last to the first. */
  private final List<FullRecheck.Stage> reversedStages = new ArrayList<>();

  /** The unions of constants in inner joins. They are loaded before all steps. */
  private final List<FullRecheck.Stage> unions = new ArrayList<>();

  /** The outer joins whose nullable side is a union of constants. */
  private final Set<LogicalNode> unionJoins = Collections.newSetFromMap(new IdentityHashMap<>());

  private boolean isVolatile;

  /** The slots that keep a subquery of a condition from being a join. */
  private final BitSet unjoinableSlots;

  /** {@code requiredSlots} are those that are read after the recheck. */
  FullRecheckPlanner(
      Planner planner,
      List<BoundTable> tables,
      LogicalNode rows,
      BitSet requiredSlots,
      BitSet unjoinableSlots) {
    this.planner = planner;
    this.rowSlots = rows.getProducedSlots();
    this.requiredSlots = requiredSlots;
    this.unjoinableSlots = unjoinableSlots;
    for (BoundTable table : tables) {
      scannedValueSlots.put(table, planner.slots.allocate(Types.BYTEA, "scanned row"));
      lockedSlots.or(Scalars.getSlots(table.getColumns()));
    }
    changingSlots.or(lockedSlots);
    findUnions(rows);
    findChangingSlots(rows);
    addSteps(rows);
    finishStage();
  }

  int getScannedValueSlot(BoundTable table) {
    return Objects.requireNonNull(scannedValueSlots.get(table)).index();
  }

  /** Returns whether the recheck calls a volatile function. */
  boolean isVolatile() {
    return isVolatile;
  }

  /** Returns whether a row can match other rows than those that it was joined with. */
  boolean hasUnions() {
    return !unions.isEmpty() || !unionJoins.isEmpty();
  }

  BitSet getReadSlots() {
    return readSlots;
  }

  /** Returns the slots that the recheck reads and does not decode itself. */
  BitSet getInputSlots() {
    return SlotSets.subtract(readSlots, lockedSlots);
  }

  FullRecheck compileRecheck() {
    List<FullRecheck.LockedTable> tables = new ArrayList<>();
    scannedValueSlots.forEach((table, slot) ->
        tables.add(new FullRecheck.LockedTable(table.createReader(readSlots), slot.index())));
    List<FullRecheck.Stage> stages = new ArrayList<>(unions);
    stages.addAll(reversedStages.reversed());
    stages.replaceAll(stage ->
        new FullRecheck.Stage(
            Scalars.mapAll(stage.alternatives(), planner.compiler::compileSimplified),
            planner.compiler.compileSimplified(stage.fallback())));
    return new FullRecheck(
        tables,
        planner.compiler.compileSimplified(Junction.and(captures)),
        stages,
        planner.slots.createLayout(List.of(), SlotSets.unite(overwrittenSlots, unionSlots)),
        planner.slots.createLayout(List.of(), overwrittenSlots));
  }

  Operator createOperator(Operator lockedRows) {
    return new RecheckRows(lockedRows, compileRecheck());
  }

  private void finishStage() {
    reversedStages.add(
        new FullRecheck.Stage(
            List.of(Junction.and(List.copyOf(reversedSteps.reversed()))), Constant.FALSE));
    reversedSteps.clear();
  }

  /** Returns whether the recheck repeats {@code node}. Any other keeps the row that it gave. */
  private boolean isRepeated(LogicalNode node) {
    return switch (node) {
      // PostgreSQL does not flatten a derived table with volatile values, and keeps its row.
      case LogicalNode.Project project
          when project.values().stream().anyMatch(Scalars::isVolatile)
              && !project.input().getProducedSlots().intersects(lockedSlots) ->
          false;
      case LogicalNode.Filter _, LogicalNode.Project _, LogicalNode.Barrier _ -> {
        LogicalNode input = node.getInputs().getFirst();
        yield input.getInputs().isEmpty()
            || input instanceof LogicalNode.ProjectSet
            || isRepeated(input);
      }
      case LogicalNode.Join join -> join.type() != FromItem.JoinType.FULL;
      default -> node.getProducedSlots().intersects(lockedSlots);
    };
  }

  private void findUnions(LogicalNode node) {
    if (ConstantUnions.isRecomputed(node) && node.getFreeSlots().isEmpty()) {
      unions.add(
          new FullRecheck.Stage(ConstantUnions.createRowLoaders(node, unionSlots), Constant.FALSE));
      changingSlots.or(node.getProducedSlots());
    } else if (node instanceof LogicalNode.Join join && join.type() == FromItem.JoinType.LEFT) {
      findUnions(join.left());
      if (ConstantUnions.isRecomputed(join.right()) && ConstantUnions.isPlain(join.condition())) {
        unionJoins.add(join);
      }
    } else if (isRepeated(node)) {
      node.getInputs().forEach(this::findUnions);
    }
  }

  private void findChangingSlots(LogicalNode node) {
    if (!isRepeated(node)) {
      return;
    }
    node.getInputs().forEach(this::findChangingSlots);
    if (node instanceof LogicalNode.Project project) {
      for (int index = 0; index < project.slots().size(); index++) {
        Scalar value = project.values().get(index);
        changingSlots.set(
            project.slots().get(index).index(), mayChange(value) || Scalars.isVolatile(value));
      }
    } else if (node instanceof LogicalNode.Join join && join.type() == FromItem.JoinType.LEFT) {
      if (mayChangeMatch(join) || unionJoins.contains(join)) {
        changingSlots.or(join.right().getProducedSlots());
      }
    }
  }

  private boolean mayChange(Scalar value) {
    return Scalars.getSlots(value).intersects(changingSlots);
  }

  private boolean mayChangeMatch(LogicalNode.Join join) {
    return mayChange(join.condition()) || join.right().getFreeSlots().intersects(changingSlots);
  }

  private void addSteps(LogicalNode node) {
    if (!isRepeated(node)) {
      return;
    }
    switch (node) {
      case LogicalNode.Filter filter ->
          reversedSteps.add(repeatCondition(filter.condition(), unjoinableSlots));
      case LogicalNode.Join join when join.type() == FromItem.JoinType.LEFT -> {
        if (unionJoins.contains(join)) {
          addUnionJoin(join);
        } else {
          addNullExtension(join);
        }
        addSteps(join.left());
        return;
      }
      case LogicalNode.Barrier barrier -> barrierSlots.or(barrier.getProducedSlots());
      case LogicalNode.Join join ->
          reversedSteps.add(repeatCondition(join.condition(), unjoinableSlots));
      case LogicalNode.Project project -> {
        for (int index = project.slots().size() - 1; index >= 0; index--) {
          Slot slot = project.slots().get(index);
          if (changingSlots.get(slot.index()) && isReadLater(slot)) {
            reversedSteps.add(overwriteSlot(slot, project.values().get(index)));
          }
        }
      }
      default -> {}
    }
    node.getInputs().reversed().forEach(this::addSteps);
  }

  /** A match that no longer satisfies ON becomes nulls, and no other match is sought. */
  private void addNullExtension(LogicalNode.Join join) {
    if (!mayChangeMatch(join)) {
      return;
    }
    Scalar nulls = storeNulls(join.right());
    int laterStepCount = reversedSteps.size();
    reversedSteps.add(reevaluateCondition(join.condition()));
    if (join.right().getFreeSlots().intersects(changingSlots)) {
      addSteps(join.right());
      reversedSteps.add(testPresence(join.right()));
    }
    List<Scalar> matchSteps = reversedSteps.subList(laterStepCount, reversedSteps.size());
    Scalar match = Junction.and(matchSteps.reversed());
    matchSteps.clear();
    reversedSteps.add(Junction.or(List.of(match, nulls)));
  }

  /** Any of the constants can match, also if none did before. */
  private void addUnionJoin(LogicalNode.Join join) {
    finishStage();
    reversedStages.add(
        new FullRecheck.Stage(
            Scalars.mapAll(
                ConstantUnions.createRowLoaders(join.right(), unionSlots),
                row -> Junction.and(List.of(row, Simplifier.simplify(join.condition())))),
            storeNulls(join.right())));
    join.condition().collectSlots(readSlots);
    readSlots.or(join.right().getFreeSlots());
  }

  private Scalar storeNulls(LogicalNode node) {
    return Junction.and(
        planner.slots.getSlots(node.getProducedSlots()).stream()
            .filter(this::isReadLater)
            .map(slot -> overwriteSlot(slot, new Constant(slot.type(), null)))
            .toList());
  }

  /**
   * Returns a condition that is false if an outer join has found no row of {@code node}. The binder
   * adds a presence slot to each side that computes values; the nulls of any other stay nulls.
   */
  private Scalar testPresence(LogicalNode node) {
    if (node instanceof LogicalNode.Project project
        && project.values().getLast().equals(Constant.TRUE)
        && readsRelation(node)) {
      readSlots.set(project.slots().getLast().index());
      return new NullTest(project.slots().getLast(), true);
    }
    return Constant.TRUE;
  }

  private boolean readsRelation(LogicalNode node) {
    return (isRepeated(node) && !node.getInputs().isEmpty())
        ? node.getInputs().stream().anyMatch(this::readsRelation)
        : !node.getProducedSlots().isEmpty();
  }

  private boolean isReadLater(Slot slot) {
    return requiredSlots.get(slot.index()) || readSlots.get(slot.index());
  }

  private Scalar overwriteSlot(Slot slot, Scalar value) {
    overwrittenSlots.set(slot.index());
    value.collectSlots(readSlots);
    isVolatile |= Scalars.isVolatile(value);
    return new Let(slot, Simplifier.simplify(value), Constant.TRUE);
  }

  /**
   * As in PostgreSQL, only a conjunct of the unsimplified {@code condition} can be a join, and only
   * if it reads none of {@code excludedSlots}.
   */
  private Scalar repeatCondition(Scalar condition, BitSet excludedSlots) {
    if (condition instanceof Junction junction && junction.isAnd()) {
      return Junction.and(
          Scalars.mapAll(junction.operands(), operand -> repeatCondition(operand, excludedSlots)));
    }
    if (Scalars.getSlots(condition).intersects(excludedSlots)) {
      return reevaluateCondition(condition);
    }
    if (isAntiJoin(condition)) {
      return Constant.TRUE;
    }
    return condition instanceof Subquery && mayChange(condition)
        ? repeatSemiJoin((Subquery) Simplifier.simplify(condition), excludedSlots)
        : reevaluateCondition(condition);
  }

  /**
   * NOT EXISTS is a join whose relations gave no row, so no version of the row has a match. One
   * under a barrier, which may hide the new version, is tested again.
   */
  private boolean isAntiJoin(Scalar condition) {
    LogicalNode rows = Subquery.findAntiJoinInput(condition);
    return rows != null
        && !Scalars.getSlots(condition).intersects(barrierSlots)
        && !rows.getFreeSlots().intersects(rowSlots)
        && isEmptyInRecheck(rows);
  }

  /** PostgreSQL's recheck computes a constant row, or the branches of UNION ALL, again. */
  private static boolean isEmptyInRecheck(LogicalNode node) {
    return switch (node) {
      case LogicalNode.Append _ -> false;
      case LogicalNode.CommonTableScan scan ->
          !scan.table().isInlined() || isEmptyInRecheck(scan.table().getBody());
      case LogicalNode.Values values -> values.rows().size() > 1;
      case LogicalNode.ProjectSet sets ->
          sets.calls().stream().anyMatch(call -> call.routine() != null);
      case LogicalNode.Filter _, LogicalNode.Project _, LogicalNode.Barrier _ ->
          isEmptyInRecheck(node.getInputs().getFirst());
      case LogicalNode.Join join when join.type() == FromItem.JoinType.INNER ->
          isEmptyInRecheck(join.left()) || isEmptyInRecheck(join.right());
      case LogicalNode.Join join ->
          isEmptyInRecheck(join.left())
              && (join.type() == FromItem.JoinType.LEFT || isEmptyInRecheck(join.right()));
      default -> true;
    };
  }

  private Scalar reevaluateCondition(Scalar condition) {
    List<Scalar> tests = new ArrayList<>();
    for (Scalar conjunct : Simplifier.toConjuncts(condition)) {
      if (mayChange(conjunct) || Scalars.isVolatile(conjunct)) {
        isVolatile |= Scalars.isVolatile(conjunct);
        conjunct.collectSlots(readSlots);
        tests.add(conjunct);
        if (conjunct instanceof Subquery subquery) {
          planner.recheckedSubqueryNodes.add(subquery.getNode());
        }
      }
    }
    return Junction.and(tests);
  }

  /**
   * IN and EXISTS are joins, which keep the row that matched, so their keys must not have changed,
   * and their other conditions must hold for that row. A subquery that has no other use of the row
   * does not run again; it may be open as a join member.
   */
  private Scalar repeatSemiJoin(Subquery subquery, BitSet excludedSlots) {
    LogicalNode rows = subquery.getNode();
    Scalar condition = subquery.getValue();
    if (subquery.getKind() == Subplan.Kind.EXISTS && rows instanceof LogicalNode.Filter filter) {
      rows = filter.input();
      condition = filter.condition();
    }
    if (!subquery.mayBeSemiJoin()
        || rows.getFreeSlots().intersects(rowSlots)
        || Scalars.isVolatile(condition)
        || ConstantUnions.isUnion(rows)
        || (subquery.getKind() == Subplan.Kind.EXISTS && Subquery.hidesSideEffects(condition))) {
      return reevaluateCondition(subquery);
    }
    subquery.collectSlots(readSlots);
    List<Scalar> tests = new ArrayList<>();
    List<Scalar> otherConjuncts = new ArrayList<>();
    for (Scalar conjunct : Junction.getConjuncts(condition)) {
      if (!mayChange(conjunct)) {
        continue;
      }
      for (Scalar part : Simplifier.toConjuncts(conjunct)) {
        Compare equality = LookupPlanner.orientEquality(part, rows.getProducedSlots());
        if (equality == null) {
          otherConjuncts.add(conjunct);
          break;
        }
        Slot scannedKey = planner.slots.allocateFor(equality.right());
        captures.add(new Let(scannedKey, equality.right(), Constant.TRUE));
        tests.add(equality.withChildren(List.of(scannedKey, equality.right())));
      }
    }
    if (!otherConjuncts.isEmpty()) {
      planner.recheckedSubqueryNodes.add(subquery.getNode());
      captureMatch(rows, condition, Scalars.getSlots(otherConjuncts));
      tests.add(
          repeatCondition(
              Junction.and(otherConjuncts),
              SlotSets.unite(excludedSlots, rows.getProducedSlots())));
    }
    return Junction.and(tests);
  }

  /** Loads {@code usedSlots} from the first of {@code rows} that the scanned versions matched. */
  private void captureMatch(LogicalNode rows, Scalar condition, BitSet usedSlots) {
    List<Slot> columns =
        planner.slots.getSlots(SlotSets.intersect(usedSlots, rows.getProducedSlots()));
    if (columns.isEmpty()) {
      return;
    }
    Scalar row =
        Constructs.createRow(columns.stream().map(Slot::name).toList(), List.copyOf(columns));
    Slot match = planner.slots.allocateFor(row);
    LogicalNode firstMatch = LogicalNode.createFirstRow(new LogicalNode.Filter(rows, condition));
    captures.add(
        new Let(
            match, new Subquery(Subplan.Kind.SCALAR, row.type(), firstMatch, row), Constant.TRUE));
    for (int index = 0; index < columns.size(); index++) {
      captures.add(
          new Let(columns.get(index), Constructs.createFieldAccess(match, index), Constant.TRUE));
    }
  }
}
