package dev.quorate.sql.planner;

import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.executor.Append;
import dev.quorate.sql.executor.Counters;
import dev.quorate.sql.executor.KeyBounds;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.OperatorDescription;
import dev.quorate.sql.executor.PointLookup;
import dev.quorate.sql.executor.RelationCounter;
import dev.quorate.sql.executor.TableReader;
import dev.quorate.sql.executor.TableScan;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.NullTest;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** One way to read a table: the union of some ranges of one index, followed by a filter. */
final class AccessPath {
  private enum Direction {
    FORWARD,
    BACKWARD,
    UNORDERED
  }

  private final BoundTable table;
  private final BoundIndex index;
  private final List<IndexMatch> ranges;
  private final PlanRequirements request;

  /** The conjuncts of the request, and those that they imply. */
  private final List<Scalar> conjuncts;

  private final List<Scalar> residual;
  private final BitSet readSlots;
  private final boolean isValidated;
  private final boolean isCovering;
  private final Direction direction;
  private double rowCount;
  private final double totalCost;

  AccessPath(
      BoundTable table,
      List<IndexMatch> ranges,
      PlanRequirements request,
      List<Scalar> conjuncts,
      double tableRowCount,
      ToDoubleFunction<List<Scalar>> selectivity,
      boolean isValidated) {
    this.isValidated = isValidated;
    this.table = table;
    this.index = ranges.getFirst().index;
    this.ranges = ranges;
    this.request = request;
    this.conjuncts = conjuncts;
    List<Scalar> unmatched = new ArrayList<>(request.conjuncts());
    // Without validation, a lock can advance the snapshot under an open index cursor. The row that
    // an entry locates may then be newer than the entry, so it must be tested in full.
    if (isValidated || index.isTable()) {
      if (ranges.size() == 1) {
        unmatched.removeAll(ranges.getFirst().usedConjuncts);
      }
      unmatched.removeAll(index.predicate());
    }
    this.residual = index.mayHaveStaleEntries() ? request.conjuncts() : unmatched;
    this.readSlots = SlotSets.unite(request.requiredSlots(), Scalars.getSlots(residual));
    this.isCovering = !index.isTable() && !index.mayHaveStaleEntries() && isCoveredByKeys();
    this.direction = findDirection();
    double entryCount = 0;
    double cost = 0;
    for (IndexMatch range : ranges) {
      entryCount += range.estimateEntryCount(tableRowCount);
      cost += range.estimateSpanCount() * (range.isUnique() ? Costs.POINT_READ : Costs.SEEK);
    }
    // The margin keeps the table itself, and its familiar order, ahead of a covering index.
    double secondaryCost = isCovering ? Costs.EXPRESSION : Costs.POINT_READ;
    this.totalCost =
        cost + entryCount * (Costs.SCANNED_ROW + (index.isTable() ? 0 : secondaryCost));
    this.rowCount = entryCount * selectivity.applyAsDouble(unmatched);
  }

  /**
   * All paths of a scan return the same rows, so the one with the best knowledge sets the count.
   */
  static void reconcileRowCounts(List<AccessPath> paths) {
    double least = paths.stream().mapToDouble(path -> path.rowCount).min().orElseThrow();
    paths.forEach(path -> path.rowCount = least);
  }

  /** Returns the estimates, with a placeholder for the operator, which is built only if chosen. */
  Plan estimate() {
    return createPlan(new Append(List.of()));
  }

  Plan plan(Planner planner) {
    ScalarCompiler compiler = planner.compiler;
    TableReader reader = table.createReader(readSlots);
    List<KeyBounds> bounds =
        ranges.stream().map(range -> range.toBounds(compiler::compileSimplified)).toList();
    Scalar filter = residual.isEmpty() ? null : compiler.compileConjuncts(residual);
    Supplier<OperatorDescription> description = createDescription(filter);
    Counters<RelationCounter> counters =
        planner.context.getCounters(table.getTable(), isSequential() ? null : index.definition());
    if (index.isTable() && isSingleRow() && isValidated) {
      return createPlan(
          new PointLookup(reader, counters, bounds.getFirst(), filter, null, description));
    }
    List<Scalar> immutable = residual.stream().filter(Scalars::isImmutable).toList();
    return createPlan(
        new TableScan(
            reader,
            counters,
            bounds,
            index.isTable() ? null : describeSecondaryIndex(),
            direction == Direction.BACKWARD,
            planner.measureFilter(filter),
            immutable.isEmpty() || !index.isTable() ? null : Junction.and(immutable),
            isValidated,
            planner.getCustomOptions() == null || isSingleRow() || index.mayHaveStaleEntries()
                ? Slot.NO_INDEX
                : planner.slots.allocate(Types.VOID, "partition").index(),
            description));
  }

