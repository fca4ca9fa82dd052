package dev.quorate.sql.codec;

import dev.quorate.sql.type.DataType;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Encodes index keys so that unsigned byte order equals SQL order, and equal values have equal
 * keys.
 *
 * <p>A key is a fixed prefix followed by its columns. A null column is the byte 0x00 or 0xFF. Any
 * other is its {@link KeyEncoding}, complemented if descending. No column's encoding is a prefix of
 * another's, so the keys that share leading columns are exactly those that share a byte prefix.
 */
public final class KeyCodec {
  private static final int NULL_FIRST = 0x00;
  private static final int NULL_LAST = 0xff;

  private final byte[] prefix;
  private final KeyColumn[] columns;

  public KeyCodec(byte[] prefix, List<KeyColumn> columns) {
    this.prefix = prefix.clone();
    this.columns = columns.toArray(KeyColumn[]::new);
  }

  /**
   * Returns whether keys retain values of {@code type} exactly. Numeric, for one, loses its scale.
   */
  public static boolean isDecodable(DataType type) {
    return switch (type.getRepresentation()) {
      case BOOLEAN, LONG, STRING, BYTES, UUID -> true;
      default -> false;
    };
  }

  /** Returns the least key that is greater than every key that starts with {@code keyPrefix}. */
  public static byte[] getSuccessor(byte[] keyPrefix) {
    for (int index = keyPrefix.length - 1; index >= 0; index--) {
      if (keyPrefix[index] != (byte) 0xff) {
        byte[] successor = Arrays.copyOf(keyPrefix, index + 1);
        successor[index]++;
        return successor;
      }
    }
    throw new IllegalArgumentException("keyPrefix has no byte below 0xFF");
  }

  /** Returns the mean of two keys as base-256 fractions, with no trailing zero. */
  public static byte[] findMiddle(byte[] from, byte[] to) {
    int length = Math.max(from.length, to.length) + 1;
    BigInteger sum =
        new BigInteger(1, Arrays.copyOf(from, length))
            .add(new BigInteger(1, Arrays.copyOf(to, length)));
    // The bit above the top byte keeps leading zeros in the array.
    byte[] digits = sum.shiftRight(1).setBit(Byte.SIZE * length).toByteArray();
    int end = digits.length;
    while (end > 1 && digits[end - 1] == 0) {
      end--;
    }
    return Arrays.copyOfRange(digits, 1, end);
  }

  /** Encodes one value for each column. */
  public byte[] encode(Object[] values) {
    return encode(values, columns.length);
  }

  /**
   * Encodes the first {@code columnCount} columns: the common prefix of the keys that match them.
   */
  public byte[] encode(Object[] values, int columnCount) {
    return writeColumns(values, columnCount).toByteArray();
  }

  /** Encodes {@code row[positions[i]]} as column i. */
  public byte[] encodeRow(Object[] row, int[] positions) {
    ByteWriter output = writeColumns(row, 0);
    for (int index = 0; index < positions.length; index++) {
      writeColumn(output, columns[index], row[positions[index]]);
    }
    return output.toByteArray();
  }

  /**
   * Among the keys that match the first {@code columnCount} values, returns the boundary between
   * null and non-null in the next column. It is the inclusive start of the non-null keys if nulls
   * are first, and otherwise their exclusive end.
   */
  public byte[] encodeNullBoundary(Object[] values, int columnCount) {
    ByteWriter output = writeColumns(values, columnCount);
    output.writeByte(columns[columnCount].isNullsFirst() ? NULL_FIRST + 1 : NULL_LAST);
    return output.toByteArray();
  }

  /** Decodes all columns, giving null for those that are not {@link #isDecodable}. */
  public Object[] decode(byte[] key) {
    Object[] values = new Object[columns.length];
    ByteReader input = new ByteReader(key, prefix.length);
    for (int index = 0; index < columns.length; index++) {
      values[index] = readColumn(input, columns[index]);
    }
    return values;
  }

  /** Returns the prefix of {@code key} that ends with its first {@code columnCount} columns. */
  public byte[] truncate(byte[] key, int columnCount) {
    ByteReader input = new ByteReader(key, prefix.length);
    for (int index = 0; index < columnCount; index++) {
      readColumn(input, columns[index]);
    }
    return Arrays.copyOf(key, input.position);
  }

  private ByteWriter writeColumns(Object[] values, int columnCount) {
    ByteWriter output = new ByteWriter(prefix.length + 9 * columns.length);
    output.writeBytes(prefix);
    for (int index = 0; index < columnCount; index++) {
      writeColumn(output, columns[index], values[index]);
    }
    return output;
  }

  private static void writeColumn(ByteWriter output, KeyColumn column, @Nullable Object value) {
    if (value == null) {
      output.writeByte(column.isNullsFirst() ? NULL_FIRST : NULL_LAST);
      return;
    }
    int start = output.getSize();
    KeyEncoding.write(output, column.type(), value);
    if (column.isDescending()) {
      output.invertFrom(start);
    }
  }

  private static @Nullable Object readColumn(ByteReader input, KeyColumn column) {
    int first = input.bytes[input.position] & 0xff;
    if (first == NULL_FIRST || first == NULL_LAST) {
      input.position++;
      return null;
    }
    return KeyEncoding.read(input, column.type(), column.isDescending() ? 0xff : 0);
  }
}
