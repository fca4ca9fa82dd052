package dev.quorate.sql.type;

import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The range type of {@code family}. */
record RangeFormat(RangeFamily family) implements TypeFormat {
  private static final int EMPTY = 0x01;
  private static final int INCLUDES_LOWER = 0x02;
  private static final int INCLUDES_UPPER = 0x04;
  private static final int LACKS_LOWER = 0x08;
  private static final int LACKS_UPPER = 0x10;

  @Override
  public Object parseText(String text, TypeContext context) {
    DelimitedLiteral literal = new DelimitedLiteral(text, "range");
    Supplier<RangeValue> range = scanRange(literal, context);
    literal.expectEnd("Junk after the range.");
    return range.get();
  }

  /** Consumes one range. The result converts its bounds, so that syntax errors come first. */
  Supplier<RangeValue> scanRange(DelimitedLiteral literal, TypeContext context) {
    literal.skipSpaces();
    if (literal.acceptWord("empty")) {
      return () -> RangeValue.EMPTY;
    }
    boolean includesLower = literal.accept('[');
    if (!includesLower) {
      literal.expect('(', "Missing left parenthesis or bracket.");
    }
    String lower = literal.readItem(",)]");
    literal.expect(',', "Missing comma after lower bound.");
    String upper = literal.readItem(",)]");
    boolean includesUpper = literal.accept(']');
    if (!includesUpper) {
      literal.expect(')', "Too many commas.");
    }
    return () ->
        RangeValue.create(
            family,
            lower == null ? null : subtype().parseText(lower, context),
            includesLower,
            upper == null ? null : subtype().parseText(upper, context),
            includesUpper);
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    RangeValue range = (RangeValue) value;
    return range.isEmpty() ? "empty" : formatSpan(range.getHull(), context);
  }

  String formatSpan(RangeValue.Span span, TypeContext context) {
    return (span.includesLower() ? "[" : "(")
        + formatBound(span.lower().value(), context)
        + ","
        + formatBound(span.upper().value(), context)
        + (span.includesUpper() ? "]" : ")");
  }

  private String formatBound(@Nullable Object value, TypeContext context) {
    return value == null
        ? ""
        : DelimitedLiteral.quoteItem(subtype().formatText(value, context), "()[],");
  }

  @Override
  public RangeValue parseBinary(ByteBuffer input, TypeContext context) {
    int flags = input.get();
    if ((flags & EMPTY) != 0) {
      return RangeValue.EMPTY;
    }
    Object lower =
        (flags & LACKS_LOWER) != 0 ? null : BinaryInput.readValue(input, subtype(), context);
    Object upper =
        (flags & LACKS_UPPER) != 0 ? null : BinaryInput.readValue(input, subtype(), context);
    return RangeValue.create(
        family, lower, (flags & INCLUDES_LOWER) != 0, upper, (flags & INCLUDES_UPPER) != 0);
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    RangeValue range = (RangeValue) value;
    if (range.isEmpty()) {
      return new byte[] {EMPTY};
    }
    RangeValue.Span span = range.getHull();
    BinaryOutput output = new BinaryOutput(encoding);
    output.write(
        (span.lower().value() == null ? LACKS_LOWER : span.includesLower() ? INCLUDES_LOWER : 0)
            | (span.upper().value() == null
                ? LACKS_UPPER
                : span.includesUpper() ? INCLUDES_UPPER : 0));
    for (Object bound : range.listBoundValues()) {
      if (bound != null) {
        output.writeValue(subtype(), bound);
      }
    }
    return output.toByteArray();
  }

  DataType subtype() {
    return family.subtype();
  }
}
