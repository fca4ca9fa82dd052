package dev.quorate.sql.executor;

import dev.quorate.sql.expression.Constant;
import dev.quorate.sql.expression.OrderKey;
import dev.quorate.sql.expression.Scalar;
import dev.quorate.sql.expression.Scalars;
import dev.quorate.sql.function.Accumulator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts the arguments of an aggregate with DISTINCT or ORDER BY, and then accumulates them. */
final class SortingAccumulator implements Accumulator {
  /**
   * What all groups share. A row is the sort keys followed by the arguments.
   *
   * @param keyArguments for each sort key, the index of the argument whose value it shares, or -1
   */
  record Definition(
      AggregateCall call,
      List<Scalar> columns,
      int[] keyArguments,
      RowOrder order,
      RowLayout layout) {
    static Definition of(AggregateCall call) {
      List<OrderKey> keys = new ArrayList<>(call.order());
      if (call.isDistinct()) {
        keys.addAll(OrderKey.createAscending(call.arguments()));
      }
      List<Scalar> columns = OrderKey.getValues(call.order());
      int[] keyArguments = columns.stream().mapToInt(call.arguments()::indexOf).toArray();
      columns.replaceAll(
          key -> call.arguments().contains(key) ? new Constant(key.type(), null) : key);
      columns.addAll(call.arguments());
      return new Definition(
          call,
          columns,
          keyArguments,
          new RowOrder(keys),
          RowLayout.ofTypes(Scalars.getTypes(columns)));
    }
  }

  private final Definition definition;
  private final QueryContext context;
  private final Sorter sorter;

  SortingAccumulator(Definition definition, QueryContext context) {
    this.definition = definition;
    this.context = context;
    this.sorter = new Sorter(definition.layout(), definition.order(), Sorter.UNBOUNDED, context);
  }

  @Override
  public void add(Object[] columns) {
    Object[] row = columns.clone();
    int[] keyArguments = definition.keyArguments();
    for (int index = 0; index < keyArguments.length; index++) {
      if (keyArguments[index] >= 0) {
        row[index] = row[keyArguments.length + keyArguments[index]];
      }
    }
    sorter.add(row);
  }

  /** Consumes the rows, so it can be called only once. */
  @Override
  public @Nullable Object getResult() {
    AggregateCall call = definition.call();
    Accumulator accumulator = call.createAccumulator(context);
    try (sorter) {
      Object[] previous = null;
      for (Object[] row = sorter.takeRow(); row != null; row = sorter.takeRow()) {
        if (!call.isDistinct()
            || previous == null
            || definition.order().compare(previous, row) != 0) {
          accumulator.add(Arrays.copyOfRange(row, call.order().size(), row.length));
        }
        previous = row;
      }
    }
    return accumulator.getResult();
  }

  @Override
  public void discard() {
    sorter.close();
  }
}
