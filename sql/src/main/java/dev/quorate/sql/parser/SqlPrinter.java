package dev.quorate.sql.parser;

import dev.quorate.sql.ast.Expr;
import dev.quorate.sql.ast.Query;
import dev.quorate.sql.ast.TypeName;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Prints syntax trees as SQL. Parsing the result of a {@code print} method yields an equal tree.
 */
public final class SqlPrinter {
  private static final Map<String, String> STANDARD_TYPE_NAMES =
      Map.of(
          "int2",
          "smallint",
          "int4",
          "integer",
          "int8",
          "bigint",
          "float4",
          "real",
          "float8",
          "double precision",
          "bool",
          "boolean");

  private SqlPrinter() {}

  /** Prints {@code expression} with only the parentheses that precedence requires. */
  public static String print(Expr expression) {
    SqlWriter writer = new SqlWriter(SqlWriter.Style.COMPACT);
    ExpressionPrinter.printExpression(writer, expression);
    return writer.toString();
  }

  /** Prints {@code query}, which must have no data-modifying common table expression. */
  public static String print(Query query) {
    SqlWriter writer = new SqlWriter(SqlWriter.Style.COMPACT);
    QueryPrinter.printQuery(writer, query);
    return writer.toString();
  }

  public static String print(TypeName type) {
    String element =
        "pg_catalog".equals(type.name().schema())
            ? formatStandardType(type.name().name(), type.modifiers())
            : null;
    if (element == null) {
      element = Identifiers.quote(type.name()) + formatModifiers(type.modifiers());
    }
    return type.isArray() ? element + "[]" : element;
  }

  /** Prints {@code expression} in the layout of {@code pg_get_expr}. */
  public static String printDefinition(Expr expression, boolean pretty) {
    SqlWriter writer = createDefinitionWriter(pretty);
    ExpressionPrinter.printExpression(writer, expression);
    return writer.toString();
  }

  /** Prints {@code query} in the layout of {@code pg_get_viewdef}. */
  public static String printDefinition(Query query, boolean pretty) {
    SqlWriter writer = createDefinitionWriter(pretty);
    QueryPrinter.printQuery(writer, query);
    return writer.toString();
  }

  /** Prints the expression after RETURN in the layout of {@code pg_get_function_sqlbody}. */
  public static String printBody(Expr result) {
    SqlWriter writer = createBodyWriter();
    ExpressionPrinter.printExpression(writer, result);
    return writer.toString();
  }

  /** Prints a query of BEGIN ATOMIC that reads no relation. */
  public static String printBody(Query query) {
    SqlWriter writer = createBodyWriter();
    writer.indentLevel = 1;
    QueryPrinter.printQuery(writer, query);
    return writer.toString();
  }

  private static SqlWriter createBodyWriter() {
    SqlWriter writer = createDefinitionWriter(false);
    writer.showsColumnNames = false;
    writer.namesParameters = true;
    return writer;
  }

  private static SqlWriter createDefinitionWriter(boolean pretty) {
    return new SqlWriter(pretty ? SqlWriter.Style.PRETTY : SqlWriter.Style.PARENTHESIZED);
  }

  private static @Nullable String formatStandardType(String name, List<Integer> modifiers) {
    String suffix = formatModifiers(modifiers);
    if (name.equals("numeric")) {
      return name + suffix;
    }
    if (name.equals("interval")) {
      return formatInterval(modifiers);
    }
    if (modifiers.size() > 1 || suffix.contains("-")) {
      return null;
    }
    return switch (name) {
      case "varchar" -> "character varying" + suffix;
      case "bpchar" -> modifiers.isEmpty() ? null : "character" + suffix;
      case "bit" -> modifiers.isEmpty() ? "\"bit\"" : name + suffix;
      case "varbit" -> "bit varying" + suffix;
      case "time", "timestamp" -> name + suffix + " without time zone";
      case "timetz", "timestamptz" ->
          name.substring(0, name.length() - 2) + suffix + " with time zone";
      default -> modifiers.isEmpty() ? STANDARD_TYPE_NAMES.get(name) : null;
    };
  }

  private static String formatInterval(List<Integer> modifiers) {
    if (modifiers.isEmpty()) {
      return "interval";
    }
    int mask = modifiers.getFirst();
    List<String> fields =
        Arrays.stream(TypeParser.IntervalField.values())
            .filter(field -> mask != TypeParser.ALL_INTERVAL_FIELDS && (mask & field.mask) != 0)
            .map(field -> field.name().toLowerCase(Locale.ROOT))
            .toList();
    return "interval"
        + (fields.isEmpty() ? "" : " " + fields.getFirst())
        + (fields.size() > 1 ? " to " + fields.getLast() : "")
        + formatModifiers(modifiers.subList(1, modifiers.size()));
  }

  private static String formatModifiers(List<Integer> modifiers) {
    return modifiers.isEmpty()
        ? ""
        : modifiers.stream().map(String::valueOf).collect(Collectors.joining(",", "(", ")"));
  }
}
