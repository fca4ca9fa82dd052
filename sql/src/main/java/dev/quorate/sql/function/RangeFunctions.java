package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.RangeFamily;
import dev.quorate.sql.type.RangeValue;
import dev.quorate.sql.type.Types;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The constructors, operators and functions of ranges and multiranges. */
public final class RangeFunctions {
  private static final String RANGE = "anyrange";
  private static final String MULTIRANGE = "anymultirange";
  private static final List<String> KINDS = List.of(RANGE, MULTIRANGE);

  @FunctionalInterface
  private interface Operator {
    Object apply(RangeValue left, RangeValue right, DataType subtype);
  }

  @FunctionalInterface
  private interface HullTest {
    boolean test(RangeValue.Span left, RangeValue.Span right, DataType subtype);
  }

  private RangeFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    Types.RANGE_FAMILIES.forEach(family -> registerConstructors(registry, family));
    registry.define("multirange(anyrange) anymultirange").as((RangeValue range) -> range);
    registry
        .define("unnest(anymultirange) anyrange")
        .asSetReturning((_, arguments) ->
            ((RangeValue) arguments[0])
                .spans().stream().map(span -> new RangeValue(List.of(span))).iterator());
    registry.define("range_merge(anymultirange) anyrange").as(RangeFunctions::fillGaps);
    defineOperator(
        registry,
        "range_merge(anyrange, anyrange) anyrange",
        (left, right, subtype) -> fillGaps(unite(left, right, subtype)));
    for (String kind : KINDS) {
      registerAccessors(registry, kind);
      registerSetOperations(registry, kind);
      KINDS.forEach(other -> registerPredicates(registry, "(" + kind + ", " + other + ") bool"));
      registry
          .define("@>(" + kind + ", anyelement) bool")
          .asPolymorphic(
              FunctionDefinition.Kind.SCALAR,
              types ->
                  (Implementation.Binary)
                      (_, range, value) ->
                          containsValue((RangeValue) range, value, types.getFirst().getSubtype()));
      registry
          .define("<@(anyelement, " + kind + ") bool")
          .asPolymorphic(
              FunctionDefinition.Kind.SCALAR,
              types ->
                  (Implementation.Binary)
                      (_, value, range) ->
                          containsValue((RangeValue) range, value, types.getLast().getSubtype()));
    }
  }

  private static void registerConstructors(FunctionRegistry.Builder registry, RangeFamily family) {
    for (Signature signature : listConstructors(family)) {
      registry.define(signature).acceptNulls().asNary(createConstructor(signature.resultType()));
    }
  }

  /** Returns the functions that are named after the two types. */
  public static List<Signature> listConstructors(RangeFamily family) {
    DataType subtype = family.subtype();
    return List.of(
        createSignature(family.range(), false, subtype, subtype),
        createSignature(family.range(), false, subtype, subtype, Types.TEXT),
        createSignature(family.multirange(), false),
        createSignature(family.multirange(), true, family.range()));
  }

  private static Signature createSignature(
      DataType result, boolean isVariadic, DataType... parameters) {
    return new Signature(
        result.getName(),
        Arrays.stream(parameters).map(type -> new Signature.Parameter("", type, null)).toList(),
        isVariadic,
        result,
        "");
  }

  /** Returns the code of all constructors of {@code type}. A variadic argument may be an array. */
  public static Implementation.Nary createConstructor(DataType type) {
    RangeFamily family = type.getRangeFamily();
    return type.isRange()
        ? (_, values) -> createRange(family, values)
        : (_, values) -> createMultirange(family, values);
  }

  private static RangeValue createRange(RangeFamily family, Object[] values) {
    if (!((values.length > 2 ? values[2] : "[)") instanceof String flags)) {
      throw new SqlException(
          SqlState.DATA_EXCEPTION, "range constructor flags argument must not be null");
    }
    if (!List.of("[]", "[)", "(]", "()").contains(flags)) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "invalid range bound flags \"" + flags + "\"");
    }
    return RangeValue.create(
        family, values[0], flags.startsWith("["), values[1], flags.endsWith("]"));
  }

  private static @Nullable RangeValue createMultirange(RangeFamily family, Object[] values) {
    List<Object> ranges =
        Arrays.asList(
            values.length == 1 && values[0] instanceof ArrayValue array
                ? array.elements()
                : values);
    if (!ranges.contains(null)) {
      return uniteAll(ranges, family.subtype());
    }
    if (ranges.size() > 1) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "multirange values cannot contain null members");
    }
    return null;
  }

  private static void registerAccessors(FunctionRegistry.Builder registry, String kind) {
    String parameter = "(" + kind + ") ";
    registry.define("isempty" + parameter + "bool").as(RangeValue::isEmpty);
    registry
        .define("lower" + parameter + "anyelement")
        .as((RangeValue range) -> range.isEmpty() ? null : range.getHull().lower().value());
    registry
        .define("upper" + parameter + "anyelement")
        .as((RangeValue range) -> range.isEmpty() ? null : range.getHull().upper().value());
    registry
        .define("lower_inc" + parameter + "bool")
        .as((RangeValue range) -> !range.isEmpty() && range.getHull().includesLower());
    registry
        .define("upper_inc" + parameter + "bool")
        .as((RangeValue range) -> !range.isEmpty() && range.getHull().includesUpper());
    registry
        .define("lower_inf" + parameter + "bool")
        .as((RangeValue range) -> !range.isEmpty() && range.getHull().lower().value() == null);
    registry
        .define("upper_inf" + parameter + "bool")
        .as((RangeValue range) -> !range.isEmpty() && range.getHull().upper().value() == null);
  }

  private static void registerSetOperations(FunctionRegistry.Builder registry, String kind) {
    String signature = "(" + kind + ", " + kind + ") " + kind;
    boolean allowsGaps = kind.equals(MULTIRANGE);
    defineOperator(
        registry,
        "+" + signature,
        (left, right, subtype) -> checkGaps(unite(left, right, subtype), allowsGaps, "union"));
    defineOperator(
        registry,
        "-" + signature,
        (left, right, subtype) ->
            checkGaps(left.subtract(right, subtype), allowsGaps, "difference"));
    defineOperator(registry, "*" + signature, RangeValue::intersect);
    registry
        .define("range_agg(" + kind + ") anymultirange")
        .asPolymorphic(
            FunctionDefinition.Kind.AGGREGATE,
            types ->
                (Implementation.Aggregate)
                    _ ->
                        new CollectingAccumulator(
                            arguments -> arguments[0] != null,
                            arguments -> arguments[0],
                            ranges -> uniteAll(ranges, types.getFirst().getSubtype())));
    registry
        .define("range_intersect_agg(" + kind + ") " + kind)
        .asPolymorphic(
            FunctionDefinition.Kind.AGGREGATE,
            types ->
                (Implementation.Aggregate)
                    _ ->
                        new FoldingAccumulator((left, right) ->
                            ((RangeValue) left)
                                .intersect((RangeValue) right, types.getFirst().getSubtype())));
  }

  private static void registerPredicates(FunctionRegistry.Builder registry, String signature) {
    defineOperator(
        registry,
        "&&" + signature,
        (left, right, subtype) -> !left.intersect(right, subtype).isEmpty());
    defineOperator(
        registry,
        "@>" + signature,
        (left, right, subtype) -> right.subtract(left, subtype).isEmpty());
    defineOperator(
        registry,
        "<@" + signature,
        (left, right, subtype) -> left.subtract(right, subtype).isEmpty());
    defineOperator(registry, "<<" + signature, RangeValue::precedes);
    defineOperator(
        registry, ">>" + signature, (first, second, subtype) -> second.precedes(first, subtype));
    defineHullTest(
        registry,
        "&<" + signature,
        (left, right, subtype) -> left.upper().compareTo(right.upper(), subtype) <= 0);
    defineHullTest(
        registry,
        "&>" + signature,
        (left, right, subtype) -> left.lower().compareTo(right.lower(), subtype) >= 0);
    defineHullTest(
        registry,
        "-|-" + signature,
        (left, right, subtype) ->
            left.upper().compareTo(right.lower(), subtype) == 0
                || left.lower().compareTo(right.upper(), subtype) == 0);
  }

  private static void defineHullTest(
      FunctionRegistry.Builder registry, String declaration, HullTest test) {
    defineOperator(
        registry,
        declaration,
        (left, right, subtype) ->
            !left.isEmpty()
                && !right.isEmpty()
                && test.test(left.getHull(), right.getHull(), subtype));
  }

  private static void defineOperator(
      FunctionRegistry.Builder registry, String declaration, Operator operator) {
    registry
        .define(declaration)
        .asPolymorphic(
            FunctionDefinition.Kind.SCALAR,
            types -> {
              DataType subtype = types.getFirst().getSubtype();
              return (Implementation.Binary)
                  (_, left, right) ->
                      operator.apply((RangeValue) left, (RangeValue) right, subtype);
            });
  }

  private static boolean containsValue(RangeValue range, Object value, DataType subtype) {
    RangeValue.Bound before = new RangeValue.Bound(value, false);
    return range.spans().stream()
        .anyMatch(span ->
            span.lower().compareTo(before, subtype) <= 0
                && before.compareTo(span.upper(), subtype) < 0);
  }

  private static RangeValue unite(RangeValue left, RangeValue right, DataType subtype) {
    return uniteAll(List.of(left, right), subtype);
  }

  private static RangeValue uniteAll(List<?> ranges, DataType subtype) {
    List<RangeValue.Span> spans =
        ranges.stream().flatMap(range -> ((RangeValue) range).spans().stream()).toList();
    ArrayValue.checkElementCount(spans.size());
    return RangeValue.unite(subtype, spans);
  }

  private static RangeValue fillGaps(RangeValue range) {
    return range.isEmpty() ? range : new RangeValue(List.of(range.getHull()));
  }

  private static RangeValue checkGaps(RangeValue result, boolean allowsGaps, String operation) {
    if (!allowsGaps && result.spans().size() > 1) {
      throw new SqlException(
          SqlState.DATA_EXCEPTION, "result of range " + operation + " would not be contiguous");
    }
    return result;
  }
}
