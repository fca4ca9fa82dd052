package dev.quorate.sql.type;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;

/** An OID that is written as the name of a catalog object, such as regclass. */
record OidAliasFormat(int typeOid) implements TypeFormat {
  @Override
  public Object parseText(String text, TypeContext context) {
    if (text.equals("-")) {
      return 0L;
    }
    return !text.isEmpty() && text.chars().allMatch(Texts::isDigit)
        ? IntegerFormat.OID.parseText(text, context)
        : context.resolveObjectName(getType(), text);
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    long oid = (Long) value;
    String name = oid == 0 ? "-" : context.findObjectName(getType(), oid);
    return name != null ? name : Long.toString(oid);
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    return IntegerFormat.OID.parseBinary(input, context);
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    return IntegerFormat.OID.formatBinary(value, encoding);
  }

  private DataType getType() {
    return requireNonNull(Types.findByOid(typeOid));
  }
}
