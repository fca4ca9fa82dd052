package dev.quorate.sql.binder;

import dev.quorate.sql.catalog.Constraint;
import dev.quorate.sql.catalog.Index;
import dev.quorate.sql.catalog.Table;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.SetCall;
import dev.quorate.sql.executor.WindowCall;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.planner.LogicalNode;
import dev.quorate.sql.planner.RowLock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Stacks the logical nodes of one query level. */
final class PlanBuilder {
  private final Scope scope;
  private final QueryLevel level;
  private LogicalNode node;

  /** The set-returning calls that have not been given a node yet. */
  private final Map<SetCall, Slot> pendingSetCalls;

  PlanBuilder(Scope scope, LogicalNode input) {
    this.scope = scope;
    this.level = scope.level;
    this.node = input;
    this.pendingSetCalls = level.setCalls;
  }

  LogicalNode getNode() {
    return node;
  }

  void addFilter(Scalar condition) {
    if (!condition.equals(Constant.TRUE)) {
      node = new LogicalNode.Filter(node, condition);
    }
  }

  /** Returns a slot for each distinct one of {@code values}, computing those that are not slots. */
  Map<Scalar, Slot> addProject(List<Scalar> values) {
    Map<Scalar, Slot> slots = new LinkedHashMap<>();
    if (values.isEmpty()) {
      return slots;
    }
    BitSet producedSlots = node.getProducedSlots();
    List<Slot> newSlots = new ArrayList<>();
    List<Scalar> newValues = new ArrayList<>();
    for (Scalar value : values) {
      if (value instanceof Slot slot && producedSlots.get(slot.index())) {
        slots.put(value, slot);
      } else if (!slots.containsKey(value)) {
        newSlots.add(scope.statement.slots.allocateFor(value));
        newValues.add(value);
        slots.put(value, newSlots.getLast());
      }
    }
    node = LogicalNode.createProject(node, newSlots, newValues);
    return slots;
  }

  /**
   * Groups by {@code sets}, and checks that {@code consumers} and the pending calls read only what
   * a group has. Returns the mapping of an expression over the input rows to one over the groups.
   *
   * @param keys those of {@code sets}, in the order of their evaluation
   * @param keyCopies the values of those keys that are copies
   * @param constantKeys the copy that a constant denotes as an argument of GROUPING
   */
  UnaryOperator<Scalar> addAggregate(
      GroupingSets sets,
      List<Scalar> keys,
      Map<Slot, Scalar> keyCopies,
      Map<Scalar, Scalar> constantKeys,
      List<Scalar> consumers) {
    List<Scalar> originalKeys = Scalars.mapAll(keys, key -> keyCopies.getOrDefault(key, key));
    Map<Scalar, Scalar> repetitions = level.findRepeatedSubqueries(originalKeys);
    UnaryOperator<Scalar> toKeySubqueries = value -> Scalars.substitute(value, repetitions);
    Map<SetCall, Slot> keyCalls = findPendingCalls(originalKeys, UnaryOperator.identity());
    addSetCalls(new LinkedHashMap<>(keyCalls), UnaryOperator.identity());
    node =
        LogicalNode.createProject(
            node, List.copyOf(keyCopies.keySet()), List.copyOf(keyCopies.values()));
    BitSet inputSlots = node.getProducedSlots();
    Map<Scalar, Slot> keySlots = addProject(keys);
    // A call that is only part of a key runs again over the groups, if another expression has it.
    Map<Scalar, Slot> replacements = new HashMap<>(keySlots);
    Map<SetCall, Slot> repeatedCalls = new LinkedHashMap<>();
    keyCalls.forEach((call, slot) -> {
      if (!keySlots.containsKey(slot)) {
        repeatedCalls.put(call, scope.statement.slots.allocate(slot.type(), slot.name()));
        replacements.put(slot, repeatedCalls.get(call));
      }
    });
    UnaryOperator<Scalar> toGrouped =
        value -> Scalars.substitute(toKeySubqueries.apply(value), replacements);
    List<Scalar> laterInputs = new ArrayList<>(consumers);
    for (QueryLevel.WindowUse use : level.windows.keySet()) {
      laterInputs.addAll(use.getInputs());
    }
    pendingSetCalls.putAll(repeatedCalls);
    Set<SetCall> laterCalls = findPendingCalls(laterInputs, toGrouped).keySet();
    pendingSetCalls.keySet().retainAll(laterCalls);
    laterCalls.forEach(call -> laterInputs.addAll(call.arguments()));
    BitSet ungroupedSlots = Scalars.getSlots(Scalars.mapAll(laterInputs, toGrouped));
    ungroupedSlots.and(inputSlots);
    ungroupedSlots.andNot(Scalars.getSlots(keySlots.values()));
    List<Slot> dependentSlots = scope.statement.slots.getSlots(ungroupedSlots);
    List<Scalar> commonKeys = keys.stream().filter(sets::isInEverySet).toList();
    dependentSlots.forEach(slot -> requireFunctionalDependency(slot, commonKeys));
    // A view keeps the result that an earlier release gave it, after a restore too.
    if (!scope.resolver.isForStoredText() && !scope.statement.definesView) {
      sets.requireSortOrHash(level.aggregates.values());
    }
    LogicalNode.Aggregate plain =
        new LogicalNode.Aggregate(
            node,
            List.copyOf(keySlots.values()),
            dependentSlots,
            List.copyOf(level.aggregates.values()),
            List.copyOf(level.aggregates.keySet()));
    node =
        sets.createPlan(
            plain,
            keySlots,
            level.groupingCalls,
            value -> constantKeys.getOrDefault(value, toKeySubqueries.apply(value)),
            scope.statement.slots);
    return toGrouped;
  }

