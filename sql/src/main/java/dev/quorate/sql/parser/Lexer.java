package dev.quorate.sql.parser;

import static dev.quorate.sql.type.Texts.isDigit;

import dev.quorate.sql.ast.Position;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.parser.Token.Kind;
import dev.quorate.sql.type.Texts;

/**
 * Splits SQL text into tokens, with {@code standard_conforming_strings} on. {@link #advance}
 * allocates only for quoted tokens, so {@link LiteralNormalizer} can scan without building tokens.
 */
final class Lexer {
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final int STANDARD_OPERATOR_CHARACTER_COUNT = 7;

  private final String sql;
  private Kind kind = Kind.END;
  private int start;
  private int index;
  private String quotedValue = "";

  Lexer(String sql) {
    this.sql = sql;
  }

  Token readToken() {
    advance();
    return new Token(kind, getText(), start, index);
  }

  /** Moves to the next token and returns its kind. */
  Kind advance() {
    skipSpacesAndComments();
    start = index;
    kind = index == sql.length() ? Kind.END : scanToken(sql.charAt(index));
    return kind;
  }

  int getStart() {
    return start;
  }

  int getEnd() {
    return index;
  }

  /** Returns the value of the current token; see {@link Token#text}. */
  String getText() {
    return switch (kind) {
      case WORD -> Identifiers.fold(sql.substring(start, index));
      case STRING, BIT_STRING, QUOTED_IDENTIFIER -> quotedValue;
      case OPERATOR ->
          index - start == 2 && sql.startsWith("!=", start) ? "<>" : sql.substring(start, index);
      default -> sql.substring(start, index);
    };
  }

  static boolean isSpace(char c) {
    return c == ' ' || c == '\n' || c == '\t' || c == '\r' || c == '\f';
  }

  /** Returns the index of the quote that closes the one at {@code opening}, or -1. */
  static int findClosingQuote(String text, int opening) {
    char quote = text.charAt(opening);
    int closing = text.indexOf(quote, opening + 1);
    while (closing >= 0 && closing + 1 < text.length() && text.charAt(closing + 1) == quote) {
      closing = text.indexOf(quote, closing + 2);
    }
    return closing;
  }

  private Kind scanToken(char first) {
    if (isWordStart(first)) {
      return scanWordOrPrefixedString(first);
    }
    if (isDigit(first) || (first == '.' && isDigit(charAt(index + 1)))) {
      return scanNumber();
    }
    return switch (first) {
      case '\'' -> {
        quotedValue = scanString(false);
        yield Kind.STRING;
      }
      case '"' -> {
        quotedValue = Texts.truncateName(scanQuotedIdentifier());
        yield Kind.QUOTED_IDENTIFIER;
      }
      case '$' -> scanParameterOrDollarString();
      case '(', ')', ',', ';', '[', ']', '.' -> {
        index += first == '.' && charAt(index + 1) == '.' ? 2 : 1;
        yield Kind.PUNCTUATION;
      }
      case ':' -> {
        index += charAt(index + 1) == ':' || charAt(index + 1) == '=' ? 2 : 1;
        yield Kind.PUNCTUATION;
      }
      default -> scanOperator();
    };
  }

  private Kind scanWordOrPrefixedString(char first) {
    char second = charAt(index + 1);
    if (second == '\'' && (first == 'e' || first == 'E')) {
      index++;
      quotedValue = StringEscapes.decodeBackslashes(scanString(true));
      return Kind.STRING;
    }
    if (second == '\'' && "bBxX".indexOf(first) >= 0) {
      index++;
      quotedValue = Character.toLowerCase(first) + scanString(false);
      return Kind.BIT_STRING;
    }
    if (second == '&'
        && (first == 'u' || first == 'U')
        && (charAt(index + 2) == '\'' || charAt(index + 2) == '"')) {
      return scanUnicodeQuoted();
    }
    do {
      index++;
    } while (isWordPart(charAt(index)));
    return Kind.WORD;
  }

  private Kind scanUnicodeQuoted() {
    index += 2;
    boolean isString = charAt(index) == '\'';
    String body = isString ? scanString(false) : scanQuotedIdentifier();
    int end = index;
    char escape = '\\';
    skipSpacesAndComments();
    if (sql.regionMatches(true, index, "uescape", 0, 7) && !isWordPart(charAt(index + 7))) {
      index += 7;
      skipSpacesAndComments();
      String text = charAt(index) == '\'' ? scanString(false) : "";
      if (text.length() != 1
          || Character.digit(text.charAt(0), 16) >= 0
          || "+'\"".contains(text)
          || text.isBlank()) {
        throw createError("invalid Unicode escape character", index);
      }
      escape = text.charAt(0);
    } else {
      index = end;
    }
    String decoded = StringEscapes.decodeUnicode(body, escape);
    quotedValue = isString ? decoded : Texts.truncateName(decoded);
    return isString ? Kind.STRING : Kind.QUOTED_IDENTIFIER;
  }

  private String scanQuotedIdentifier() {
    int closing = findClosingQuote(sql, index);
    if (closing < 0) {
      throw createError("unterminated quoted identifier", sql.length());
    }
    if (closing == index + 1) {
      throw createError("zero-length delimited identifier", closing + 1);
    }
    String name = sql.substring(index + 1, closing).replace("\"\"", "\"");
    index = closing + 1;
    return name;
  }

  /** Scans a string and its continuations on later lines. Backslash escapes are left undecoded. */
  private String scanString(boolean hasEscapes) {
    String first = scanStringSegment(hasEscapes);
    if (!skipToContinuation()) {
      return first;
    }
    StringBuilder value = new StringBuilder(first);
    do {
      value.append(scanStringSegment(hasEscapes));
    } while (skipToContinuation());
    return value.toString();
  }

