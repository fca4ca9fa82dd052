package dev.quorate.sql.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.EnumLabel;
import dev.quorate.sql.type.Interval;
import dev.quorate.sql.type.Jsonb;
import dev.quorate.sql.type.NonFiniteNumeric;
import dev.quorate.sql.type.Numerics;
import dev.quorate.sql.type.RangeValue;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.Values;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The ascending, prefix-free key form of a non-null value. Its first byte is neither 0x00 nor 0xFF.
 *
 * <p>An integer is a header that holds its sign and byte count, then those bytes; the form is the
 * same for every integer width. A value of variable length is a byte string whose zeros are
 * escaped, between a start byte and a terminator, so it can be skipped without being interpreted.
 */
final class KeyEncoding {
  private static final int ZERO_HEADER = 0x80;
  private static final int STRING_START = 1;
  private static final int ESCAPED_ZERO = 0xff;
  private static final int TERMINATOR = 1;

  private static final int SEQUENCE_END = 0;
  private static final int NULL_ELEMENT = 0xff;

  private KeyEncoding() {}

  static void write(ByteWriter output, DataType type, Object value) {
    switch (type.getRepresentation()) {
      case BOOLEAN -> writeInteger(output, (Boolean) value ? 1 : 0);
      case LONG -> writeInteger(output, (Long) value);
      case DOUBLE -> writeDouble(output, (Double) value);
      case ENUM -> writeDouble(output, ((EnumLabel) value).sortOrder());
      case STRING -> writeText(output, (String) value);
      case PADDED_STRING -> writeText(output, Texts.stripPadding((String) value));
      case BYTES -> writeString(output, (byte[]) value);
      case UUID -> {
        output.writeByte(STRING_START);
        output.writeBytes(type.formatBinary(value));
      }
      case NUMERIC, INTERVAL, JSONB, ARRAY, RECORD, RANGE ->
          writeString(output, encodeCompound(type, value));
    }
  }

  /**
   * Consumes one value whose bytes were XORed with {@code mask}. Returns null unless {@code type}
   * is decodable.
   */
  static @Nullable Object read(ByteReader input, DataType type, int mask) {
    return switch (type.getRepresentation()) {
      case BOOLEAN -> readInteger(input, mask) != 0;
      case LONG -> readInteger(input, mask);
      case STRING -> new String(readString(input, mask), UTF_8);
      case BYTES -> readString(input, mask);
      case UUID -> {
        input.position++;
        long wideMask = mask == 0 ? 0 : -1;
        yield new UUID(
            input.readSigned(Long.BYTES) ^ wideMask, input.readSigned(Long.BYTES) ^ wideMask);
      }
      case DOUBLE, ENUM -> {
        readInteger(input, mask);
        yield null;
      }
      case PADDED_STRING, NUMERIC, INTERVAL, JSONB, ARRAY, RECORD, RANGE -> {
        readString(input, mask);
        yield null;
      }
    };
  }

  private static void writeInteger(ByteWriter output, long value) {
    int byteCount = (71 - Long.numberOfLeadingZeros(value < 0 ? ~value : value)) / 8;
    output.writeByte(value < 0 ? ZERO_HEADER - 1 - byteCount : ZERO_HEADER + byteCount);
    output.writeBigEndian(value, byteCount);
  }

  private static long readInteger(ByteReader input, int mask) {
    int header = input.readUnsignedByte() ^ mask;
    boolean isNegative = header < ZERO_HEADER;
    long value = isNegative ? -1 : 0;
    for (int count = isNegative ? ZERO_HEADER - 1 - header : header - ZERO_HEADER;
        count > 0;
        count--) {
      value = value << 8 | (input.readUnsignedByte() ^ mask);
    }
    return value;
  }

  private static void writeDouble(ByteWriter output, double value) {
    long bits = Double.doubleToLongBits(value + 0.0);
    writeInteger(output, bits < 0 ? bits ^ Long.MAX_VALUE : bits);
  }

  private static void writeText(ByteWriter output, String text) {
    writeString(output, text.getBytes(UTF_8));
  }