  /** A column may be ungrouped if the primary key of its table is grouped. */
  private void requireFunctionalDependency(Slot slot, List<Scalar> keys) {
    String name = slot.name();
    for (Source source : scope.sources) {
      boolean isInRow =
          slot.equals(source.presence())
              || BoundColumn.getValues(source.relationColumns()).contains(slot);
      if (isInRow && isPrimaryKeyGrouped(source, keys)) {
        if (scope.statement.resolvedNames != null) {
          scope.statement.resolvedNames.recordGroupedTable(source);
        }
        if (source.relation() instanceof Table table) {
          table.getConstraints(Constraint.Unique.class).stream()
              .filter(Constraint.Unique::primary)
              .forEach(scope.statement.binder::recordRequiredKey);
        }
        return;
      }
      for (BoundColumn column : source.columns()) {
        if (source.name() != null && column.value().equals(slot)) {
          name = source.name() + "." + column.name();
        }
      }
    }
    throw new SqlException(
        SqlState.GROUPING_ERROR,
        "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function"
            .formatted(name));
  }

  private static boolean isPrimaryKeyGrouped(Source source, List<Scalar> keys) {
    Index primaryKey = source.relation() instanceof Table table ? table.findPrimaryKey() : null;
    if (primaryKey == null) {
      return false;
    }
    BitSet groupedPositions = new BitSet();
    for (BoundColumn column : source.columns()) {
      if (keys.contains(column.value())) {
        groupedPositions.set(column.position());
      }
    }
    return primaryKey.keys().stream().allMatch(key -> groupedPositions.get(key.position()));
  }

  /**
   * Adds one node for each distinct window. Returns the slots of the windows' volatile keys, which
   * equal expressions share. Every other volatile argument is evaluated by itself.
   */
  Map<Scalar, Slot> addWindows(UnaryOperator<Scalar> toGrouped) {
    List<Scalar> keys = new ArrayList<>();
    level.windows.keySet().forEach(use -> keys.addAll(Scalars.mapAll(use.getKeys(), toGrouped)));
    Map<Scalar, Slot> volatileKeys = addProject(keys.stream().filter(Scalars::isVolatile).toList());
    List<Scalar> inputs = new ArrayList<>();
    UnaryOperator<Scalar> addInput =
        value -> {
          inputs.add(Constructs.createOccurrence(value, inputs.size()));
          return inputs.getLast();
        };
    Map<List<?>, Map<Slot, QueryLevel.WindowUse>> usesByWindow = new LinkedHashMap<>();
    level.windows.forEach((bound, result) -> {
      QueryLevel.WindowUse use =
          bound
              .mapInputs(value -> Scalars.substitute(toGrouped.apply(value), volatileKeys))
              .mapKeys(addInput);
      usesByWindow
          .computeIfAbsent(List.of(use.partitionKeys(), use.order()), _ -> new LinkedHashMap<>())
          .put(result, use);
    });
    Map<Scalar, Slot> slots = addProject(inputs);
    UnaryOperator<Scalar> toSlot = value -> Objects.requireNonNull(slots.get(value));
    for (Map<Slot, QueryLevel.WindowUse> uses : usesByWindow.values()) {
      QueryLevel.WindowUse first = uses.values().iterator().next();
      List<OrderKey> order = new ArrayList<>(OrderKey.createAscending(first.partitionKeys()));
      order.addAll(first.order());
      order = OrderKey.mapValues(order, toSlot);
      addSort(order);
      List<WindowCall> calls =
          uses.values().stream().map(use -> use.call().mapRangeKeys(toSlot)).toList();
      node =
          new LogicalNode.WindowAggregate(
              node, first.partitionKeys().size(), order, calls, List.copyOf(uses.keySet()));
    }
    return volatileKeys;
  }

