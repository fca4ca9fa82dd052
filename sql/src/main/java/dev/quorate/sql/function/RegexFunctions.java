package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.regex.Regex;
import dev.quorate.sql.regex.RegexMatcher;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.Texts;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The regular expression operators and functions, and SIMILAR TO. */
final class RegexFunctions {
  private final PatternCache<List<String>, Regex> patterns;

  RegexFunctions(Collation collation) {
    patterns = new PatternCache<>(key -> Regex.compile(key.getFirst(), key.getLast(), collation));
  }

  void register(FunctionRegistry.Builder registry) {
    for (String type : List.of("text", "bpchar", "name")) {
      for (String symbol : List.of("~", "~*", "!~", "!~*")) {
        String options = symbol.endsWith("*") ? "i" : "";
        boolean isNegated = symbol.startsWith("!");
        registry
            .define(symbol + "(" + type + ", text) bool")
            .asBinary((context, text, pattern) ->
                createMatcher(context, text, pattern, options).findNext() != isNegated);
      }
    }
    for (String options : List.of("", ", text")) {
      String parameters = "(text, text" + options + ")";
      registry
          .define("regexp_like" + parameters + "bool")
          .asNary((context, arguments) -> createMatcher(context, arguments).findNext());
      registry
          .define("regexp_match" + parameters + "text[]")
          .asNary((context, arguments) -> {
            RegexMatcher matcher = createMatcher(context, arguments);
            return matcher.findNext() ? getGroups(matcher) : null;
          });
      registry
          .define("regexp_matches" + parameters + "text[]")
          .asSetReturning((context, arguments) ->
              streamFirstOrAll(context, arguments, getOptions(arguments, 2))
                  .map(RegexFunctions::getGroups)
                  .iterator());
      registry
          .define("regexp_split_to_array" + parameters + "text[]")
          .asNary((context, arguments) -> ArrayValue.of(split(context, arguments)));
      registry
          .define("regexp_split_to_table" + parameters + "text")
          .asSetReturning((context, arguments) -> split(context, arguments).iterator());
      registry
          .define("regexp_replace(text, text, text" + options + ") text")
          .asNary((context, arguments) ->
              replace(arguments, streamFirstOrAll(context, arguments, getOptions(arguments, 3))));
    }
    registerPositionalSearches(registry);
    registerSubstrings(registry);
    registry
        .define("regexp_replace(text, text, text, int4, int4 = 1, text = ) text")
        .asNary((context, arguments) -> {
          long matchNumber = checkMinimum("n", arguments[4], 0);
          String options = (String) arguments[5];
          Stream<RegexMatcher> matches =
              streamMatchesFrom(
                  context,
                  new Object[] {arguments[0], arguments[1], arguments[3]},
                  options.replace("g", ""));
          return replace(
              arguments, matchNumber == 0 ? matches : matches.skip(matchNumber - 1).limit(1));
        });
  }

  private void registerSubstrings(FunctionRegistry.Builder registry) {
    registry.define("substring(text, text) text").asBinary(this::findFirstGroup);
    registry
        .define("substring(text, text, text) text")
        .asNary((context, arguments) ->
            findFirstGroup(
                context,
                arguments[0],
                translateSimilar((String) arguments[1], (String) arguments[2])));
    registry
        .define("similar_to_escape(text) text")
        .as((String pattern) -> translateSimilar(pattern, "\\"));
    registry.define("similar_to_escape(text, text) text").as(RegexFunctions::translateSimilar);
  }

  /** Registers the functions that take a start position, and most of them a match number too. */
  private void registerPositionalSearches(FunctionRegistry.Builder registry) {
    String parameters = "(text, text, int4 = 1, ";
    registry
        .define("regexp_count" + parameters + "text = ) int4")
        .asNary((context, arguments) ->
            streamMatchesFrom(context, arguments, (String) arguments[3]).count());
    registry
        .define("regexp_substr" + parameters + "int4 = 1, text = , int4 = 0) text")
        .asNary((context, arguments) ->
            findGroup(context, arguments, 4, RegexMatcher::getGroup).orElse(null));
    registry
        .define("regexp_instr" + parameters + "int4 = 1, int4 = 0, text = , int4 = 0) int4")
        .asNary((context, arguments) -> {
          long endOption = (Long) arguments[4];
          if (endOption != 0 && endOption != 1) {
            throw FunctionErrors.createInvalidParameter(
                "invalid value for parameter \"endoption\": " + endOption);
          }
          return findGroup(
                  context,
                  arguments,
                  5,
                  (matcher, group) ->
                      endOption == 0 ? matcher.getStart(group) : matcher.getEnd(group))
              .filter(offset -> offset >= 0)
              .map(offset -> ((String) arguments[0]).codePointCount(0, offset) + 1L)
              .orElse(0L);
        });
  }

