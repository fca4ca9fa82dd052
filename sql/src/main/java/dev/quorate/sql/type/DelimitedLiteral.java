package dev.quorate.sql.type;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import org.jspecify.annotations.Nullable;

/** Scans the text of a record or a range, whose items have the same quoting rules. */
final class DelimitedLiteral {
  private final String text;
  private final String kindName;
  private int position;

  DelimitedLiteral(String text, String kindName) {
    this.text = text;
    this.kindName = kindName;
  }

  /** Returns {@code item}, quoted if it has one of {@code delimiters} or needs quotes otherwise. */
  static String quoteItem(String item, String delimiters) {
    boolean needsQuotes =
        item.isEmpty()
            || item.chars()
                .anyMatch(next ->
                    Texts.isSpace(next)
                        || next == '"'
                        || next == '\\'
                        || delimiters.indexOf(next) >= 0);
    return needsQuotes ? '"' + item.replace("\\", "\\\\").replace("\"", "\"\"") + '"' : item;
  }

  void skipSpaces() {
    while (position < text.length() && Texts.isSpace(text.charAt(position))) {
      position++;
    }
  }

  boolean accept(char expected) {
    boolean isPresent = position < text.length() && text.charAt(position) == expected;
    position += isPresent ? 1 : 0;
    return isPresent;
  }

  boolean acceptWord(String word) {
    boolean isPresent = text.regionMatches(true, position, word, 0, word.length());
    position += isPresent ? word.length() : 0;
    return isPresent;
  }

  void expect(char expected, String detail) {
    if (!accept(expected)) {
      throw createError(detail);
    }
  }

  void expectEnd(String detail) {
    skipSpaces();
    if (position < text.length()) {
      throw createError(detail);
    }
  }

  /** Reads up to an unquoted one of {@code terminators}. Returns null if nothing precedes it. */
  @Nullable String readItem(String terminators) {
    int start = position;
    StringBuilder item = new StringBuilder();
    boolean isQuoted = false;
    while (true) {
      char next = readChar();
      if (!isQuoted && terminators.indexOf(next) >= 0) {
        position--;
        return position == start ? null : item.toString();
      }
      if (next == '\\') {
        item.append(readChar());
      } else if (next != '"' || (isQuoted && accept('"'))) {
        item.append(next);
      } else {
        isQuoted = !isQuoted;
      }
    }
  }

  SqlException createError(String detail) {
    return new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION,
            "malformed " + kindName + " literal: \"" + text + "\"")
        .with(SqlException.Field.DETAIL, detail);
  }

  private char readChar() {
    if (position == text.length()) {
      throw createError("Unexpected end of input.");
    }
    return text.charAt(position++);
  }
}
