package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.JsonText;
import dev.quorate.sql.type.Jsonb;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.Types;
import java.util.Objects;

/** Converts the JSON value of an array column in {@code jsonb_to_record} and its relatives. */
public final class JsonArrays {
  private JsonArrays() {}

  /** Returns the literal of an array of {@code elementType}. A JSON string is such a literal. */
  public static String toArrayLiteral(Object json, DataType elementType) {
    JsonDialect dialect = json instanceof Jsonb ? JsonDialect.JSONB : JsonDialect.JSON;
    if (dialect.getKind(json) == Jsonb.Kind.STRING) {
      return Objects.requireNonNull(dialect.toText(json));
    }
    // The first element at each level decides the number of dimensions.
    int dimensionCount = 0;
    for (Object first = json;
        first != null && dialect.getKind(first) == Jsonb.Kind.ARRAY;
        first = dialect.findElement(first, 0)) {
      dimensionCount++;
    }
    StringBuilder output = new StringBuilder();
    boolean keepsJson = elementType.is(Types.JSON) || elementType.is(Types.JSONB);
    appendArray(output, dialect, json, dimensionCount, keepsJson);
    // An array with no elements has no dimensions.
    return output.chars().allMatch(next -> "{},".indexOf(next) >= 0) ? "{}" : output.toString();
  }

  private static void appendArray(
      StringBuilder output,
      JsonDialect dialect,
      Object json,
      int dimensionCount,
      boolean keepsJson) {
    if (dialect.getKind(json) != Jsonb.Kind.ARRAY) {
      throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "expected JSON array");
    }
    output.append('{');
    String separator = "";
    for (JsonDialect.Child child : dialect.listChildren(json)) {
      Object element = child.value();
      output.append(separator);
      separator = ",";
      if (dimensionCount > 1) {
        appendArray(output, dialect, element, dimensionCount - 1, keepsJson);
        continue;
      }
      String text = dialect.toText(element);
      if (text == null) {
        output.append("NULL");
      } else {
        String value =
            !keepsJson
                ? text
                : element instanceof Jsonb tree ? JsonText.format(tree) : (String) element;
        output.append('"').append(value.replace("\\", "\\\\").replace("\"", "\\\"")).append('"');
      }
    }
    Texts.checkLength(output.append('}').length());
  }
}
