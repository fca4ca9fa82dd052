package dev.quorate.sql.planner;

import dev.quorate.sql.executor.AdaptiveLookup;
import dev.quorate.sql.executor.Append;
import dev.quorate.sql.executor.FullJoin;
import dev.quorate.sql.executor.HashLookup;
import dev.quorate.sql.executor.Join;
import dev.quorate.sql.executor.KeyBounds;
import dev.quorate.sql.executor.Measured;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.PointLookup;
import dev.quorate.sql.executor.RowOrder;
import dev.quorate.sql.executor.TableScan;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Simplifier;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.Comparison;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans a node that runs many times, as the inner side of a join or in a correlated subquery. */
final class LookupPlanner {
  /** A plan whose costs are averages over the runs, and whether it probes a transient index. */
  record Choice(Plan plan, boolean isHashed) {}

  private record Lookup(HashLookup operator, Plan build) {}

  /** A run that is this many times cheaper than reading all rows must be using an index. */
  private static final double INDEX_ADVANTAGE = 4;

  private static final double MAX_PREFERRED_PROBE_COUNT = 10_000;

  private final Planner planner;

  LookupPlanner(Planner planner) {
    this.planner = planner;
  }

  /**
   * Chooses between running {@code node} each time with the conditions pushed into it, and running
   * it once into a transient index, which is probed by the equalities with the varying slots.
   */
  Choice planRepeated(LogicalNode node, PlanRequirements request) {
    boolean mustRunOnce = node.hasSideEffects();
    Plan direct =
        mustRunOnce || (planner.isOverBudget() && !(node instanceof LogicalNode.TableScan))
            ? null
            : planner.planNode(node, request);
    BitSet producedSlots = node.getProducedSlots();
    List<Scalar> constant = new ArrayList<>();
    List<Compare> equalities = new ArrayList<>();
    List<Scalar> residual = new ArrayList<>();
    for (Scalar conjunct : request.conjuncts()) {
      Compare equality = orientEquality(conjunct, producedSlots);
      if (!Scalars.isVolatile(conjunct)
          && !Scalars.getSlots(conjunct).intersects(request.varyingSlots())) {
        constant.add(conjunct);
      } else if (equality != null) {
        equalities.add(equality);
      } else {
        residual.add(conjunct);
      }
    }
    Lookup lookup =
        planLookup(
            node,
            equalities,
            PlanRequirements.of(request.requiredSlots())
                .withConjuncts(constant)
                .requiring(residual));
    Plan hashed = planner.addFilter(estimateProbe(lookup, equalities, direct, request), residual);
    // A row goal assumes that a match comes early. If there is none, each run scans everything.
    PlanRequirements comparison =
        equalities.isEmpty() || (direct != null && seeksByAll(direct, equalities))
            ? request
            : request.withOrder(request.order(), PlanRequirements.ALL_ROWS);
    if (direct == null) {
      return new Choice(hashed, !equalities.isEmpty());
    }
    boolean isIndexed = direct.totalCost() < lookup.build().totalCost() / INDEX_ADVANTAGE;
    // Probes stay cheap if the table has grown since it was planned for, and a hash table does not.
    boolean prefersHash =
        hashed.getCost(comparison) < direct.getCost(comparison)
            && !(isIndexed
                && request.loopCount() <= MAX_PREFERRED_PROBE_COUNT
                && !rescansRange(direct, equalities));
    Slot probeKey = isIndexed ? findProbeKey(direct, equalities) : null;
    boolean mayAdapt =
        node instanceof LogicalNode.TableScan
            && !equalities.isEmpty()
            && (prefersHash ? probeKey != null : request.order().isEmpty() || !direct.isOrdered());
    if (!mayAdapt) {
      return prefersHash ? new Choice(hashed, !equalities.isEmpty()) : new Choice(direct, false);
    }
    double buildCost = lookup.build().totalCost() + lookup.build().rowCount() * Costs.HASHED_ROW;
    Operator adaptive =
        new AdaptiveLookup(
            direct.operator(),
            hashed.operator(),
            new AdaptiveLookup.Policy(direct.totalCost(), buildCost, probeKey, prefersHash),
            planner.slots.allocateCache(new BitSet()),
            planner.slots.allocateCache(new BitSet()));
    return new Choice(planner.measure((prefersHash ? hashed : direct).extend(adaptive, 1)), false);
  }