  /** Finds match number {@code arguments[3]}. The group number follows the options in arguments. */
  private <T> Optional<T> findGroup(
      FunctionContext context,
      Object[] arguments,
      int optionsIndex,
      BiFunction<RegexMatcher, Integer, T> reader) {
    int group = (int) checkMinimum("subexpr", arguments[optionsIndex + 1], 0);
    long matchNumber = checkMinimum("n", arguments[3], 1);
    return streamMatchesFrom(context, arguments, (String) arguments[optionsIndex])
        .skip(matchNumber - 1)
        .findFirst()
        .filter(matcher -> group <= Math.max(1, matcher.getGroupCount()))
        .map(matcher -> reader.apply(matcher, Math.min(group, matcher.getGroupCount())));
  }

  /** Streams the matches from the one-based position {@code arguments[2]}. */
  private Stream<RegexMatcher> streamMatchesFrom(
      FunctionContext context, Object[] arguments, String options) {
    String text = (String) arguments[0];
    long skippedCount = checkMinimum("start", arguments[2], 1) - 1;
    RegexMatcher matcher = createMatcher(context, text, arguments[1], options);
    if (skippedCount > Texts.countCharacters(text)) {
      return Stream.empty();
    }
    matcher.skipTo(Texts.findOffset(text, skippedCount));
    return streamMatches(context, matcher);
  }

  private static long checkMinimum(String parameter, Object value, long minimum) {
    if ((Long) value < minimum) {
      throw FunctionErrors.createInvalidParameter(
          "invalid value for parameter \"" + parameter + "\": " + value);
    }
    return (Long) value;
  }

  private RegexMatcher createMatcher(FunctionContext context, Object[] arguments) {
    return createMatcher(context, arguments[0], arguments[1], getOptions(arguments, 2));
  }

  private RegexMatcher createMatcher(
      FunctionContext context, Object text, Object pattern, String options) {
    return patterns
        .get(List.of((String) pattern, options))
        .createMatcher((String) text, context::chargeWork);
  }

  private static String getOptions(Object[] arguments, int index) {
    return arguments.length > index ? (String) arguments[index] : "";
  }

  /** Returns {@code matcher} positioned at each match in turn. */
  private static Stream<RegexMatcher> streamMatches(FunctionContext context, RegexMatcher matcher) {
    return Stream.generate(() -> matcher).takeWhile(_ -> findNext(context, matcher));
  }

  private static boolean findNext(FunctionContext context, RegexMatcher matcher) {
    context.chargeWork(1);
    return matcher.findNext();
  }

  private static ArrayValue getGroups(RegexMatcher matcher) {
    return ArrayValue.of(
        IntStream.rangeClosed(Math.min(1, matcher.getGroupCount()), matcher.getGroupCount())
            .mapToObj(matcher::getGroup)
            .toArray());
  }

  private @Nullable String findFirstGroup(FunctionContext context, Object text, Object pattern) {
    RegexMatcher matcher = createMatcher(context, text, pattern, "");
    return matcher.findNext() ? matcher.getGroup(Math.min(1, matcher.getGroupCount())) : null;
  }

  /** An empty match at either end of the text, or directly after a match, does not split it. */
  private List<String> split(FunctionContext context, Object[] arguments) {
    String text = (String) arguments[0];
    RegexMatcher matcher = createMatcher(context, arguments);
    List<String> parts = new ArrayList<>();
    int start = 0;
    while (findNext(context, matcher)) {
      if (matcher.getStart(0) < text.length() && matcher.getEnd(0) > start) {
        parts.add(text.substring(start, matcher.getStart(0)));
        ArrayValue.checkElementCount(parts.size());
        start = matcher.getEnd(0);
      }
    }
    parts.add(text.substring(start));
    return parts;
  }