  private String scanStringSegment(boolean hasEscapes) {
    if (hasEscapes) {
      return scanEscapedSegment();
    }
    int closing = findClosingQuote(sql, index);
    if (closing < 0) {
      throw createError("unterminated quoted string", sql.length());
    }
    String segment = sql.substring(index + 1, closing).replace("''", "'");
    index = closing + 1;
    return segment;
  }

  private String scanEscapedSegment() {
    StringBuilder segment = new StringBuilder();
    for (index++; index < sql.length(); index++) {
      char c = sql.charAt(index);
      if (c == '\'' && charAt(++index) != '\'') {
        return segment.toString();
      }
      segment.append(c);
      if (c == '\\') {
        segment.append(charAt(++index));
      }
    }
    throw createError("unterminated quoted string", sql.length());
  }

  private boolean skipToContinuation() {
    int next = index;
    boolean hasNewline = false;
    while (isSpace(charAt(next)) || sql.startsWith("--", next)) {
      hasNewline |= charAt(next) == '\n' || charAt(next) == '\r';
      next = charAt(next) == '-' ? findLineEnd(next) : next + 1;
    }
    if (!hasNewline || charAt(next) != '\'') {
      return false;
    }
    index = next;
    return true;
  }

  private Kind scanParameterOrDollarString() {
    index++;
    if (isDigit(charAt(index))) {
      skipDigits();
      if (isWordStart(charAt(index))) {
        throw createError("trailing junk after parameter", findWordEnd());
      }
      return Kind.PARAMETER;
    }
    while (isWordStart(charAt(index)) || isDigit(charAt(index))) {
      index++;
    }
    if (charAt(index) != '$') {
      throw createError("syntax error", start + 1);
    }
    int tagLength = index + 1 - start;
    // A tag has no inner dollar sign, so comparing only at dollar signs is linear in the text.
    int closing = sql.indexOf('$', index + 1);
    while (closing >= 0 && !sql.regionMatches(closing, sql, start, tagLength)) {
      closing = sql.indexOf('$', closing + 1);
    }
    if (closing < 0) {
      throw createError("unterminated dollar-quoted string", sql.length());
    }
    quotedValue = sql.substring(index + 1, closing);
    index = closing + tagLength;
    return Kind.STRING;
  }

  private Kind scanNumber() {
    Kind number = Kind.INTEGER;
    skipDigits();
    if (charAt(index) == '.' && charAt(index + 1) != '.') {
      number = Kind.DECIMAL;
      index++;
      skipDigits();
    }
    if (charAt(index) == 'e' || charAt(index) == 'E') {
      int exponent = charAt(index + 1) == '+' || charAt(index + 1) == '-' ? index + 2 : index + 1;
      if (isDigit(charAt(exponent))) {
        number = Kind.DECIMAL;
        index = exponent;
        skipDigits();
      }
    }
    if (isWordStart(charAt(index))) {
      throw createError("trailing junk after numeric literal", findWordEnd());
    }
    return number;
  }

  private Kind scanOperator() {
    boolean isStandard = true;
    int code;
    while ((code = OPERATOR_CHARACTERS.indexOf(charAt(index))) >= 0 && !isCommentStart(index)) {
      isStandard &= code < STANDARD_OPERATOR_CHARACTER_COUNT;
      if (++index - start > Texts.MAX_NAME_BYTES) {
        throw createError("operator too long", index);
      }
    }
    if (index == start) {
      throw createError("syntax error", start + 1);
    }
    // A trailing sign starts the next token, so that a=-1 is a comparison with a negative number.
    while (isStandard
        && index - start > 1
        && (charAt(index - 1) == '+' || charAt(index - 1) == '-')) {
      index--;
    }
    return index - start == 2 && sql.startsWith("=>", start) ? Kind.PUNCTUATION : Kind.OPERATOR;
  }

  private void skipSpacesAndComments() {
    while (true) {
      char c = charAt(index);
      if (isSpace(c)) {
        index++;
      } else if (!isCommentStart(index)) {
        return;
      } else if (c == '-') {
        index = findLineEnd(index);
      } else {
        skipBlockComment();
      }
    }
  }

  private void skipBlockComment() {
    int opening = index;
    int depth = 0;
    do {
      if (index >= sql.length()) {
        start = opening;
        throw createError("unterminated /* comment", sql.length());
      }
      int change = sql.startsWith("/*", index) ? 1 : sql.startsWith("*/", index) ? -1 : 0;
      depth += change;
      index += change == 0 ? 1 : 2;
    } while (depth > 0);
  }

  private boolean isCommentStart(int offset) {
    char c = charAt(offset);
    return (c == '-' && charAt(offset + 1) == '-') || (c == '/' && charAt(offset + 1) == '*');
  }

  private int findLineEnd(int offset) {
    int end = offset;
    while (end < sql.length() && sql.charAt(end) != '\n' && sql.charAt(end) != '\r') {
      end++;
    }
    return end;
  }

  private int findWordEnd() {
    int end = index;
    while (isWordPart(charAt(end))) {
      end++;
    }
    return end;
  }

  private void skipDigits() {
    while (isDigit(charAt(index))) {
      index++;
    }
  }

  private char charAt(int offset) {
    return offset < sql.length() ? sql.charAt(offset) : 0;
  }

  private static boolean isWordStart(char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c >= 0x80;
  }

  private static boolean isWordPart(char c) {
    return isWordStart(c) || isDigit(c) || c == '$';
  }

  private SqlException createError(String problem, int end) {
    String message = problem + " at or near \"" + sql.substring(start, end) + "\"";
    return new Position(start).attachTo(new SqlException(SqlState.SYNTAX_ERROR, message));
  }
}
