package dev.quorate.sql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.EnumLabel;
import dev.quorate.sql.type.Jsonb;
import dev.quorate.sql.type.NonFiniteNumeric;
import dev.quorate.sql.type.RangeValue;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import dev.quorate.sql.type.Values;
import dev.quorate.transaction.StatementMemory;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One value in a row: a varint that is 0 for null or else the length plus 1, then the bytes. */
final class FieldEncoding {
  private FieldEncoding() {}

  static void write(ByteWriter output, DataType type, @Nullable Object value) {
    if (value == null) {
      output.writeByte(0);
      return;
    }
    switch (type.getRepresentation()) {
      case BOOLEAN -> writeInteger(output, (Boolean) value ? 1 : 0);
      case LONG -> writeInteger(output, (Long) value);
      case DOUBLE -> writeInteger(output, Double.doubleToLongBits((Double) value));
      case ENUM -> writeInteger(output, ((EnumLabel) value).oid());
      case STRING, PADDED_STRING -> writeBytes(output, ((String) value).getBytes(UTF_8));
      case JSONB -> writeBytes(output, JsonbEncoding.encode((Jsonb) value));
      case BYTES -> writeBytes(output, (byte[]) value);
      case INTERVAL, UUID -> writeBytes(output, type.formatBinary(value));
      case RANGE -> writeBytes(output, encodeRange(type.getSubtype(), (RangeValue) value));
      case NUMERIC -> writeNumeric(output, value);
      case ARRAY -> writeBytes(output, encodeArray(type.getElementType(), (ArrayValue) value));
      case RECORD -> writeBytes(output, encodeRecord(type, (RecordValue) value));
    }
  }

  /** Reads a field. A null {@code type} denotes a dropped column, which reads as null. */
  static @Nullable Object read(ByteReader input, @Nullable DataType type) {
    int length = input.readVarint() - 1;
    if (length < 0 || type == null) {
      input.position += Math.max(length, 0);
      return null;
    }
    StatementMemory.countNewValue(length);
    return switch (type.getRepresentation()) {
      case BOOLEAN -> input.readSigned(length) != 0;
      case LONG -> input.readSigned(length);
      case DOUBLE -> Double.longBitsToDouble(input.readSigned(length));
      case ENUM -> findLabel(type, input.readSigned(length));
      case STRING, PADDED_STRING -> input.readUtf8(length);
      case BYTES -> input.readBytes(length);
      case JSONB -> JsonbEncoding.read(input);
      case INTERVAL, UUID ->
          (type.is(Types.UUID) ? Types.UUID : Types.INTERVAL)
              .parseBinary(ByteBuffer.wrap(input.readBytes(length)), TypeContext.DEFAULT);
      case RANGE -> readRange(input, type.getSubtype(), length);
      case NUMERIC -> readNumeric(input, length);
      case ARRAY -> readArray(input, type.getElementType());
      case RECORD -> readRecord(input, type, length);
    };
  }

  static void skip(ByteReader input, int fieldCount) {
    for (int index = 0; index < fieldCount; index++) {
      int length = Math.max(input.readVarint() - 1, 0);
      input.position += length;
    }
  }

  private static void writeInteger(ByteWriter output, long value) {
    int byteCount = countSignedBytes(value);
    output.writeByte(byteCount + 1);
    output.writeBigEndian(value, byteCount);
  }

  private static int countSignedBytes(long value) {
    return value == 0 ? 0 : (72 - Long.numberOfLeadingZeros(value < 0 ? ~value : value)) / 8;
  }

  private static void writeBytes(ByteWriter output, byte[] bytes) {
    output.writeVarint(bytes.length + 1);
    output.writeBytes(bytes);
  }

  /** Writes two bytes of scale and the unscaled value, or the ordinal of a non-finite value. */
  private static void writeNumeric(ByteWriter output, Object value) {
    if (value instanceof BigDecimal number) {
      byte[] unscaled = number.unscaledValue().toByteArray();
      output.writeVarint(2 + unscaled.length + 1);
      output.writeBigEndian(number.scale(), 2);
      output.writeBytes(unscaled);
    } else {
      writeInteger(output, ((NonFiniteNumeric) value).ordinal());
    }
  }

