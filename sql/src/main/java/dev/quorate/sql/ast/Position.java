package dev.quorate.sql.ast;

import dev.quorate.sql.error.SqlException;

/**
 * A location in the source text, for error reports. All positions are equal to each other, so that
 * two trees with the same structure are equal wherever they were written.
 *
 * @param offset zero-based index into the parsed string, or -1 for a synthesized node
 */
public record Position(int offset) {
  public static final Position NONE = new Position(-1);

  /** Sets this position on {@code error}, unless it has one, and returns {@code error}. */
  public SqlException attachTo(SqlException error) {
    return offset < 0
        ? error
        : error.with(SqlException.Field.POSITION, Integer.toString(offset + 1));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Position;
  }

  @Override
  public int hashCode() {
    return 0;
  }
}
