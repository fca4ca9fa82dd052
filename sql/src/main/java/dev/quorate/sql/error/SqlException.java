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
    CONTEXT('W'),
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

  public SqlState getState() {
    return state;
  }

  public Map<Field, String> getFields() {
    return Collections.unmodifiableMap(fields);
  }
}
