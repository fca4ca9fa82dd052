package dev.quorate.sql.function;

import static java.util.Objects.requireNonNull;

import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.JsonText;
import dev.quorate.sql.type.Jsonb;
import dev.quorate.sql.type.RecordValue;
import dev.quorate.sql.type.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators and functions that read json and jsonb values. */
final class JsonFunctions {
  private JsonFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    for (JsonDialect dialect : JsonDialect.values()) {
      registerAccessors(registry, dialect);
      registerExpansions(registry, dialect);
    }
  }

  /**
   * Declares a function of {@code dialect}, whose type name is written J in {@code declaration}.
   */
  static FunctionDeclaration define(
      FunctionRegistry.Builder registry, JsonDialect dialect, String declaration) {
    return registry.define(declaration.replace("J", dialect.typeName));
  }

  /** An accessor of {@code json} parses text, and can fail on an escape. */
  private static FunctionDeclaration defineAccessor(
      FunctionRegistry.Builder registry, JsonDialect dialect, String declaration) {
    FunctionDeclaration accessor = define(registry, dialect, declaration);
    return dialect.typeName.equals("jsonb") ? accessor.markLeakproof() : accessor;
  }

  private static void registerAccessors(FunctionRegistry.Builder registry, JsonDialect dialect) {
    defineAccessor(registry, dialect, "->(J, text) J")
        .asBinary(
            (context, json, key) -> dialect.findMember(checkEscapes(context, json), (String) key));
    defineAccessor(registry, dialect, "->(J, int4) J")
        .asBinary((context, json, index) ->
            findElement(dialect, checkEscapes(context, json), (Long) index));
    defineAccessor(registry, dialect, "->>(J, text) text")
        .asBinary((context, json, key) ->
            dialect.toText(dialect.findMember(checkEscapes(context, json), (String) key)));
    defineAccessor(registry, dialect, "->>(J, int4) text")
        .asBinary((context, json, index) ->
            dialect.toText(findElement(dialect, checkEscapes(context, json), (Long) index)));
    String type = dialect.typeName;
    registry.defineAlias(type + "_object_field", "->(" + type + ",text)");
    registry.defineAlias(type + "_array_element", "->(" + type + ",int4)");
    registry.defineAlias(type + "_object_field_text", "->>(" + type + ",text)");
    registry.defineAlias(type + "_array_element_text", "->>(" + type + ",int4)");
    define(registry, dialect, "#>(J, text[]) J")
        .asBinary((context, json, path) ->
            findPath(context, dialect, json, ((ArrayValue) path).elements()));
    define(registry, dialect, "#>>(J, text[]) text")
        .asBinary((context, json, path) ->
            dialect.toText(findPath(context, dialect, json, ((ArrayValue) path).elements())));
    define(registry, dialect, "J_extract_path(J, text...) J")
        .asNary((context, arguments) ->
            findPath(
                context,
                dialect,
                arguments[0],
                Arrays.copyOfRange(arguments, 1, arguments.length)));
    define(registry, dialect, "J_extract_path_text(J, text...) text")
        .asNary((context, arguments) ->
            dialect.toText(
                findPath(
                    context,
                    dialect,
                    arguments[0],
                    Arrays.copyOfRange(arguments, 1, arguments.length))));
    define(registry, dialect, "J_typeof(J) text")
        .asUnary((_, json) -> dialect.getKind(json).name().toLowerCase(Locale.ROOT));
    define(registry, dialect, "J_array_length(J) int4")
        .asUnary((_, json) -> streamChildren(dialect, json, Jsonb.Kind.ARRAY).count());
    define(registry, dialect, "J_strip_nulls(J) J")
        .asUnary((_, json) ->
            dialect.fromJsonText(
                JsonText.stripNulls(
                    json instanceof Jsonb tree ? JsonText.format(tree) : (String) json)));
  }

  private static void registerExpansions(FunctionRegistry.Builder registry, JsonDialect dialect) {
    DataType valueType = requireNonNull(Types.findByName(dialect.typeName));
    define(registry, dialect, "J_object_keys(J) text")
        .asSetReturning((context, arguments) ->
            streamChildren(dialect, checkEscapes(context, arguments[0]), Jsonb.Kind.OBJECT)
                .map(JsonDialect.Child::key)
                .iterator());
    for (boolean isText : new boolean[] {false, true}) {
      String suffix = isText ? "_text(J)" : "(J)";
      String type = isText ? "text" : "J";
      Function<JsonDialect.Child, @Nullable Object> getValue =
          child -> isText ? dialect.toText(child.value()) : child.value();
      DataType rowType =
          DataType.createRecord(
              List.of(
                  new DataType.Field("key", Types.TEXT),
                  new DataType.Field("value", isText ? Types.TEXT : valueType)));
      define(registry, dialect, "J_array_elements" + suffix + "value " + type)
          .asSetReturning((context, arguments) ->
              streamChildren(
                      dialect,
                      isText ? checkEscapes(context, arguments[0]) : arguments[0],
                      Jsonb.Kind.ARRAY)
                  .map(getValue)
                  .iterator());
      define(registry, dialect, "J_each" + suffix + "(key text, value " + type + ")")
          .asSetReturning((context, arguments) ->
              streamChildren(dialect, checkEscapes(context, arguments[0]), Jsonb.Kind.OBJECT)
                  .map(child ->
                      new RecordValue(rowType, new Object[] {child.key(), getValue.apply(child)}))
                  .iterator());
    }
  }

  private static @Nullable Object findPath(
      FunctionContext context, JsonDialect dialect, Object json, Object[] path) {
    return dialect.findPath(
        context, checkEscapes(context, json instanceof String text ? text.strip() : json), path);
  }

  /** PostgreSQL decodes every string of a json value, also those that a function does not need. */
  static Object checkEscapes(FunctionContext context, Object json) {
    if (json instanceof String text && !context.isForStoredExpressions()) {
      JsonText.checkEscapes(text);
    }
    return json;
  }

  /** A jsonb scalar behaves as an array of one element. */
  private static @Nullable Object findElement(JsonDialect dialect, Object json, long index) {
    return dialect.findElement(
        json instanceof Jsonb tree && tree.isScalar() ? new Jsonb.ArrayNode(List.of(tree)) : json,
        index);
  }

  private static Stream<JsonDialect.Child> streamChildren(
      JsonDialect dialect, Object json, Jsonb.Kind expected) {
    Jsonb.Kind actual = dialect.getKind(json);
    if (actual != expected) {
      throw FunctionErrors.createInvalidParameter(
          ("expected a JSON " + expected + ", but the value is of type " + actual)
              .toLowerCase(Locale.ROOT));
    }
    return dialect.listChildren(json).stream();
  }
}
