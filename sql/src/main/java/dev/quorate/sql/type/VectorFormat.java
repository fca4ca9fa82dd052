package dev.quorate.sql.type;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Collectors;

/** int2vector and oidvector: zero-based arrays whose text format is separated by spaces. */
record VectorFormat(DataType elementType) implements TypeFormat {
  private static final int MAX_ELEMENT_COUNT = 10_000;

  @Override
  public Object parseText(String text, TypeContext context) {
    return ArrayValue.of(
        Texts.splitList(text, " ", MAX_ELEMENT_COUNT).stream()
            .filter(item -> !item.isEmpty())
            .map(item -> elementType.parseText(item, context))
            .toArray(),
        0);
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    return Arrays.stream(((ArrayValue) value).elements())
        .map(String::valueOf)
        .collect(Collectors.joining(" "));
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    return new ArrayFormat(elementType).parseBinary(input, context);
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    return new ArrayFormat(elementType).formatBinary(value, encoding);
  }
}
