package dev.quorate.sql.planner;

import dev.quorate.sql.executor.Append;
import dev.quorate.sql.executor.QueryContext;
import dev.quorate.sql.executor.TableScan;
import dev.quorate.sql.expression.Coalesce;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Not;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.runtime.ExecutionContext;
import dev.quorate.sql.table.PartitionTree;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses how to read a table. */
final class AccessPlanner {
  /** The assumed size of the only table of a statement, whose size does not affect the choice. */
  private static final double SINGLE_TABLE_ROWS = 100_000;

  /** The number of OR conditions of one scan that are tried as unions of index ranges. */
  private static final int MAX_DISJUNCTIONS = 4;

  private static final int MAX_MEASURED_ALTERNATIVES = 16;

  /** A range within one block of a file measures as empty. */
  private static final double MIN_SELECTIVITY = 1e-5;

  private final Planner planner;
  private final QueryContext context;
  private final Planner.IndexBinder indexBinder;
  private final Map<BoundTable, List<BoundIndex>> indexesByTable = new HashMap<>();
  private final Map<List<Object>, BoundTable> partitionsByParentAndNode = new HashMap<>();
  private final SizeEstimator sizes;
  private final Map<Scalar, Double> measuredSelectivities = new HashMap<>();
  private final Set<BoundTable> unvalidatedTables = new HashSet<>();
  private boolean hasScans;
  private boolean hasJoin;
  private boolean usesTableSizes;

  AccessPlanner(Planner planner, QueryContext context, Planner.IndexBinder indexBinder) {
    this.planner = planner;
    this.context = context;
    this.sizes = new SizeEstimator(context);
    this.indexBinder = indexBinder;
  }

  /** Makes the scans of {@code table} record no reads, for SKIP LOCKED. */
  void skipValidation(BoundTable table) {
    unvalidatedTables.add(table);
  }

  /** Records that the statement joins, if only a table to a function or a list of values. */
  void recordJoin() {
    hasJoin = true;
  }

  boolean hasEstimatedSizes() {
    return sizes.hasEstimatedSizes();
  }

  boolean hasScans() {
    return hasScans;
  }

  Plan planScan(BoundTable table, PlanRequirements request) {
    PartitionTree partitions = table.getPartitions();
    if (partitions != null && !partitions.isLeaf()) {
      Plan plan =
          new PartitionPlanner(planner, context, table, partitions, indexBinder)
              .plan(request, partition -> planScan(getPartition(table, partition), request));
      hasScans |= !plan.isSingleRow();
      return plan;
    }
    List<Scalar> conjuncts = ImpliedBounds.addBounds(request.conjuncts());
    List<IndexMatch> matches = matchIndexes(table, conjuncts);
    for (IndexMatch match : matches) {
      if (match.isSingleRow()) {
        return planPath(createPath(table, List.of(match), request, conjuncts));
      }
    }
    hasScans = true;
    measureMatches(matches);
    if (hasJoin
        || planner.slots.hasSeveralTables()
        || matches.stream().filter(IndexMatch::isBounded).count() > 1) {
      refineGuesses(matches);
    }
    List<AccessPath> paths =
        matches.stream()
            .map(match -> createPath(table, List.of(match), request, conjuncts))
            .toList();
    AccessPath.reconcileRowCounts(paths);
    AccessPath best =
        Collections.min(
            paths, Comparator.comparingDouble(path -> path.estimate().getCost(request)));
    double bestCost = best.estimate().getCost(request);
    List<AccessPath> bestUnion = List.of(best);
    List<Scalar> disjunctions =
        request.conjuncts().stream()
            .filter(conjunct ->
                conjunct instanceof Junction or && !or.isAnd() && !Scalars.isVolatile(or))
            .limit(MAX_DISJUNCTIONS)
            .toList();
    for (Scalar disjunction : disjunctions) {
      List<AccessPath> union =
          matchAlternatives(table, disjunction.getChildren(), request, conjuncts);
      double cost =
          union.isEmpty()
              ? bestCost
              : appendPlans(union.stream().map(AccessPath::estimate).toList()).getCost(request);
      if (cost < bestCost) {
        bestUnion = union;
        bestCost = cost;
      }
    }
    Plan inverted = tryPlanInvertedScan(table, request, bestCost);
    return inverted != null
        ? inverted
        : appendPlans(bestUnion.stream().map(this::planPath).toList());
  }

