package dev.quorate.sql.regex;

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

  boolean matchesAt(String text, int index) {
    return switch (this) {
      case TEXT_START -> index == 0;
      case TEXT_END -> index == text.length();
      case LINE_START -> index == 0 || text.charAt(index - 1) == '\n';
      case LINE_END -> index == text.length() || text.charAt(index) == '\n';
      case WORD_START -> !followsWord(text, index) && precedesWord(text, index);
      case WORD_END -> followsWord(text, index) && !precedesWord(text, index);
      case WORD_BOUNDARY -> followsWord(text, index) != precedesWord(text, index);
      case NOT_WORD_BOUNDARY -> followsWord(text, index) == precedesWord(text, index);
    };
  }

  private static boolean followsWord(String text, int index) {
    return index > 0 && CharacterClass.WORD.test(text.codePointBefore(index));
  }

  private static boolean precedesWord(String text, int index) {
    return index < text.length() && CharacterClass.WORD.test(text.codePointAt(index));
  }
}
