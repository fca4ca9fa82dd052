package dev.quorate.sql.planner;

import dev.quorate.sql.executor.ComputedScan;
import dev.quorate.sql.executor.Gate;
import dev.quorate.sql.executor.Join;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Orders the members of a join graph into a left-deep pipeline. From each of the most promising
 * first members, it greedily adds the member that leaves the least work, and keeps the best result.
 */
final class JoinPlanner {
  private static final int MAX_FIRST_MEMBERS = 8;

  /** The cost that each intermediate row is assumed to cause in later joins. */
  private static final double FUTURE_ROW_COST = 2;

  /** How many outer rows a join is assumed to read for each row of a goal. */
  private static final double ROWS_PER_GOAL_ROW = 10;

  /** A conjunct, and the members that must be joined before it is applied. */
  private record Edge(Scalar condition, BitSet members) {}

  private record Prefix(Plan plan, BitSet members, BitSet slots) {}

  private record MemberKey(
      int memberIndex,
      List<Scalar> conjuncts,
      List<OrderKey> order,
      double rowGoal,
      int loopMagnitude) {}

  private final Planner planner;
  private final JoinGraph graph;
  private final PlanRequirements request;
  private final List<Edge> edges = new ArrayList<>();
  private final List<Scalar> gates = new ArrayList<>();
  private final List<BitSet> prerequisites = new ArrayList<>();
  private final BitSet requiredSlots;
  private final boolean isSemiJoin;
  private final Map<MemberKey, LookupPlanner.Choice> memberPlans = new HashMap<>();

  JoinPlanner(Planner planner, LogicalNode root, PlanRequirements request) {
    this.planner = planner;
    this.graph = new JoinGraph(root, request.conjuncts(), planner);
    this.request = request;
    this.isSemiJoin = planner.semiJoinNodes.contains(root);
    this.requiredSlots = (BitSet) request.requiredSlots().clone();
    for (Scalar conjunct : graph.conjuncts) {
      addEdge(conjunct);
    }
    for (JoinGraph.Member member : graph.members) {
      BitSet readSlots =
          member.outerConjuncts() == null
              ? member.freeSlots()
              : SlotSets.unite(member.freeSlots(), Scalars.getSlots(member.outerConjuncts()));
      readSlots = SlotSets.subtract(readSlots, member.slots());
      prerequisites.add(findMembers(readSlots));
      requiredSlots.or(readSlots);
    }
  }

  private void addEdge(Scalar conjunct) {
    BitSet slots = Scalars.getSlots(conjunct);
    BitSet members = findMembers(slots);
    if (members.isEmpty()) {
      if (!Scalars.isVolatile(conjunct)) {
        gates.add(conjunct);
        return;
      }
      members.set(0, graph.members.size());
    }
    edges.add(new Edge(conjunct, members));
    if (members.cardinality() > 1
        || graph.members.get(members.nextSetBit(0)).outerConjuncts() != null) {
      requiredSlots.or(slots);
    }
  }

  private BitSet findMembers(BitSet slots) {
    BitSet members = new BitSet();
    for (int i = 0; i < graph.members.size(); i++) {
      members.set(i, graph.members.get(i).slots().intersects(slots));
    }
    return members;
  }

  Plan plan() {
    if (graph.members.size() > 1) {
      planner.access.recordJoin();
    }
    ComputedScan earlierUnreadableScan = planner.unreadableScan;
    List<Prefix> starts = listExtensions(null);
    starts.sort(Comparator.comparingDouble(this::estimateWork));
    Plan best = null;
    for (Prefix start : starts.subList(0, Math.min(starts.size(), MAX_FIRST_MEMBERS))) {
      Prefix prefix = start;
      while (prefix.members().cardinality() < graph.members.size()) {
        prefix =
            Collections.min(listExtensions(prefix), Comparator.comparingDouble(this::estimateWork));
      }
      if (best == null || prefix.plan().getCost(request) < best.getCost(request)) {
        best = prefix.plan();
      }
      if (planner.isOverBudget()) {
        break;
      }
    }
    Objects.requireNonNull(best, "no member can start the join");
    if (planner.unreadableScan != null && gates.stream().anyMatch(Scalars::isImmutable)) {
      // PostgreSQL plans no scan under a condition such as 1 = 0.
      planner.unreadableScan = earlierUnreadableScan;
    }
    return gates.isEmpty()
        ? best
        : best.extend(new Gate(best.operator(), planner.compiler.compileConjuncts(gates)), 1);
  }

  private double estimateWork(Prefix prefix) {
    Plan plan = prefix.plan();
    return plan.getCost(request) + FUTURE_ROW_COST * estimateRowsRead(plan);
  }

  private double estimateRowsRead(Plan plan) {
    return plan.satisfiesOrder(request)
        ? Math.min(plan.rowCount(), request.rowGoal() * ROWS_PER_GOAL_ROW)
        : plan.rowCount();
  }

  /**
   * Returns the ways to add one member, avoiding cross products with many members to choose from.
   */
  private List<Prefix> listExtensions(@Nullable Prefix prefix) {
    BitSet joined = prefix == null ? new BitSet() : prefix.members();
    BitSet eligible = new BitSet();
    for (int i = joined.nextClearBit(0); i < graph.members.size(); i = joined.nextClearBit(i + 1)) {
      boolean isOuter = graph.members.get(i).outerConjuncts() != null;
      eligible.set(
          i, SlotSets.containsAll(joined, prerequisites.get(i)) && (prefix != null || !isOuter));
    }
    if (prefix != null && (eligible.cardinality() > MAX_FIRST_MEMBERS || planner.isOverBudget())) {
      BitSet connected = new BitSet();
      edges.stream()
          .filter(edge -> edge.members().intersects(joined))
          .forEach(edge -> connected.or(edge.members()));
      if (connected.intersects(eligible)) {
        eligible.and(connected);
      }
    }
    List<Prefix> extensions = new ArrayList<>();
    for (int memberIndex : eligible.stream().toArray()) {
      if (extensions.isEmpty() || !planner.isOverBudget()) {
        extensions.add(extendPrefix(prefix, memberIndex));
      }
    }
    return extensions;
  }

