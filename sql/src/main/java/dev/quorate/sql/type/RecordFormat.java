package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row type. Only a named one has input formats. Output takes the field types from each value.
 *
 * @param positions the storage position of each field
 * @param nestedFieldCount the number of fields at all depths, or more than the limit
 */
record RecordFormat(List<DataType.Field> fields, List<Integer> positions, int nestedFieldCount)
    implements TypeFormat {
  /**
   * Fields can share a type, so their number can double with each level. The operations that visit
   * them all cannot be canceled.
   */
  private static final int MAX_NESTED_FIELD_COUNT = 1_000_000;

  private static int countNestedFields(List<DataType.Field> fields) {
    long count = 0;
    for (DataType.Field field : fields) {
      count += 1 + field.type().countNestedFields();
    }
    return (int) Math.min(count, MAX_NESTED_FIELD_COUNT + 1);
  }

  static RecordFormat createAnonymous(List<DataType.Field> fields) {
    int nestedFieldCount = countNestedFields(fields);
    if (nestedFieldCount > MAX_NESTED_FIELD_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a row can have at most " + MAX_NESTED_FIELD_COUNT + " nested fields");
    }
    return new RecordFormat(
        List.copyOf(fields), IntStream.range(0, fields.size()).boxed().toList(), nestedFieldCount);
  }

  static RecordFormat createNamed(List<DataType.@Nullable Field> columns) {
    List<DataType.Field> fields = new ArrayList<>();
    List<Integer> positions = new ArrayList<>();
    for (int position = 0; position < columns.size(); position++) {
      DataType.Field field = columns.get(position);
      if (field != null) {
        fields.add(field);
        positions.add(position);
      }
    }
    return new RecordFormat(List.copyOf(fields), List.copyOf(positions), countNestedFields(fields));
  }

  @Override
  public Object parseText(String text, TypeContext context) {
    throw SqlException.unsupported("input of anonymous composite types");
  }

  @Override
  public Object parseText(String text, DataType type, TypeContext context) {
    if (!type.isComposite()) {
      return parseText(text, context);
    }
    DelimitedLiteral literal = new DelimitedLiteral(text, "record");
    literal.skipSpaces();
    literal.expect('(', "Missing left parenthesis.");
    Object[] values = new Object[fields.size()];
    long rowBytes = 0;
    for (int index = 0; index < values.length; index++) {
      if (index > 0) {
        literal.expect(',', "Too few columns.");
      }
      String field = literal.readItem(",)");
      DataType fieldType = fields.get(index).type();
      values[index] =
          field == null
              ? fieldType.checkDomain(null, context)
              : fieldType.parseText(field, context);
      rowBytes = Values.reserveParsedRow(rowBytes, values[index]);
    }
    literal.expect(')', "Too many columns.");
    literal.expectEnd("Junk after right parenthesis.");
    return new RecordValue(type.getBaseType(), values);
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
              : DelimitedLiteral.quoteItem(
                  record.type().getFields().get(index).type().formatText(field, context), "(),"));
      Texts.checkLength(output.length());
    }
    return output.toString();
  }

  @Override
  public Object parseBinary(ByteBuffer input, TypeContext context) {
    return parseText("", context);
  }

  @Override
  public Object parseBinary(ByteBuffer input, DataType type, TypeContext context) {
    if (!type.isComposite()) {
      return parseBinary(input, context);
    }
    int count = input.getInt();
    if (count != fields.size()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "wrong number of columns: %d, expected %d".formatted(count, fields.size()));
    }
    Object[] values = new Object[count];
    long rowBytes = 0;
    for (int index = 0; index < count; index++) {
      DataType fieldType = fields.get(index).type();
      int oid = input.getInt();
      if (BinaryInput.isOtherType(oid, fieldType)) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "binary data has type %d instead of expected %d in record column %d"
                .formatted(oid, fieldType.getDeclaredOid(), index + 1));
      }
      values[index] = BinaryInput.readValue(input, fieldType, context);
      rowBytes = Values.reserveParsedRow(rowBytes, values[index]);
    }
    return new RecordValue(type.getBaseType(), values);
  }

  @Override
  public byte[] formatBinary(Object value, Encoding encoding) {
    RecordValue record = (RecordValue) value;
    BinaryOutput output = new BinaryOutput(encoding);
    output.writeInt(record.values().length);
    for (int index = 0; index < record.values().length; index++) {
      DataType type = record.type().getFields().get(index).type();
      output.writeInt(type.getDeclaredOid());
      output.writeValue(type, record.values()[index]);
    }
    return output.toByteArray();
  }
}
