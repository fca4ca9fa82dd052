package dev.quorate.sql.planner;

import dev.quorate.sql.ast.FromItem;
import dev.quorate.sql.executor.ComputedScan;
import dev.quorate.sql.executor.CountRuns;
import dev.quorate.sql.executor.CountedFilter;
import dev.quorate.sql.executor.CteScan;
import dev.quorate.sql.executor.Filter;
import dev.quorate.sql.executor.FrameCache;
import dev.quorate.sql.executor.LockRows;
import dev.quorate.sql.executor.Measured;
import dev.quorate.sql.executor.OpenUnreadableScan;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.ProjectSet;
import dev.quorate.sql.executor.QueryContext;
import dev.quorate.sql.executor.RecursiveUnion;
import dev.quorate.sql.executor.Repeat;
import dev.quorate.sql.executor.RowLayout;
import dev.quorate.sql.executor.RowOrder;
import dev.quorate.sql.executor.SetCall;
import dev.quorate.sql.executor.Subplan;
import dev.quorate.sql.executor.Unique;
import dev.quorate.sql.executor.ValuesScan;
import dev.quorate.sql.executor.WorkTableScan;
import dev.quorate.sql.expression.Compare;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.function.Comparison;
import dev.quorate.sql.function.FunctionRegistry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Plans the logical nodes of one statement. */
public final class Planner {
  /** An operator, and executable forms of the expressions that read its rows. */
  public record Result(Operator root, List<Scalar> outputs) {}

  /** Binds the text of an index expression over the slots of a table. */
  @FunctionalInterface
  public interface IndexBinder {
    Scalar bindExpression(BoundTable table, String text);
  }

  /**
   * Comparing alternatives takes time exponential in the nesting of queries. After this many nodes
   * other than scans, joins keep their written order and nested queries are hashed.
   */
  private static final int SEARCH_BUDGET = 4000;

  private static final int WORK_PER_NODE = 4;
  private static final double PLANNED_ROW_COUNT = 1000;
  private static final double RECURSION_DEPTH = 10;

  private record SharedBody(Plan plan, FrameCache cache) {}

  final SlotAllocator slots;
  final ScalarCompiler compiler = new ScalarCompiler(this);
  final AccessPlanner access;
  private final LockPlanner lockPlanner = new LockPlanner(this);

  /** The subqueries that a recheck runs again, which would overwrite the slots of a join member. */
  final Set<LogicalNode> recheckedSubqueryNodes =
      Collections.newSetFromMap(new IdentityHashMap<>());

  /** The EXISTS subqueries whose uncorrelated FROM items run once, whatever their side effects. */
  final Set<LogicalNode> semiJoinNodes = Collections.newSetFromMap(new IdentityHashMap<>());

  final ParallelPlanner parallel = new ParallelPlanner(this);
  final Set<Integer> lockedTableOids = new LinkedHashSet<>();
  final FunctionRegistry functions;
  final QueryContext context;
  private final Map<CommonTable, SharedBody> sharedBodies = new HashMap<>();
  private final List<Slot> pendingRunCounters = new ArrayList<>();

  /** The last planned scan that always fails, unless a constant condition may exclude it. */
  @Nullable ComputedScan unreadableScan;

  private @Nullable CustomPlanOptions customOptions;
  private boolean isMeasured;
  private boolean isLastResultSingleRow;
  private int plannedNodeCount;

  public Planner(
      SlotAllocator slots,
      QueryContext context,
      FunctionRegistry functions,
      IndexBinder indexBinder) {
    this.functions = functions;
    this.slots = slots;
    this.context = context;
    this.access = new AccessPlanner(this, context, indexBinder);
  }

  /** Plans {@code node} to produce the slots that {@code consumers} read. */
  public Operator plan(LogicalNode node, List<Scalar> consumers) {
    return planInParallel(node, PlanRequirements.of(Scalars.getSlots(consumers))).operator();
  }

