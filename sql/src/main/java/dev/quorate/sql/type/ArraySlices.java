package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.Arrays;

/** Assignment to a slice of an array. */
public final class ArraySlices {
  /** Stands for a bound that is not written, which is that of the array. */
  public static final long OMITTED = Long.MIN_VALUE;

  private ArraySlices() {}

  /**
   * Returns {@code array} with the leading elements of {@code source} in {@code [lower:upper]...}.
   * An array of one dimension grows as needed.
   */
  public static ArrayValue replaceSlice(
      ArrayValue array, long[] lower, long[] upper, ArrayValue source) {
    int dimensionCount = array.isEmpty() ? lower.length : array.getDimensionCount();
    ArrayValue.checkDimensionCount(dimensionCount);
    if (lower.length > dimensionCount) {
      throw createError("wrong number of array subscripts");
    }
    int[] firsts = new int[dimensionCount];
    int[] lengths = new int[dimensionCount];
    long elementCount = 1;
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      long first = dimension < lower.length ? lower[dimension] : OMITTED;
      long last = dimension < lower.length ? upper[dimension] : OMITTED;
      if (array.isEmpty() && (first == OMITTED || last == OMITTED)) {
        throw createError("array slice subscript must provide both boundaries");
      }
      first = first == OMITTED ? array.lowerBounds()[dimension] : first;
      last = last == OMITTED ? array.getUpperBound(dimension) : last;
      if (first > last) {
        throw createError("upper bound cannot be less than lower bound");
      }
      firsts[dimension] = (int) first;
      lengths[dimension] = ArrayValue.checkElementCount(last - first + 1);
      elementCount = ArrayValue.checkElementCount(elementCount * lengths[dimension]);
    }
    if (source.elements().length < elementCount) {
      throw createError("source array too small");
    }
    ArrayValue slice =
        new ArrayValue(lengths, firsts, Arrays.copyOf(source.elements(), (int) elementCount));
    return array.isEmpty() ? slice : overlay(array, slice);
  }

  /** Returns a copy of {@code array} with the elements of {@code slice} at their subscripts. */
  private static ArrayValue overlay(ArrayValue array, ArrayValue slice) {
    // Assigning both corners copies the array, and extends it or checks the bounds.
    long[] lastCorner = new long[array.getDimensionCount()];
    Arrays.setAll(lastCorner, slice::getUpperBound);
    ArrayValue result =
        array
            .withElement(Arrays.stream(slice.lowerBounds()).asLongStream().toArray(), null)
            .withElement(lastCorner, null);
    for (int index = 0; index < slice.elements().length; index++) {
      int offset = 0;
      int stride = 1;
      int remainder = index;
      for (int dimension = lastCorner.length - 1; dimension >= 0; dimension--) {
        int start = slice.lowerBounds()[dimension] - result.lowerBounds()[dimension];
        offset += (start + remainder % slice.lengths()[dimension]) * stride;
        remainder /= slice.lengths()[dimension];
        stride *= result.lengths()[dimension];
      }
      result.elements()[offset] = slice.elements()[index];
    }
    return result;
  }

  private static SqlException createError(String message) {
    return new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, message);
  }
}
