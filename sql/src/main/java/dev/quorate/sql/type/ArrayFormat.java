package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The array type of {@code elementType}. */
record ArrayFormat(DataType elementType) implements TypeFormat {
  @Override
  public Object parseText(String text, TypeContext context) {
    return new ArrayParser(text)
        .parse()
        .mapElements(element -> elementType.parseText((String) element, context))
        .checkNullElements(elementType, context);
  }

  @Override
  public Object parseText(String text, DataType type, TypeContext context) {
    return new ArrayFormat(elementType.withTypmod(type.getTypmod())).parseText(text, context);
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    ArrayValue array = (ArrayValue) value;
    if (array.isEmpty()) {
      return "{}";
    }
    StringBuilder output = new StringBuilder();
    if (Arrays.stream(array.lowerBounds()).anyMatch(bound -> bound != 1)) {
      output.append(array.formatBounds()).append('=');
    }
    array.appendNested(
        output,
        '{',
        '}',
        element ->
            Texts.checkLength(
                output
                    .append(
                        element == null
                            ? "NULL"
                            : quoteElement(elementType.formatText(element, context)))
                    .length()));
    return output.toString();
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    int dimensionCount = input.getInt();
    int flags = input.getInt();
    int elementOid = input.getInt();
    if (dimensionCount < 0 || (flags & ~1) != 0) {
      throw new SqlException(SqlState.INVALID_BINARY_REPRESENTATION, "invalid array header");
    }
    ArrayValue.checkDimensionCount(dimensionCount);
    if (BinaryInput.isOtherType(elementOid, elementType)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "binary data has array element type "
              + elementOid
              + " instead of expected "
              + elementType.getDeclaredOid());
    }
    int[] lengths = new int[dimensionCount];
    int[] lowerBounds = new int[dimensionCount];
    int count = dimensionCount == 0 ? 0 : 1;
    for (int dimension = 0; dimension < dimensionCount; dimension++) {
      lengths[dimension] = input.getInt();
      lowerBounds[dimension] = input.getInt();
      count = ArrayValue.checkElementCount(count * Integer.toUnsignedLong(lengths[dimension]));
    }
    Object[] elements = new Object[BinaryInput.checkRemaining(input, 4L * count) / 4];
    long byteCount = 0;
    for (int index = 0; index < count; index++) {
      elements[index] = BinaryInput.readValue(input, elementType, context);
      byteCount += Values.estimateBytes(elements[index]);
      Values.checkBytes(byteCount);
    }
    return count == 0 ? ArrayValue.EMPTY : new ArrayValue(lengths, lowerBounds, elements);
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    ArrayValue array = (ArrayValue) value;
    BinaryOutput output = new BinaryOutput(encoding);
    output.writeInt(array.getDimensionCount());
    output.writeInt(Arrays.asList(array.elements()).contains(null) ? 1 : 0);
    output.writeInt(elementType.getDeclaredOid());
    for (int dimension = 0; dimension < array.getDimensionCount(); dimension++) {
      output.writeInt(array.lengths()[dimension]);
      output.writeInt(array.lowerBounds()[dimension]);
    }
    for (Object element : array.elements()) {
      output.writeValue(elementType, element);
    }
    return output.toByteArray();
  }

  private static String quoteElement(String text) {
    boolean needsQuotes = text.isEmpty() || text.equalsIgnoreCase("NULL");
    for (int index = 0; index < text.length() && !needsQuotes; index++) {
      needsQuotes = Texts.isSpace(text.charAt(index)) || "\"\\{},".indexOf(text.charAt(index)) >= 0;
    }
    return needsQuotes ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"' : text;
  }
}