  public Result planOutputs(LogicalNode node, List<Scalar> outputs) {
    Plan plan = planInParallel(node, PlanRequirements.of(Scalars.getSlots(outputs)));
    isLastResultSingleRow = plan.isSingleRow();
    return new Result(plan.operator(), Scalars.mapAll(outputs, compiler::compile));
  }

  /** Returns {@code root}, or if the plans so far read an unpopulated view, one that fails. */
  public Operator failIfUnreadable(Operator root) {
    return unreadableScan == null ? root : new OpenUnreadableScan(unreadableScan, root);
  }

  /** Describes the query that the last call of {@link #planOutputs} completed. */
  public QueryTraits getQueryTraits() {
    return new QueryTraits(
        compiler.isImmutable(), isLastResultSingleRow, List.copyOf(lockedTableOids));
  }

  /**
   * Plans the test of a changed row against {@code condition}, which also loads it for {@code
   * consumers}. A subquery that reads {@code outerJoinedSlots} is no join, and runs again.
   */
  public LockRows.Recheck planRecheck(
      BoundTable table, Scalar condition, List<Scalar> consumers, BitSet outerJoinedSlots) {
    return lockPlanner.planRecheck(table, condition, Scalars.getSlots(consumers), outerJoinedSlots);
  }

  /** Returns an executable form of {@code scalar}; its type may be another of the same values. */
  public Scalar compile(Scalar scalar) {
    return compiler.compile(scalar);
  }

  /** Makes later plans consist of {@link Measured} operators. */
  public void enableMeasurement() {
    isMeasured = true;
  }

  /** Makes later plans serve only the running execution. See {@link CustomPlanOptions}. */
  public void enableCustomPlans(CustomPlanOptions options) {
    customOptions = options;
  }

  /** Returns null if the plan is generic: cached, and shared by all parameter values. */
  @Nullable CustomPlanOptions getCustomOptions() {
    return customOptions;
  }

  /** Returns whether a plan so far can read more than one row of a table. */
  public boolean hasScans() {
    return access.hasScans();
  }

  public List<Subplan> getSubplans() {
    return compiler.getSubplans();
  }

  public boolean hasEstimatedSizes() {
    return access.hasEstimatedSizes();
  }

  boolean isOverBudget() {
    return plannedNodeCount > SEARCH_BUDGET;
  }

  Plan planNode(LogicalNode node, PlanRequirements request) {
    context.chargeWork(WORK_PER_NODE + request.conjuncts().size());
    plannedNodeCount += node instanceof LogicalNode.TableScan ? 0 : 1;
    int counterCount = pendingRunCounters.size();
    Plan plan =
        switch (node) {
          case LogicalNode.TableScan scan -> access.planScan(scan.table(), request);
          case LogicalNode.Join join when join.type() == FromItem.JoinType.FULL ->
              planBelowFilter(
                  request, _ -> false, rest -> new LookupPlanner(this).planFullJoin(join, rest));
          case LogicalNode.Join _, LogicalNode.Filter _ ->
              new JoinPlanner(this, node, request).plan();
          case LogicalNode.Barrier barrier -> new BarrierPlanner(this, barrier).plan(request);
          case LogicalNode.Project project -> new ProjectPlanner(this).plan(project, request);
          case LogicalNode.Aggregate aggregate ->
              new AggregatePlanner(this).plan(aggregate, request);
          case LogicalNode.Sort sort ->
              new SortPlanner(this).planSort(sort.input(), sort.order(), request);
          case LogicalNode.WindowAggregate window -> new WindowPlanner(this, window).plan(request);
          case LogicalNode.Lock lock -> lockPlanner.plan(lock, request);
          case LogicalNode.Append append -> new AppendPlanner(this).plan(append, request);
          case LogicalNode.CommonTableScan(CommonTable table, List<Slot> columns)
              when table.isInlined() ->
              planNode(
                  new LogicalNode.Project(
                      table.getBody(), columns, List.copyOf(table.getColumns())),
                  request);
          case LogicalNode.Planned planned when planned.operator() instanceof ComputedScan scan ->
              planBelowFilter(
                  request, _ -> false, _ -> planComputedScan(scan, planned.getOwnSlots(), request));
          default ->
              planBelowFilter(
                  request, conjunct -> commutesWith(node, conjunct), rest -> planOther(node, rest));
        };
    while (pendingRunCounters.size() > counterCount) {
      plan = countRuns(plan, pendingRunCounters.removeLast());
    }
    return measure(plan);
  }

