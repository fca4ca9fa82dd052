package dev.quorate.sql.parser;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Removes the constants from a statement's text, for statistics and logs. Unlike {@link
 * LiteralNormalizer}, it replaces every constant, and its result is never executed.
 */
public final class StatementNormalizer {
  /** Statements that differ only after this many characters have one query ID. */
  private static final int MAX_SCANNED_LENGTH = 16 << 10;

  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;
  private static final String PASSWORD_KEYWORD = "password";

  /**
   * A longer statement counts as having the keyword, since a search would hold up an event loop.
   */
  private static final int MAX_SEARCHED_LENGTH = 1 << 20;

  /** A token of the normalized text. {@code source} is null for a constant. */
  private record Part(Token token, @Nullable String source, boolean followsSpace) {
    boolean isValue() {
      return source == null || token.kind() == Kind.PARAMETER;
    }

    String getIdentity() {
      return isValue() ? "$" : token.text();
    }
  }

  private StatementNormalizer() {}

  /**
   * Returns a nonzero hash that ignores constants, parameter numbers, comments, spacing, the case
   * of keywords, and the lengths of value lists. It is the same on every node.
   */
  public static long computeQueryId(String sql) {
    long hash = FNV_OFFSET_BASIS;
    for (Part part : scanParts(sql)) {
      String text = part.getIdentity();
      for (int index = 0; index < text.length(); index++) {
        hash = (hash ^ text.charAt(index)) * FNV_PRIME;
      }
      hash *= FNV_PRIME;
    }
    return hash == 0 ? 1 : hash;
  }

  /** Returns {@code sql} on one line, without comments, and with {@code $n} for each constant. */
  public static String normalize(String sql) {
    List<Part> parts = scanParts(sql);
    long lastParameterNumber = 0;
    for (Part part : parts) {
      String text = part.token().text();
      if (part.token().kind() == Kind.PARAMETER && text.length() < 10) {
        lastParameterNumber = Math.max(lastParameterNumber, Long.parseLong(text.substring(1)));
      }
    }
    StringBuilder text = new StringBuilder();
    for (Part part : parts) {
      if (part.followsSpace() && !text.isEmpty()) {
        text.append(' ');
      }
      text.append(part.source() == null ? "$" + ++lastParameterNumber : part.source());
    }
    return text.toString();
  }

  /** Returns {@code sql}, normalized if it has the word "password" or a connection URI. */
  public static String redactPasswords(String sql) {
    return mayContainPassword(sql) ? normalize(sql) : sql;
  }

  /**
   * Returns {@code prefix} in a form that {@link #redactPasswords} normalizes if it would normalize
   * all of {@code sql}. The mark is a comment, which normalization removes.
   */
  public static String markPrefix(String prefix, String sql) {
    return prefix.length() < sql.length() && mayContainPassword(sql)
        ? prefix + " -- " + PASSWORD_KEYWORD
        : prefix;
  }

  private static boolean mayContainPassword(String sql) {
    if (sql.length() > MAX_SEARCHED_LENGTH) {
      return true;
    }
    for (int index = 0; index < sql.length(); index++) {
      char character = sql.charAt(index);
      if ((character == 'p' || character == 'P')
          && (sql.regionMatches(true, index, PASSWORD_KEYWORD, 0, PASSWORD_KEYWORD.length())
              || sql.startsWith("postgresql://", index)
              || sql.startsWith("postgres://", index))) {
        return true;
      }
    }
    return false;
  }

  private static List<Part> scanParts(String sql) {
    List<Part> parts = new ArrayList<>();
    appendParts(sql, parts);
    return parts;
  }

  private static void appendParts(String sql, List<Part> parts) {
    boolean isTopLevel = parts.isEmpty();
    Lexer lexer = new Lexer(sql.substring(0, Math.min(sql.length(), MAX_SCANNED_LENGTH)));
    int previousEnd = -1;
    boolean isTruncated = sql.length() > MAX_SCANNED_LENGTH;
    try {
      for (Token token = lexer.readToken(); token.kind() != Kind.END; token = lexer.readToken()) {
        boolean isString = token.kind() == Kind.STRING;
        if (isString && isTopLevel && !parts.isEmpty() && parts.getFirst().token().is("do")) {
          parts.add(createMarker("$$"));
          appendParts(token.text(), parts);
          parts.add(createMarker("$$"));
        } else if (isString || token.kind() == Kind.BIT_STRING || token.isNumber()) {
          appendConstant(token, token.start() != previousEnd, parts);
        } else if (!token.is(";") || !isTopLevel) {
          String source = sql.substring(token.start(), token.end());
          parts.add(new Part(token, source, token.start() != previousEnd));
          collapseList(parts);
        }
        previousEnd = token.end();
      }
    } catch (SqlException _) {
      // The text was truncated inside a token, which may be a constant and so is left out.
      isTruncated = true;
    }
    if (isTruncated) {
      removeIncompleteList(parts);
      parts.add(createMarker("..."));
    }
  }

  /** Makes the result independent of the position in a list of values at which the text ended. */
  private static void removeIncompleteList(List<Part> parts) {
    while (!parts.isEmpty()
        && (parts.getLast().isValue()
            || Set.of(",", "(", "-").contains(parts.getLast().source()))) {
      parts.removeLast();
    }
  }

  /** A sign that follows no operand is part of the constant. */
  private static void appendConstant(Token token, boolean followsSpace, List<Part> parts) {
    Token beforeSign = parts.size() < 2 ? null : parts.get(parts.size() - 2).token();
    boolean hasSign =
        beforeSign != null
            && parts.getLast().token().is("-")
            && (beforeSign.kind() == Kind.OPERATOR || beforeSign.is("(") || beforeSign.is(","));
    parts.add(new Part(token, null, hasSign ? parts.removeLast().followsSpace() : followsSpace));
  }

  /**
   * If {@code parts} ends with an IN list or an ARRAY of values, keeps only the first value. If it
   * ends with a row that repeats the preceding row of a VALUES list, removes that row.
   */
  private static void collapseList(List<Part> parts) {
    int end = parts.size() - 1;
    if (!parts.get(end).token().is(")") && !parts.get(end).token().is("]")) {
      return;
    }
    int opening = end - 1;
    while (opening > 0 && (parts.get(opening).isValue() || parts.get(opening).token().is(","))) {
      opening--;
    }
    if (opening < 1 || opening == end - 1) {
      return;
    }
    Token opener = parts.get(opening).token();
    Token keyword = parts.get(opening - 1).token();
    int previousOpening = 2 * opening - end - 2;
    if ((keyword.is("in") && opener.is("(")) || (keyword.is("array") && opener.is("["))) {
      parts.subList(opening + 2, end).clear();
      parts.add(opening + 2, createMarker("/*, ... */"));
    } else if (keyword.is(",")
        && previousOpening > 0
        && parts.get(previousOpening - 1).token().is("values")
        && isEquivalent(
            parts.subList(previousOpening, opening - 1), parts.subList(opening, end + 1))) {
      parts.subList(opening - 1, end + 1).clear();
    }
  }

  private static boolean isEquivalent(List<Part> left, List<Part> right) {
    return IntStream.range(0, left.size())
        .allMatch(index -> left.get(index).getIdentity().equals(right.get(index).getIdentity()));
  }

  private static Part createMarker(String text) {
    return new Part(new Token(Kind.PUNCTUATION, text, 0, 0), text, true);
  }
}
