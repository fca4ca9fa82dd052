package dev.quorate.sql.function;

import static java.util.Objects.requireNonNull;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The name, parameters and result type of an overload. If {@code isVariadic}, the last parameter
 * repeats one or more times. {@code resultName} is the column name that a scalar result has in
 * FROM, or empty.
 */
public record Signature(
    String name,
    List<Parameter> parameters,
    boolean isVariadic,
    DataType resultType,
    String resultName) {
  /** A parameter. {@code name} may be empty; {@code defaultValue} is null if it is required. */
  public record Parameter(String name, DataType type, @Nullable Object defaultValue) {}

  /**
   * Parses a declaration such as {@code "rpad(text, int4, fill text = x) text"}, {@code
   * "concat(any...) text"}, {@code "+(int4, int4) int4"} or {@code "f(text[]) (key text, value
   * json)"}. Types have their pg_type names.
   */
  public static Signature parse(String declaration) {
    int open = declaration.indexOf('(');
    int close = declaration.indexOf(')');
    String parameters = declaration.substring(open + 1, close);
    String result = declaration.substring(close + 1).strip();
    DataType resultType =
        result.startsWith("(")
            ? DataType.createRecord(
                parseParameters(result.substring(1, result.length() - 1)).stream()
                    .map(field -> new DataType.Field(field.name(), field.type()))
                    .toList())
            : parseType(result.substring(result.indexOf(' ') + 1));
    String resultName =
        result.startsWith("(") ? "" : result.substring(0, Math.max(0, result.indexOf(' ')));
    return new Signature(
        declaration.substring(0, open),
        parseParameters(parameters.replace("...", "")),
        parameters.endsWith("..."),
        resultType,
        resultName);
  }

  public boolean isOperator() {
    return !Character.isJavaIdentifierStart(name.charAt(0));
  }

  public List<DataType> getParameterTypes() {
    return parameters.stream().map(Parameter::type).toList();
  }

  /** Returns the text that identifies this overload, such as {@code rpad(text,int4)}. */
  String formatIdentity() {
    return getParameterTypes().stream()
        .map(DataType::getName)
        .collect(Collectors.joining(",", name + "(", ")"));
  }

  private static List<Parameter> parseParameters(String list) {
    List<Parameter> parameters = new ArrayList<>();
    for (String item : list.isBlank() ? new String[0] : list.split(",")) {
      String[] sides = item.split("=", -1);
      String[] words = sides[0].strip().split(" ");
      DataType type = parseType(words[words.length - 1]);
      Object defaultValue =
          sides.length > 1 ? type.parseText(sides[1].strip(), TypeContext.DEFAULT) : null;
      parameters.add(new Parameter(words.length > 1 ? words[0] : "", type, defaultValue));
    }
    return List.copyOf(parameters);
  }

  private static DataType parseType(String name) {
    return name.endsWith("[]")
        ? parseType(name.substring(0, name.length() - 2)).getArrayType()
        : requireNonNull(Types.findByName(name), name);
  }
}
