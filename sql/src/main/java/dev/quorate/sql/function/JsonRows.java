package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.JsonText;
import dev.quorate.sql.type.Jsonb;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Types;
import dev.quorate.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts JSON objects to rows, for {@code jsonb_populate_record} and its relatives. */
public final class JsonRows {
  private final FunctionContext context;
  private final JsonDialect dialect;

  private JsonRows(FunctionContext context, Object json) {
    this.context = context;
    this.dialect = json instanceof Jsonb ? JsonDialect.JSONB : JsonDialect.JSON;
    WorkAccounting.chargeSize(context, json);
    JsonFunctions.checkEscapes(context, json);
  }

  static void register(FunctionRegistry.Builder registry) {
    for (JsonDialect dialect : JsonDialect.values()) {
      JsonFunctions.define(registry, dialect, "J_populate_record(anyelement, J) anyelement")
          .markStable()
          .acceptNulls()
          .asPolymorphic(
              FunctionDefinition.Kind.SCALAR, types -> createFunction(types.getFirst(), false));
      JsonFunctions.define(registry, dialect, "J_populate_recordset(anyelement, J) anyelement")
          .markStable()
          .acceptNulls()
          .asPolymorphic(
              FunctionDefinition.Kind.SET_RETURNING,
              types -> createFunction(types.getFirst(), true));
    }
  }

  /** Returns the function of a base row and a document. Both may be null. */
  public static Implementation createFunction(DataType type, boolean returnsSet) {
    if (!type.isRow()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "the first argument must be a row type, not " + type.getDisplayName());
    }
    if (!returnsSet) {
      return (Implementation.Nary)
          (context, arguments) ->
              arguments[1] == null
                  ? arguments[0]
                  : new JsonRows(context, arguments[1])
                      .convertRow(type, arguments[0], arguments[1]);
    }
    return (Implementation.SetReturning)
        (context, arguments) ->
            arguments[1] == null
                ? Collections.emptyIterator()
                : new JsonRows(context, arguments[1]).convertRows(type, arguments[0], arguments[1]);
  }

  private Iterator<?> convertRows(DataType type, @Nullable Object base, Object json) {
    resolveRowType(type, base);
    requireKind(json, Jsonb.Kind.ARRAY);
    return dialect.listChildren(json).stream()
        .map(child -> convertRow(type, base, child.value()))
        .iterator();
  }

  /** A field without a member keeps its value in {@code base}. */
  private RecordValue convertRow(DataType type, @Nullable Object base, Object json) {
    requireKind(json, Jsonb.Kind.OBJECT);
    DataType rowType = resolveRowType(type, base);
    List<DataType.Field> fields = rowType.getFields();
    Object[] values =
        base instanceof RecordValue row ? row.values().clone() : new Object[fields.size()];
    Map<@Nullable String, Object> members = new HashMap<>();
    dialect.listChildren(json).forEach(child -> members.put(child.key(), child.value()));
    long rowBytes = 0;
    for (int index = 0; index < values.length; index++) {
      Object member = members.get(fields.get(index).name());
      if (member != null || base == null) {
        values[index] = convertValue(fields.get(index).type(), values[index], member);
        rowBytes = Values.reserveParsedRow(rowBytes, values[index]);
      }
    }
    RecordValue result = new RecordValue(rowType, values);
    type.checkDomain(result, context);
    return result;
  }

  private static DataType resolveRowType(DataType type, @Nullable Object base) {
    if (type.isComposite() || !type.getFields().isEmpty()) {
      return type.getBaseType();
    }
    if (base instanceof RecordValue row) {
      return row.type();
    }
    throw SqlException.unsupported("converting JSON to a record whose fields are unknown");
  }

  private @Nullable Object convertValue(
      DataType type, @Nullable Object base, @Nullable Object json) {
    if (json == null || dialect.getKind(json) == Jsonb.Kind.NULL) {
      return type.checkDomain(null, context);
    }
    if (type.is(Types.JSON) || type.is(Types.JSONB)) {
      return type.parseText(
          json instanceof Jsonb tree ? JsonText.format(tree) : (String) json, context);
    }
    if (dialect.getKind(json) == Jsonb.Kind.STRING || !(type.isRow() || type.isArray())) {
      return type.parseText(Objects.requireNonNull(dialect.toText(json)), context);
    }
    return type.isRow()
        ? convertRow(type, base, json)
        : type.checkDomain(convertArray(type.getElementType(), json), context);
  }

  private ArrayValue convertArray(DataType elementType, Object json) {
    // The first element at each level decides the number of dimensions.
    int dimensionCount = 0;
    for (Object first = json;
        first != null && dialect.getKind(first) == Jsonb.Kind.ARRAY;
        first = dialect.findElement(first, 0)) {
      ArrayValue.checkDimensionCount(++dimensionCount);
    }
    int[] lengths = new int[Math.max(dimensionCount, 1)];
    Arrays.fill(lengths, -1);
    List<@Nullable Object> elements = new ArrayList<>();
    addElements(elementType, json, lengths, 0, elements);
    int[] lowerBounds = new int[lengths.length];
    Arrays.fill(lowerBounds, 1);
    return elements.isEmpty()
        ? ArrayValue.EMPTY
        : new ArrayValue(lengths, lowerBounds, elements.toArray());
  }

  private void addElements(
      DataType elementType,
      Object json,
      int[] lengths,
      int dimension,
      List<@Nullable Object> elements) {
    if (dialect.getKind(json) != Jsonb.Kind.ARRAY) {
      throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "expected JSON array");
    }
    List<JsonDialect.Child> children = dialect.listChildren(json);
    if (lengths[dimension] >= 0 && lengths[dimension] != children.size()) {
      throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "malformed JSON array")
          .with(
              SqlException.Field.DETAIL,
              "Multidimensional arrays must have sub-arrays with matching dimensions.");
    }
    lengths[dimension] = children.size();
    for (JsonDialect.Child child : children) {
      if (dimension + 1 < lengths.length) {
        addElements(elementType, child.value(), lengths, dimension + 1, elements);
      } else {
        elements.add(convertValue(elementType, null, child.value()));
        ArrayValue.checkElementCount(elements.size());
      }
    }
  }

  private void requireKind(Object json, Jsonb.Kind expected) {
    Jsonb.Kind kind = dialect.getKind(json);
    if (kind != expected) {
      throw FunctionErrors.createInvalidParameter(
          "cannot convert a JSON %s to rows; expected an %s"
              .formatted(kind, expected)
              .toLowerCase(Locale.ROOT));
    }
  }
}
