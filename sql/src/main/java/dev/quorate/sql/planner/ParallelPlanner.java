package dev.quorate.sql.planner;

import dev.quorate.sql.executor.Append;
import dev.quorate.sql.executor.Filter;
import dev.quorate.sql.executor.FullJoin;
import dev.quorate.sql.executor.Gather;
import dev.quorate.sql.executor.Join;
import dev.quorate.sql.executor.Measured;
import dev.quorate.sql.executor.MergeAppend;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.Project;
import dev.quorate.sql.executor.RowLayout;
import dev.quorate.sql.executor.TableScan;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.type.DataType;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Puts a {@link Gather} over the pipelines of a custom plan that are worth it. */
final class ParallelPlanner {
  private static final int MIN_PARTITION_COUNT = 3;

  /** Enough to even out the threads, where each partition costs a partial result. */
  private static final int PARTIAL_RESULTS_PER_THREAD = 2;

  /** Costs leave out the subqueries of conditions, so this stands for a correlated one. */
  private static final double SUBQUERY_COST_FACTOR = 10;

  private final Planner planner;

  ParallelPlanner(Planner planner) {
    this.planner = planner;
  }

  /**
   * Returns {@code plan} under a Gather, if it is a long pipeline that runs once and to its end.
   */
  Plan parallelize(Plan plan, LogicalNode node, PlanRequirements request) {
    CustomPlanOptions options = planner.getCustomOptions();
    if (options == null
        || options.maxHelperCount() == 0
        || request.loopCount() > 1
        || (plan.satisfiesOrder(request) && request.rowGoal() < plan.rowCount())) {
      return plan;
    }
    TableScan scan = findOuterScan(plan.operator());
    LogicalNode filtered = new LogicalNode.Filter(node, Junction.and(request.conjuncts()));
    if (scan == null || !isThreadSafe(filtered) || !filtered.getFreeSlots().isEmpty()) {
      return plan;
    }
    double cost = plan.totalCost() * (hasCorrelatedSubquery(filtered) ? SUBQUERY_COST_FACTOR : 1);
    long partitionCount = (long) (cost / Math.max(options.partitionCost(), 1));
    if (partitionCount < MIN_PARTITION_COUNT) {
      return plan;
    }
    int helperCount = (int) Math.min(options.maxHelperCount(), partitionCount - 1);
    RowLayout layout = planner.createLayout(List.of(), node, request);
    return planner.measure(
        plan.extend(
            new Gather(plan.operator(), scan, layout, helperCount, partitionCount, false, 0), 1));
  }

  /** Returns whether {@code operator} only combines partitions, of which some run in parallel. */
  static boolean isGathered(Operator operator) {
    return switch (Measured.unwrap(operator)) {
      case Gather _ -> true;
      case FullJoin join -> isGathered(join.input());
      case Append append -> append.inputs().stream().anyMatch(ParallelPlanner::isGathered);
      case MergeAppend merge -> merge.inputs().stream().anyMatch(ParallelPlanner::isGathered);
      default -> false;
    };
  }

  /**
   * Returns {@code operator} with {@code step} applied to each partition that it combines. If they
   * are sorted, {@code step} must keep their order.
   *
   * @param layout the slots that {@code step} produces
   * @param isReducing whether larger partitions give fewer rows in all
   */
  static Operator pushStep(
      Operator operator, UnaryOperator<Operator> step, RowLayout layout, boolean isReducing) {
    UnaryOperator<Operator> push = input -> pushStep(input, step, layout, isReducing);
    return switch (Measured.unwrap(operator)) {
      case Gather gather -> {
        long maxCount =
            isReducing ? PARTIAL_RESULTS_PER_THREAD * (gather.helperCount() + 1L) : Long.MAX_VALUE;
        yield new Gather(
            step.apply(gather.input()),
            gather.scan(),
            layout,
            gather.helperCount(),
            Math.min(gather.partitionCount(), maxCount),
            isReducing,
            0);
      }
      case FullJoin join -> new FullJoin(push.apply(join.input()), join.inner(), join.bitmapSlot());
      case Append append -> new Append(append.inputs().stream().map(push).toList());
      case MergeAppend merge ->
          new MergeAppend(merge.inputs().stream().map(push).toList(), layout, merge.order());
      default -> step.apply(operator);
    };
  }

  /** Returns the scan from each row of which {@code operator} computes its rows independently. */
  private static @Nullable TableScan findOuterScan(Operator operator) {
    return switch (Measured.unwrap(operator)) {
      case TableScan scan when scan.partitionSlot() != Slot.NO_INDEX -> scan;
      case Filter filter -> findOuterScan(filter.input());
      case Project project -> findOuterScan(project.getInput());
      case Join join -> findOuterScan(join.outer());
      default -> null;
    };
  }

  /** Returns whether {@code node} only reads tables, and shares no state but hash tables. */
  static boolean isThreadSafe(LogicalNode node) {
    return !node.hasSideEffects() && hasOnlyPrivateInputs(node);
  }

  private static boolean hasOnlyPrivateInputs(LogicalNode node) {
    if (node.getExpressions().stream().anyMatch(Scalars::callsUserRoutine)) {
      return false;
    }
    return switch (node) {
      case LogicalNode.Planned _ -> false;
      case LogicalNode.Aggregate aggregate
          when aggregate.calls().stream().anyMatch(call -> call.routine().isUserDefined()) ->
          false;
      case LogicalNode.WindowAggregate window
          when window.calls().stream().anyMatch(call -> call.routine().isUserDefined()) ->
          false;
      case LogicalNode.ProjectSet set
          when set.calls().stream()
              .anyMatch(call ->
                  call.isUserDefined() || call.getResultType().contains(DataType::isDomain)) ->
          false;
      case LogicalNode.CommonTableScan(CommonTable table, _) ->
          table.isInlined() && isThreadSafe(table.getBody());
      default ->
          node.getInputs().stream().allMatch(ParallelPlanner::hasOnlyPrivateInputs)
              && !hasSubquery(node, subquery -> !subquery.isThreadSafe());
    };
  }

  private static boolean hasCorrelatedSubquery(LogicalNode node) {
    return hasSubquery(node, subquery -> !subquery.getNode().getFreeSlots().isEmpty())
        || node.getInputs().stream().anyMatch(ParallelPlanner::hasCorrelatedSubquery);
  }

  private static boolean hasSubquery(LogicalNode node, Predicate<Subquery> test) {
    return node.getExpressions().stream()
        .anyMatch(expression ->
            Scalars.anyMatch(
                expression, part -> part instanceof Subquery subquery && test.test(subquery)));
  }
}
