package dev.quorate.sql.type;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes JSON text. The writer enforces the reader's limits, so its output is readable.
 */
public final class JsonText {
  public static final int MAX_DEPTH = 500;

  /** An element of an array, with a null {@code key}, or a member of an object, as written. */
  public record Child(@Nullable String key, String text) {}

  private interface Reader<T> {
    T read(JsonParser parser) throws IOException;
  }

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private JsonText() {}

  /** Throws 22P02 unless {@code text} is one JSON value. */
  public static void validate(String text) {
    readDocument(text, JsonParser::skipChildren);
  }

  /** Throws if any string of the valid JSON {@code text} has an escape that text cannot hold. */
  public static void checkEscapes(String text) {
    if (text.contains("\\u")) {
      readDocument(
          text,
          parser -> {
            do {
              checkString(parser.getText());
            } while (parser.nextToken() != null);
            return parser;
          });
    }
  }

  public static Jsonb parse(String text) {
    return readDocument(text, parser -> new TreeReader(parser).readNode());
  }

  /** Returns the kind of the valid JSON {@code text}. */
  public static Jsonb.Kind getKind(String text) {
    return switch (text.stripLeading().charAt(0)) {
      case '{' -> Jsonb.Kind.OBJECT;
      case '[' -> Jsonb.Kind.ARRAY;
      case '"' -> Jsonb.Kind.STRING;
      case 't', 'f' -> Jsonb.Kind.BOOLEAN;
      case 'n' -> Jsonb.Kind.NULL;
      default -> Jsonb.Kind.NUMBER;
    };
  }

  /** Splits an array or object one level deep, keeping order, duplicates and inner white space. */
  public static List<Child> listChildren(String text) {
    return readDocument(
        text,
        parser -> {
          List<Child> children = new ArrayList<>();
          while (!parser.nextToken().isStructEnd()) {
            String key = readKey(parser);
            int start = (int) parser.currentTokenLocation().getCharOffset();
            parser.skipChildren().finishToken();
            int end =
                parser.currentToken().isNumeric()
                    ? start + parser.getTextLength()
                    : (int) parser.currentLocation().getCharOffset();
            children.add(new Child(key, text.substring(start, end)));
            ArrayValue.checkElementCount(children.size());
          }
          return children;
        });
  }

  /** Returns {@code text} without white space and without the members whose value is null. */
  public static String stripNulls(String text) {
    return readDocument(text, parser -> appendWithoutNulls(new StringBuilder(), parser).toString());
  }

  public static String format(Jsonb json) {
    return appendNode(new StringBuilder(), json, 0, false).toString();
  }

  /** Formats {@code json} with one indented line for each element and member. */
  public static String formatIndented(Jsonb json) {
    return appendNode(new StringBuilder(), json, 0, true).toString();
  }

