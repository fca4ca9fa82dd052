package dev.quorate.sql.function;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.Texts;
import java.util.List;

/** LIKE and ILIKE. Matching takes time in proportion to the product of the lengths at worst. */
final class LikeFunctions {
  private static final int STEPS_PER_WORK_UNIT = 256;

  private LikeFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    for (String type : List.of("text", "bpchar", "name")) {
      String signature = "(" + type + ", text) bool";
      registry
          .define("~~" + signature)
          .asBinary((context, text, pattern) -> matches(context, (String) text, (String) pattern));
      registry
          .define("!~~" + signature)
          .asBinary((context, text, pattern) -> !matches(context, (String) text, (String) pattern));
    }
    registry.define("like_escape(text, text) text").as(LikeFunctions::replaceEscape);
    registry
        .define("~~(bytea, bytea) bool")
        .asBinary((context, bytes, pattern) -> matches(context, toText(bytes), toText(pattern)));
    registry
        .define("!~~(bytea, bytea) bool")
        .asBinary((context, bytes, pattern) -> !matches(context, toText(bytes), toText(pattern)));
    registry
        .define("like_escape(bytea, bytea) bytea")
        .asBinary((_, pattern, escape) ->
            replaceEscape(toText(pattern), toText(escape)).getBytes(ISO_8859_1));
  }

  static void registerIgnoringCase(FunctionRegistry.Builder registry, Collation collation) {
    for (String type : List.of("text", "bpchar", "name")) {
      for (String symbol : List.of("~~*", "!~~*")) {
        boolean isNegated = symbol.startsWith("!");
        registry
            .define(symbol + "(" + type + ", text) bool")
            .asBinary((context, text, pattern) ->
                isNegated
                    != matches(
                        context,
                        CaseFunctions.toLowerCase((String) text, collation),
                        CaseFunctions.toLowerCase((String) pattern, collation)));
      }
    }
  }

  /** Returns the code point of {@code escape}, or -1 if it is empty. */
  static int parseEscape(String escape) {
    if (Texts.countCharacters(escape) > 1) {
      throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string")
          .with(SqlException.Field.HINT, "Escape string must be empty or one character.");
    }
    return escape.isEmpty() ? -1 : escape.codePointAt(0);
  }

  private static String toText(Object bytes) {
    return new String((byte[]) bytes, ISO_8859_1);
  }

  /** Only the latest % needs to be retried: an earlier one can never match what it cannot. */
  private static boolean matches(FunctionContext context, String text, String pattern) {
    int textIndex = 0;
    int patternIndex = 0;
    int retryTextIndex = 0;
    int retryPatternIndex = -1;
    for (int step = 1; textIndex < text.length(); step++) {
      if (step % STEPS_PER_WORK_UNIT == 0) {
        context.chargeWork(1);
      }
      int symbol = patternIndex < pattern.length() ? pattern.charAt(patternIndex++) : -1;
      if (symbol == '%') {
        if (patternIndex == pattern.length()) {
          return true;
        }
        retryTextIndex = textIndex;
        retryPatternIndex = patternIndex;
      } else if (symbol == '_') {
        textIndex = text.offsetByCodePoints(textIndex, 1);
      } else if (text.charAt(textIndex)
          == (symbol == '\\' ? getEscapedCharacter(pattern, patternIndex++) : symbol)) {
        textIndex++;
      } else if (retryPatternIndex < 0) {
        return false;
      } else {
        retryTextIndex = findRetryIndex(text, retryTextIndex, pattern.charAt(retryPatternIndex));
        textIndex = retryTextIndex;
        patternIndex = retryPatternIndex;
      }
    }
    while (patternIndex < pattern.length() && pattern.charAt(patternIndex) == '%') {
      patternIndex++;
    }
    return patternIndex == pattern.length();
  }

  /** Returns the first index after {@code previous} at which {@code symbol} could match. */
  private static int findRetryIndex(String text, int previous, char symbol) {
    if (symbol == '_' || symbol == '\\') {
      return text.offsetByCodePoints(previous, 1);
    }
    int index = text.indexOf(symbol, previous + 1);
    return index < 0 ? text.length() : index;
  }

  private static char getEscapedCharacter(String pattern, int index) {
    if (index == pattern.length()) {
      throw new SqlException(
          SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
    }
    return pattern.charAt(index);
  }

  /** Rewrites {@code pattern} to use the backslash as its escape character. */
  private static String replaceEscape(String pattern, String escapeText) {
    int escape = parseEscape(escapeText);
    StringBuilder output = new StringBuilder();
    boolean isEscaped = false;
    for (int next : pattern.codePoints().toArray()) {
      boolean isEscape = next == escape && !isEscaped;
      output.repeat(isEscape ? '\\' : next, next == '\\' && !isEscape && !isEscaped ? 2 : 1);
      isEscaped = isEscape;
    }
    return output.toString();
  }
}
