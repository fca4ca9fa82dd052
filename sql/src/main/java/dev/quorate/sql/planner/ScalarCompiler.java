package dev.quorate.sql.planner;

import dev.quorate.sql.executor.CachedScalar;
import dev.quorate.sql.executor.ComputedScan;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.Subplan;
import dev.quorate.sql.expression.ArrayCompare;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Case;
import dev.quorate.sql.expression.Coalesce;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Let;
import dev.quorate.sql.expression.Parameter;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Simplifier;
import dev.quorate.sql.function.Volatility;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes expressions executable: plans their subqueries, and caches what is the same for all rows.
 */
final class ScalarCompiler {
  /**
   * The assumed number of runs of a correlated subquery: enough that a transient index beats
   * repeated scans, and too few for it to beat a stored index.
   */
  private static final double CORRELATED_LOOP_COUNT = 20;

  private static final int MAX_SCANNED_LIST_LENGTH = 8;

  private final Planner planner;
  private final Map<Subquery, Scalar> compiledSubqueries = new HashMap<>();
  private final List<Subplan> subplans = new ArrayList<>();

  private boolean isImmutable = true;

  ScalarCompiler(Planner planner) {
    this.planner = planner;
  }

  List<Subplan> getSubplans() {
    return subplans;
  }

  /** Returns whether the expressions so far depend only on rows and parameters. */
  boolean isImmutable() {
    return isImmutable;
  }

  Scalar compile(Scalar scalar) {
    return compileSimplified(Simplifier.simplify(scalar));
  }

  /** Compiles the AND of simplified {@code conjuncts}, testing those with subqueries last. */
  Scalar compileConjuncts(List<Scalar> conjuncts) {
    List<Scalar> ordered = new ArrayList<>(conjuncts);
    ordered.sort(Comparator.comparing(Subquery::isPartOf));
    return Junction.and(Scalars.mapAll(ordered, this::compileSimplified));
  }

  Scalar compileSimplified(Scalar scalar) {
    isImmutable &= scalar instanceof Subquery || scalar.getOwnVolatility() == Volatility.IMMUTABLE;
    return switch (scalar) {
      case Subquery subquery -> compileSubquery(subquery);
      case ArrayCompare compare when isSameForAllRows(compare.array()) ->
          compileArrayCompare(compare);
      case Call call when call.getOwnVolatility() == Volatility.STABLE && isSameForAllRows(call) ->
          cacheValue(Scalars.mapChildren(call, this::compileSimplified), new BitSet());
      case Case _, Coalesce _, Junction _ -> compileConditional(scalar);
      default -> Scalars.mapChildren(scalar, this::compileSimplified);
    };
  }

  /** PostgreSQL plans no subquery that a constant excludes, so only reaching one may fail. */
  private Scalar compileConditional(Scalar scalar) {
    ComputedScan earlierUnreadableScan = planner.unreadableScan;
    Scalar compiled = Scalars.mapChildren(scalar, this::compileSimplified);
    if (planner.unreadableScan != null && hasConstantCondition(scalar)) {
      planner.unreadableScan = earlierUnreadableScan;
    }
    return compiled;
  }

  private static boolean hasConstantCondition(Scalar scalar) {
    List<Scalar> parts = scalar instanceof Case choice ? choice.branches() : scalar.getChildren();
    int stride = scalar instanceof Case ? 2 : 1;
    int conditionLimit = scalar instanceof Junction ? parts.size() : parts.size() - 1;
    for (int index = 0; index < conditionLimit; index += stride) {
      if (isSameForAllRows(parts.get(index)) && !Subquery.isPartOf(parts.get(index))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isSameForAllRows(Scalar scalar) {
    return Scalars.getSlots(scalar).isEmpty() && !Scalars.isVolatile(scalar);
  }

  private Scalar cacheValue(Scalar scalar, BitSet dependencies) {
    return scalar instanceof Constant || scalar instanceof Parameter
        ? scalar
        : new CachedScalar(
            scalar, planner.slots.allocateCache(dependencies), !(scalar instanceof Subplan));
  }

  private Scalar compileArrayCompare(ArrayCompare compare) {
    int length = Constructs.getArrayLength(compare.array());
    boolean isSorted =
        compare.isMembershipTest() && (length < 0 || length > MAX_SCANNED_LIST_LENGTH);
    Scalar array = compileSimplified(compare.array());
    return new ArrayCompare(
        compare.operator(),
        compare.comparison(),
        compare.isAll(),
        compileSimplified(compare.operand()),
        cacheValue(isSorted ? Constructs.createSortedArray(array) : array, new BitSet()),
        isSorted);
  }

  private Scalar compileSubquery(Subquery subquery) {
    Scalar compiled = compiledSubqueries.get(subquery);
    if (compiled == null) {
      BitSet freeSlots = Scalars.getSlots(subquery);
      Subplan subplan = planSubquery(subquery, freeSlots);
      subplans.add(subplan);
      boolean isCached =
          !Scalars.isVolatile(subquery)
              && (freeSlots.isEmpty() || subquery.getKind() != Subplan.Kind.ANY);
      compiled = isCached ? cacheValue(subplan, freeSlots) : subplan;
      compiledSubqueries.put(subquery, compiled);
    }
    return compiled;
  }

  /** Returns whether PostgreSQL can hash an EXISTS that is no conjunct of its query. */
  private static boolean isCorrelatedByEqualities(Subquery subquery, BitSet freeSlots) {
    Scalar condition = subquery.findJoinCondition();
    if (condition == null) {
      return false;
    }
    BitSet ownSlots = subquery.getNode().getProducedSlots();
    return Simplifier.toConjuncts(condition).stream()
        .filter(conjunct -> Scalars.getSlots(conjunct).intersects(freeSlots))
        .allMatch(conjunct -> LookupPlanner.orientEquality(conjunct, ownSlots) != null);
  }

  private Subplan planSubquery(Subquery subquery, BitSet freeSlots) {
    LogicalNode node = subquery.getNode();
    Subplan.Kind kind = subquery.getKind();
    Scalar value = Simplifier.simplify(subquery.getValue());
    PlanRequirements request =
        PlanRequirements.of(Scalars.getSlots(value))
            .withOrder(List.of(), kind == Subplan.Kind.EXISTS ? 1 : PlanRequirements.ALL_ROWS);
    Operator input;
    if (freeSlots.isEmpty() && !Scalars.isVolatile(subquery)) {
      input = planner.planNode(node, request).operator();
    } else if (kind == Subplan.Kind.ANY && node.getFreeSlots().isEmpty()) {
      List<Compare> equalities =
          LookupPlanner.findEqualities(Let.unwrapBody(value), node.getProducedSlots());
      input = new LookupPlanner(planner).planIndex(node, equalities, request);
      kind = equalities.isEmpty() ? kind : Subplan.Kind.HASHED_ANY;
    } else {
      if (isCorrelatedByEqualities(subquery, freeSlots)) {
        planner.semiJoinNodes.add(node);
      }
      input =
          planner.planNode(node, request.withLoops(CORRELATED_LOOP_COUNT, freeSlots)).operator();
    }
    Scalar compiledValue = compileSimplified(value);
    return new Subplan(
        kind,
        subquery.type(),
        input,
        compiledValue,
        freeSlots,
        node.getProducedSlots(),
        subplans.size() + 1);
  }
}
