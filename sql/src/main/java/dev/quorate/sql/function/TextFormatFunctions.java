package dev.quorate.sql.function;

import static java.util.Objects.requireNonNull;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.function.FunctionDefinition.Kind;
import dev.quorate.sql.parser.Identifiers;
import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Texts;
import dev.quorate.sql.type.TypeContext;
import dev.quorate.sql.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that turn values of any type into text: concatenation, quoting and format. */
final class TextFormatFunctions {
  private static final Pattern SPECIFIER =
      Pattern.compile(
          "%(?:(?<position>\\d{1,9})\\$)?(?<flags>-*)(?:(?<width>\\d{1,9})|(?<star>\\*)(?:(?<widthPosition>\\d{1,9})\\$)?)?[sIL]");

  private TextFormatFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    for (String parameters : List.of("(anynonarray, text)", "(text, anynonarray)")) {
      registry
          .define("||" + parameters + "text")
          .markStable()
          .asPolymorphic(
              Kind.SCALAR,
              types -> {
                Implementation.Unary castLeft = createTextCast(types.getFirst());
                Implementation.Unary castRight = createTextCast(types.getLast());
                return (Implementation.Binary)
                    (context, left, right) ->
                        TextFunctions.concatenate(
                            String.valueOf(castLeft.call(context, left)),
                            String.valueOf(castRight.call(context, right)));
              });
    }
    registry
        .define("concat(any...) text")
        .markStable()
        .acceptNulls()
        .asTyped(
            (context, types, arguments) -> join("", formatAll(context, types, arguments).stream()));
    registry
        .define("concat_ws(text, any...) text")
        .markStable()
        .acceptNulls()
        .asTyped((context, types, arguments) ->
            arguments[0] == null
                ? null
                : join(
                    (String) arguments[0], formatAll(context, types, arguments).stream().skip(1)));
    for (String parameters : List.of("(text)", "(text, any...)")) {
      registry
          .define("format" + parameters + "text")
          .markStable()
          .acceptNulls()
          .asTyped((context, types, arguments) ->
              arguments[0] == null
                  ? null
                  : format((String) arguments[0], formatAll(context, types, arguments)));
    }
    registry
        .define("num_nulls(any...) int4")
        .acceptNulls()
        .asNary((_, arguments) -> Arrays.stream(arguments).filter(Objects::isNull).count());
    registry
        .define("num_nonnulls(any...) int4")
        .acceptNulls()
        .asNary((_, arguments) -> Arrays.stream(arguments).filter(Objects::nonNull).count());
    registerQuoting(registry);
  }

  private static void registerQuoting(FunctionRegistry.Builder registry) {
    registry.define("quote_ident(text) text").as((String name) -> Identifiers.quote(name));
    for (String type : List.of("text", "anyelement")) {
      Volatility volatility = type.equals("text") ? Volatility.IMMUTABLE : Volatility.STABLE;
      FunctionDeclaration.TypedBody quote =
          (context, types, arguments) ->
              quoteNullable(
                  arguments[0] == null
                      ? null
                      : (String) createTextCast(types.getFirst()).call(context, arguments[0]));
      registry.define("quote_literal(" + type + ") text").withVolatility(volatility).asTyped(quote);
      registry
          .define("quote_nullable(" + type + ") text")
          .withVolatility(volatility)
          .acceptNulls()
          .asTyped(quote);
    }
  }

  /** Joins the non-null {@code parts}. */
  static String join(String separator, Stream<@Nullable String> parts) {
    StringJoiner output = new StringJoiner(separator);
    parts
        .filter(Objects::nonNull)
        .forEachOrdered(part -> Texts.checkLength(output.add(part).length()));
    return output.toString();
  }

  /** The operator || is as volatile as the casts of its operands to text. */
  static Volatility getConcatenationVolatility(List<DataType> types) {
    return types.stream()
        .map(type -> Casts.resolve(type, Types.TEXT, CastContext.EXPLICIT).volatility())
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  private static Implementation.Unary createTextCast(DataType type) {
    return Casts.resolve(type, Types.TEXT, CastContext.EXPLICIT).function();
  }

  private static List<@Nullable String> formatAll(
      FunctionContext context, List<DataType> types, Object[] arguments) {
    List<@Nullable String> texts = new ArrayList<>(arguments.length);
    for (int index = 0; index < arguments.length; index++) {
      texts.add(
          arguments[index] == null ? null : types.get(index).formatText(arguments[index], context));
      WorkAccounting.chargeResult(context, texts.getLast());
    }
    return texts;
  }

  /** Implements {@code format}. Position n of {@code template} is {@code arguments.get(n)}. */
  private static String format(String template, List<@Nullable String> arguments) {
    StringBuilder output = new StringBuilder();
    Matcher specifier = SPECIFIER.matcher(template);
    int position = 0;
    int start = 0;
    for (int percent = template.indexOf('%');
        percent >= 0;
        percent = template.indexOf('%', start)) {
      output.append(template, start, percent);
      if (template.startsWith("%%", percent)) {
        output.append('%');
        start = percent + 2;
        continue;
      }
      if (percent + 1 < template.length() && Character.isLetter(template.charAt(percent + 1))) {
        position = selectPosition(null, position, arguments);
        Texts.checkLength(
            output.append(convert(template.charAt(percent + 1), arguments.get(position))).length());
        start = percent + 2;
        continue;
      }
      if (!specifier.region(percent, template.length()).lookingAt()) {
        throw FunctionErrors.createInvalidParameter(
            "unrecognized format() type specifier at character " + (percent + 1));
      }
      String widthText = specifier.group("width");
      if (specifier.group("star") != null) {
        position = selectPosition(specifier.group("widthPosition"), position, arguments);
        widthText = arguments.get(position);
      }
      long width =
          widthText == null ? 0 : (Long) Types.INT4.parseText(widthText, TypeContext.DEFAULT);
      position = selectPosition(specifier.group("position"), position, arguments);
      String text = convert(template.charAt(specifier.end() - 1), arguments.get(position));
      String padding =
          " ".repeat(Math.max(0, Texts.checkLength(Math.abs(width)) - Texts.countCharacters(text)));
      output.append(
          width < 0 || !specifier.group("flags").isEmpty() ? text + padding : padding + text);
      Texts.checkLength(output.length());
      start = specifier.end();
    }
    return output.append(template, start, template.length()).toString();
  }

  private static int selectPosition(
      @Nullable String explicit, int previous, List<@Nullable String> arguments) {
    int position = explicit == null ? previous + 1 : Integer.parseInt(explicit);
    if (position < 1 || position >= arguments.size()) {
      throw FunctionErrors.createInvalidParameter("too few arguments for format()");
    }
    return position;
  }

  private static String convert(char conversion, @Nullable String argument) {
    if (conversion == 'I' && argument == null) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
    }
    return switch (conversion) {
      case 's' -> Objects.requireNonNullElse(argument, "");
      case 'I' -> Identifiers.quote(requireNonNull(argument));
      case 'L' -> quoteNullable(argument);
      default ->
          throw FunctionErrors.createInvalidParameter(
              "unrecognized format() type specifier \"" + conversion + "\"");
    };
  }

  private static String quoteNullable(@Nullable String text) {
    return text == null ? "NULL" : Identifiers.quoteLiteral(text);
  }
}
