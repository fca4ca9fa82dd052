package dev.quorate.sql.executor;

import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Routine;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.Accumulator;
import dev.quorate.sql.function.Implementation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One aggregate of a query.
 *
 * @param order the ORDER BY inside the call; with DISTINCT, its values are among the arguments
 * @param filter the FILTER condition, or true
 */
public record AggregateCall(
    Routine routine,
    List<Scalar> arguments,
    boolean isDistinct,
    List<OrderKey> order,
    Scalar filter) {
  /** Returns every expression that the call evaluates for a row. */
  public List<Scalar> getInputs() {
    List<Scalar> inputs = new ArrayList<>(arguments);
    inputs.addAll(OrderKey.getValues(order));
    inputs.add(filter);
    return inputs;
  }

  public AggregateCall mapInputs(UnaryOperator<Scalar> mapper) {
    return new AggregateCall(
        routine,
        Scalars.mapAll(arguments, mapper),
        isDistinct,
        OrderKey.mapValues(order, mapper),
        mapper.apply(filter));
  }

  public AggregateCall withFilter(Scalar newFilter) {
    return new AggregateCall(routine, arguments, isDistinct, order, newFilter);
  }

  /** Returns whether the rows of a group must be sorted before they are accumulated. */
  public boolean needsSort() {
    return isDistinct || !order.isEmpty();
  }

  Accumulator createAccumulator(QueryContext context) {
    return MeteredAccumulator.create((Implementation.Aggregate) routine.implementation(), context);
  }

  @Override
  public String toString() {
    return routine.name() + (isDistinct ? "(DISTINCT " : "(") + Scalars.join(arguments, ", ") + ")";
  }
}
