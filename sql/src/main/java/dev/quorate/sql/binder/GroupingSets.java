package dev.quorate.sql.binder;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.executor.AggregateCall;
import dev.quorate.sql.expression.Case;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Constructs;
import dev.quorate.sql.expression.Junction;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.planner.LogicalNode;
import dev.quorate.sql.planner.SlotAllocator;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * The sets of keys of a GROUP BY clause; a plain one has one set. Several sets are aggregated in
 * one pass: each input row is repeated for each set, with null for the keys that the set lacks.
 */
final class GroupingSets {
  private static final int MAX_SET_COUNT = 4096;

  private final List<Set<Scalar>> sets;

  /** Expands ROLLUP, CUBE and GROUPING SETS. {@code keyBinder} binds one key. */
  GroupingSets(List<Expr> groupBy, Function<Expr, Scalar> keyBinder) {
    List<Set<Scalar>> product = List.of(Set.of());
    for (Expr item : groupBy) {
      boolean isKey = !(item instanceof Expr.GroupingSet);
      product =
          multiply(
              product,
              isKey ? List.of(Set.of(keyBinder.apply(item))) : expandElement(item, keyBinder));
    }
    sets = product;
  }

  private static List<Set<Scalar>> expandElement(Expr element, Function<Expr, Scalar> keyBinder) {
    if (!(element instanceof Expr.GroupingSet group)) {
      List<Expr> keys = element instanceof Expr.Row row ? row.fields() : List.of(element);
      return List.of(new LinkedHashSet<>(keys.stream().map(keyBinder).toList()));
    }
    List<Set<Scalar>> result = new ArrayList<>();
    if (group.kind() != Expr.GroupingKind.SETS) {
      result.add(Set.of());
    }
    for (Expr member : group.elements()) {
      List<Set<Scalar>> extended =
          switch (group.kind()) {
            case SETS -> List.of(Set.of());
            case ROLLUP -> List.of(result.getLast());
            case CUBE -> result;
          };
      result.addAll(multiply(extended, expandElement(member, keyBinder)));
      checkSetCount(result.size());
    }
    return result;
  }

  private static List<Set<Scalar>> multiply(List<Set<Scalar>> left, List<Set<Scalar>> right) {
    checkSetCount(left.size() * right.size());
    List<Set<Scalar>> product = new ArrayList<>();
    for (Set<Scalar> first : left) {
      for (Set<Scalar> second : right) {
        product.add(new LinkedHashSet<>(first));
        product.getLast().addAll(second);
      }
    }
    return product;
  }