  /** Returns a slot that changes with each run of the node that is being planned. */
  Slot allocateRunCounter() {
    pendingRunCounters.add(slots.allocateRunCounter());
    return pendingRunCounters.getLast();
  }

  private static Plan countRuns(Plan input, Slot counter) {
    return input.extend(new CountRuns(input.operator(), counter.index()), 1);
  }

  /** Is {@link #planNode} for a parent that cannot itself be a part of a parallel pipeline. */
  Plan planInParallel(LogicalNode node, PlanRequirements request) {
    return parallel.parallelize(planNode(node, request), node, request);
  }

  /** Returns the {@code filter} of a scan, which for EXPLAIN also counts the rejected rows. */
  @Nullable Scalar measureFilter(@Nullable Scalar filter) {
    return isMeasured && filter != null ? new CountedFilter(filter, new LongAdder()) : filter;
  }

  Plan measure(Plan plan) {
    if (!isMeasured || plan.operator() instanceof Measured) {
      return plan;
    }
    Measured.Estimate estimate =
        new Measured.Estimate(plan.rowCount(), plan.startupCost(), plan.totalCost());
    return new Plan(
        new Measured(plan.operator(), estimate),
        plan.rowCount(),
        plan.startupCost(),
        plan.totalCost(),
        plan.isOrdered(),
        plan.isSingleRow());
  }

  /** Plans with the conjuncts that are {@code isPushable}, and filters the result by the others. */
  Plan planBelowFilter(
      PlanRequirements request,
      Predicate<Scalar> isPushable,
      Function<PlanRequirements, Plan> planInput) {
    List<Scalar> pushed = new ArrayList<>();
    List<Scalar> retained = new ArrayList<>();
    for (Scalar conjunct : request.conjuncts()) {
      (!Scalars.isVolatile(conjunct) && isPushable.test(conjunct) ? pushed : retained)
          .add(conjunct);
    }
    return addFilter(planInput.apply(request.withConjuncts(pushed).requiring(retained)), retained);
  }

  Plan addFilter(Plan input, List<Scalar> conjuncts) {
    if (conjuncts.isEmpty()) {
      return input;
    }
    Operator filter = new Filter(measure(input).operator(), compiler.compileConjuncts(conjuncts));
    return measure(input.extend(filter, Costs.estimateSelectivity(conjuncts)));
  }

  /**
   * Returns whether the only slots of {@code node} that {@code conjunct} reads are {@code keys}.
   */
  static boolean readsOnlyKeys(Scalar conjunct, LogicalNode node, List<? extends Scalar> keys) {
    return !keys.isEmpty()
        && !SlotSets.subtract(Scalars.getSlots(conjunct), Scalars.getSlots(keys))
            .intersects(node.getProducedSlots());
  }

  /** Returns whether {@code conjunct} can be applied to the input of {@code node} instead. */
  private static boolean commutesWith(LogicalNode node, Scalar conjunct) {
    return switch (node) {
      case LogicalNode.Repeat _, LogicalNode.CountRuns _ -> true;
      case LogicalNode.Unique unique -> readsOnlyKeys(conjunct, node, unique.keys());
      case LogicalNode.ProjectSet _ ->
          !Scalars.getSlots(conjunct).intersects(Scalars.getSlots(node.getOwnSlots()));
      default -> false;
    };
  }

