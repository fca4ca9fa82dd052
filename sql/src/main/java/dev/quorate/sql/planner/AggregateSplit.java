package dev.quorate.sql.planner;

import dev.quorate.sql.executor.AggregateCall;
import dev.quorate.sql.expression.Call;
import dev.quorate.sql.expression.Coalesce;
import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.expression.Slot;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation in two steps. The first reduces any subsets of the input to partial results, and
 * the second combines those. Partial results are plain values, so both steps are ordinary
 * aggregations that can spill.
 *
 * <p>Only exact aggregates are split, since the order of additions changes a sum of floats. The
 * argument of {@code count(DISTINCT)} becomes a key of the partial results.
 */
final class AggregateSplit {
  /** Each of these combines its own results. */
  private static final Set<String> FOLDING_NAMES =
      Set.of("min", "max", "bool_and", "bool_or", "every", "bit_and", "bit_or", "bit_xor");

  final List<AggregateCall> partialCalls = new ArrayList<>();
  final List<Slot> partialResults = new ArrayList<>();
  final List<AggregateCall> finalCalls = new ArrayList<>();
  final List<Slot> finalResults = new ArrayList<>();

  /** The result of each original call, from {@link #finalResults}. */
  final List<Scalar> values = new ArrayList<>();

  /** The slot of the argument of the DISTINCT calls, if there are any. */
  final @Nullable Slot distinctKey;

  private final Planner planner;

  AggregateSplit(List<AggregateCall> calls, Planner planner) {
    this.planner = planner;
    Scalar argument = findDistinctArgument(calls);
    distinctKey = argument == null ? null : planner.slots.allocateFor(argument);
    calls.forEach(call -> values.add(splitCall(call)));
  }

  static boolean canSplit(List<AggregateCall> calls) {
    Scalar distinctArgument = findDistinctArgument(calls);
    for (AggregateCall call : calls) {
      String name = call.routine().name();
      boolean isSupported =
          call.isDistinct()
              ? name.equals("count")
                  && call.arguments().getFirst().equals(distinctArgument)
                  && call.filter().equals(Constant.TRUE)
              : name.equals("count")
                  || FOLDING_NAMES.contains(name)
                  || ((name.equals("sum") || name.equals("avg"))
                      && (call.routine().resultType().is(Types.INT8)
                          || call.routine().resultType().is(Types.NUMERIC)));
      if (!isSupported
          || !call.order().isEmpty()
          || !call.getInputs().stream().allMatch(Scalars::isRepeatable)) {
        return false;
      }
    }
    return true;
  }

  static @Nullable Scalar findDistinctArgument(List<AggregateCall> calls) {
    return calls.stream()
        .filter(AggregateCall::isDistinct)
        .map(call -> call.arguments().getFirst())
        .findFirst()
        .orElse(null);
  }

  private Scalar splitCall(AggregateCall call) {
    Routine routine = call.routine();
    if (call.isDistinct()) {
      return addFinal(routine, Objects.requireNonNull(distinctKey));
    }
    // All integers have one representation, and sum(int4) is the sum whose result is an int8.
    Routine integerSum = resolveAggregate("sum", Types.INT4);
    return switch (routine.name()) {
      case "count" ->
          new Coalesce(
              Types.INT8,
              List.of(
                  addFinal(integerSum, addPartial(routine, call)), new Constant(Types.INT8, 0L)));
      case "sum" ->
          addFinal(
              routine.resultType().is(Types.INT8)
                  ? integerSum
                  : resolveAggregate("sum", Types.NUMERIC),
              addPartial(routine, call));
      case "avg" -> splitAverage(call);
      default -> addFinal(routine, addPartial(routine, call));
    };
  }

  private Scalar splitAverage(AggregateCall call) {
    DataType type = call.routine().parameterTypes().getFirst();
    Routine numericSum = resolveAggregate("sum", Types.NUMERIC);
    Routine wideSum = resolveAggregate("sum", Types.INT8);
    Slot sum =
        addFinal(numericSum, addPartial(type.is(Types.NUMERIC) ? numericSum : wideSum, call));
    Slot count = addFinal(wideSum, addPartial(resolveAggregate("count", type), call));
    return Call.create(
        Routine.of(planner.functions.resolveOperator("/", Types.NUMERIC, Types.NUMERIC)),
        List.of(sum, count));
  }

  private Slot addPartial(Routine routine, AggregateCall call) {
    partialCalls.add(new AggregateCall(routine, call.arguments(), false, List.of(), call.filter()));
    partialResults.add(planner.slots.allocate(routine.resultType(), "partial " + routine.name()));
    return partialResults.getLast();
  }

  private Slot addFinal(Routine routine, Slot argument) {
    finalCalls.add(new AggregateCall(routine, List.of(argument), false, List.of(), Constant.TRUE));
    finalResults.add(planner.slots.allocate(routine.resultType(), routine.name()));
    return finalResults.getLast();
  }

  private Routine resolveAggregate(String name, DataType argumentType) {
    return Routine.of(planner.functions.resolveFunction(name, List.of(argumentType)));
  }
}