  /** Replaces each of {@code matches} in {@code arguments[0]} by {@code arguments[2]}. */
  private static String replace(Object[] arguments, Stream<RegexMatcher> matches) {
    String text = (String) arguments[0];
    StringBuilder output = new StringBuilder();
    int[] copiedEnd = {0};
    matches.forEach(matcher -> {
      appendReplacement(
          output.append(text, copiedEnd[0], matcher.getStart(0)), (String) arguments[2], matcher);
      copiedEnd[0] = matcher.getEnd(0);
    });
    return output.append(text, copiedEnd[0], text.length()).toString();
  }

  /** Streams every match if {@code options} has g, and otherwise the first. */
  private Stream<RegexMatcher> streamFirstOrAll(
      FunctionContext context, Object[] arguments, String options) {
    RegexMatcher matcher =
        createMatcher(context, arguments[0], arguments[1], options.replace("g", ""));
    return streamMatches(context, matcher).limit(options.contains("g") ? Long.MAX_VALUE : 1);
  }

  private static void appendReplacement(
      StringBuilder output, String replacement, RegexMatcher matcher) {
    int index = 0;
    while (index < replacement.length()) {
      char next = replacement.charAt(index++);
      int group =
          next == '\\' && index < replacement.length()
              ? "&123456789".indexOf(replacement.charAt(index))
              : -1;
      if (group >= 0) {
        output.append(
            group <= matcher.getGroupCount() && matcher.getGroup(group) != null
                ? matcher.getGroup(group)
                : "");
        index++;
      } else {
        output.append(next);
        index += next == '\\' && replacement.startsWith("\\", index) ? 1 : 0;
      }
      Texts.checkLength(output.length());
    }
  }

  /** Translates a SIMILAR TO pattern. Escaped double quotes delimit the group that is captured. */
  private static String translateSimilar(String pattern, String escapeText) {
    int escape = LikeFunctions.parseEscape(escapeText);
    StringBuilder output = new StringBuilder("^(?:");
    boolean isEscaped = false;
    int bracketDepth = 0;
    int bracketStart = 0;

    int quoteCount = 0;
    for (int next : pattern.codePoints().toArray()) {
      if (isEscaped) {
        if (next == '"' && bracketDepth == 0 && quoteCount == 2) {
          throw new SqlException(
              SqlState.INVALID_USE_OF_ESCAPE_CHARACTER,
              "SQL regular expression may not contain more than two escape-double-quote separators");
        }
        output.append(
            next != '"' || bracketDepth > 0
                ? "\\" + Character.toString(next)
                : quoteCount++ == 0 ? "){1,1}?(" : "){1,1}(?:");
        isEscaped = false;
      } else if (next == escape) {
        isEscaped = true;
      } else if (bracketDepth > 0) {
        bracketDepth += getDepthChange(output, bracketStart, bracketDepth, next);
        output.repeat(next, next == '\\' ? 2 : 1);
      } else {
        bracketDepth = next == '[' ? 1 : 0;
        bracketStart = output.length() + 1;
        output.append(
            switch (next) {
              case '%' -> ".*";
              case '_' -> ".";
              case '(' -> "(?:";
              case '\\', '.', '^', '$' -> "\\" + Character.toString(next);
              default -> Character.toString(next);
            });
      }
    }
    return output.append(")$").toString();
  }

  /**
   * Returns how {@code next} changes the nesting of the bracket expression whose items start at
   * {@code start}. A class such as [:alpha:] is a second level, and a leading ] is an item.
   */
  private static int getDepthChange(StringBuilder output, int start, int depth, int next) {
    int length = output.length() - start;
    char previous = output.charAt(output.length() - 1);
    if (next == ']') {
      return length == 0 || (length == 1 && previous == '^') ? 0 : -1;
    }
    return depth == 1 && length > 0 && previous == '[' && next == ':' ? 1 : 0;
  }
}
