package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.StatementMemory;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An array with its elements, which may be null, in row-major order. An empty array has no
 * dimensions.
 */
public record ArrayValue(int[] lengths, int[] lowerBounds, Object[] elements) {
  public static final ArrayValue EMPTY = new ArrayValue(new int[0], new int[0], new Object[0]);
  public static final int MAX_DIMENSION_COUNT = 6;
  public static final int MAX_ELEMENT_COUNT = Values.MAX_BYTES / 64;

  public static final long NO_LOWER_BOUND = Long.MIN_VALUE;
  public static final long NO_UPPER_BOUND = Long.MAX_VALUE;
  private static final int SMALL_ELEMENT_BYTES = 32;

  public ArrayValue {
    for (int dimension = 0; dimension < lengths.length; dimension++) {
      if ((long) lowerBounds[dimension] + lengths[dimension] > Integer.MAX_VALUE) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "array lower bound is too large: " + lowerBounds[dimension]);
      }
    }
  }

  /** Returns a one-dimensional array with lower bound 1, which takes ownership of elements. */
  public static ArrayValue of(Object[] elements) {
    return of(elements, 1);
  }

  /** As {@link #of(Object[])}; int2vector and oidvector have {@code lowerBound} 0. */
  public static ArrayValue of(Object[] elements, int lowerBound) {
    checkElementCount(elements.length);
    return elements.length == 0
        ? EMPTY
        : new ArrayValue(new int[] {elements.length}, new int[] {lowerBound}, elements);
  }

  public static ArrayValue of(Collection<?> elements) {
    return of(elements.toArray());
  }

  /** Returns {@code ARRAY[a, b, ...]} of arrays or nulls, which must all have one shape. */
  public static ArrayValue stack(Object[] subarrays) {
    if (Arrays.stream(subarrays)
        .allMatch(array -> array == null || ((ArrayValue) array).isEmpty())) {
      return EMPTY;
    }
    ArrayValue first = subarrays[0] == null ? EMPTY : (ArrayValue) subarrays[0];
    checkDimensionCount(first.getDimensionCount() + 1);
    int size = first.elements.length;
    Object[] elements = new Object[checkElementCount((long) size * subarrays.length)];
    for (int index = 0; index < subarrays.length; index++) {
      if (!(subarrays[index] instanceof ArrayValue subarray) || !subarray.hasShapeOf(first)) {
        throw new SqlException(
            SqlState.ARRAY_SUBSCRIPT_ERROR,
            "multidimensional arrays must have array expressions with matching dimensions");
      }
      System.arraycopy(subarray.elements, 0, elements, index * size, size);
    }
    return new ArrayValue(
        prepend(subarrays.length, first.lengths), prepend(1, first.lowerBounds), elements);
  }

  /** Reserves memory for {@code count} elements and returns it, or throws 54000 or 53200. */
  public static int checkElementCount(long count) {
    if (count > MAX_ELEMENT_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "array size exceeds the maximum allowed (" + MAX_ELEMENT_COUNT + ")");
    }
    // Parsers and splitting functions call this for each element, long before they have a value.
    StatementMemory.reserveValue(count * SMALL_ELEMENT_BYTES);
    return (int) count;
  }

  /** Throws 54000 if {@code count} exceeds {@link #MAX_DIMENSION_COUNT}. */
  public static void checkDimensionCount(int count) {
    if (count > MAX_DIMENSION_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "number of array dimensions ("
              + count
              + ") exceeds the maximum allowed ("
              + MAX_DIMENSION_COUNT
              + ")");
    }
  }

  public int getDimensionCount() {
    return lengths.length;
  }

  public boolean isEmpty() {
    return elements.length == 0;
  }

  /** Returns the upper bound of the zero-based {@code dimension}. */
  public int getUpperBound(int dimension) {
    return lowerBounds[dimension] + lengths[dimension] - 1;
  }

  /** Returns the bounds in the form {@code [1:2][0:3]}. */
  public String formatBounds() {
    return IntStream.range(0, lengths.length)
        .mapToObj(dimension -> "[" + lowerBounds[dimension] + ":" + getUpperBound(dimension) + "]")
        .collect(Collectors.joining());
  }

  /**
   * Appends the elements of a non-empty array, with commas and one bracket pair for each subarray.
   */
  public void appendNested(
      StringBuilder output, char open, char close, Consumer<Object> appendElement) {
    output.repeat(open, lengths.length);
    for (int index = 0; index < elements.length; index++) {
      appendElement.accept(elements[index]);
      int endedCount = 0;
      for (int count = index + 1;
          endedCount < lengths.length && count % lengths[lengths.length - 1 - endedCount] == 0;
          endedCount++) {
        count /= lengths[lengths.length - 1 - endedCount];
      }
      output.repeat(close, endedCount);
      if (endedCount < lengths.length) {
        output.append(',').repeat(open, endedCount);
      }
    }
  }

  public boolean hasShapeOf(ArrayValue other) {
    return Arrays.equals(lengths, other.lengths) && Arrays.equals(lowerBounds, other.lowerBounds);
  }

  /** Returns an array of the same shape with {@code mapper} applied to each non-null element. */
  public ArrayValue mapElements(UnaryOperator<Object> mapper) {
    Object[] mapped = new Object[elements.length];
    long byteCount = 0;
    for (int index = 0; index < mapped.length; index++) {
      if (elements[index] != null) {
        mapped[index] = mapper.apply(elements[index]);
        byteCount += Values.estimateBytes(mapped[index]);
        Values.checkBytes(byteCount);
      }
    }
    return new ArrayValue(lengths, lowerBounds, mapped);
  }

  /** Returns this array, or throws if it has a null element that {@code elementType} excludes. */
  public ArrayValue checkNullElements(DataType elementType, TypeContext context) {
    if (elementType.isDomain() && Arrays.asList(elements).contains(null)) {
      elementType.checkDomain(null, context);
    }
    return this;
  }

  /** Returns {@code array[s1][s2]...}: null if a subscript or their count is out of range. */
  public @Nullable Object getElement(long... subscripts) {
    int offset = findOffset(subscripts);
    return offset < 0 ? null : elements[offset];
  }

  /**
   * Returns {@code array[l1:u1][l2:u2]...}. Bounds are clamped to the array's, so pass {@code
   * Long.MIN_VALUE} or {@code Long.MAX_VALUE} for an omitted one.
   */
  public ArrayValue getSlice(long[] lower, long[] upper) {
    if (lower.length > lengths.length) {
      return EMPTY;
    }
    int[] starts = new int[lengths.length];
    int[] sliceLengths = lengths.clone();
    int count = 1;
    for (int dimension = 0; dimension < lengths.length; dimension++) {
      if (dimension < lower.length) {
        long first = Math.max(lower[dimension], lowerBounds[dimension]);
        long last = Math.min(upper[dimension], getUpperBound(dimension));
        if (first > last) {
          return EMPTY;
        }
        starts[dimension] = (int) (first - lowerBounds[dimension]);
        sliceLengths[dimension] = (int) (last - first + 1);
      }
      count *= sliceLengths[dimension];
    }
    Object[] slice = new Object[count];
    for (int index = 0; index < count; index++) {
      int offset = 0;
      int stride = 1;
      int remainder = index;
      for (int dimension = lengths.length - 1; dimension >= 0; dimension--) {
        offset += (starts[dimension] + remainder % sliceLengths[dimension]) * stride;
        remainder /= sliceLengths[dimension];
        stride *= lengths[dimension];
      }
      slice[index] = elements[offset];
    }
    int[] ones = new int[lengths.length];
    Arrays.fill(ones, 1);
    return new ArrayValue(sliceLengths, ones, slice);
  }

  /** Returns the result of {@code SET array[s1]... = element}. One dimension grows as needed. */
  public ArrayValue withElement(long[] subscripts, @Nullable Object element) {
    if (isEmpty()) {
      checkDimensionCount(subscripts.length);
      int[] ones = new int[subscripts.length];
      Arrays.fill(ones, 1);
      return new ArrayValue(
          ones,
          Arrays.stream(subscripts).mapToInt(Math::toIntExact).toArray(),
          new Object[] {element});
    }
    if (subscripts.length != lengths.length) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts");
    }
    if (lengths.length == 1) {
      long first = Math.min(subscripts[0], lowerBounds[0]);
      long last = Math.max(subscripts[0], getUpperBound(0));
      Object[] grown = new Object[checkElementCount(last - first + 1)];
      System.arraycopy(elements, 0, grown, (int) (lowerBounds[0] - first), elements.length);
      grown[(int) (subscripts[0] - first)] = element;
      return of(grown, (int) first);
    }
    int offset = findOffset(subscripts);
    if (offset < 0) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "array subscript out of range");
    }
    Object[] copy = elements.clone();
    copy[offset] = element;
    return new ArrayValue(lengths, lowerBounds, copy);
  }

  /**
   * Returns the result of {@code SET array[l1:u1]... = source}, where {@code bounds} is l1, u1 and
   * so on. One dimension grows as needed, and a null {@code source} changes nothing.
   */
  public ArrayValue withSlice(long[] bounds, @Nullable ArrayValue source) {
    if (source == null) {
      return this;
    }
    int dimensionCount = isEmpty() ? bounds.length / 2 : lengths.length;
    checkDimensionCount(dimensionCount);
    if (bounds.length / 2 > dimensionCount) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts");
    }
    int[] starts = new int[dimensionCount];
    int[] sliceLengths = new int[dimensionCount];
    int count = 1;
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      long lower = 2 * dimension < bounds.length ? bounds[2 * dimension] : NO_LOWER_BOUND;
      long upper = 2 * dimension < bounds.length ? bounds[2 * dimension + 1] : NO_UPPER_BOUND;
      if (isEmpty() && (lower == NO_LOWER_BOUND || upper == NO_UPPER_BOUND)) {
        throw new SqlException(
            SqlState.ARRAY_SUBSCRIPT_ERROR, "array slice subscript must provide both boundaries");
      }
      starts[dimension] = lower == NO_LOWER_BOUND ? lowerBounds[dimension] : (int) lower;
      long length =
          (upper == NO_UPPER_BOUND ? getUpperBound(dimension) : upper) - starts[dimension] + 1;
      if (length < 1) {
        throw new SqlException(
            SqlState.ARRAY_SUBSCRIPT_ERROR, "upper bound cannot be less than lower bound");
      }
      sliceLengths[dimension] = checkElementCount(length);
      count = checkElementCount(count * length);
    }
    if (source.elements.length < count) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "source array too small");
    }
    if (isEmpty()) {
      return new ArrayValue(sliceLengths, starts, Arrays.copyOf(source.elements, count));
    }
    // Assigning two opposite corners makes a copy that has the whole slice.
    long[] subscripts = new long[dimensionCount];
    Arrays.setAll(subscripts, dimension -> (long) starts[dimension] + sliceLengths[dimension] - 1);
    ArrayValue result =
        withElement(subscripts, null)
            .withElement(Arrays.stream(starts).asLongStream().toArray(), null);
    for (int index = 0; index < count; index++) {
      for (int dimension = dimensionCount - 1, remainder = index; dimension >= 0; dimension--) {
        subscripts[dimension] = (long) starts[dimension] + remainder % sliceLengths[dimension];
        remainder /= sliceLengths[dimension];
      }
      result.elements[result.findOffset(subscripts)] = source.elements[index];
    }
    return result;
  }

  private int findOffset(long[] subscripts) {
    if (subscripts.length != lengths.length) {
      return -1;
    }
    int offset = 0;
    for (int dimension = 0; dimension < lengths.length; dimension++) {
      long index = subscripts[dimension] - lowerBounds[dimension];
      if (index < 0 || index >= lengths[dimension]) {
        return -1;
      }
      offset = offset * lengths[dimension] + (int) index;
    }
    return offset;
  }

  private static int[] prepend(int first, int[] rest) {
    return IntStream.concat(IntStream.of(first), Arrays.stream(rest)).toArray();
  }
}