  /** Appends {@code text} as a JSON string. */
  public static StringBuilder appendQuoted(StringBuilder output, String text) {
    output.append('"');
    int start = 0;
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      if (next < ' ' || next == '"' || next == '\\') {
        output.append(text, start, index).append('\\');
        int escape = "\"\\\b\f\n\r\t".indexOf(next);
        output.append(
            escape >= 0
                ? "\"\\bfnrt".substring(escape, escape + 1)
                : "u" + HexFormat.of().toHexDigits(next));
        start = index + 1;
      }
    }
    return output.append(text, start, text.length()).append('"');
  }

  /** Returns the 54001 error for a value that is nested deeper than {@link #MAX_DEPTH}. */
  public static SqlException createDepthError() {
    return new SqlException(
        SqlState.STATEMENT_TOO_COMPLEX, "JSON nesting exceeds the maximum depth " + MAX_DEPTH);
  }

  private static StringBuilder appendWithoutNulls(StringBuilder output, JsonParser parser)
      throws IOException {
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return appendQuoted(output, checkString(parser.getText()));
    }
    output.append(parser.getText());
    if (parser.currentToken().isStructStart()) {
      int firstChildIndex = output.length();
      while (!parser.nextToken().isStructEnd()) {
        String key = readKey(parser);
        if (key == null || !parser.hasToken(JsonToken.VALUE_NULL)) {
          output.append(output.length() == firstChildIndex ? "" : ",");
          appendWithoutNulls(key == null ? output : appendQuoted(output, key).append(':'), parser);
        }
      }
      output.append(parser.getText());
    }
    return output;
  }

  /** If {@code parser} is at the key of a member, moves it to the value and returns the key. */
  private static @Nullable String readKey(JsonParser parser) throws IOException {
    if (!parser.hasToken(JsonToken.FIELD_NAME)) {
      return null;
    }
    String key = checkString(parser.currentName());
    parser.nextToken();
    return key;
  }

  private static StringBuilder appendNode(
      StringBuilder output, Jsonb json, int depth, boolean isIndented) {
    switch (json) {
      case Jsonb.NullNode _ -> output.append("null");
      case Jsonb.StringNode string -> appendQuoted(output, string.value());
      case Jsonb.NumberNode number -> output.append(number.value().toPlainString());
      case Jsonb.BooleanNode bool -> output.append(bool.value());
      case Jsonb.ArrayNode _, Jsonb.ObjectNode _ ->
          appendContainer(output, json, depth, isIndented);
    }
    Texts.checkLength(output.length());
    return output;
  }

  private static void appendContainer(
      StringBuilder output, Jsonb json, int depth, boolean isIndented) {
    if (depth >= MAX_DEPTH) {
      throw createDepthError();
    }
    boolean isArray = json instanceof Jsonb.ArrayNode;
    output.append(isArray ? '[' : '{');
    String separator = "";
    for (Object child :
        json instanceof Jsonb.ObjectNode object
            ? object.members().entrySet()
            : json.getChildren()) {
      output.append(separator);
      separator = isIndented ? "," : ", ";
      if (isIndented) {
        output.append('\n').repeat(' ', 4 * (depth + 1));
      }
      if (child instanceof Map.Entry<?, ?> member) {
        appendQuoted(output, (String) member.getKey()).append(": ");
        appendNode(output, (Jsonb) member.getValue(), depth + 1, isIndented);
      } else {
        appendNode(output, (Jsonb) child, depth + 1, isIndented);
      }
    }
    if (isIndented) {
      output.append('\n').repeat(' ', 4 * depth);
    }
    output.append(isArray ? ']' : '}');
  }

  private static <T> T readDocument(String text, Reader<T> reader) {
    try (JsonParser parser = FACTORY.createParser(text.toCharArray())) {
      if (parser.nextToken() == null) {
        throw new JsonParseException(parser, "The input string ended unexpectedly.");
      }
      T result = reader.read(parser);
      if (parser.nextToken() != null) {
        throw new JsonParseException(parser, "Expected end of input.");
      }
      return result;
    } catch (StreamConstraintsException e) {
      throw createDepthError();
    } catch (JsonProcessingException e) {
      throw createSyntaxError(
          "The text is malformed at line "
              + e.getLocation().getLineNr()
              + ", column "
              + e.getLocation().getColumnNr()
              + ".");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Rejects the escapes that JSON allows and the type text cannot hold. */
  private static String checkString(String text) {
    int index = 0;
    while (index < text.length()) {
      int codePoint = text.codePointAt(index);
      if (codePoint == 0) {
        throw new SqlException(
                SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence")
            .with(SqlException.Field.DETAIL, "\\u0000 cannot be converted to text.");
      }
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw createSyntaxError("A Unicode surrogate must be part of a pair.");
      }
      index += Character.charCount(codePoint);
    }
    return text;
  }

  private static SqlException createSyntaxError(String detail) {
    return new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
        .with(SqlException.Field.DETAIL, detail);
  }

  /** Builds a tree, which is many times larger than its text, within the size limit of a value. */
  private static final class TreeReader {
    private static final int SCALAR_OVERHEAD_BYTES = 32;
    private static final int CONTAINER_BYTES = 128;

    private final JsonParser parser;
    private long byteCount;

    TreeReader(JsonParser parser) {
      this.parser = parser;
    }

    Jsonb readNode() throws IOException {
      Jsonb node =
          switch (parser.currentToken()) {
            case START_OBJECT -> {
              SortedMap<String, Jsonb> members = Jsonb.createMembers();
              for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
                parser.nextToken();
                members.put(checkString(key), readNode());
              }
              yield new Jsonb.ObjectNode(members);
            }
            case START_ARRAY -> {
              List<Jsonb> elements = new ArrayList<>();
              while (parser.nextToken() != JsonToken.END_ARRAY) {
                elements.add(readNode());
              }
              yield new Jsonb.ArrayNode(elements);
            }
            case VALUE_STRING -> new Jsonb.StringNode(checkString(parser.getText()));
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
                new Jsonb.NumberNode((BigDecimal) Numerics.parse(parser.getText()));
            case VALUE_TRUE, VALUE_FALSE -> new Jsonb.BooleanNode(parser.getBooleanValue());
            default -> new Jsonb.NullNode();
          };
      byteCount += node.isScalar() ? SCALAR_OVERHEAD_BYTES + node.estimateBytes() : CONTAINER_BYTES;
      Values.checkBytes(byteCount);
      return node;
    }
  }
}