  /** Gives {@code scan} a key, if {@code request} has one that is the same for all rows. */
  private Plan planComputedScan(ComputedScan scan, List<Slot> columns, PlanRequirements request) {
    ComputedScan.KeySlots keySlots = scan.keySlots();
    ComputedScan result = scan;
    if (scan.isUnreadable()) {
      unreadableScan = scan;
    }
    if (keySlots != null) {
      BitSet usedSlots =
          SlotSets.unite(request.requiredSlots(), Scalars.getSlots(request.conjuncts()));
      BitSet usedColumns = new BitSet();
      for (int position = 0; position < columns.size(); position++) {
        usedColumns.set(position, usedSlots.get(columns.get(position).index()));
      }
      Scalar key = findRequiredConstant(request.conjuncts(), keySlots.name());
      if (key != null) {
        result = scan.withKey(key, usedColumns);
      }
    }
    return createLeaf(result, PLANNED_ROW_COUNT, Costs.SCANNED_ROW);
  }

  /**
   * Returns the compiled value, the same for all rows, that a conjunct equates with {@code slot}.
   */
  @Nullable Scalar findRequiredConstant(List<Scalar> conjuncts, Slot slot) {
    for (Scalar value : listEqualValues(conjuncts, slot).reversed()) {
      if (Scalars.getSlots(value).isEmpty()
          && Scalars.isImmutable(value)
          && !Subquery.isPartOf(value)) {
        return compiler.compileSimplified(value);
      }
    }
    return null;
  }

  static List<Scalar> listEqualValues(List<Scalar> conjuncts, Slot slot) {
    List<Scalar> values = new ArrayList<>();
    for (Scalar conjunct : conjuncts) {
      Compare compare = IndexMatch.orientComparison(conjunct, slot, Scalars.getSlots(slot));
      if (compare != null && compare.comparison() == Comparison.EQUAL) {
        values.add(compare.right());
      }
    }
    return values;
  }

  private Plan planOther(LogicalNode node, PlanRequirements request) {
    return switch (node) {
      case LogicalNode.Planned planned ->
          createLeaf(planned.operator(), PLANNED_ROW_COUNT, Costs.SCANNED_ROW);
      case LogicalNode.Values values -> planValues(values);
      case LogicalNode.CommonTableScan scan -> planSharedScan(scan);
      case LogicalNode.WorkTableScan scan ->
          createLeaf(
              new WorkTableScan(scan.workTable().index(), new RowLayout(scan.slots())),
              Costs.UNKNOWN_COUNT,
              Costs.EXPRESSION);
      case LogicalNode.RecursiveUnion union -> planRecursiveUnion(union, request);
      case LogicalNode.ProjectSet projectSet -> planProjectSet(projectSet, request);
      case LogicalNode.Limit limit -> new SortPlanner(this).planLimit(limit, request);
      case LogicalNode.CountRuns counted ->
          countRuns(planNode(counted.input(), request), counted.counter());
      case LogicalNode.Unique unique -> {
        Plan input = planInParallel(unique.input(), request.requiring(unique.keys()));
        RowOrder keys = new RowOrder(OrderKey.createAscending(unique.keys()));
        yield input.extend(new Unique(input.operator(), keys), 1 / Costs.MAX_DUPLICATES);
      }
      case LogicalNode.Repeat repeat -> {
        Plan input = planNode(repeat.input(), request.requiring(List.of(repeat.count())));
        yield input.extend(new Repeat(input.operator(), repeat.count()), 1.1);
      }
      default -> throw new IllegalArgumentException("unexpected node " + node.getClass());
    };
  }

  private static Plan createLeaf(Operator operator, double rowCount, double costPerRow) {
    return new Plan(operator, rowCount, 0, rowCount * costPerRow, false, false);
  }

  private Plan planValues(LogicalNode.Values values) {
    List<List<Scalar>> rows = new ArrayList<>(values.rows().size());
    values.rows().forEach(row -> rows.add(Scalars.mapAll(row, compiler::compile)));
    Operator scan = new ValuesScan(values.slots(), rows);
    return new Plan(scan, rows.size(), 0, rows.size() * Costs.EXPRESSION, false, rows.size() == 1);
  }

