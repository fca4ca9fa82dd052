package dev.quorate.server.subscription;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import dev.quorate.transaction.TransactionException;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A local error or one of the publisher, in one form. */
record Failure(String sqlState, String message) {
  /** Connections, conflicts, resources, shutdowns and I/O. */
  private static final Set<String> TRANSIENT_CLASSES = Set.of("08", "40", "53", "57", "58");

  static Failure of(Throwable error) {
    return switch (error) {
      case CompletionException e when e.getCause() != null -> of(e.getCause());
      case SqlException e ->
          new Failure(
              e.getCode(),
              Stream.of(
                      e.getMessage(),
                      e.getFields().get(SqlException.Field.DETAIL),
                      e.getFields().get(SqlException.Field.CONTEXT))
                  .filter(Objects::nonNull)
                  .collect(Collectors.joining("; ")));
      case TransactionException e ->
          new Failure(e.getReason().getSqlState(), String.valueOf(e.getMessage()));
      case SQLException e ->
          new Failure(
              Objects.requireNonNullElse(e.getSQLState(), SqlState.CONNECTION_FAILURE.getCode()),
              String.valueOf(e.getMessage()));
      default -> new Failure(SqlState.INTERNAL_ERROR.getCode(), error.toString());
    };
  }

  /** Returns whether another attempt can succeed with no change to data or definitions. */
  boolean isTransient() {
    return TRANSIENT_CLASSES.contains(sqlState.substring(0, 2))
        || sqlState.equals(SqlState.OBJECT_IN_USE.getCode());
  }
}
