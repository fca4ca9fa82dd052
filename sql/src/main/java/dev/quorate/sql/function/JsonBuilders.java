package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionDefinition.Kind;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.DateTimes;
import dev.quorate.sql.type.JsonText;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.TimeZones;
import dev.quorate.sql.type.Types;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The functions and aggregates that build JSON from SQL values. They write text with PostgreSQL's
 * spacing; the jsonb variants parse it, which also enforces the nesting limit.
 */
final class JsonBuilders {
  private JsonBuilders() {}

  static void register(FunctionRegistry.Builder registry) {
    for (String start : List.of("row_to_json(record", "array_to_json(anyarray")) {
      registry
          .define(start + ", pretty bool = false) json")
          .markStable()
          .asTyped((context, types, arguments) -> {
            String json = convert(context, types.getFirst(), arguments[0]);
            return (Boolean) arguments[1] ? breakTopLevel(json) : json;
          });
    }
    for (JsonDialect dialect : JsonDialect.values()) {
      JsonFunctions.define(registry, dialect, "to_J(anyelement) J")
          .markStable()
          .asTyped((context, types, arguments) ->
              dialect.fromJsonText(convert(context, types.getFirst(), arguments[0])));
      for (String parameters : List.of("()", "(any...)")) {
        JsonFunctions.define(registry, dialect, "J_build_array" + parameters + "J")
            .markStable()
            .acceptNulls()
            .asTyped((context, types, arguments) ->
                enclose(
                    dialect,
                    "[",
                    ", ",
                    "]",
                    IntStream.range(0, arguments.length)
                        .mapToObj(index -> convert(context, types.get(index), arguments[index]))
                        .toList()));
        JsonFunctions.define(registry, dialect, "J_build_object" + parameters + "J")
            .markStable()
            .acceptNulls()
            .asTyped(
                (context, types, arguments) -> buildObject(context, dialect, types, arguments));
      }
      JsonFunctions.define(registry, dialect, "J_object(text[]) J")
          .asUnary(
              (context, array) -> buildTextObject(context, dialect, getPairs((ArrayValue) array)));
      JsonFunctions.define(registry, dialect, "J_object(text[], text[]) J")
          .asBinary((context, keys, values) ->
              buildTextObject(
                  context,
                  dialect,
                  interleave(((ArrayValue) keys).elements(), ((ArrayValue) values).elements())));
      registerAggregates(registry, dialect);
    }
  }

  private static void registerAggregates(FunctionRegistry.Builder registry, JsonDialect dialect) {
    JsonFunctions.define(registry, dialect, "J_agg(anyelement) J")
        .asPolymorphic(
            Kind.AGGREGATE,
            types -> {
              DataType type = types.getFirst();
              boolean isStructured = type.isArray() || type.isRow();
              return (Implementation.Aggregate)
                  context ->
                      new CollectingAccumulator(
                          _ -> true,
                          arguments -> convert(context, type, arguments[0]),
                          items ->
                              enclose(
                                  dialect,
                                  "[",
                                  ", ",
                                  "]",
                                  isStructured ? breakLines(items) : items));
            });
    JsonFunctions.define(registry, dialect, "J_object_agg(any, any) J")
        .asPolymorphic(
            Kind.AGGREGATE,
            types ->
                (Implementation.Aggregate)
                    context ->
                        new CollectingAccumulator(
                            _ -> true,
                            arguments -> convertMember(context, types, arguments, 0),
                            items -> enclose(dialect, "{ ", ", ", " }", items)));
  }

  /** PostgreSQL starts a new line for each array or record after the first item. */
  private static List<?> breakLines(List<Object> items) {
    return IntStream.range(0, items.size())
        .mapToObj(index ->
            (index == 0 || items.get(index).equals("null") ? "" : "\n ") + items.get(index))
        .toList();
  }

  /** Starts a new line for each element or member of {@code json} after the first. */
  private static String breakTopLevel(String json) {
    StringJoiner output =
        new StringJoiner(",\n ", json.substring(0, 1), json.substring(json.length() - 1));
    for (JsonDialect.Child child : JsonDialect.JSON.listChildren(json)) {
      StringBuilder item = new StringBuilder();
      if (child.key() != null) {
        JsonText.appendQuoted(item, child.key()).append(':');
      }
      output.add(item.append(child.value()));
    }
    return output.toString();
  }

