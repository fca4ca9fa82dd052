package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.EnumLabel;
import dev.quorate.sql.type.Values;
import java.util.List;

/** The functions that list the labels of an enum type. They use only their argument's type. */
final class EnumFunctions {
  private EnumFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    registry
        .define("enum_first(anyenum) anyenum")
        .markStable()
        .acceptNulls()
        .asTyped((context, types, _) ->
            context.requireCommitted(requireLabels(types.getFirst()).getFirst()));
    registry
        .define("enum_last(anyenum) anyenum")
        .markStable()
        .acceptNulls()
        .asTyped((context, types, _) ->
            context.requireCommitted(requireLabels(types.getFirst()).getLast()));
    registry
        .define("enum_range(anyenum) anyarray")
        .markStable()
        .acceptNulls()
        .asTyped((context, types, _) ->
            ArrayValue.of(
                types.getFirst().getEnumLabels().stream().map(context::requireCommitted).toList()));
    registry
        .define("enum_range(anyenum, anyenum) anyarray")
        .markStable()
        .acceptNulls()
        .asTyped((context, types, bounds) -> {
          DataType type = types.getFirst();
          return ArrayValue.of(
              type.getEnumLabels().stream()
                  .filter(label ->
                      (bounds[0] == null || type.compare(bounds[0], label) <= 0)
                          && Values.compareNullsLast(type, label, bounds[1]) <= 0)
                  .map(context::requireCommitted)
                  .toList());
        });
  }

  private static List<EnumLabel> requireLabels(DataType type) {
    if (type.getEnumLabels().isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "enum " + type + " contains no values");
    }
    return type.getEnumLabels();
  }
}