  private Plan createPlan(Operator operator) {
    return new Plan(
        operator,
        rowCount,
        Math.min(Costs.SEEK, totalCost),
        totalCost,
        direction != Direction.UNORDERED,
        isSingleRow());
  }

  private boolean isSingleRow() {
    return ranges.size() == 1 && ranges.getFirst().isSingleRow();
  }

  private boolean isCoveredByKeys() {
    BitSet missingSlots = SlotSets.intersect(readSlots, Scalars.getSlots(table.getAllSlots()));
    for (int slot : findDecodedSlots(index.order())) {
      if (slot != Slot.NO_INDEX) {
        missingSlots.clear(slot);
      }
    }
    return missingSlots.isEmpty();
  }

  /** Returns for each key the slot that it can fill and that is read, or {@link Slot#NO_INDEX}. */
  private int[] findDecodedSlots(List<OrderKey> keys) {
    int[] slots = new int[keys.size()];
    Arrays.setAll(
        slots,
        i ->
            keys.get(i).value() instanceof Slot slot
                    && readSlots.get(slot.index())
                    && KeyCodec.isDecodable(slot.type())
                ? slot.index()
                : Slot.NO_INDEX);
    return slots;
  }

  private TableScan.SecondaryIndex describeSecondaryIndex() {
    int[] primaryKeySlots =
        findDecodedSlots(index.order().subList(index.keys().size(), index.order().size()));
    boolean readsPrimaryKey =
        Arrays.stream(primaryKeySlots).anyMatch(slot -> slot != Slot.NO_INDEX);
    return new TableScan.SecondaryIndex(
        index.codec(),
        isCovering,
        index.mayHaveStaleEntries(),
        findDecodedSlots(index.keys()),
        readsPrimaryKey ? primaryKeySlots : new int[0]);
  }

  /** Matches the requested order with the index's, skipping the keys that the conjuncts fix. */
  private Direction findDirection() {
    Set<Scalar> sortedValues = new HashSet<>();
    Iterator<OrderKey> actualKeys = index.order().iterator();
    Direction result = null;
    for (OrderKey expected : request.order()) {
      if (isFixed(expected.value()) || sortedValues.contains(expected.value())) {
        continue;
      }
      OrderKey actual = null;
      while (actualKeys.hasNext() && actual == null) {
        OrderKey candidate = actualKeys.next();
        actual =
            isFixed(candidate.value()) || !sortedValues.add(candidate.value()) ? null : candidate;
      }
      if (actual == null) {
        // After the whole primary key, no two rows tie.
        return table.getTable().findPrimaryKey() == null
            ? Direction.UNORDERED
            : Objects.requireNonNullElse(result, Direction.FORWARD);
      }
      boolean isBackward = actual.isDescending() != expected.isDescending();
      Direction needed = isBackward ? Direction.BACKWARD : Direction.FORWARD;
      boolean nullsAgree =
          (actual.isNullsFirst() != expected.isNullsFirst()) == isBackward
              || isNeverNull(actual.value());
      if (!actual.value().equals(expected.value())
          || !nullsAgree
          || (result != null && result != needed)) {
        return Direction.UNORDERED;
      }
      result = needed;
    }
    return Objects.requireNonNullElse(result, Direction.FORWARD);
  }

  private boolean isFixed(Scalar value) {
    return IndexMatch.isFixed(value, conjuncts, Scalars.getSlots(table.getAllSlots()));
  }

  private boolean isNeverNull(Scalar value) {
    if (value instanceof Slot slot
        && table.getTable().columns().get(slot.index() - table.getFirstSlot()).notNull()) {
      return true;
    }
    return conjuncts.stream()
        .anyMatch(conjunct ->
            conjunct.equals(new NullTest(value, true))
                || (conjunct instanceof Compare && conjunct.getChildren().contains(value)));
  }

  private boolean isSequential() {
    return index.isTable()
        && ranges.getFirst().usedConjuncts.isEmpty()
        && (request.order().isEmpty() || direction == Direction.UNORDERED);
  }

  /** The supplier holds only what it prints, so that a cached plan does not retain the planner. */
  private Supplier<OperatorDescription> createDescription(@Nullable Scalar filter) {
    String tableName = table.getTable().name();
    String target =
        " on " + tableName + (table.getName().equals(tableName) ? "" : " " + table.getName());
    Index definition = index.definition();

    String title =
        definition == null || isSequential()
            ? "Seq Scan" + target
            : (isCovering ? "Index Only Scan" : "Index Scan")
                + (direction == Direction.BACKWARD ? " Backward" : "")
                + " using "
                + definition.name()
                + target;
    Scalar condition =
        Junction.or(ranges.stream().map(range -> Junction.and(range.usedConjuncts)).toList());
    return () ->
        OperatorDescription.of(title)
            .withDetail("Index Cond", condition.equals(Constant.TRUE) ? null : condition)
            .withDetail("Filter", filter);
  }
}
