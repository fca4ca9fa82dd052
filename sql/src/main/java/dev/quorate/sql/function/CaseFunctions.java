package dev.quorate.sql.function;

import dev.quorate.sql.regex.CharacterClass;
import dev.quorate.sql.type.Collation;

/** The functions that change the case of text. */
final class CaseFunctions {
  private CaseFunctions() {}

  static void register(FunctionRegistry.Builder registry, Collation collation) {
    registry
        .define("lower(text) text")
        .markLeakproof()
        .as((String text) -> toLowerCase(text, collation));
    registry
        .define("upper(text) text")
        .markLeakproof()
        .as((String text) -> TextFunctions.mapCharacters(text, collation::toUpperCase));
    registry.define("initcap(text) text").as((String text) -> capitalizeWords(text, collation));
  }

  static String toLowerCase(String text, Collation collation) {
    return TextFunctions.mapCharacters(text, collation::toLowerCase);
  }

  private static String capitalizeWords(String text, Collation collation) {
    StringBuilder output = new StringBuilder(text.length());
    text.codePoints()
        .forEachOrdered(next -> {
          boolean isInWord =
              !output.isEmpty()
                  && CharacterClass.ALNUM.contains(
                      output.codePointBefore(output.length()), collation);
          output.appendCodePoint(
              isInWord ? collation.toLowerCase(next) : collation.toUpperCase(next));
        });
    return output.toString();
  }
}