  private static Object[] getPairs(ArrayValue array) {
    if (array.getDimensionCount() > 2
        || (array.getDimensionCount() == 2 && array.lengths()[1] != 2)
        || array.elements().length % 2 != 0) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "array must have even number of elements, or two columns");
    }
    return array.elements();
  }

  private static Object buildTextObject(
      FunctionContext context, JsonDialect dialect, Object[] keysAndValues) {
    for (int index = 0; index < keysAndValues.length; index += 2) {
      if (keysAndValues[index] == null) {
        throw new SqlException(
            SqlState.NULL_VALUE_NOT_ALLOWED, "null value not allowed for object key");
      }
    }
    return buildObject(
        context, dialect, Collections.nCopies(keysAndValues.length, Types.TEXT), keysAndValues);
  }

  private static Object[] interleave(Object[] keys, Object[] values) {
    if (keys.length != values.length) {
      throw new SqlException(SqlState.ARRAY_SUBSCRIPT_ERROR, "mismatched array dimensions");
    }
    return IntStream.range(0, 2 * keys.length)
        .mapToObj(index -> (index % 2 == 0 ? keys : values)[index / 2])
        .toArray();
  }

  private static Object buildObject(
      FunctionContext context, JsonDialect dialect, List<DataType> types, Object[] arguments) {
    if (arguments.length % 2 != 0) {
      throw FunctionErrors.createInvalidParameter(
          "argument list must have even number of elements");
    }
    return enclose(
        dialect,
        "{",
        ", ",
        "}",
        IntStream.range(0, arguments.length / 2)
            .mapToObj(index -> convertMember(context, types, arguments, 2 * index))
            .toList());
  }

  private static String convertMember(
      FunctionContext context, List<DataType> types, Object[] arguments, int keyIndex) {
    DataType keyType = types.get(keyIndex);
    if (arguments[keyIndex] == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "null value not allowed for object key");
    }
    if (keyType.isArray() || keyType.isRow() || keyType.is(Types.JSON) || keyType.is(Types.JSONB)) {
      throw FunctionErrors.createInvalidParameter(
          "key value must be scalar, not array, composite, or json");
    }
    String key = convert(context, keyType, arguments[keyIndex]);
    return (key.startsWith("\"") ? key : '"' + key + '"')
        + " : "
        + convert(context, types.get(keyIndex + 1), arguments[keyIndex + 1]);
  }

  private static Object enclose(
      JsonDialect dialect, String open, String separator, String close, List<?> items) {
    StringJoiner output = new StringJoiner(separator, open, close);
    items.forEach(item -> Texts.checkLength(output.add((String) item).length()));
    return dialect.fromJsonText(output.toString());
  }

  private static String convert(FunctionContext context, DataType type, @Nullable Object value) {
    StringBuilder output = new StringBuilder();
    appendValue(output, context, type, value);
    String text = output.toString();
    WorkAccounting.chargeResult(context, text);
    return text;
  }

  private static void appendValue(
      StringBuilder output, FunctionContext context, DataType type, @Nullable Object value) {
    switch (value) {
      case null -> output.append("null");
      case Boolean bool -> output.append(bool);
      case ArrayValue array when array.isEmpty() -> output.append("[]");
      case ArrayValue array ->
          array.appendNested(
              output,
              '[',
              ']',
              element -> appendValue(output, context, type.getElementType(), element));
      case RecordValue record -> {
        List<DataType.Field> fields = record.type().getFields();
        output.append('{');
        for (int index = 0; index < fields.size(); index++) {
          JsonText.appendQuoted(output.append(index == 0 ? "" : ","), fields.get(index).name())
              .append(':');
          appendValue(output, context, fields.get(index).type(), record.values()[index]);
        }
        output.append('}');
      }
      default -> appendScalar(output, context, type, value);
    }
    Texts.checkLength(output.length());
  }

  private static void appendScalar(
      StringBuilder output, FunctionContext context, DataType type, Object value) {
    boolean hasDate = type.is(Types.DATE) || type.is(Types.TIMESTAMP) || type.is(Types.TIMESTAMPTZ);
    String text = type.formatText(value, hasDate ? context.forIsoDates() : context);
    if (type.is(Types.JSON)
        || type.is(Types.JSONB)
        || type.isInteger()
        || value instanceof BigDecimal
        || (value instanceof Double number && Double.isFinite(number))) {
      output.append(text);
    } else if ((type.is(Types.TIMESTAMP) || type.is(Types.TIMESTAMPTZ))
        && DateTimes.isFinite((Long) value)) {
      // ISO 8601 has a T before the time, and minutes in the offset.
      StringBuilder timestamp = new StringBuilder(text);
      timestamp.setCharAt(text.indexOf(' '), 'T');
      if (type.is(Types.TIMESTAMPTZ)
          && TimeZones.getOffsetSeconds((Long) value, context.getTimeZone()) % 3600 == 0) {
        timestamp.insert(text.length() - (text.endsWith(" BC") ? 3 : 0), ":00");
      }
      output.append('"').append(timestamp).append('"');
    } else {
      JsonText.appendQuoted(output, text);
    }
  }
}