  private static Object readNumeric(ByteReader input, int length) {
    if (length < 2) {
      return NonFiniteNumeric.values()[(int) input.readSigned(length)];
    }
    int scale = (int) input.readSigned(2);
    return length - 2 <= Long.BYTES
        ? BigDecimal.valueOf(input.readSigned(length - 2), scale)
        : new BigDecimal(new BigInteger(input.readBytes(length - 2)), scale);
  }

  private static byte[] encodeArray(DataType elementType, ArrayValue array) {
    ByteWriter output = new ByteWriter(16 + 4 * array.elements().length);
    output.writeByte(array.getDimensionCount());
    for (int dimension = 0; dimension < array.getDimensionCount(); dimension++) {
      output.writeVarint(array.lengths()[dimension]);
      output.writeBigEndian(array.lowerBounds()[dimension], Integer.BYTES);
    }
    for (Object element : array.elements()) {
      write(output, elementType, element);
      Values.checkBytes(output.getSize());
    }
    return output.toByteArray();
  }

  private static ArrayValue readArray(ByteReader input, DataType elementType) {
    int[] lengths = new int[input.readUnsignedByte()];
    int[] lowerBounds = new int[lengths.length];
    int count = lengths.length == 0 ? 0 : 1;
    for (int dimension = 0; dimension < lengths.length; dimension++) {
      lengths[dimension] = input.readVarint();
      lowerBounds[dimension] = (int) input.readSigned(Integer.BYTES);
      count *= lengths[dimension];
    }
    Object[] elements = new Object[count];
    Arrays.setAll(elements, _ -> read(input, elementType));
    return new ArrayValue(lengths, lowerBounds, elements);
  }

  /** Writes a field for each position, so that the type can gain and lose columns later. */
  private static byte[] encodeRecord(DataType type, RecordValue record) {
    if (type.getFields().isEmpty() && !type.isComposite()) {
      throw SqlException.unsupported("storing a record whose fields are unknown");
    }
    ByteWriter output = new ByteWriter(8 * record.values().length);
    int position = 0;
    for (int index = 0; index < type.getFields().size(); index++) {
      for (; position < type.getFieldPositions().get(index); position++) {
        output.writeByte(0);
      }
      write(output, type.getFields().get(index).type(), record.values()[index]);
      Values.checkBytes(output.getSize());
      position++;
    }
    return output.toByteArray();
  }

  private static RecordValue readRecord(ByteReader input, DataType type, int length) {
    int end = input.position + length;
    Object[] values = new Object[type.getFields().size()];
    for (int position = 0, index = 0; input.position < end && index < values.length; position++) {
      if (position == type.getFieldPositions().get(index)) {
        values[index] = read(input, type.getFields().get(index).type());
        index++;
      } else {
        skip(input, 1);
      }
    }
    input.position = end;
    return new RecordValue(type.getBaseType(), values);
  }

  /** Writes each bound as its side and its value. */
  private static byte[] encodeRange(DataType subtype, RangeValue range) {
    ByteWriter output = new ByteWriter(20 * range.spans().size());
    for (RangeValue.Span span : range.spans()) {
      for (RangeValue.Bound bound : List.of(span.lower(), span.upper())) {
        output.writeByte(bound.isAfter() ? 1 : 0);
        write(output, subtype, bound.value());
      }
    }
    return output.toByteArray();
  }

  private static RangeValue readRange(ByteReader input, DataType subtype, int length) {
    List<RangeValue.Span> spans = new ArrayList<>(1);
    for (int end = input.position + length; input.position < end; ) {
      spans.add(new RangeValue.Span(readBound(input, subtype), readBound(input, subtype)));
    }
    return new RangeValue(spans);
  }

  private static RangeValue.Bound readBound(ByteReader input, DataType subtype) {
    boolean isAfter = input.readUnsignedByte() != 0;
    return new RangeValue.Bound(read(input, subtype), isAfter);
  }

  private static EnumLabel findLabel(DataType type, long oid) {
    for (EnumLabel label : type.getEnumLabels()) {
      if (label.oid() == oid) {
        return label;
      }
    }
    throw new SqlException(
            SqlState.INTERNAL_ERROR, "enum " + type.getName() + " has no label with OID " + oid)
        .with(SqlException.Field.ROUTINE, RowCodec.UNKNOWN_LABEL_ROUTINE);
  }
}
