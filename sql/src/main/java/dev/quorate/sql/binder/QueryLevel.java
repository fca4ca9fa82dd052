package dev.quorate.sql.binder;

import dev.quorate.sql.ast.DataStatement;
import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Trees;
import dev.quorate.sql.ast.Window;
import dev.quorate.sql.executor.AggregateCall;
import dev.quorate.sql.executor.SetCall;
import dev.quorate.sql.executor.WindowCall;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.planner.LogicalNode;
import dev.quorate.sql.planner.SlotAllocator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What one SELECT collects while its expressions are bound. Each aggregate, window call and
 * set-returning call is replaced by the slot of its result.
 */
final class QueryLevel {
  /** A window call with the window that it ranges over. */
  record WindowUse(List<Scalar> partitionKeys, List<OrderKey> order, WindowCall call) {
    List<Scalar> getKeys() {
      List<Scalar> keys = new ArrayList<>(partitionKeys);
      keys.addAll(OrderKey.getValues(order));
      return keys;
    }

    WindowUse mapInputs(UnaryOperator<Scalar> mapper) {
      return new WindowUse(
          Scalars.mapAll(partitionKeys, mapper),
          OrderKey.mapValues(order, mapper),
          call.mapInputs(mapper, UnaryOperator.identity()));
    }

    WindowUse mapKeys(UnaryOperator<Scalar> mapper) {
      return new WindowUse(
          Scalars.mapAll(partitionKeys, mapper),
          OrderKey.mapValues(order, mapper),
          call.mapRangeKeys(mapper));
    }

    List<Scalar> getInputs() {
      List<Scalar> inputs = getKeys();
      inputs.addAll(call.getInputs());
      return inputs;
    }
  }

  final Map<String, CteBinding> ctes = new HashMap<>();
  final Map<String, Window> namedWindows = new HashMap<>();
  final Map<Slot, AggregateCall> aggregates = new LinkedHashMap<>();
  final Map<AggregateCall, Slot> reusableAggregates = new HashMap<>();

  /** The direct arguments of ordered-set aggregates, which must be constant within a group. */
  final List<Scalar> directArguments = new ArrayList<>();

  /** The calls of GROUPING, by their arguments. */
  final Map<List<Scalar>, Slot> groupingCalls = new LinkedHashMap<>();

  /** The subqueries of the select list and of keys, which later clauses may repeat. */
  final Map<Expr, Scalar> selectedSubqueries = new HashMap<>();

  /** Every subquery, with its syntax tree. */
  final Map<Scalar, Expr> subquerySyntax = new LinkedHashMap<>();

  final Map<WindowUse, Slot> windows = new LinkedHashMap<>();

  /** A call follows those whose results it reads. */
  final Map<SetCall, Slot> setCalls = new LinkedHashMap<>();

  /** The counter of the query's runs, if a volatile subquery or WITH definition needs one. */
  private @Nullable Slot runCounter;

  /** The innermost of {@link #ctes} whose definition is being bound. */
  @Nullable CteBinding activeCte;

  /** At the root level of a statement or a view, its syntax tree. */
  @Nullable DataStatement tree;

  private final IdentityHashMap<DataStatement, Boolean> selectsFieldByTree =
      new IdentityHashMap<>(1);

  /** Returns whether {@link #tree} selects a field of a row. Each whole-row reference asks. */
  boolean selectsField() {
    return tree != null
        && selectsFieldByTree.computeIfAbsent(
            tree, root -> !Trees.findAll(root, Expr.FieldSelect.class).isEmpty());
  }

  static boolean readsAny(Collection<? extends Scalar> scalars, Collection<Slot> slots) {
    return !slots.isEmpty() && Scalars.getSlots(scalars).intersects(Scalars.getSlots(slots));
  }

  /** Returns whether the level has no aggregate, window or set-returning call. */
  boolean isPlain() {
    return !hasAggregates() && windows.isEmpty() && setCalls.isEmpty();
  }

  Slot requireRunCounter(SlotAllocator slots) {
    if (runCounter == null) {
      runCounter = slots.allocateRunCounter();
    }
    return runCounter;
  }

  /** Returns the {@code root} of the query, under the node that sets the run counter. */
  LogicalNode addRunCounter(LogicalNode root) {
    return runCounter == null ? root : new LogicalNode.CountRuns(root, runCounter);
  }

  boolean hasAggregates() {
    return !aggregates.isEmpty() || !groupingCalls.isEmpty();
  }

  boolean readsAggregate(List<Scalar> scalars) {
    return readsAny(scalars, aggregates.keySet()) || readsAny(scalars, groupingCalls.values());
  }

  /** Maps the subqueries that repeat one of {@code keys}, or a part of one, to that subquery. */
  Map<Scalar, Scalar> findRepeatedSubqueries(List<Scalar> keys) {
    Map<Expr, Scalar> keySubqueries = new HashMap<>();
    Map<Scalar, Expr> otherSubqueries = new HashMap<>();
    subquerySyntax.forEach((subquery, expr) -> {
      if (keys.stream().anyMatch(key -> Scalars.anyMatch(key, subquery::equals))) {
        keySubqueries.putIfAbsent(expr, subquery);
      } else {
        otherSubqueries.put(subquery, expr);
      }
    });
    Map<Scalar, Scalar> repetitions = new HashMap<>();
    otherSubqueries.forEach((subquery, expr) -> {
      Scalar original = keySubqueries.get(expr);
      if (original != null) {
        repetitions.put(subquery, original);
      }
    });
    return repetitions;
  }
}