  /** Returns whether a run of {@code direct} reads no more rows than a hash probe would return. */
  private static boolean seeksByAll(Plan direct, List<Compare> equalities) {
    return Measured.unwrap(direct.operator()) instanceof TableScan scan
        && scan.bounds().stream()
            .allMatch(bounds ->
                equalities.stream()
                    .allMatch(
                        equality -> Arrays.asList(bounds.prefix()).contains(equality.right())));
  }

  /**
   * Returns whether {@code direct} tests {@code equalities} on each row of a range, whose size is a
   * guess.
   */
  private static boolean rescansRange(Plan direct, List<Compare> equalities) {
    return !equalities.isEmpty()
        && Measured.unwrap(direct.operator()) instanceof TableScan scan
        && scan.bounds().stream().allMatch(bounds -> bounds.prefix().length == 0);
  }

  /** Returns the outer slot in whose order {@code indexed} would read its index sequentially. */
  private static @Nullable Slot findProbeKey(Plan indexed, List<Compare> equalities) {
    KeyBounds bounds =
        switch (Measured.unwrap(indexed.operator())) {
          case PointLookup lookup -> lookup.bounds();
          case TableScan scan
              when scan.secondaryIndex() == null || scan.secondaryIndex().isCovering() ->
              scan.bounds().getFirst();
          default -> null;
        };
    for (int i = 0; bounds != null && i < bounds.prefix().length; i++) {
      if (bounds.prefix()[i] instanceof Slot slot
          && equalities.stream().anyMatch(equality -> equality.right().equals(slot))) {
        return slot;
      }
    }
    return null;
  }

  private Plan estimateProbe(
      Lookup lookup, List<Compare> equalities, @Nullable Plan direct, PlanRequirements request) {
    Plan build = lookup.build();
    double rowCount = build.rowCount();
    if (!equalities.isEmpty() && direct != null && seeksByAll(direct, equalities)) {
      // Both return the same rows, and the index has been sampled.
      rowCount = direct.rowCount();
    } else if (!equalities.isEmpty()) {
      rowCount = Math.min(rowCount * Costs.EQUALITY_SELECTIVITY, Costs.MAX_DUPLICATES);
      rowCount = direct == null ? rowCount : Math.min(rowCount, direct.rowCount());
    }
    double startupCost =
        (build.totalCost() + build.rowCount() * Costs.HASHED_ROW) / request.loopCount();
    double totalCost = startupCost + Costs.HASH_PROBE + rowCount * Costs.EXPRESSION;
    boolean isSingleRow = build.isSingleRow() || (direct != null && direct.isSingleRow());
    return planner.measure(
        new Plan(lookup.operator(), rowCount, startupCost, totalCost, false, isSingleRow));
  }

  /** Plans a transient index on {@code node}; with no equality, it only materializes the rows. */
  HashLookup planIndex(LogicalNode node, List<Compare> equalities, PlanRequirements request) {
    return planLookup(node, equalities, request).operator();
  }

  /** A custom plan hashes the smaller side. */
  Plan planFullJoin(LogicalNode.Join join, PlanRequirements request) {
    Plan written = planFullJoinAsWritten(join, request);
    if (planner.getCustomOptions() == null || planner.isOverBudget()) {
      return written;
    }
    Plan swapped =
        planFullJoinAsWritten(
            new LogicalNode.Join(
                join.type(), /* left= */ join.right(), /* right= */ join.left(), join.condition()),
            request);
    return swapped.startupCost() < written.startupCost() / 2 ? swapped : written;
  }