  /** Returns the layout of {@code keys} and of the other required slots of {@code node}. */
  RowLayout createLayout(List<? extends Scalar> keys, LogicalNode node, PlanRequirements request) {
    return slots.createLayout(
        keys, SlotSets.intersect(request.requiredSlots(), node.getProducedSlots()));
  }

  private Plan planProjectSet(LogicalNode.ProjectSet node, PlanRequirements request) {
    Plan input = planNode(node.input(), request.withoutOrder().requiring(node.getExpressions()));
    List<SetCall> calls =
        node.calls().stream().map(call -> call.mapArguments(compiler::compile)).toList();
    int ordinalitySlot = node.ordinality() == null ? Slot.NO_INDEX : node.ordinality().index();
    Operator operator =
        new ProjectSet(
            input.operator(),
            calls,
            Slot.toIndexes(node.slots()),
            ordinalitySlot,
            allocateCallCaches(node, request),
            Scalars.mapAll(node.discardedValues(), compiler::compile));
    double fanOut = node.calls().stream().mapToDouble(Costs::estimateRowCount).max().orElseThrow();
    return input.extend(operator, fanOut).withOrdered(false);
  }

  /**
   * As in PostgreSQL, a volatile function of ROWS FROM does not run again because the arguments of
   * its neighbor, or the outer values of its subquery, have changed.
   */
  private Map<Integer, FrameCache> allocateCallCaches(
      LogicalNode.ProjectSet node, PlanRequirements request) {
    Map<Integer, FrameCache> caches = new HashMap<>();
    boolean isCorrelated =
        node.isFromItem() && !(node.getFreeSlots().isEmpty() && request.varyingSlots().isEmpty());
    for (int index = 0; isCorrelated && index < node.calls().size(); index++) {
      SetCall call = node.calls().get(index);
      if (call.isVolatile() && Scalars.getSlots(call.arguments()).isEmpty()) {
        caches.put(index, slots.allocateCache(new BitSet()));
      }
    }
    return caches;
  }

  private Plan planSharedScan(LogicalNode.CommonTableScan scan) {
    CommonTable table = scan.table();
    SharedBody body = sharedBodies.get(table);
    if (body == null) {
      Plan plan =
          planNode(table.getBody(), PlanRequirements.of(Scalars.getSlots(table.getColumns())));
      body = new SharedBody(plan, slots.allocateCache(table.getFreeSlots()));
      sharedBodies.put(table, body);
    }
    Operator operator =
        new CteScan(
            table.getName(),
            body.plan().operator(),
            new RowLayout(table.getColumns()),
            body.cache(),
            new RowLayout(scan.slots()));
    double rowCount = body.plan().rowCount();
    return new Plan(
        operator, rowCount, 0, rowCount * Costs.HASH_PROBE, false, body.plan().isSingleRow());
  }

  private Plan planRecursiveUnion(LogicalNode.RecursiveUnion union, PlanRequirements request) {
    PlanRequirements inputRequest = request.withoutOrder().requiring(union.slots());
    Plan anchor = planNode(union.anchor(), inputRequest);
    BitSet varyingSlots =
        SlotSets.unite(request.varyingSlots(), Scalars.getSlots(union.workTable()));
    Plan step =
        planNode(
            union.step(),
            inputRequest.withLoops(request.loopCount() * RECURSION_DEPTH, varyingSlots));
    Operator operator =
        new RecursiveUnion(
            anchor.operator(),
            step.operator(),
            new RowLayout(union.slots()),
            union.workTable().index(),
            union.isDistinct() ? new RowOrder(OrderKey.createAscending(union.slots())) : null);
    return new Plan(
        operator,
        anchor.rowCount() + RECURSION_DEPTH * step.rowCount(),
        anchor.startupCost(),
        anchor.totalCost() + RECURSION_DEPTH * step.totalCost(),
        false,
        false);
  }
}
