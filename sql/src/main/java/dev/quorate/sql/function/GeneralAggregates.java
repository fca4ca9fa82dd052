package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionDefinition.Kind;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.Types;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The aggregates that count, compare or collect. */
final class GeneralAggregates {
  private static final List<String> ORDERED_TYPES =
      Stream.concat(
              Stream.of("int2", "int4", "int8", "float4", "float8", "text"),
              ComparisonOperators.TYPES_WITH_EXTREMA.stream())
          .toList();

  private GeneralAggregates() {}

  static void register(FunctionRegistry.Builder registry) {
    registry.define("count() int8").asAggregate(_ -> new Counter());
    registry.define("count(any) int8").asAggregate(_ -> new Counter());
    for (String type : ORDERED_TYPES) {
      defineExtremum(registry, "min(T) T".replace("T", type), -1);
      defineExtremum(registry, "max(T) T".replace("T", type), 1);
    }
    defineFold(registry, "bool_and(bool) bool", (left, right) -> (Boolean) left && (Boolean) right);
    defineFold(registry, "every(bool) bool", (left, right) -> (Boolean) left && (Boolean) right);
    defineFold(registry, "bool_or(bool) bool", (left, right) -> (Boolean) left || (Boolean) right);
    for (IntegerWidth width : IntegerWidth.values()) {
      String signature = "(T) T".replace("T", width.typeName);
      defineFold(registry, "bit_and" + signature, (left, right) -> (Long) left & (Long) right);
      defineFold(registry, "bit_or" + signature, (left, right) -> (Long) left | (Long) right);
      defineFold(registry, "bit_xor" + signature, (left, right) -> (Long) left ^ (Long) right);
    }
    registry.define("string_agg(text, text) text").asAggregate(_ -> new Concatenation(false));
    registry.define("string_agg(bytea, bytea) bytea").asAggregate(_ -> new Concatenation(true));
    registry
        .define("array_agg(anynonarray) anyarray")
        .asAggregate(
            _ -> new CollectingAccumulator(_ -> true, arguments -> arguments[0], ArrayValue::of));
    registry
        .define("array_agg(anyarray) anyarray")
        .asAggregate(_ ->
            new CollectingAccumulator(
                _ -> true,
                arguments -> checkSubarray(arguments[0]),
                items -> ArrayValue.stack(items.toArray())));
  }

  static void defineFold(
      FunctionRegistry.Builder registry, String declaration, BinaryOperator<Object> combiner) {
    registry.define(declaration).asAggregate(_ -> new FoldingAccumulator(combiner));
  }

  private static void defineExtremum(
      FunctionRegistry.Builder registry, String declaration, int direction) {
    registry
        .define(declaration)
        .asPolymorphic(
            Kind.AGGREGATE,
            types -> {
              DataType type = ComparisonOperators.requireComparable(types.getFirst());
              // Of equal values, PostgreSQL keeps the first bpchar, and the last of other types.
              int minimumOrder = type.is(Types.BPCHAR) ? 0 : 1;
              BinaryOperator<Object> combiner =
                  (left, right) ->
                      direction * type.compare(left, right) >= minimumOrder ? left : right;
              return (Implementation.Aggregate) _ -> new FoldingAccumulator(combiner);
            });
  }

  private static Object checkSubarray(@Nullable Object array) {
    if (array == null) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "cannot accumulate null arrays");
    }
    if (((ArrayValue) array).isEmpty()) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "cannot accumulate empty arrays");
    }
    return array;
  }

  private static final class Counter implements Accumulator {
    private long count;

    @Override
    public void add(Object[] arguments) {
      count += arguments.length == 0 || arguments[0] != null ? 1 : 0;
    }

    @Override
    public boolean tryRemove(Object[] arguments) {
      count -= arguments.length == 0 || arguments[0] != null ? 1 : 0;
      return true;
    }

    @Override
    public Object getResult() {
      return count;
    }
  }

  /** {@code string_agg}. Bytes are held as Latin-1 characters, which a string stores compactly. */
  private static final class Concatenation implements Accumulator {
    private final boolean isBinary;
    private @Nullable StringBuilder output;

    Concatenation(boolean isBinary) {
      this.isBinary = isBinary;
    }

    @Override
    public void add(Object[] arguments) {
      if (arguments[0] == null) {
        return;
      }
      if (output == null) {
        output = new StringBuilder();
      } else if (arguments[1] != null) {
        output.append(toText(arguments[1]));
      }
      Texts.checkLength(output.append(toText(arguments[0])).length());
    }

    @Override
    public @Nullable Object getResult() {
      return output == null
          ? null
          : isBinary ? output.toString().getBytes(StandardCharsets.ISO_8859_1) : output.toString();
    }

    @Override
    public boolean isGrowing() {
      return true;
    }

    @Override
    public long estimateBytes() {
      return 64L + (output == null ? 0 : output.capacity());
    }

    private String toText(Object value) {
      return isBinary ? new String((byte[]) value, StandardCharsets.ISO_8859_1) : (String) value;
    }
  }
}
