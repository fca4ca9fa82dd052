package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.ArrayValue;
import dev.quorate.sql.type.Texts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions that measure, search, cut and transform text. */
final class TextFunctions {
  private TextFunctions() {}

  static void register(FunctionRegistry.Builder registry) {
    registry
        .define("||(text, text) text")
        .asBinary((_, left, right) -> concatenate((String) left, (String) right));
    for (String name : List.of("length", "char_length", "character_length")) {
      registry.define(name + "(text) int4").as((String text) -> (long) Texts.countCharacters(text));
      registry
          .define(name + "(bpchar) int4")
          .as((String text) -> (long) Texts.countCharacters(Texts.stripPadding(text)));
    }
    for (String type : List.of("text", "bpchar")) {
      registry
          .define("octet_length(" + type + ") int4")
          .as((String text) -> (long) Texts.countUtf8Bytes(text));
    }
    registry.define("bit_length(text) int4").as((String text) -> 8L * Texts.countUtf8Bytes(text));

    registry
        .define("ascii(text) int4")
        .as((String text) -> text.isEmpty() ? 0L : text.codePointAt(0));
    registry.define("chr(int4) text").as(TextFunctions::createCharacter);
    registry
        .define("reverse(text) text")
        .as((String text) -> new StringBuilder(text).reverse().toString());
    registry.define("repeat(text, int4) text").as(TextFunctions::repeat);
    registry.define("translate(text, text, text) text").as(TextFunctions::translate);
    registry
        .define("hashtext(text) int4")
        .as((String text) -> (long) (int) TextHash.computeHash(text, 0));
    registry.define("hashtextextended(text, int8) int8").as(TextHash::computeHash);
    registerSubstrings(registry);
    registerSearches(registry);
    registerPadding(registry);
  }

  static String concatenate(String left, String right) {
    Texts.checkLength((long) left.length() + right.length());
    return left.concat(right);
  }

  /**
   * Returns the part of {@code text} from the one-based {@code start}, which may lie outside it.
   */
  static String getSubstring(String text, long start, long length) {
    return text.substring(
        Texts.findOffset(text, start - 1),
        Texts.findOffset(text, start - 1 + checkSubstringLength(length)));
  }

  static long checkSubstringLength(long length) {
    if (length < 0) {
      throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    return length;
  }

  /** Splits at each {@code delimiter}: nowhere if it is empty, and between characters if null. */
  static List<String> split(String text, @Nullable String delimiter) {
    if (delimiter == null) {
      ArrayValue.checkElementCount(text.length());
      return text.codePoints().mapToObj(Character::toString).toList();
    }
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int end = delimiter.isEmpty() ? -1 : Texts.findIndex(text, delimiter, 0);
        end >= 0;
        end = Texts.findIndex(text, delimiter, start)) {
      parts.add(text.substring(start, end));
      ArrayValue.checkElementCount(parts.size());
      start = end + delimiter.length();
    }
    if (!text.isEmpty()) {
      parts.add(text.substring(start));
    }
    return parts;
  }

  private static void registerSubstrings(FunctionRegistry.Builder registry) {
    for (String name : List.of("substr", "substring")) {
      registry
          .define(name + "(text, int4) text")
          .as((String text, Long start) -> text.substring(Texts.findOffset(text, start - 1)));
      registry
          .define(name + "(text, int4, int4) text")
          .as((String text, Long start, Long length) -> getSubstring(text, start, length));
    }
    registry
        .define("left(text, int4) text")
        .as((String text, Long count) ->
            text.substring(
                0,
                Texts.findOffset(text, count < 0 ? Texts.countCharacters(text) + count : count)));
    registry
        .define("right(text, int4) text")
        .as((String text, Long count) ->
            text.substring(
                Texts.findOffset(text, count < 0 ? -count : Texts.countCharacters(text) - count)));
    registry
        .define("overlay(text, text, int4) text")
        .as((String text, String insertion, Long start) ->
            overlay(text, insertion, start, Texts.countCharacters(insertion)));
    registry
        .define("overlay(text, text, int4, int4) text")
        .asNary((_, arguments) ->
            overlay(
                (String) arguments[0],
                (String) arguments[1],
                (Long) arguments[2],
                (Long) arguments[3]));
  }

  private static void registerSearches(FunctionRegistry.Builder registry) {
    for (String name : List.of("strpos", "position")) {
      registry
          .define(name + "(text, text) int4")
          .as((String text, String target) -> {
            int offset = Texts.findIndex(text, target, 0);
            return offset < 0 ? 0L : text.codePointCount(0, offset) + 1L;
          });
    }
    for (String name : List.of("starts_with", "^@")) {
      registry
          .define(name + "(text, text) bool")
          .as((String text, String prefix) -> text.startsWith(prefix));
    }
    registry.define("replace(text, text, text) text").as(TextFunctions::replace);
    registry.define("split_part(text, text, int4) text").as(TextFunctions::getField);
  }

