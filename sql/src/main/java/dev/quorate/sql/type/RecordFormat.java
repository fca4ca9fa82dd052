package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.StringJoiner;

/** The type record. It has no input format, and output takes the field types from each value. */
record RecordFormat(List<DataType.Field> fields) implements TypeFormat {
  @Override
  public Object parseText(String text, TypeContext context) {
    throw SqlException.unsupported("input of anonymous composite types");
  }

  @Override
  public String formatText(Object value, TypeContext context) {
    RecordValue record = (RecordValue) value;
    StringJoiner output = new StringJoiner(",", "(", ")");
    for (int index = 0; index < record.values().length; index++) {
      Object field = record.values()[index];
      output.add(
          field == null
              ? ""
              : quoteField(record.type().getFields().get(index).type().formatText(field, context)));
      Texts.checkLength(output.length());
    }
    return output.toString();
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    return parseText("", context);
  }

  @Override
  public byte[] formatBinary(Object value) {
    RecordValue record = (RecordValue) value;
    BinaryOutput output = new BinaryOutput();
    output.writeInt(record.values().length);
    for (int index = 0; index < record.values().length; index++) {
      DataType type = record.type().getFields().get(index).type();
      output.writeInt(type.getOid());
      output.writeValue(type, record.values()[index]);
    }
    return output.toByteArray();
  }

  private static String quoteField(String text) {
    boolean needsQuotes =
        text.isEmpty()
            || text.chars().anyMatch(next -> Texts.isSpace(next) || "\"\\(),".indexOf(next) >= 0);
    return needsQuotes ? '"' + text.replace("\\", "\\\\").replace("\"", "\"\"") + '"' : text;
  }
}
