package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Representation;
import java.util.List;
import java.util.stream.Stream;

/** The six comparison operators for each ordered type. */
final class ComparisonOperators {
  private static final List<List<String>> FAMILIES =
      List.of(
          List.of("int2", "int4", "int8"), List.of("float4", "float8"), List.of("text", "name"));

  /**
   * The types, other than integers, floats and text, that also have {@code min} and {@code max}.
   */
  static final List<String> TYPES_WITH_EXTREMA =
      List.of(
          "numeric",
          "bpchar",
          "date",
          "time",
          "timetz",
          "timestamp",
          "timestamptz",
          "interval",
          "oid",
          "xid8",
          "pg_lsn",
          "inet",
          "anyenum",
          "anyarray");

  private static final List<String> OTHER_TYPES =
      List.of(
          "bool",
          "char",
          "bytea",
          "uuid",
          "jsonb",
          "xid",
          "record",
          "bit",
          "varbit",
          "anyrange",
          "anymultirange");

  private ComparisonOperators() {}

  static void register(FunctionRegistry.Builder registry) {
    for (List<String> family : FAMILIES) {
      for (String left : family) {
        family.forEach(right -> registerPair(registry, left, right));
      }
    }
    Stream.concat(TYPES_WITH_EXTREMA.stream(), OTHER_TYPES.stream())
        .forEach(type -> registerPair(registry, type, type));
    registry.define("=(xid, int4) bool").as((Long left, Long right) -> left.equals(right));
    registry.define("<>(xid, int4) bool").as((Long left, Long right) -> !left.equals(right));
  }

  /** Returns {@code type}, or throws 42883 if its values, or their elements, have no order. */
  static DataType requireComparable(DataType type) {
    if (!type.isComparable()) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "could not identify a comparison function for type " + type.getDisplayName());
    }
    return type;
  }

  private static void registerPair(FunctionRegistry.Builder registry, String left, String right) {
    for (Comparison comparison : Comparison.values()) {
      registry
          .define(comparison.getSymbol() + "(" + left + "," + right + ") bool")
          .markComparison(comparison)
          .asPolymorphic(
              FunctionDefinition.Kind.SCALAR,
              types -> createOperator(comparison, requireComparable(types.getFirst())));
    }
  }

  private static Implementation.Binary createOperator(Comparison comparison, DataType type) {
    if (type.getRepresentation() == Representation.LONG) {
      return switch (comparison) {
        case EQUAL -> (_, left, right) -> (long) left == (long) right;
        case NOT_EQUAL -> (_, left, right) -> (long) left != (long) right;
        case LESS -> (_, left, right) -> (long) left < (long) right;
        case LESS_OR_EQUAL -> (_, left, right) -> (long) left <= (long) right;
        case GREATER -> (_, left, right) -> (long) left > (long) right;
        case GREATER_OR_EQUAL -> (_, left, right) -> (long) left >= (long) right;
      };
    }
    if (type.getRepresentation() == Representation.STRING && comparison == Comparison.EQUAL) {
      return (_, left, right) -> ((String) left).equals(right);
    }
    return (_, left, right) -> comparison.test(type.compare(left, right));
  }
}
