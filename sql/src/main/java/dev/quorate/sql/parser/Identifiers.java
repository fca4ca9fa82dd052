package dev.quorate.sql.parser;

import dev.quorate.sql.ast.Position;
import dev.quorate.sql.ast.QualifiedName;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.sql.type.Texts;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Quoting and case folding of identifiers, and quoting of string literals. */
public final class Identifiers {

  private static final int MAX_LIST_SIZE = 10_000;

  private Identifiers() {}

  /** Returns {@code name} in double quotes if it would not otherwise parse as itself. */
  public static String quote(String name) {
    boolean plain = !name.isEmpty() && Keywords.getCategory(name) == Keywords.Category.UNRESERVED;
    for (int i = 0; plain && i < name.length(); i++) {
      char c = name.charAt(i);
      plain = (c >= 'a' && c <= 'z') || c == '_' || (i > 0 && c >= '0' && c <= '9');
    }
    return plain ? name : '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns {@code name} with each of its parts quoted as necessary. */
  public static String quote(QualifiedName name) {
    String schema = name.schema();
    return schema == null ? quote(name.name()) : quote(schema) + "." + quote(name.name());
  }

  /** Returns a string literal with the value {@code text}, as {@code quote_literal} does. */
  public static String quoteLiteral(String text) {
    String quoted = "'" + text.replace("'", "''") + "'";
    return text.indexOf('\\') < 0 ? quoted : "E" + quoted.replace("\\", "\\\\");
  }

  /** Parses a name that is given as a string, such as the argument of {@code nextval}. */
  public static QualifiedName parseQualifiedName(String text) {
    List<String> parts = splitIdentifiers(text, '.');
    if (parts == null || parts.isEmpty()) {
      throw new SqlException(SqlState.INVALID_NAME, "invalid name syntax");
    }
    return toQualifiedName(parts, Position.NONE);
  }

  /**
   * Splits a list such as the value of {@code search_path}. An unquoted element is case-folded and
   * may contain any character but white space and {@code separator}. Returns null if the list is
   * malformed or too long.
   */
  public static @Nullable List<String> splitIdentifiers(String text, char separator) {
    List<String> parts = new ArrayList<>();
    int index = skipSpaces(text, 0);
    while (index < text.length()) {
      int start = index;
      if (text.charAt(start) == '"') {
        index = Lexer.findClosingQuote(text, start) + 1;
        if (index == 0) {
          return null;
        }
        parts.add(Texts.truncateName(text.substring(start + 1, index - 1).replace("\"\"", "\"")));
      } else {
        while (index < text.length()
            && text.charAt(index) != separator
            && !Lexer.isSpace(text.charAt(index))) {
          index++;
        }
        parts.add(fold(text.substring(start, index)));
      }
      int next = skipSpaces(text, index);
      if (next == text.length()) {
        return parts;
      }
      if (index == start || parts.size() == MAX_LIST_SIZE || text.charAt(next) != separator) {
        return null;
      }
      index = skipSpaces(text, next + 1);
    }
    return parts.isEmpty() ? parts : null;
  }

  /**
   * Returns the identifier that an unquoted {@code word} denotes. Only ASCII letters are folded.
   */
  static String fold(String word) {
    char[] folded = null;
    for (int i = 0; i < word.length(); i++) {
      char c = word.charAt(i);
      if (c >= 'A' && c <= 'Z') {
        if (folded == null) {
          folded = word.toCharArray();
        }
        folded[i] = (char) (c + ('a' - 'A'));
      }
    }
    return Texts.truncateName(folded == null ? word : new String(folded));
  }

  public static QualifiedName toQualifiedName(List<String> parts, Position position) {
    return switch (parts.size()) {
      case 1 -> new QualifiedName(null, parts.getFirst(), position);
      case 2 -> new QualifiedName(parts.getFirst(), parts.getLast(), position);
      case 3 -> new QualifiedName(parts.getFirst(), parts.get(1), parts.getLast(), position, false);
      default ->
          throw position.attachTo(
              new SqlException(
                  SqlState.SYNTAX_ERROR,
                  "improper qualified name (too many dotted names): " + String.join(".", parts)));
    };
  }

  private static int skipSpaces(String text, int start) {
    int index = start;
    while (index < text.length() && Lexer.isSpace(text.charAt(index))) {
      index++;
    }
    return index;
  }
}
