package dev.quorate.sql.planner;

import dev.quorate.sql.executor.Append;
import dev.quorate.sql.executor.QueryContext;
import dev.quorate.sql.expression.Coalesce;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Not;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.table.TableLayout;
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

/** Chooses how to read a table. */
final class AccessPlanner {
  /** The assumed size of the only table of a statement, whose size does not affect the choice. */
  private static final double SINGLE_TABLE_ROWS = 100_000;

  /** The number of OR conditions of one scan that are tried as unions of index ranges. */
  private static final int MAX_DISJUNCTIONS = 4;

  private final Planner planner;
  private final QueryContext context;
  private final Planner.IndexBinder indexBinder;
  private final Map<BoundTable, List<BoundIndex>> indexesByTable = new HashMap<>();
  private final Map<Integer, Double> rowCountsByTableOid = new HashMap<>();
  private final Set<BoundTable> unvalidatedTables = new HashSet<>();

  AccessPlanner(Planner planner, QueryContext context, Planner.IndexBinder indexBinder) {
    this.planner = planner;
    this.context = context;
    this.indexBinder = indexBinder;
  }

  /** Makes the scans of {@code table} record no reads, for SKIP LOCKED. */
  void skipValidation(BoundTable table) {
    unvalidatedTables.add(table);
  }

  boolean hasEstimatedSizes() {
    return !rowCountsByTableOid.isEmpty();
  }

  Plan planScan(BoundTable table, Request request) {
    List<Scalar> conjuncts = new ArrayList<>(request.conjuncts());
    request.conjuncts().forEach(conjunct -> conjuncts.addAll(LikePrefixes.deriveBounds(conjunct)));
    List<AccessPath> paths = new ArrayList<>();
    for (IndexMatch match : matchIndexes(table, conjuncts)) {
      paths.add(createPath(table, List.of(match), request));
      if (match.isSingleRow()) {
        return planPath(paths.getLast());
      }
    }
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
      List<AccessPath> union = matchAlternatives(table, disjunction.getChildren(), request);
      double cost =
          union.isEmpty()
              ? bestCost
              : appendPlans(union.stream().map(AccessPath::estimate).toList()).getCost(request);
      if (cost < bestCost) {
        bestUnion = union;
        bestCost = cost;
      }
    }
    return appendPlans(bestUnion.stream().map(this::planPath).toList());
  }

  private AccessPath createPath(BoundTable table, List<IndexMatch> ranges, Request request) {
    return new AccessPath(
        table, ranges, request, estimateRowCount(table), !unvalidatedTables.contains(table));
  }

  private Plan planPath(AccessPath path) {
    return planner.measure(path.plan(planner.compiler));
  }

  private List<IndexMatch> matchIndexes(BoundTable table, List<Scalar> conjuncts) {
    BitSet tableSlots = Scalars.getSlots(table.getAllSlots());
    List<IndexMatch> matches = new ArrayList<>();
    for (BoundIndex index :
        indexesByTable.computeIfAbsent(table, _ -> BoundIndex.bindAll(table, indexBinder))) {
      if (index.coversRows(conjuncts)) {
        matches.add(new IndexMatch(index, conjuncts, tableSlots));
      }
    }
    return matches;
  }

  /**
   * Returns disjoint paths, one for each index that an alternative of an OR uses, or none if an
   * alternative needs a full scan.
   */
  private List<AccessPath> matchAlternatives(
      BoundTable table, List<Scalar> alternatives, Request request) {
    double rowCount = estimateRowCount(table);
    Map<BoundIndex, List<IndexMatch>> rangesByIndex = new LinkedHashMap<>();
    Map<BoundIndex, List<Scalar>> alternativesByIndex = new HashMap<>();
    for (Scalar alternative : alternatives) {
      context.chargeWork(request.conjuncts().size());
      List<Scalar> conjuncts = new ArrayList<>(Junction.getConjuncts(alternative));
      conjuncts.addAll(request.conjuncts());
      Optional<IndexMatch> best =
          matchIndexes(table, conjuncts).stream()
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
      Request pathRequest = rangesByIndex.size() > 1 ? request.withoutOrder() : request;
      paths.add(createPath(table, ranges, pathRequest.withConjuncts(pathConjuncts)));
      conjuncts.add(new Not(new Coalesce(Types.BOOL, List.of(own, Constant.FALSE))));
    });
    return paths;
  }

  private static Plan appendPlans(List<Plan> plans) {
    if (plans.size() == 1) {
      return plans.getFirst();
    }
    return new Plan(
        new Append(plans.stream().map(Plan::operator).toList()),
        plans.stream().mapToDouble(Plan::rowCount).sum(),
        plans.getFirst().startupCost(),
        plans.stream().mapToDouble(Plan::totalCost).sum(),
        false,
        false);
  }

  private double estimateRowCount(BoundTable table) {
    if (!planner.slots.hasSeveralTables()) {
      return SINGLE_TABLE_ROWS;
    }
    TableLayout layout = table.getLayout();
    return rowCountsByTableOid.computeIfAbsent(
        table.getTable().oid(),
        _ ->
            Math.max(
                (double)
                    context
                        .getTransaction()
                        .estimateKeyCount(layout.getStartKey(), layout.getEndKey()),
                Costs.MIN_TABLE_ROWS));
  }
}
