package dev.quorate.sql.runtime;

import dev.quorate.sql.error.SqlState;

/** A message to the client that does not end the statement. */
public record Notice(Severity severity, SqlState state, String message) {
  public enum Severity {
    DEBUG,
    LOG,
    INFO,
    NOTICE,
    WARNING
  }
}
