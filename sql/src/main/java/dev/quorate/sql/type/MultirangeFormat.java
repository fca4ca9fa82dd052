package dev.quorate.sql.type;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The multirange type whose ranges have {@code rangeFormat}. */
record MultirangeFormat(RangeFormat rangeFormat) implements TypeFormat {
  @Override
  public Object parseText(String text, TypeContext context) {
    DelimitedLiteral literal = new DelimitedLiteral(text, "multirange");
    literal.skipSpaces();
    literal.expect('{', "Missing left brace.");
    literal.skipSpaces();
    List<RangeValue.Span> spans = new ArrayList<>();
    if (!literal.accept('}')) {
      do {
        spans.addAll(rangeFormat.scanRange(literal, context).get().spans());
        ArrayValue.checkElementCount(spans.size());
        literal.skipSpaces();
      } while (literal.accept(','));
      literal.expect('}', "Expected comma or end of multirange.");
    }
    literal.expectEnd("Junk after closing right brace.");
    return RangeValue.unite(rangeFormat.subtype(), spans);
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    return ((RangeValue) value)
        .spans().stream()
            .map(span -> rangeFormat.formatSpan(span, context))
            .collect(Collectors.joining(",", "{", "}"));
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    List<RangeValue.Span> spans = new ArrayList<>();
    for (int count = ArrayValue.checkElementCount(Integer.toUnsignedLong(input.getInt()));
        count > 0;
        count--) {
      int length = BinaryInput.checkRemaining(input, input.getInt());
      spans.addAll(rangeFormat.parseBinary(input.slice(input.position(), length), context).spans());
      input.position(input.position() + length);
    }
    return RangeValue.unite(rangeFormat.subtype(), spans);
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    List<RangeValue.Span> spans = ((RangeValue) value).spans();
    BinaryOutput output = new BinaryOutput(encoding);
    output.writeInt(spans.size());
    for (RangeValue.Span span : spans) {
      byte[] bytes = rangeFormat.formatBinary(new RangeValue(List.of(span)), encoding);
      output.writeInt(bytes.length);
      output.writeBytes(bytes);
    }
    return output.toByteArray();
  }
}
