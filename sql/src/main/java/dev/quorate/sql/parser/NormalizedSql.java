package dev.quorate.sql.parser;

import java.util.List;

/**
 * A statement with literals replaced by parameters.
 *
 * @param template what statements that differ only in those literals have in common: a cache key
 * @param values the text of each replaced literal, in the order of the parameters
 */
public record NormalizedSql(Template template, List<String> values) {
  /** The type that the literal had, which its parameter must be declared with. */
  public enum LiteralType {
    INT4,
    INT8,
    NUMERIC,
    UNKNOWN
  }

  /** The text with {@code $n} for each replaced literal, and the type of each. */
  public record Template(String text, List<LiteralType> types) {}
}