  private BoundTable getPartition(BoundTable parent, PartitionTree node) {
    BoundTable partition =
        partitionsByParentAndNode.computeIfAbsent(
            List.of(parent, node), _ -> new BoundTable(parent, node));
    if (unvalidatedTables.contains(parent)) {
      unvalidatedTables.add(partition);
    }
    return partition;
  }

  /** For a custom plan, measures each range, and from that the conjuncts that bound it. */
  private void measureMatches(List<IndexMatch> matches) {
    if (planner.getCustomOptions() == null || planner.isOverBudget()) {
      return;
    }
    for (IndexMatch match : matches) {
      match.measuredSelectivity = sizes.measureSelectivity(match);
      int conjunctCount = match.usedConjuncts.size();
      if (match.measuredSelectivity.isPresent() && match.index.predicate().isEmpty()) {
        double share =
            Math.pow(
                Math.max(match.measuredSelectivity.getAsDouble(), MIN_SELECTIVITY),
                1.0 / conjunctCount);
        match.usedConjuncts.forEach(
            conjunct -> measuredSelectivities.merge(conjunct, share, Math::max));
      }
    }
  }

  /** Improves the estimates of the unmeasured ranges that compete with another range or table. */
  private void refineGuesses(List<IndexMatch> matches) {
    usesTableSizes = true;
    for (IndexMatch match : matches) {
      match.compareWith(matches);
      if (match.hasPrefix() && !match.isUnique()) {
        if (planner.getCustomOptions() != null && !planner.isOverBudget()) {
          IndexSample.refresh(match.index, context.getReader());
        }
        match.sample = IndexSample.find(match.index);
      }
    }
  }

  /** Returns the share of a table's rows that satisfy {@code conjuncts}. */
  private double estimateSelectivity(List<Scalar> conjuncts) {
    double selectivity = 1;
    List<Scalar> unmeasured = new ArrayList<>();
    for (Scalar conjunct : conjuncts) {
      Double measured =
          measuredSelectivities.isEmpty() ? null : measuredSelectivities.get(conjunct);
      if (measured == null) {
        unmeasured.add(conjunct);
      } else {
        selectivity *= measured;
      }
    }
    return selectivity * Costs.estimateSelectivity(unmeasured);
  }

  private AccessPath createPath(
      BoundTable table, List<IndexMatch> ranges, PlanRequirements request, List<Scalar> conjuncts) {
    return new AccessPath(
        table,
        ranges,
        request,
        conjuncts,
        estimateRowCount(table),
        this::estimateSelectivity,
        !unvalidatedTables.contains(table));
  }

  private Plan planPath(AccessPath path) {
    return planner.measure(path.plan(planner));
  }

  private List<IndexMatch> matchIndexes(BoundTable table, List<Scalar> conjuncts) {
    BitSet tableSlots = Scalars.getSlots(table.getAllSlots());
    List<IndexMatch> matches = new ArrayList<>();
    for (BoundIndex index :
        indexesByTable.computeIfAbsent(
            table,
            _ ->
                BoundIndex.bindAll(
                    table, indexBinder, ExecutionContext.from(context).getCatalog()))) {

      if (!index.isInverted() && isUsable(index, conjuncts)) {
        matches.add(new IndexMatch(index, conjuncts, tableSlots));
      }
    }
    return matches;
  }

  private boolean isUsable(BoundIndex index, List<Scalar> conjuncts) {
    // The entries were computed with exact output, which the query's expression may not have.
    return index.coversRows(conjuncts)
        && (context.getExtraFloatDigits() > 0 || !index.mayFormatFloats());
  }

