package dev.quorate.sql.regex;

import dev.quorate.sql.type.Collation;
import dev.quorate.sql.type.Texts;
import java.util.HexFormat;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The named classes of characters, as the C library defines them. */
public enum CharacterClass {
  ALNUM,
  ALPHA,
  ASCII,
  BLANK,
  CNTRL,
  DIGIT,
  GRAPH,
  LOWER,
  PRINT,
  PUNCT,
  SPACE,
  UPPER,
  WORD,
  XDIGIT;

  static @Nullable CharacterClass find(String name) {
    return Stream.of(values())
        .filter(value -> value.name().toLowerCase(Locale.ROOT).equals(name))
        .findFirst()
        .orElse(null);
  }

  public boolean contains(int code, Collation collation) {
    return (this == CNTRL || collation.classifies(code)) && test(code);
  }

  private boolean test(int code) {
    return switch (this) {
      case ALNUM -> Character.isAlphabetic(code) || Character.isDigit(code);
      // The digits of other scripts count as letters.
      case ALPHA -> ALNUM.test(code) && !Texts.isDigit(code);
      case ASCII -> code < 0x80;
      case BLANK -> code == ' ' || code == '\t';
      case CNTRL -> Character.isISOControl(code);
      case DIGIT -> Texts.isDigit(code);
      case GRAPH -> PRINT.test(code) && !SPACE.test(code);
      case LOWER -> Character.isLowerCase(code) || Character.toUpperCase(code) != code;
      case PRINT ->
          Character.isDefined(code) && !CNTRL.test(code) && code != 0x2028 && code != 0x2029;
      case PUNCT -> GRAPH.test(code) && !ALNUM.test(code);
      case SPACE -> code < 0x80 ? Texts.isSpace(code) : Character.isWhitespace(code);
      case UPPER -> Character.isUpperCase(code) || Character.toLowerCase(code) != code;
      case WORD -> code == '_' || ALNUM.test(code);
      case XDIGIT -> HexFormat.isHexDigit(code);
    };
  }
}
