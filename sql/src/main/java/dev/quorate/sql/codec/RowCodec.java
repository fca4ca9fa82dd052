package dev.quorate.sql.codec;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the rows of one table version.
 *
 * <p>A row is a version byte, a column count and one {@link FieldEncoding field} for each position.
 * Fields carry their length, so they are skipped and copied without their types. A column keeps its
 * position for life: a dropped one is ignored, and one added after a row was written reads as its
 * missing value.
 */
public sealed class RowCodec permits ReorderedRowCodec {
  /** The routine in the error for a row whose enum label the column's type does not have. */
  public static final String UNKNOWN_LABEL_ROUTINE = "findLabel";

  private static final int FORMAT_VERSION = 1;

  private final DataType[] types;
  private final Object[] missingValues;
  private final int[] allPositions;

  /**
   * Creates a codec. Both arrays are indexed by position.
   *
   * @param types null for a dropped column
   * @param missingValues the value of each column in rows that predate it
   */
  public RowCodec(DataType[] types, Object[] missingValues) {
    this.types = types.clone();
    this.missingValues = Arrays.copyOf(missingValues, types.length);
    this.allPositions = IntStream.range(0, types.length).toArray();
  }

  RowCodec(RowCodec other) {
    this(other.types, other.missingValues);
  }

  /** Creates a codec for rows that all have every column. */
  public RowCodec(List<DataType> types) {
    this(types.toArray(DataType[]::new), new Object[0]);
  }

  /** Encodes {@code values}, indexed by position. Extra elements are ignored. */
  public byte[] encode(Object[] values) {
    int capacity = 8;
    for (int position = 0; position < types.length; position++) {
      capacity += values[position] instanceof String text ? text.length() + 3 : 9;
    }
    ByteWriter output = new ByteWriter(capacity);
    output.writeByte(FORMAT_VERSION);
    output.writeVarint(types.length);
    for (int position = 0; position < types.length; position++) {
      writeColumn(output, position, values[position]);
    }
    return output.toByteArray();
  }

  public Object[] decode(byte[] row) {
    Object[] values = new Object[types.length];
    decodeColumns(row, allPositions, values, 0);
    return values;
  }

  /** Sets {@code target[offset + position]} for each of the ascending {@code positions}. */
  public void decodeColumns(byte[] row, int[] positions, Object[] target, int offset) {
    ByteReader input = openRow(row);
    int storedCount = input.readVarint();
    int nextPosition = 0;
    for (int position : positions) {
      if (position >= storedCount) {
        target[offset + position] = missingValues[position];
      } else {
        FieldEncoding.skip(input, position - nextPosition);
        target[offset + position] = FieldEncoding.read(input, types[position]);
        nextPosition = position + 1;
      }
    }
  }

  public @Nullable Object decodeColumn(byte[] row, int position) {
    ByteReader input = openRow(row);
    if (position >= input.readVarint()) {
      return missingValues[position];
    }
    FieldEncoding.skip(input, position);
    return FieldEncoding.read(input, types[position]);
  }

  /**
   * Returns {@code row} with {@code values[position]} at each of the ascending {@code positions}.
   * The other columns are copied without being decoded.
   */
  public byte[] replaceColumns(byte[] row, int[] positions, Object[] values) {
    ByteReader input = openRow(row);
    if (input.readVarint() < types.length) {
      return replaceColumns(encode(decode(row)), positions, values);
    }
    // Most updates keep the length, and then the writer's buffer is returned without a copy.
    ByteWriter output = new ByteWriter(row.length);
    int copyStart = 0;
    int nextPosition = 0;
    for (int position : positions) {
      FieldEncoding.skip(input, position - nextPosition);
      output.writeBytes(row, copyStart, input.position);
      writeColumn(output, position, values[position]);
      FieldEncoding.skip(input, 1);
      copyStart = input.position;
      nextPosition = position + 1;
    }
    output.writeBytes(row, copyStart, row.length);
    return output.toByteArray();
  }

  /**
   * Returns whether two rows would store the same bytes at {@code positions}, which 2.5 and 2.50 do
   * not.
   */
  public boolean hasIdenticalColumns(Object[] firstRow, Object[] secondRow, int[] positions) {
    ByteWriter first = new ByteWriter(Long.BYTES * positions.length);
    ByteWriter second = new ByteWriter(Long.BYTES * positions.length);
    for (int position : positions) {
      writeColumn(first, position, firstRow[position]);
      writeColumn(second, position, secondRow[position]);
    }
    return Arrays.equals(first.toByteArray(), second.toByteArray());
  }

  private void writeColumn(ByteWriter output, int position, @Nullable Object value) {
    FieldEncoding.write(output, types[position], types[position] == null ? null : value);
  }

  private static ByteReader openRow(byte[] row) {
    if (row[0] != FORMAT_VERSION) {
      throw new SqlException(
          SqlState.INTERNAL_ERROR,
          "row format version " + row[0] + " is unknown; expected " + FORMAT_VERSION);
    }
    return new ByteReader(row, 1);
  }
}
