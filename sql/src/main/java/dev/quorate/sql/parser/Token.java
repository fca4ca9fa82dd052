package dev.quorate.sql.parser;

import dev.quorate.sql.ast.Position;

/**
 * A lexical token.
 *
 * @param text the value: case-folded for a word, and without quotes or escapes
 * @param start the index of its first character in the source
 * @param end the index after its last character
 */
public record Token(Kind kind, String text, int start, int end) {
  public enum Kind {
    /** A keyword or an unquoted identifier. */
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    /** The text starts with b for binary digits or x for hexadecimal ones. */
    BIT_STRING,
    INTEGER,
    DECIMAL,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
  }

  /** Returns whether this is the keyword, operator or punctuation {@code syntax}. */
  public boolean is(String syntax) {
    return text.equals(syntax)
        && kind != Kind.STRING
        && kind != Kind.BIT_STRING
        && kind != Kind.QUOTED_IDENTIFIER;
  }

  /** Returns the text of a keyword, operator or punctuation; otherwise the empty string. */
  public String getSyntax() {
    return kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION ? text : "";
  }

  /** Returns whether this is an identifier or any keyword. */
  public boolean isLabel() {
    return kind == Kind.WORD || kind == Kind.QUOTED_IDENTIFIER;
  }

  /** Returns whether this can name a column or a relation. */
  boolean isName() {
    return kind == Kind.QUOTED_IDENTIFIER
        || (kind == Kind.WORD && Keywords.getCategory(text).namesColumn());
  }

  /** Returns whether this can name a function or a type. */
  boolean isFunctionName() {
    return kind == Kind.QUOTED_IDENTIFIER
        || (kind == Kind.WORD && Keywords.getCategory(text).namesFunction());
  }

  boolean isKeyword() {
    return kind == Kind.WORD && Keywords.isKeyword(text);
  }

  boolean isNumber() {
    return kind == Kind.INTEGER || kind == Kind.DECIMAL;
  }

  public Position getPosition() {
    return new Position(start);
  }
}