  private static void writeString(ByteWriter output, byte[] bytes) {
    output.writeByte(STRING_START);
    int start = 0;
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] == 0) {
        output.writeBytes(bytes, start, index + 1);
        output.writeByte(ESCAPED_ZERO);
        start = index + 1;
      }
    }
    output.writeBytes(bytes, start, bytes.length);
    output.writeByte(0);
    output.writeByte(TERMINATOR);
  }

  private static byte[] readString(ByteReader input, int mask) {
    input.position++;
    ByteWriter content = new ByteWriter(input.bytes.length - input.position);
    while (true) {
      int next = input.readUnsignedByte() ^ mask;
      if (next == 0 && (input.readUnsignedByte() ^ mask) == TERMINATOR) {
        return content.toByteArray();
      }
      content.writeByte(next);
    }
  }

  private static byte[] encodeCompound(DataType type, Object value) {
    ByteWriter output = new ByteWriter(32);
    switch (value) {
      case Interval interval -> {
        writeInteger(output, interval.getTotalDays());
        writeInteger(output, interval.getRemainingMicroseconds());
      }
      case Jsonb json -> {
        // PostgreSQL sorts an empty top-level array before every scalar.
        if (!(json instanceof Jsonb.ArrayNode array && array.elements().isEmpty())) {
          writeJsonb(output, json);
        }
      }
      case ArrayValue array -> writeArray(output, type.getElementType(), array);
      case RecordValue record -> {
        for (int index = 0; index < record.values().length; index++) {
          writeElement(output, record.type().getFields().get(index).type(), record.values()[index]);
        }
      }
      case RangeValue range -> {
        for (RangeValue.Span span : range.spans()) {
          writeBound(output, type.getSubtype(), span.lower());
          writeBound(output, type.getSubtype(), span.upper());
        }
      }
      case BigDecimal number -> writeNumber(output, number);
      default ->
          writeInteger(
              output,
              value == NonFiniteNumeric.NEGATIVE_INFINITY
                  ? -2
                  : value == NonFiniteNumeric.NAN ? 3 : 2);
    }
    return output.toByteArray();
  }

  /**
   * Writes the sign, then the decimal exponent and significant digits, complemented if negative.
   */
  private static void writeNumber(ByteWriter output, BigDecimal number) {
    writeInteger(output, number.signum());
    if (number.signum() != 0) {
      int start = output.getSize();
      BigDecimal stripped = Numerics.stripZeros(number.abs());
      writeInteger(output, (long) stripped.precision() - stripped.scale());
      output.writeBytes(stripped.unscaledValue().toString().getBytes(UTF_8));
      output.writeByte(1);
      if (number.signum() < 0) {
        output.invertFrom(start);
      }
    }
  }

  private static void writeArray(ByteWriter output, DataType elementType, ArrayValue array) {
    for (Object element : array.elements()) {
      writeElement(output, elementType, element);
      Values.checkBytes(output.getSize());
    }
    output.writeByte(SEQUENCE_END);
    writeInteger(output, array.getDimensionCount());
    Arrays.stream(array.lengths()).forEach(length -> writeInteger(output, length));
    Arrays.stream(array.lowerBounds()).forEach(bound -> writeInteger(output, bound));
  }

  private static void writeBound(ByteWriter output, DataType subtype, RangeValue.Bound bound) {
    Object value = bound.value();
    writeInteger(output, value != null ? 0 : bound.isAfter() ? 1 : -1);
    if (value != null) {
      write(output, subtype, value);
      writeInteger(output, bound.isAfter() ? 1 : 0);
    }
  }

  private static void writeElement(ByteWriter output, DataType type, @Nullable Object element) {
    if (element == null) {
      output.writeByte(NULL_ELEMENT);
    } else {
      write(output, type, element);
    }
  }

  private static void writeJsonb(ByteWriter output, Jsonb json) {
    writeInteger(output, json.getKind().ordinal());
    switch (json) {
      case Jsonb.NullNode _ -> {}
      case Jsonb.StringNode string -> writeText(output, string.value());
      case Jsonb.NumberNode number -> writeNumber(output, number.value());
      case Jsonb.BooleanNode bool -> writeInteger(output, bool.value() ? 1 : 0);
      case Jsonb.ArrayNode array -> {
        writeInteger(output, array.elements().size());
        array.elements().forEach(element -> writeJsonb(output, element));
      }
      case Jsonb.ObjectNode object -> {
        writeInteger(output, object.members().size());
        object
            .members()
            .forEach((key, member) -> {
              writeText(output, key);
              writeJsonb(output, member);
            });
      }
    }
  }
}