  private Prefix extendPrefix(@Nullable Prefix prefix, int memberIndex) {
    JoinGraph.Member member = graph.members.get(memberIndex);
    BitSet members = prefix == null ? new BitSet() : (BitSet) prefix.members().clone();
    members.set(memberIndex);
    List<Scalar> conjuncts = new ArrayList<>();
    for (Edge edge : edges) {
      if (edge.members().get(memberIndex) && SlotSets.containsAll(members, edge.members())) {
        conjuncts.add(edge.condition());
      }
    }
    List<Scalar> outerConjuncts = member.outerConjuncts();
    PlanRequirements memberRequest =
        createRequest(prefix, member)
            .withConjuncts(outerConjuncts == null ? conjuncts : outerConjuncts);
    LookupPlanner.Choice choice = planMember(memberIndex, memberRequest, prefix);
    Plan inner =
        choice
            .plan()
            .withOrdered(
                providesOrder(prefix, member) && choice.plan().satisfiesOrder(memberRequest));
    if (prefix == null) {
      return new Prefix(inner, members, member.slots());
    }
    Plan joined = planJoin(prefix.plan(), inner, member, choice.isHashed());
    return new Prefix(
        outerConjuncts == null ? joined : planner.addFilter(joined, conjuncts),
        members,
        SlotSets.unite(prefix.slots(), member.slots()));
  }

  /** The requested order comes from the first member that can have more than one row. */
  private boolean providesOrder(@Nullable Prefix prefix, JoinGraph.Member member) {
    if (prefix != null && !prefix.plan().isSingleRow()) {
      return false;
    }
    BitSet orderSlots = Scalars.getSlots(OrderKey.getValues(getRemainingOrder(prefix)));
    return SlotSets.containsAll(member.slots(), SlotSets.intersect(orderSlots, graph.slots));
  }

  /** Returns the requested order without the keys that a single-row {@code prefix} fixes. */
  private List<OrderKey> getRemainingOrder(@Nullable Prefix prefix) {
    if (prefix == null) {
      return request.order();
    }
    return request.order().stream()
        .filter(key -> !SlotSets.containsAll(prefix.slots(), Scalars.getSlots(key.value())))
        .toList();
  }

  private PlanRequirements createRequest(@Nullable Prefix prefix, JoinGraph.Member member) {
    PlanRequirements result = request.withRequiredSlots(requiredSlots);
    result =
        providesOrder(prefix, member)
            ? result.withOrder(getRemainingOrder(prefix), request.rowGoal())
            : result.withoutOrder();
    if (prefix == null) {
      return result;
    }
    // An outer side that is not certain to be one row may be many, whatever its estimate.
    double outerRowCount =
        prefix.plan().isSingleRow()
            ? 1
            : Math.max(estimateRowsRead(prefix.plan()), Costs.UNKNOWN_COUNT);
    return result.withLoops(
        request.loopCount() * outerRowCount,
        SlotSets.unite(request.varyingSlots(), prefix.slots()));
  }

  private LookupPlanner.Choice planMember(
      int memberIndex, PlanRequirements memberRequest, @Nullable Prefix prefix) {
    JoinGraph.Member member = graph.members.get(memberIndex);
    boolean isLateral =
        member.freeSlots().intersects(prefix == null ? request.varyingSlots() : prefix.slots());
    // A correlated subquery evaluates its volatile expressions again in each run.
    boolean isDirect =
        memberRequest.loopCount() <= 1
            || isLateral
            || (prefix == null && !isSemiJoin && member.node().hasSideEffects());
    if (graph.members.size() == 1) {
      return planMember(member.node(), memberRequest, isDirect);
    }
    MemberKey key =
        new MemberKey(
            prefix == null ? ~memberIndex : memberIndex,
            memberRequest.conjuncts(),
            memberRequest.order(),
            memberRequest.rowGoal(),
            Math.getExponent(memberRequest.loopCount()));
    return memberPlans.computeIfAbsent(
        key, _ -> planMember(member.node(), memberRequest, isDirect));
  }

  private LookupPlanner.Choice planMember(
      LogicalNode node, PlanRequirements memberRequest, boolean isDirect) {
    return isDirect
        ? new LookupPlanner.Choice(planner.planNode(node, memberRequest), false)
        : new LookupPlanner(planner).planRepeated(node, memberRequest);
  }

  private Plan planJoin(Plan outer, Plan inner, JoinGraph.Member member, boolean isHashed) {
    boolean isLeft = member.outerConjuncts() != null;
    int[] nullSlots =
        isLeft ? SlotSets.intersect(requiredSlots, member.slots()).stream().toArray() : null;
    double loopCount = outer.isSingleRow() ? 1 : Math.max(outer.rowCount(), Costs.UNKNOWN_COUNT);
    return planner.measure(
        new Plan(
            new Join(outer.operator(), inner.operator(), nullSlots, isHashed),
            Math.min(
                outer.rowCount() * Math.max(inner.rowCount(), isLeft ? 1 : 0), Float.MAX_VALUE),
            outer.startupCost() + inner.startupCost(),
            outer.totalCost() + loopCount * inner.totalCost(),
            outer.isSingleRow() ? inner.isOrdered() : outer.isOrdered(),
            outer.isSingleRow() && inner.isSingleRow()));
  }
}