  /** Adds the pending set-returning calls. Those at one depth of nesting run in step. */
  void addSetCalls(UnaryOperator<Scalar> toGrouped) {
    addSetCalls(new LinkedHashMap<>(pendingSetCalls), toGrouped);
  }

  /**
   * Follows {@link #addSetCalls}. PostgreSQL computes {@code values} in the step that finds a set
   * exhausted too, unless one of them has a call of that set as an operand.
   */
  void repeatVolatileValuesAtSetEnd(List<Scalar> values) {
    if (node instanceof LogicalNode.ProjectSet sets
        && !sets.isFromItem()
        && values.stream()
            .noneMatch(value ->
                !(value instanceof Slot) && QueryLevel.readsAny(List.of(value), sets.slots()))) {
      node =
          new LogicalNode.ProjectSet(
              sets.input(),
              sets.calls(),
              sets.slots(),
              null,
              false,
              values.stream().filter(Scalars::isVolatile).toList());
    }
  }

  /** Returns the pending calls that {@code values} read, directly or through other calls. */
  private Map<SetCall, Slot> findPendingCalls(
      List<Scalar> values, UnaryOperator<Scalar> toGrouped) {
    Map<SetCall, Slot> calls = new LinkedHashMap<>();
    List<Scalar> readers = values;
    while (!readers.isEmpty() && !pendingSetCalls.isEmpty()) {
      BitSet readSlots = Scalars.getSlots(Scalars.mapAll(readers, toGrouped));
      List<Scalar> arguments = new ArrayList<>();
      pendingSetCalls.forEach((call, slot) -> {
        if (readSlots.get(slot.index()) && calls.putIfAbsent(call, slot) == null) {
          arguments.addAll(call.arguments());
        }
      });
      readers = arguments;
    }
    return calls;
  }

  private void addSetCalls(Map<SetCall, Slot> calls, UnaryOperator<Scalar> toGrouped) {
    pendingSetCalls.keySet().removeAll(calls.keySet());
    while (!calls.isEmpty()) {
      Map<SetCall, Slot> ready = new LinkedHashMap<>(calls);
      scope.statement.context.chargeWork(1);
      BitSet pendingSlots = Scalars.getSlots(calls.values());
      ready
          .keySet()
          .removeIf(call ->
              Scalars.getSlots(call.mapArguments(toGrouped).arguments()).intersects(pendingSlots));
      calls.keySet().removeAll(ready.keySet());
      List<SetCall> mapped =
          ready.keySet().stream().map(call -> call.mapArguments(toGrouped)).toList();
      node = new LogicalNode.ProjectSet(node, mapped, List.copyOf(ready.values()), null, false);
    }
  }

  void addDistinct(List<Slot> keys) {
    node = LogicalNode.createDistinct(node, keys);
  }

  void addUnique(List<Scalar> keys) {
    node = new LogicalNode.Unique(node, keys);
  }

  void addSort(List<OrderKey> order) {
    if (!order.isEmpty()) {
      node = new LogicalNode.Sort(node, order);
    }
  }

  void addLocks(List<RowLock> locks) {
    for (RowLock lock : locks) {
      node = new LogicalNode.Lock(node, lock);
    }
  }

  void addLimit(@Nullable Scalar count, @Nullable Scalar offset, List<OrderKey> ties) {
    if (count != null || offset != null) {
      node = new LogicalNode.Limit(node, count, offset, ties);
    }
  }
}
