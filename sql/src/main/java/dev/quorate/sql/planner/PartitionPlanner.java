package dev.quorate.sql.planner;

import dev.quorate.sql.catalog.PartitionKey;
import dev.quorate.sql.codec.KeyCodec;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.executor.Append;
import dev.quorate.sql.executor.MergeAppend;
import dev.quorate.sql.executor.Operator;
import dev.quorate.sql.executor.PartitionScan;
import dev.quorate.sql.executor.PartitionSelector;
import dev.quorate.sql.executor.QueryContext;
import dev.quorate.sql.executor.RowLayout;
import dev.quorate.sql.executor.RowOrder;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.table.PartitionTree;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans one level of the scan of a partitioned table. A custom plan leaves out the partitions that
 * its values exclude. A shared plan has them all, and prunes when it runs.
 */
final class PartitionPlanner {
  private static final Object[] NO_SLOTS = {};

  private final Planner planner;
  private final QueryContext context;
  private final BoundTable table;
  private final PartitionTree node;
  private final BoundIndex key;

  PartitionPlanner(
      Planner planner,
      QueryContext context,
      BoundTable table,
      PartitionTree node,
      Planner.IndexBinder indexBinder) {
    this.planner = planner;
    this.context = context;
    this.table = table;
    this.node = node;
    key = BoundIndex.bindPartitionKey(table, node, indexBinder);
  }

  Plan plan(PlanRequirements request, Function<PartitionTree, Plan> planPartition) {
    List<IndexMatch> matches = matchKey(request.conjuncts());
    Set<Integer> selectedOids = trySelectNow(matches);
    List<PartitionTree> partitions =
        node.getChildren().stream()
            .filter(child -> selectedOids == null || selectedOids.contains(child.getTable().oid()))
            .toList();
    boolean isSortedByKey =
        node.getMap().isOrdered()
            && key.keys().size() == 1
            && !request.order().isEmpty()
            && request.order().getFirst().value().equals(key.keys().getFirst().value());
    if (isSortedByKey && request.order().getFirst().isDescending()) {
      partitions = partitions.reversed();
    }
    context.chargeWork(partitions.size() * (request.conjuncts().size() + 1));
    List<Plan> plans = partitions.stream().map(planPartition).toList();
    if (selectedOids != null && plans.size() == 1) {
      return plans.getFirst();
    }

    boolean readsOnePartition =
        matches.size() == 1 && matches.getFirst().isSingleRow() && selectsOneByKey();
    boolean isOrdered =
        !request.order().isEmpty() && plans.stream().allMatch(plan -> plan.satisfiesOrder(request));
    boolean merges = isOrdered && !isSortedByKey && !readsOnePartition;
    Function<List<Operator>, Operator> combiner = merges ? createMerger(request) : null;
    isOrdered &= !merges || combiner != null;
    combiner = combiner == null ? Append::new : combiner;

    Operator operator;
    if (selectedOids != null) {
      LogicalNode scan = new LogicalNode.TableScan(table);
      operator =
          combiner.apply(
              plans.stream()
                  .map(plan -> planner.parallel.parallelize(plan, scan, request).operator())
                  .toList());
    } else {
      Map<Integer, Integer> indexesByOid = new HashMap<>();
      partitions.forEach(
          partition -> indexesByOid.put(partition.getTable().oid(), indexesByOid.size()));
      operator =
          new PartitionScan(
              createSelector(matches, planner.compiler::compileSimplified),
              plans.stream().map(Plan::operator).toList(),
              indexesByOid,
              combiner);
    }
    double share =
        selectedOids != null || matches.isEmpty()
            ? 1
            : readsOnePartition ? 1.0 / Math.max(plans.size(), 1) : Costs.INEQUALITY_SELECTIVITY;
    DoubleStream startupCosts = plans.stream().mapToDouble(Plan::startupCost);
    return new Plan(
        operator,
        share * plans.stream().mapToDouble(Plan::rowCount).sum(),
        share * (merges ? startupCosts : startupCosts.limit(1)).sum(),
        share * plans.stream().mapToDouble(Plan::totalCost).sum(),
        isOrdered,
        readsOnePartition && plans.stream().allMatch(Plan::isSingleRow));
  }

  /** Returns whether one value of the key selects at most one partition. */
  private boolean selectsOneByKey() {
    return Objects.requireNonNull(node.getTable().partitionKey()).strategy()
            != PartitionKey.Strategy.HASH
        || key.keys().stream().allMatch(part -> KeyCodec.isDecodable(part.value().type()));
  }

  /** Returns alternative bounds of the partition key, or none if a row can have any key. */
  private List<IndexMatch> matchKey(List<Scalar> conjuncts) {
    BitSet tableSlots = Scalars.getSlots(table.getAllSlots());
    IndexMatch match = new IndexMatch(key, ImpliedBounds.addBounds(conjuncts), tableSlots);
    if (match.isBounded()) {
      return List.of(match);
    }
    for (Scalar conjunct : conjuncts) {
      if (conjunct instanceof Junction or && !or.isAnd()) {
        List<IndexMatch> alternatives =
            or.getChildren().stream()
                .map(alternative ->
                    new IndexMatch(
                        key,
                        ImpliedBounds.addBounds(Junction.getConjuncts(alternative)),
                        tableSlots))
                .toList();
        if (alternatives.stream().allMatch(IndexMatch::isBounded)) {
          return alternatives;
        }
      }
    }
    return List.of();
  }

  /** Returns the partitions to read, or null if that is decided when the plan runs. */
  private @Nullable Set<Integer> trySelectNow(List<IndexMatch> matches) {
    if (planner.getCustomOptions() == null
        || !matches.stream().allMatch(IndexMatch::hasConstantBounds)) {
      return null;
    }
    try {
      return createSelector(matches, UnaryOperator.identity()).selectPartitions(NO_SLOTS, context);
    } catch (SqlException e) {
      // An error in a bound is raised again if execution reaches it.
      if (!e.getState().getCode().startsWith("22")) {
        throw e;
      }
      return null;
    }
  }

  private PartitionSelector createSelector(
      List<IndexMatch> matches, UnaryOperator<Scalar> compiler) {
    return new PartitionSelector(
        node,
        matches.isEmpty()
            ? null
            : matches.stream().map(match -> match.toBounds(compiler)).toList());
  }

  /** Returns null if the rows do not have the values by which to merge them. */
  private @Nullable Function<List<Operator>, Operator> createMerger(PlanRequirements request) {
    List<Scalar> keys = OrderKey.getValues(request.order());
    if (!keys.stream()
        .allMatch(
            value -> value instanceof Slot slot && request.requiredSlots().get(slot.index()))) {
      return null;
    }
    RowLayout layout = planner.createLayout(keys, new LogicalNode.TableScan(table), request);
    RowOrder order = new RowOrder(request.order());
    return inputs -> inputs.isEmpty() ? new Append(inputs) : new MergeAppend(inputs, layout, order);
  }
}