  private static void checkSetCount(int setCount) {
    if (setCount > MAX_SET_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "too many grouping sets present (maximum " + MAX_SET_COUNT + ")");
    }
  }

  /**
   * PostgreSQL can only hash a key of type {@code xid}, and only sort a bit string or the input of
   * an aggregate with DISTINCT or ORDER BY. A query that needs both for one set is not portable.
   */
  void requireSortOrHash(Collection<AggregateCall> calls) {
    boolean sortsInput =
        calls.stream().anyMatch(call -> call.isDistinct() || !call.order().isEmpty());
    for (Set<Scalar> set : sets) {
      if (hasKeyOfType(set, Types.XID)
          && (sortsInput || hasKeyOfType(set, Types.BIT) || hasKeyOfType(set, Types.VARBIT))) {
        throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "could not implement GROUP BY")
            .with(
                SqlException.Field.DETAIL,
                "Some of the datatypes only support hashing, while others only support sorting.");
      }
    }
  }

  private static boolean hasKeyOfType(Set<Scalar> keys, DataType type) {
    return keys.stream().anyMatch(key -> key.type().is(type));
  }

  boolean hasSeveralSets() {
    return sets.size() > 1;
  }

  /** Returns the keys of all sets. */
  List<Scalar> getKeys() {
    return sets.stream().flatMap(Set::stream).distinct().toList();
  }

  boolean isInEverySet(Scalar key) {
    return sets.stream().allMatch(set -> set.contains(key));
  }

  /**
   * Returns the plan of the groups of {@code plain}, whose keys are {@code keySlots}. It also fills
   * the slots of {@code groupingCalls}, each of which is a call of GROUPING by its arguments, which
   * {@code toKey} maps to keys.
   */
  LogicalNode createPlan(
      LogicalNode.Aggregate plain,
      Map<Scalar, Slot> keySlots,
      Map<List<Scalar>, Slot> groupingCalls,
      UnaryOperator<Scalar> toKey,
      SlotAllocator allocator) {
    Slot setIndex = allocator.allocate(Types.INT4, "grouping set");
    Scalar currentSet = sets.size() == 1 ? new Constant(Types.INT4, 0L) : setIndex;
    List<Scalar> masks =
        groupingCalls.keySet().stream()
            .map(keys -> createMask(Scalars.mapAll(keys, toKey), currentSet))
            .toList();
    LogicalNode groups =
        sets.size() == 1 ? plain : aggregateSets(plain, keySlots, setIndex, allocator);
    return LogicalNode.createProject(groups, List.copyOf(groupingCalls.values()), masks);
  }

  private LogicalNode aggregateSets(
      LogicalNode.Aggregate plain,
      Map<Scalar, Slot> keySlots,
      Slot setIndex,
      SlotAllocator allocator) {
    Slot repetition = allocator.allocate(Types.INT4, "grouping set");
    Slot isInputRow = allocator.allocate(Types.BOOL, "is_input_row");
    List<Slot> slots = new ArrayList<>(List.of(isInputRow, setIndex));
    List<Scalar> values = new ArrayList<>(List.of(Constant.TRUE, repetition));
    keySlots.forEach((key, slot) -> {
      Scalar isInSet = createLookup(Types.BOOL, repetition, set -> set.contains(key));
      slots.add(allocator.allocateFor(slot));
      values.add(
          new Case(slot.type(), null, List.of(isInSet, slot), new Constant(slot.type(), null)));
    });
    List<Slot> setKeys = slots.subList(2, slots.size());
    List<List<Scalar>> repetitions = new ArrayList<>();
    // An empty set has a group even with no input, so it gets a row that the aggregates ignore.
    List<List<Scalar>> seedRows = new ArrayList<>();
    for (Set<Scalar> set : sets) {
      repetitions.add(List.of(new Constant(Types.INT4, (long) repetitions.size())));
      if (set.isEmpty()) {
        seedRows.add(new ArrayList<>(List.of(Constant.FALSE, repetitions.getLast().getFirst())));
        setKeys.forEach(key -> seedRows.getLast().add(new Constant(key.type(), null)));
      }
    }
    LogicalNode repeated =
        LogicalNode.createCrossJoin(
            plain.input(), new LogicalNode.Values(List.of(repetition), repetitions));
    LogicalNode input =
        new LogicalNode.Append(
            List.of(
                new LogicalNode.Project(repeated, slots, values),
                new LogicalNode.Values(slots, seedRows)));
    List<AggregateCall> calls =
        plain.calls().stream()
            .map(call -> call.withFilter(Junction.and(List.of(isInputRow, call.filter()))))
            .toList();
    LogicalNode groups =
        new LogicalNode.Aggregate(
            input, slots.subList(1, slots.size()), plain.dependents(), calls, plain.results());
    return LogicalNode.createProject(groups, plain.keys(), List.copyOf(setKeys));
  }

  /**
   * Returns GROUPING({@code keys}): one bit for each key, which is set if the set lacks the key.
   */
  private Scalar createMask(List<Scalar> keys, Scalar setIndex) {
    if (!getKeys().containsAll(keys)) {
      throw new SqlException(
          SqlState.GROUPING_ERROR,
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    return createLookup(
        Types.INT4,
        setIndex,
        set -> {
          long mask = 0;
          for (Scalar key : keys) {
            mask = mask << 1 | (set.contains(key) ? 0 : 1);
          }
          return mask;
        });
  }

  /** Returns an expression for the {@code property} of the set at {@code setIndex}. */
  private Scalar createLookup(
      DataType type, Scalar setIndex, Function<Set<Scalar>, Object> property) {
    ArrayValue values = ArrayValue.of(sets.stream().map(property).toArray(), 0);
    return Constructs.createSubscript(List.of(new Constant(type.getArrayType(), values), setIndex));
  }
}