  private Plan planFullJoinAsWritten(LogicalNode.Join join, PlanRequirements request) {
    BitSet rightSlots = join.right().getProducedSlots();
    List<Compare> equalities = new ArrayList<>();
    List<Scalar> residual = new ArrayList<>();
    for (Scalar conjunct : Simplifier.toConjuncts(join.condition())) {
      Compare equality = orientEquality(conjunct, rightSlots);
      if (equality != null) {
        equalities.add(equality);
      } else {
        residual.add(conjunct);
      }
    }
    PlanRequirements inputRequest = request.withoutOrder().requiring(List.of(join.condition()));
    Plan outer = planner.planNode(join.left(), inputRequest);
    Lookup inner = planLookup(join.right(), equalities, inputRequest);
    int bitmapSlot = planner.slots.allocate(Types.VOID, "matched rows").index();
    Operator probe =
        new FullJoin.Probe(
            inner.operator(), planner.compiler.compileConjuncts(residual), bitmapSlot);
    double rowCount = outer.rowCount() + inner.build().rowCount();
    double startupCost = inner.build().totalCost();
    Plan leftJoin =
        planner.parallel.parallelize(
            new Plan(
                new Join(outer.operator(), probe, getRequiredSlots(join.right(), request), true),
                rowCount,
                startupCost,
                startupCost + outer.totalCost() + rowCount * Costs.HASHED_ROW,
                false,
                false),
            join,
            request);
    Operator unmatched =
        new FullJoin.UnmatchedRows(
            inner.operator(), getRequiredSlots(join.left(), request), bitmapSlot);
    Operator both = new Append(List.of(leftJoin.operator(), unmatched));
    return leftJoin.extend(new FullJoin(both, inner.operator(), bitmapSlot), 1);
  }

  private static int[] getRequiredSlots(LogicalNode node, PlanRequirements request) {
    return SlotSets.intersect(request.requiredSlots(), node.getProducedSlots()).stream().toArray();
  }

  private Lookup planLookup(LogicalNode node, List<Compare> equalities, PlanRequirements request) {
    List<Slot> keys = new ArrayList<>();
    List<Scalar> probeKeys = new ArrayList<>();
    LogicalNode keyed = projectKeys(node, equalities, keys, planner.slots);
    equalities.forEach(
        equality -> probeKeys.add(planner.compiler.compileSimplified(equality.right())));
    Plan build = planner.planInParallel(keyed, request.requiring(keys));
    BitSet dependencies =
        SlotSets.subtract(
            SlotSets.unite(keyed.getFreeSlots(), Scalars.getSlots(request.conjuncts())),
            keyed.getProducedSlots());
    if (!dependencies.isEmpty() && node.hasSideEffects()) {
      dependencies.set(planner.allocateRunCounter().index());
    }
    HashLookup lookup =
        new HashLookup(
            build.operator(),
            planner.createLayout(keys, keyed, request),
            new RowOrder(OrderKey.createAscending(keys)),
            probeKeys,
            planner.slots.allocateCache(dependencies));
    return new Lookup(lookup, build);
  }

  /**
   * Adds a slot for the left operand of each equality to {@code keys}, and returns their source.
   */
  static LogicalNode projectKeys(
      LogicalNode node, List<Compare> equalities, List<Slot> keys, SlotAllocator allocator) {
    List<Slot> computedSlots = new ArrayList<>();
    List<Scalar> values = new ArrayList<>();
    for (Compare equality : equalities) {
      if (equality.left() instanceof Slot slot) {
        keys.add(slot);
      } else {
        keys.add(allocator.allocateFor(equality.left()));
        computedSlots.add(keys.getLast());
        values.add(equality.left());
      }
    }
    return LogicalNode.createProject(node, computedSlots, values);
  }

  /** Returns the conjuncts of {@code test} oriented, or none if one is not such an equality. */
  static List<Compare> findEqualities(Scalar test, BitSet ownSlots) {
    List<Compare> equalities = new ArrayList<>();
    for (Scalar conjunct : Junction.getConjuncts(test)) {
      Compare equality = orientEquality(conjunct, ownSlots);
      if (equality == null) {
        return List.of();
      }
      equalities.add(equality);
    }
    return equalities;
  }

  /**
   * Returns {@code conjunct} as an equality whose left operand reads only {@code ownSlots} and
   * whose right operand reads none of them, or null if it is not one.
   */
  static @Nullable Compare orientEquality(Scalar conjunct, BitSet ownSlots) {
    if (!(conjunct instanceof Compare compare)
        || compare.comparison() != Comparison.EQUAL
        || Scalars.isVolatile(compare)) {
      return null;
    }
    for (Compare candidate : List.of(compare, compare.commute())) {
      BitSet leftSlots = Scalars.getSlots(candidate.left());
      if (!leftSlots.isEmpty()
          && SlotSets.containsAll(ownSlots, leftSlots)
          && !Scalars.getSlots(candidate.right()).intersects(ownSlots)) {
        return candidate;
      }
    }
    return null;
  }
}