  private static void registerPadding(FunctionRegistry.Builder registry) {
    for (String name : List.of("lpad", "rpad")) {
      boolean isLeft = name.equals("lpad");
      registry
          .define(name + "(text, int4) text")
          .as((String text, Long length) -> pad(text, length, " ", isLeft));
      registry
          .define(name + "(text, int4, text) text")
          .as((String text, Long length, String fill) -> pad(text, length, fill, isLeft));
    }
    for (String name : List.of("btrim", "ltrim", "rtrim")) {
      boolean isLeading = !name.equals("rtrim");
      boolean isTrailing = !name.equals("ltrim");
      registry
          .define(name + "(text) text")
          .as((String text) -> trim(text, next -> next == ' ', isLeading, isTrailing));
      registry
          .define(name + "(text, text) text")
          .as((String text, String characters) -> {
            BitSet set = new BitSet();
            characters.codePoints().forEach(set::set);
            return trim(text, set::get, isLeading, isTrailing);
          });
    }
  }

  /** Returns the field at the one-based {@code position}, which counts from the end if negative. */
  private static String getField(String text, String delimiter, long position) {
    if (position == 0) {
      throw FunctionErrors.createInvalidParameter("field position must not be zero");
    }
    if (delimiter.isEmpty()) {
      return Math.abs(position) == 1 ? text : "";
    }
    long index =
        position > 0 ? position - 1 : streamFieldStarts(text, delimiter).count() + position;
    int start =
        index < 0 ? -1 : streamFieldStarts(text, delimiter).skip(index).findFirst().orElse(-1);
    if (start < 0) {
      return "";
    }
    int end = Texts.findIndex(text, delimiter, start);
    return text.substring(start, end < 0 ? text.length() : end);
  }

  private static IntStream streamFieldStarts(String text, String delimiter) {
    return IntStream.iterate(
        0,
        start -> start >= 0,
        start -> {
          int end = Texts.findIndex(text, delimiter, start);
          return end < 0 ? -1 : end + delimiter.length();
        });
  }

  private static String replace(String text, String target, String replacement) {
    if (target.isEmpty()) {
      return text;
    }
    StringBuilder output = new StringBuilder(text.length());
    int start = 0;
    for (int end = Texts.findIndex(text, target, 0);
        end >= 0;
        end = Texts.findIndex(text, target, start)) {
      Texts.checkLength(output.append(text, start, end).append(replacement).length());
      start = end + target.length();
    }
    return output.append(text, start, text.length()).toString();
  }

  private static String pad(String text, long length, String fill, boolean isLeft) {
    long missingCount = length - Texts.countCharacters(text);
    if (missingCount <= 0 || fill.isEmpty()) {
      return text.substring(0, Texts.findOffset(text, length));
    }
    int fillCount = Texts.countCharacters(fill);
    StringBuilder output = new StringBuilder(Texts.checkLength(length));
    output
        .append(isLeft ? "" : text)
        .repeat(fill, (int) missingCount / fillCount)
        .append(fill, 0, Texts.findOffset(fill, missingCount % fillCount));
    return output.append(isLeft ? text : "").toString();
  }

  private static String trim(
      String text, IntPredicate isTrimmed, boolean isLeading, boolean isTrailing) {
    int start = 0;
    int end = text.length();
    while (isLeading && start < end && isTrimmed.test(text.codePointAt(start))) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (isTrailing && end > start && isTrimmed.test(text.codePointBefore(end))) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  private static String overlay(String text, String insertion, long start, long length) {
    return concatenate(
        getSubstring(text, 1, start - 1) + insertion,
        text.substring(Texts.findOffset(text, IntegerWidth.INT4.add(start, length) - 1)));
  }

  private static String repeat(String text, long count) {
    Texts.checkLength(Math.max(count, 0) * text.length());
    return text.repeat((int) Math.max(count, 0));
  }

  private static String translate(String text, String from, String to) {
    int[] sources = from.codePoints().toArray();
    int[] targets = to.codePoints().toArray();
    Map<Integer, Integer> replacements = new HashMap<>();
    for (int index = 0; index < sources.length; index++) {
      replacements.putIfAbsent(sources[index], index < targets.length ? targets[index] : -1);
    }
    return mapCharacters(text, next -> replacements.getOrDefault(next, next));
  }

  /** Maps each code point by itself, as the C library does. A negative result deletes it. */
  static String mapCharacters(String text, IntUnaryOperator mapper) {
    StringBuilder output = new StringBuilder(text.length());
    int index = 0;
    while (index < text.length()) {
      int next = text.codePointAt(index);
      index += Character.charCount(next);
      int mapped = mapper.applyAsInt(next);
      if (mapped >= 0) {
        output.appendCodePoint(mapped);
      }
    }
    return output.toString();
  }

  private static String createCharacter(long code) {
    if (code < 0) {
      throw FunctionErrors.createInvalidParameter("character number must be positive");
    }
    if (code == 0
        || code > Character.MAX_CODE_POINT
        || Character.getType((int) code) == Character.SURROGATE) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "requested character not valid for encoding: " + code);
    }
    return Character.toString((int) code);
  }
}
