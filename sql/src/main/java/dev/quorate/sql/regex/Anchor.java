package dev.quorate.sql.regex;

import dev.quorate.sql.type.Collation;

/** A condition on a position between two characters. */
enum Anchor {
  TEXT_START,
  TEXT_END,
  LINE_START,
  LINE_END,
  WORD_START,
  WORD_END,
  WORD_BOUNDARY,
  NOT_WORD_BOUNDARY;

  boolean matchesAt(String text, int index, Collation collation) {
    return switch (this) {
      case TEXT_START -> index == 0;
      case TEXT_END -> index == text.length();
      case LINE_START -> index == 0 || text.charAt(index - 1) == '\n';
      case LINE_END -> index == text.length() || text.charAt(index) == '\n';
      case WORD_START ->
          !followsWord(text, index, collation) && precedesWord(text, index, collation);
      case WORD_END -> followsWord(text, index, collation) && !precedesWord(text, index, collation);
      case WORD_BOUNDARY ->
          followsWord(text, index, collation) != precedesWord(text, index, collation);
      case NOT_WORD_BOUNDARY ->
          followsWord(text, index, collation) == precedesWord(text, index, collation);
    };
  }

  private static boolean followsWord(String text, int index, Collation collation) {
    return index > 0 && CharacterClass.WORD.contains(text.codePointBefore(index), collation);
  }

  private static boolean precedesWord(String text, int index, Collation collation) {
    return index < text.length()
        && CharacterClass.WORD.contains(text.codePointAt(index), collation);
  }
}
