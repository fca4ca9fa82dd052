package dev.quorate.sql.function;

import static java.util.Objects.requireNonNull;

import dev.quorate.sql.type.DataType;
import dev.quorate.sql.type.Types;
import java.util.List;

/** {@code to_char} and its inverses. */
final class TemplateFunctions {
  private static final int FLOAT4_DIGITS = 6;
  private static final int FLOAT8_DIGITS = 15;

  private static final PatternCache<String, NumberTemplate> NUMBER_TEMPLATES =
      new PatternCache<>(NumberTemplate::new);

  private TemplateFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    registry
        .define("to_char(timestamp, text) text")
        .markStable()
        .as((Long timestamp, String template) ->
            DateTimeWriter.formatTimestamp(timestamp, null, template));
    registry
        .define("to_char(timestamptz, text) text")
        .markStable()
        .asBinary((context, timestamp, template) ->
            DateTimeWriter.formatTimestamp(
                (Long) timestamp, context.getTimeZone(), (String) template));
    registry.define("to_char(interval, text) text").markStable().as(DateTimeWriter::formatInterval);
    for (DataType type : List.of(Types.INT4, Types.INT8, Types.NUMERIC)) {
      Implementation.Unary toNumeric =
          Casts.resolve(type, Types.NUMERIC, CastContext.EXPLICIT).function();
      registry
          .define("to_char(" + type.getName() + ", text) text")
          .markStable()
          .asBinary((context, number, template) ->
              NumberWriter.formatNumeric(
                  requireNonNull(toNumeric.call(context, number)),
                  NUMBER_TEMPLATES.get((String) template)));
    }
    for (DataType type : List.of(Types.FLOAT4, Types.FLOAT8)) {
      int precision = type.is(Types.FLOAT4) ? FLOAT4_DIGITS : FLOAT8_DIGITS;
      registry
          .define("to_char(" + type.getName() + ", text) text")
          .markStable()
          .as((Number number, String template) ->
              NumberWriter.formatFloat(
                  number.doubleValue(), precision, NUMBER_TEMPLATES.get(template)));
    }
    registry
        .define("to_number(text, text) numeric")
        .markStable()
        .as((String text, String template) ->
            template.isEmpty() ? null : NumberReader.parse(text, NUMBER_TEMPLATES.get(template)));
    registry
        .define("to_date(text, text) date")
        .markStable()
        .as((String text, String template) -> new DateTimeReader(text, template).getDate());
    registry
        .define("to_timestamp(text, text) timestamptz")
        .markStable()
        .asBinary((context, text, template) ->
            new DateTimeReader((String) text, (String) template)
                .getTimestamp(context.getTimeZone()));
  }
}
