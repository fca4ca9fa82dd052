package dev.quorate.sql.error;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;

/** An error that the client receives. It is an expected result, so it records no stack trace. */
public final class SqlException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The optional fields of an error, each with its type byte in the PostgreSQL protocol. */
  public enum Field {
    DETAIL('D'),
    HINT('H'),
    /** One-based character offset in the query text. */
    POSITION('P'),
    /** The same for {@link #INTERNAL_QUERY}. */
    INTERNAL_POSITION('p'),
    /** The text of a routine's statement that could not be planned. */
    INTERNAL_QUERY('q'),
    CONTEXT('W'),
    /**
     * The SQLSTATE that RAISE has chosen. The client gets it in place of the state, by which the
     * server decides to retry, reroute or disconnect.
     */
    RAISED_CODE('C'),
    SCHEMA('s'),
    TABLE('t'),
    COLUMN('c'),
    DATA_TYPE('d'),
    CONSTRAINT('n'),
    ROUTINE('R');

    private final char code;

    Field(char code) {
      this.code = code;
    }

    public char getCode() {
      return code;
    }
  }

  /** Deep recursion would otherwise make the context of an error quadratic work. */
  private static final int MAX_CONTEXT_LENGTH = 16 << 10;

  private final SqlState state;
  private final EnumMap<Field, String> fields = new EnumMap<>(Field.class);

  public SqlException(SqlState state, String message) {
    super(message, null, false, false);
    this.state = state;
  }

  /** Returns the 0A000 error that names {@code feature}. */
  public static SqlException unsupported(String feature) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
  }

  /** Sets {@code field} unless it is already set, so the innermost caller's value is kept. */
  public SqlException with(Field field, String value) {
    fields.putIfAbsent(field, value);
    return this;
  }

  public SqlException without(Field field) {
    fields.remove(field);
    return this;
  }

  /** Returns a copy with {@code line} after the lines of its context. Errors can be shared. */
  public SqlException addContext(String line) {
    SqlException copy = new SqlException(state, String.valueOf(getMessage()));
    copy.fields.putAll(fields);
    copy.fields.merge(
        Field.CONTEXT,
        line,
        (inner, outer) -> inner.length() > MAX_CONTEXT_LENGTH ? inner : inner + "\n" + outer);
    return copy;
  }

  /**
   * Returns this error as that of a routine's statement {@code sql}. A position is an offset in
   * {@code sql}, and no longer one in the client's text.
   *
   * @param description what the context calls {@code sql}, such as "SQL statement"
   * @param prefixLength how many characters preceded {@code sql} when it was parsed
   */
  public SqlException addStatementContext(String description, String sql, int prefixLength) {
    String position = fields.remove(Field.POSITION);
    return position == null
        ? addContext(description + " \"" + sql + "\"")
        : with(Field.INTERNAL_QUERY, sql)
            .with(
                Field.INTERNAL_POSITION,
                Integer.toString(Math.max(1, Integer.parseInt(position) - prefixLength)));
  }

  /** Returns the SQLSTATE that the client gets. */
  public String getCode() {
    return fields.getOrDefault(Field.RAISED_CODE, state.getCode());
  }

  public SqlState getState() {
    return state;
  }

  public Map<Field, String> getFields() {
    return Collections.unmodifiableMap(fields);
  }
}
