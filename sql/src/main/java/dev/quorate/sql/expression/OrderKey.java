package dev.quorate.sql.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** A value to sort by, with its direction. */
public record OrderKey(Scalar value, boolean isDescending, boolean isNullsFirst) {
  public static OrderKey createAscending(Scalar value) {
    return new OrderKey(value, false, false);
  }

  public static List<OrderKey> createAscending(List<? extends Scalar> values) {
    return values.stream().map(value -> createAscending(value)).toList();
  }

  public static List<Scalar> getValues(List<OrderKey> keys) {
    List<Scalar> values = new ArrayList<>(keys.size());
    keys.forEach(key -> values.add(key.value));
    return values;
  }

  public static List<OrderKey> mapValues(List<OrderKey> keys, UnaryOperator<Scalar> mapper) {
    List<OrderKey> mapped = new ArrayList<>(keys.size());
    keys.forEach(key -> mapped.add(key.withValue(mapper.apply(key.value))));
    return mapped;
  }

  public OrderKey withValue(Scalar newValue) {
    return new OrderKey(newValue, isDescending, isNullsFirst);
  }

  @Override
  public String toString() {
    String nulls = isNullsFirst ? " NULLS FIRST" : " NULLS LAST";
    return value + (isDescending ? " DESC" : "") + (isNullsFirst == isDescending ? "" : nulls);
  }
}
