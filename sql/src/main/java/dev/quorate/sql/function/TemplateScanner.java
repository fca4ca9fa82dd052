package dev.quorate.sql.function;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The lexical rules that number templates and date templates share. */
final class TemplateScanner {
  private static final int MAX_LENGTH = 10_000;

  private final String template;
  private int position;

  TemplateScanner(String template) {
    if (template.length() > MAX_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "format template is longer than " + MAX_LENGTH + " characters");
    }
    this.template = template;
  }

  boolean hasNext() {
    return position < template.length();
  }

  boolean isAtQuote() {
    return template.startsWith("\"", position);
  }

  /** Reads the first of {@code patterns} that follows, as it is spelled or in lower case. */
  @Nullable String acceptAny(List<String> patterns) {
    for (String pattern : patterns) {
      for (String spelling : List.of(pattern, pattern.toLowerCase(Locale.ROOT))) {
        if (template.startsWith(spelling, position)) {
          position += spelling.length();
          return spelling;
        }
      }
    }
    return null;
  }

  void skipText(String text) {
    position += template.startsWith(text, position) ? text.length() : 0;
  }

  /** Reads one character, or the characters of a string in double quotes. */
  List<String> readLiterals() {
    if (!isAtQuote()) {
      position += template.startsWith("\\\"", position) ? 1 : 0;
      return List.of(readCharacter());
    }
    List<String> characters = new ArrayList<>();
    position++;
    while (hasNext() && !isAtQuote()) {
      position += template.charAt(position) == '\\' && position + 1 < template.length() ? 1 : 0;
      characters.add(readCharacter());
    }
    position++;
    return characters;
  }

  private String readCharacter() {
    String character = Character.toString(template.codePointAt(position));
    position += character.length();
    return character;
  }
}
