package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Values;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators and functions of arrays. */
final class ArrayFunctions {
  private ArrayFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    registerShape(registry);
    registerConcatenation(registry);
    registerSearches(registry);
    registerStrings(registry);
    registry
        .define("unnest(anyarray) anyelement")
        .asSetReturning(
            (_, arguments) -> Arrays.asList(((ArrayValue) arguments[0]).elements()).iterator());
  }

  private static void registerShape(FunctionRegistry.Builder registry) {
    registry
        .define("cardinality(anyarray) int4")
        .as((ArrayValue array) -> (long) array.elements().length);
    registry
        .define("array_ndims(anyarray) int4")
        .as((ArrayValue array) ->
            array.isEmpty() ? null : (Object) (long) array.getDimensionCount());
    registry
        .define("array_dims(anyarray) text")
        .as((ArrayValue array) -> array.isEmpty() ? null : array.formatBounds());
    defineDimensionProperty(
        registry, "array_length", (array, dimension) -> array.lengths()[dimension]);
    defineDimensionProperty(
        registry, "array_lower", (array, dimension) -> array.lowerBounds()[dimension]);
    defineDimensionProperty(registry, "array_upper", ArrayValue::getUpperBound);
    for (String parameters : List.of("(anyelement, int4[])", "(anyelement, int4[], int4[])")) {
      registry
          .define("array_fill" + parameters + "anyarray")
          .acceptNulls()
          .asNary(ArrayFunctions::fill);
    }
    registry
        .define("trim_array(anyarray, int4) anyarray")
        .as((ArrayValue array, Long count) -> {
          int length = array.isEmpty() ? 0 : array.lengths()[0];
          if (count < 0 || count > length) {
            throw new SqlException(
                SqlState.ARRAY_SUBSCRIPT_ERROR,
                "number of elements to trim must be between 0 and " + length);
          }
          return array.isEmpty()
              ? array
              : array.getSlice(
                  new long[] {Long.MIN_VALUE}, new long[] {array.getUpperBound(0) - count});
        });
  }

  private static void defineDimensionProperty(
      FunctionRegistry.Builder registry,
      String name,
      BiFunction<ArrayValue, Integer, Integer> property) {
    registry
        .define(name + "(anyarray, int4) int4")
        .as((ArrayValue array, Long dimension) ->
            dimension < 1 || dimension > array.getDimensionCount()
                ? null
                : (Object) property.apply(array, dimension.intValue() - 1).longValue());
  }

  private static void registerConcatenation(FunctionRegistry.Builder registry) {
    for (String name : List.of("||", "array_append")) {
      registry
          .define(name + "(anycompatiblearray, anycompatible) anycompatiblearray")
          .acceptNulls()
          .asNary((_, arguments) -> insert((ArrayValue) arguments[0], arguments[1], false));
    }
    for (String name : List.of("||", "array_prepend")) {
      registry
          .define(name + "(anycompatible, anycompatiblearray) anycompatiblearray")
          .acceptNulls()
          .asNary((_, arguments) -> insert((ArrayValue) arguments[1], arguments[0], true));
    }
    for (String name : List.of("||", "array_cat")) {
      registry
          .define(name + "(anycompatiblearray, anycompatiblearray) anycompatiblearray")
          .acceptNulls()
          .asNary((_, arguments) ->
              arguments[0] == null
                  ? arguments[1]
                  : arguments[1] == null
                      ? arguments[0]
                      : concatenate((ArrayValue) arguments[0], (ArrayValue) arguments[1]));
    }
  }

  private static void registerSearches(FunctionRegistry.Builder registry) {
    registry
        .define("@>(anyarray, anyarray) bool")
        .asTyped((_, types, arguments) -> !hasProbe(types, arguments[0], arguments[1], false));
    registry
        .define("<@(anyarray, anyarray) bool")
        .asTyped((_, types, arguments) -> !hasProbe(types, arguments[1], arguments[0], false));
    registry
        .define("&&(anyarray, anyarray) bool")
        .asTyped((_, types, arguments) -> hasProbe(types, arguments[1], arguments[0], true));
    for (String start : List.of("", ", int4")) {
      defineSearch(
          registry,
          "array_position(anycompatiblearray, anycompatible" + start + ") int4",
          (array, isMatch, arguments) -> {
            if (arguments.length > 2 && arguments[2] == null) {
              throw new SqlException(
                  SqlState.NULL_VALUE_NOT_ALLOWED, "initial position must not be null");
            }
            return findPositions(array, isMatch)
                .filter(position -> arguments.length == 2 || position >= (Long) arguments[2])
                .findFirst()
                .orElse(null);
          });
    }
    defineSearch(
        registry,
        "array_positions(anycompatiblearray, anycompatible) int4[]",
        (array, isMatch, _) -> ArrayValue.of(findPositions(array, isMatch).toArray()));
    defineSearch(
        registry,
        "array_remove(anycompatiblearray, anycompatible) anycompatiblearray",
        (array, isMatch, _) ->
            ArrayValue.of(
                streamElements(array).filter(isMatch.negate()).toArray(),
                getSingleLowerBound(array)));
    defineSearch(
        registry,
        "array_replace(anycompatiblearray, anycompatible, anycompatible) anycompatiblearray",
        (array, isMatch, arguments) -> {
          Object[] elements =
              streamElements(array)
                  .map(element -> isMatch.test(element) ? arguments[2] : element)
                  .toArray();
          Values.checkBytes(Values.estimateRowBytes(elements));
          return new ArrayValue(array.lengths(), array.lowerBounds(), elements);
        });
  }

  /** Registers a function that looks for its second argument, which may be null, in its first. */
  private static void defineSearch(
      FunctionRegistry.Builder registry,
      String declaration,
      FunctionDeclaration.Body3<ArrayValue, Predicate<Object>, Object[]> body) {
    registry
        .define(declaration)
        .acceptNulls()
        .asTyped((context, types, arguments) -> {
          DataType type = ComparisonOperators.requireComparable(types.get(1));
          return arguments[0] == null
              ? null
              : body.apply(
                  (ArrayValue) arguments[0],
                  element -> {
                    WorkAccounting.chargeSize(context, arguments[1]);
                    return Values.compareNullsLast(type, element, arguments[1]) == 0;
                  },
                  arguments);
        });
  }

  private static void registerStrings(FunctionRegistry.Builder registry) {
    for (String nullText : List.of("", ", text")) {
      registry
          .define("array_to_string(anyarray, text" + nullText + ") text")
          .markStable()
          .acceptNulls()
          .asTyped((context, types, arguments) -> {
            if (arguments[0] == null || arguments[1] == null) {
              return null;
            }
            DataType elementType = types.getFirst().getElementType();
            return TextFormatFunctions.join(
                (String) arguments[1],
                streamElements(arguments[0])
                    .map(element ->
                        element != null
                            ? elementType.formatText(element, context)
                            : getNullText(arguments)));
          });
      registry
          .define("string_to_array(text, text" + nullText + ") text[]")
          .acceptNulls()
          .asNary((_, arguments) ->
              arguments[0] == null ? null : ArrayValue.of(splitString(arguments).toArray()));
      registry
          .define("string_to_table(text, text" + nullText + ") text")
          .acceptNulls()
          .asSetReturning((_, arguments) ->
              arguments[0] == null
                  ? Collections.emptyIterator()
                  : splitString(arguments).iterator());
    }
  }

  private static Stream<?> splitString(Object[] arguments) {
    return TextFunctions.split((String) arguments[0], (String) arguments[1]).stream()
        .map(part -> part.equals(getNullText(arguments)) ? null : part);
  }

  private static @Nullable String getNullText(Object[] arguments) {
    return arguments.length > 2 ? (String) arguments[2] : null;
  }

  private static Stream<Object> streamElements(Object array) {
    return Arrays.stream(((ArrayValue) array).elements());
  }

  /**
   * Returns whether any element of {@code probes} has the membership {@code isMember} in {@code
   * array}.
   */
  private static boolean hasProbe(
      List<DataType> types, Object array, Object probes, boolean isMember) {
    DataType type = ComparisonOperators.requireComparable(types.getFirst().getElementType());
    Comparator<Object> order = (left, right) -> Values.compareNullsLast(type, left, right);
    Object[] sorted = ((ArrayValue) array).elements().clone();
    Arrays.sort(sorted, order);
    for (Object probe : ((ArrayValue) probes).elements()) {
      if ((probe != null && Arrays.binarySearch(sorted, probe, order) >= 0) == isMember) {
        return true;
      }
    }
    return false;
  }

  private static Stream<Long> findPositions(ArrayValue array, Predicate<Object> isMatch) {
    long lowerBound = getSingleLowerBound(array);
    return IntStream.range(0, array.elements().length)
        .filter(index -> isMatch.test(array.elements()[index]))
        .mapToObj(index -> lowerBound + index);
  }

  private static int getSingleLowerBound(ArrayValue array) {
    if (array.getDimensionCount() > 1) {
      throw SqlException.unsupported("searching for elements in multidimensional arrays");
    }
    return array.isEmpty() ? 1 : array.lowerBounds()[0];
  }

  private static ArrayValue insert(
      @Nullable ArrayValue array, @Nullable Object element, boolean isFirst) {
    if (array == null || array.isEmpty()) {
      return ArrayValue.of(new Object[] {element});
    }
    if (array.getDimensionCount() > 1) {
      throw new SqlException(
          SqlState.DATA_EXCEPTION, "argument must be empty or one-dimensional array");
    }
    Object[] single = {element};
    return ArrayValue.of(
        isFirst ? joinElements(single, array.elements()) : joinElements(array.elements(), single),
        array.lowerBounds()[0]);
  }

  /** Joins along the outer dimension. An operand with one dimension fewer counts as one item. */
  private static ArrayValue concatenate(ArrayValue left, ArrayValue right) {
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    ArrayValue outer = right.getDimensionCount() > left.getDimensionCount() ? right : left;
    ArrayValue other = right.getDimensionCount() > left.getDimensionCount() ? left : right;
    int outerCount = outer.getDimensionCount();
    int otherCount = other.getDimensionCount();
    int skipped = outerCount == otherCount ? 1 : 0;
    if (!Arrays.equals(outer.lengths(), 1, outerCount, other.lengths(), skipped, otherCount)
        || !Arrays.equals(
            outer.lowerBounds(), 1, outerCount, other.lowerBounds(), skipped, otherCount)) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR, "cannot concatenate incompatible arrays");
    }
    int[] lengths = outer.lengths().clone();
    lengths[0] += outerCount == otherCount ? other.lengths()[0] : 1;
    return new ArrayValue(
        lengths, outer.lowerBounds(), joinElements(left.elements(), right.elements()));
  }

  private static Object[] joinElements(Object[] left, Object[] right) {
    Object[] elements =
        Arrays.copyOf(
            left, ArrayValue.checkElementCount((long) left.length + right.length), Object[].class);
    System.arraycopy(right, 0, elements, left.length, right.length);
    return elements;
  }

  private static ArrayValue fill(FunctionContext context, Object[] arguments) {
    if (!context.isForStoredExpressions()
        && Arrays.stream(arguments)
            .skip(1)
            .anyMatch(
                bounds -> bounds instanceof ArrayValue array && array.getDimensionCount() > 1)) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "dimensions and lower bounds must be one-dimensional arrays");
    }
    int[] lengths = toIntegers(arguments[1]);
    int[] lowerBounds =
        arguments.length > 2
            ? toIntegers(arguments[2])
            : Arrays.stream(lengths).map(_ -> 1).toArray();
    ArrayValue.checkDimensionCount(lengths.length);
    if (lowerBounds.length != lengths.length) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts");
    }
    int count = lengths.length == 0 ? 0 : 1;
    for (int length : lengths) {
      count = ArrayValue.checkElementCount(count * Integer.toUnsignedLong(length));
    }
    Values.checkBytes(count * Values.estimateBytes(arguments[0]));
    return count == 0
        ? ArrayValue.EMPTY
        : new ArrayValue(lengths, lowerBounds, Collections.nCopies(count, arguments[0]).toArray());
  }

  private static int[] toIntegers(@Nullable Object array) {
    if (array == null || streamElements(array).anyMatch(Objects::isNull)) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "dimensions and lower bounds cannot be null");
    }
    return streamElements(array).mapToInt(element -> ((Long) element).intValue()).toArray();
  }
}
