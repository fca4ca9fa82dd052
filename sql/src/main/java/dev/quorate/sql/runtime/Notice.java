package dev.quorate.sql.runtime;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.Map;

/** A message to the client that does not end the statement. */
public record Notice(
    Severity severity, SqlState state, String message, Map<SqlException.Field, String> fields) {
  public Notice(Severity severity, SqlState state, String message) {
    this(severity, state, message, Map.of());
  }

  public enum Severity {
    DEBUG,
    LOG,
    INFO,
    NOTICE,
    WARNING
  }
}
