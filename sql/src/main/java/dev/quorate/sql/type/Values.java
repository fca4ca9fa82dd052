package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.StatementMemory;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Ordering, hashing and memory accounting of values. */
public final class Values {
  /** The greatest estimated heap size of one value: 256 MiB, or an eighth of a small heap. */
  static final int MAX_BYTES = (int) Math.min(1 << 28, Runtime.getRuntime().maxMemory() / 8);

  private static final int SAMPLE_COUNT = 3;
  private static final int ELEMENT_OVERHEAD_BYTES = 24;

  private Values() {}

  /** Throws 54000 if {@code estimatedBytes} is too large for one value, or 53200. */
  public static void checkBytes(long estimatedBytes) {
    if (estimatedBytes > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "value size exceeds the maximum of " + MAX_BYTES + " bytes");
    }
    StatementMemory.reserveValue(estimatedBytes);
  }

  /**
   * Reserves memory for a row or an argument list that is being computed, or throws 53200.
   *
   * @param rowBytes what this returned for the previous value, or 0 for the first
   */
  public static long reserveRow(long rowBytes, @Nullable Object addedValue) {
    long newRowBytes = rowBytes + estimateBytesBySampling(addedValue);
    StatementMemory.reserveValue(newRowBytes);
    return newRowBytes;
  }

  /**
   * Is {@link #reserveRow} for a value that has just been parsed, which padding or an exponent can
   * make thousands of times as large as its input.
   */
  public static long reserveParsedRow(long rowBytes, @Nullable Object addedValue) {
    long newRowBytes = rowBytes + estimateBytes(addedValue);
    StatementMemory.reserveValue(newRowBytes);
    return newRowBytes;
  }

  /** Estimates the size of {@code value}, in a time that does not grow with its element count. */
  public static long estimateBytesBySampling(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length();
      case Long _ -> 0;
      case byte[] bytes -> bytes.length;
      case BigDecimal number -> number.precision() / 2;
      case ArrayValue array -> estimateBytesBySampling(Arrays.asList(array.elements()));
      // Fields have different types, so no sample stands for the others.
      case RecordValue record -> sumSampledBytes(Arrays.asList(record.values()));
      case RangeValue range -> 128L * range.spans().size();
      case Jsonb.StringNode string -> string.value().length();
      case Jsonb json -> estimateBytesBySampling(json.getChildren());
      case null, default -> 0;
    };
  }

  /** A median is used, so that one huge element among many small ones is not multiplied. */
  private static long estimateBytesBySampling(List<?> elements) {
    int count = elements.size();
    if (count <= SAMPLE_COUNT) {
      return sumSampledBytes(elements);
    }
    long[] samples = new long[SAMPLE_COUNT];
    Arrays.setAll(
        samples, index -> estimateBytesBySampling(elements.get(index * (count / SAMPLE_COUNT))));
    Arrays.sort(samples);
    return count * (ELEMENT_OVERHEAD_BYTES + samples[SAMPLE_COUNT / 2]);
  }

  private static long sumSampledBytes(List<?> elements) {
    long bytes = 0;
    for (Object element : elements) {
      bytes += ELEMENT_OVERHEAD_BYTES + estimateBytesBySampling(element);
    }
    return bytes;
  }

  /** Returns the approximate heap size of {@code value}, for memory limits. */
  public static long estimateBytes(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case Long _ -> 24;
      case String text -> 40L + text.length();
      case byte[] bytes -> 16L + bytes.length;
      case BigDecimal number -> 64L + number.precision() / 2;
      case ArrayValue array -> 64 + estimateRowBytes(array.elements());
      case RecordValue record -> 24 + estimateRowBytes(record.values());
      case RangeValue range ->
          40 + 72L * range.spans().size() + estimateRowBytes(range.listBoundValues());
      case Jsonb json -> json.estimateBytes();
      default -> 32;
    };
  }

  /** Returns the approximate heap size of {@code values} and its elements. */
  public static long estimateRowBytes(Object[] values) {
    long bytes = 16 + 4L * values.length;
    for (Object value : values) {
      bytes += estimateBytes(value);
    }
    return bytes;
  }

  /** Compares by code point, which is also the order of the UTF-8 bytes. */
  public static int compareText(String left, String right) {
    int length = Math.min(left.length(), right.length());
    for (int index = 0; index < length; index++) {
      char leftChar = left.charAt(index);
      char rightChar = right.charAt(index);
      if (leftChar != rightChar) {
        // Surrogates encode code points above U+FFFF but are themselves below U+E000.
        boolean isLeftSurrogate = Character.isSurrogate(leftChar);
        return isLeftSurrogate == Character.isSurrogate(rightChar)
            ? leftChar - rightChar
            : isLeftSurrogate ? 1 : -1;
      }
    }
    return left.length() - right.length();
  }

  /** Returns whether two values of one type are indistinguishable, which 2.5 and 2.50 are not. */
  public static boolean areIdentical(@Nullable Object left, @Nullable Object right) {
    if (left instanceof ArrayValue array && right instanceof ArrayValue other) {
      return array.hasShapeOf(other) && areAllIdentical(array.elements(), other.elements());
    }
    if (left instanceof RecordValue record && right instanceof RecordValue other) {
      return record.type().equals(other.type()) && areAllIdentical(record.values(), other.values());
    }
    return Objects.deepEquals(left, right);
  }

  private static boolean areAllIdentical(Object[] left, Object[] right) {
    return Arrays.equals(left, right, (first, second) -> areIdentical(first, second) ? 0 : 1);
  }

  /** Compares two values of {@code type}, with null equal to null and greater than any value. */
  public static int compareNullsLast(DataType type, @Nullable Object left, @Nullable Object right) {
    return left == null || right == null
        ? Boolean.compare(left == null, right == null)
        : type.compare(left, right);
  }

  static int compare(DataType type, Object left, Object right) {
    return switch (type.getRepresentation()) {
      case BOOLEAN -> Boolean.compare((Boolean) left, (Boolean) right);
      case LONG -> Long.compare((Long) left, (Long) right);
      // Adding 0.0 turns -0.0 into 0.0. Double.compare sorts NaN last, as PostgreSQL does.
      case DOUBLE -> Double.compare((Double) left + 0.0, (Double) right + 0.0);
      case NUMERIC -> compareNumerics(left, right);
      case STRING -> compareText((String) left, (String) right);
      case PADDED_STRING ->
          compareText(Texts.stripPadding((String) left), Texts.stripPadding((String) right));
      case BYTES -> Arrays.compareUnsigned((byte[]) left, (byte[]) right);
      case INTERVAL -> ((Interval) left).compareTo((Interval) right);
      case UUID -> compareUuids((UUID) left, (UUID) right);
      case JSONB -> ((Jsonb) left).compareTo((Jsonb) right);
      case ENUM -> Double.compare(((EnumLabel) left).sortOrder(), ((EnumLabel) right).sortOrder());
      case ARRAY -> compareArrays(type.getElementType(), (ArrayValue) left, (ArrayValue) right);
      case RANGE -> ((RangeValue) left).compareTo((RangeValue) right, type.getSubtype());
      case RECORD -> compareRecords((RecordValue) left, (RecordValue) right);
    };
  }

  static int hash(DataType type, @Nullable Object value) {
    if (value == null) {
      return 0;
    }
    return switch (type.getRepresentation()) {
      case BOOLEAN, LONG, STRING, UUID -> value.hashCode();
      case DOUBLE -> Double.hashCode((Double) value + 0.0);
      case NUMERIC ->
          value instanceof BigDecimal number ? Numerics.stripZeros(number).hashCode() : 1;
      case PADDED_STRING -> Texts.stripPadding((String) value).hashCode();
      case BYTES -> Arrays.hashCode((byte[]) value);
      case INTERVAL ->
          Long.hashCode(
              31 * ((Interval) value).getTotalDays()
                  + ((Interval) value).getRemainingMicroseconds());
      case JSONB -> ((Jsonb) value).hash();
      case ENUM -> ((EnumLabel) value).oid();
      case RANGE -> hashAll(((RangeValue) value).listBoundValues(), _ -> type.getSubtype());
      case ARRAY -> hashAll(((ArrayValue) value).elements(), _ -> type.getElementType());
      case RECORD ->
          hashAll(
              ((RecordValue) value).values(),
              index -> ((RecordValue) value).type().getFields().get(index).type());
    };
  }

  private static int hashAll(Object[] values, IntFunction<DataType> types) {
    int hash = 1;
    for (int index = 0; index < values.length; index++) {
      hash = 92821 * hash + hash(types.apply(index), values[index]);
    }
    return hash;
  }

  private static int compareNumerics(Object left, Object right) {
    if (left instanceof BigDecimal leftNumber && right instanceof BigDecimal rightNumber) {
      return leftNumber.compareTo(rightNumber);
    }
    return Double.compare(
        left instanceof NonFiniteNumeric value ? value.toDouble() : 0,
        right instanceof NonFiniteNumeric value ? value.toDouble() : 0);
  }

  private static int compareUuids(UUID left, UUID right) {
    int order = Long.compareUnsigned(left.getMostSignificantBits(), right.getMostSignificantBits());
    return order != 0
        ? order
        : Long.compareUnsigned(left.getLeastSignificantBits(), right.getLeastSignificantBits());
  }

  private static int compareArrays(DataType elementType, ArrayValue left, ArrayValue right) {
    int order =
        Arrays.compare(
            left.elements(),
            right.elements(),
            (first, second) -> compareNullsLast(elementType, first, second));
    if (order == 0) {
      order = left.getDimensionCount() - right.getDimensionCount();
    }
    if (order == 0) {
      order = Arrays.compare(left.lengths(), right.lengths());
    }
    return order != 0 ? order : Arrays.compare(left.lowerBounds(), right.lowerBounds());
  }

  private static int compareRecords(RecordValue left, RecordValue right) {
    List<DataType.Field> leftFields = left.type().getFields();
    List<DataType.Field> rightFields = right.type().getFields();
    if (leftFields.size() != rightFields.size()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "cannot compare record types with different numbers of columns");
    }
    for (int index = 0; index < leftFields.size(); index++) {
      DataType type = leftFields.get(index).type();
      DataType otherType = rightFields.get(index).type();
      if (!type.is(otherType)) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "cannot compare dissimilar column types "
                + type.getDisplayName()
                + " and "
                + otherType.getDisplayName()
                + " at record column "
                + (index + 1));
      }
      int order = compareNullsLast(type, left.values()[index], right.values()[index]);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