  /** Returns a scan of an inverted index that costs less than {@code maxCost}, or null. */
  private @Nullable Plan tryPlanInvertedScan(
      BoundTable table, PlanRequirements request, double maxCost) {
    List<BoundIndex> indexes = indexesByTable.getOrDefault(table, List.of());
    for (BoundIndex index : indexes) {
      if (!index.isInverted()
          || !isUsable(index, request.conjuncts())
          || unvalidatedTables.contains(table)) {
        continue;
      }
      InvertedPath path =
          new InvertedPath(table, index, request.conjuncts(), estimateRowCount(table));
      if (path.isBounded() && path.estimate().getCost(request) < maxCost) {
        IndexMatch allRows = new IndexMatch(indexes.getFirst(), List.of(), new BitSet());
        return planner.measure(
            path.plan(
                planner,
                (TableScan)
                    createPath(table, List.of(allRows), request, List.of())
                        .plan(planner)
                        .operator()));
      }
    }
    return null;
  }

  /**
   * * Returns disjoint paths, one for each index that an alternative of an OR uses, or none if an
   * alternative needs a full scan.
   */
  private List<AccessPath> matchAlternatives(
      BoundTable table, List<Scalar> alternatives, PlanRequirements request, List<Scalar> common) {
    double rowCount = estimateRowCount(table);
    Map<BoundIndex, List<IndexMatch>> rangesByIndex = new LinkedHashMap<>();
    Map<BoundIndex, List<Scalar>> alternativesByIndex = new HashMap<>();
    for (Scalar alternative : alternatives) {
      context.chargeWork(request.conjuncts().size());
      List<Scalar> conjuncts = ImpliedBounds.addBounds(Junction.getConjuncts(alternative));
      conjuncts.addAll(common);
      List<IndexMatch> matches = matchIndexes(table, conjuncts);
      if (alternatives.size() <= MAX_MEASURED_ALTERNATIVES) {
        measureMatches(matches);
      }
      Optional<IndexMatch> best =
          matches.stream()
              .filter(IndexMatch::isBounded)
              .min(Comparator.comparingDouble(match -> match.estimateEntryCount(rowCount)));
      if (best.isEmpty() || !best.get().index.coversRows(request.conjuncts())) {
        return List.of();
      }
      rangesByIndex.computeIfAbsent(best.get().index, _ -> new ArrayList<>()).add(best.get());
      alternativesByIndex
          .computeIfAbsent(best.get().index, _ -> new ArrayList<>())
          .add(alternative);
    }
    List<AccessPath> paths = new ArrayList<>();
    List<Scalar> conjuncts = new ArrayList<>(request.conjuncts());
    rangesByIndex.forEach((index, ranges) -> {
      Scalar own = Junction.or(alternativesByIndex.getOrDefault(index, List.of()));
      List<Scalar> pathConjuncts = new ArrayList<>(conjuncts);
      if (rangesByIndex.size() > 1) {
        pathConjuncts.add(own);
      }
      PlanRequirements pathRequest = rangesByIndex.size() > 1 ? request.withoutOrder() : request;
      paths.add(createPath(table, ranges, pathRequest.withConjuncts(pathConjuncts), common));
      conjuncts.add(new Not(new Coalesce(Types.BOOL, List.of(own, Constant.FALSE))));
    });
    return paths;
  }

  private static Plan appendPlans(List<Plan> plans) {
    if (plans.size() == 1) {
      return plans.getFirst();
    }
    return AppendPlanner.combinePlans(
        new Append(plans.stream().map(Plan::operator).toList()),
        plans,
        plans.getFirst().startupCost(),
        false);
  }

  private double estimateRowCount(BoundTable table) {
    boolean isCustom = planner.getCustomOptions() != null;
    return isCustom || usesTableSizes || planner.slots.hasSeveralTables()
        ? sizes.estimateRowCount(table, isCustom)
        : SINGLE_TABLE_ROWS;
  }
}
