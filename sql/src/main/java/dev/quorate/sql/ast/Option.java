package dev.quorate.sql.ast;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An option of {@code COPY}, {@code EXPLAIN}, {@code VACUUM}, a role or a {@code WITH (...)} list.
 *
 * @param value a word, string or number as text, {@code *}, or null if there is none
 * @param names the elements of a parenthesized value, as in {@code FORCE_QUOTE (a, b)}
 */
public record Option(String name, @Nullable String value, List<String> names, Position position) {
  /** Returns the value as a Boolean; an option with no value is true. */
  public boolean getBoolean() {
    return switch (value == null ? "true" : value.toLowerCase(Locale.ROOT)) {
      case "true", "on", "1" -> true;
      case "false", "off", "0" -> false;
      default -> throw new SqlException(SqlState.SYNTAX_ERROR, name + " requires a Boolean value");
    };
  }

  /** Returns the value, which must be present. */
  public String getText() {
    if (value == null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, name + " requires a parameter");
    }
    return value;
  }
}
