package dev.quorate.server.session;

import dev.quorate.server.execution.StatementMemory;
import dev.quorate.sql.SqlStatement;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The prepared statements of a session by name. The unnamed one has the empty name. */
final class PreparedStatements {
  private static final int MAX_COUNT = 10_000;
  private static final long MAX_NAMED_BYTES = 256L << 20;

  private final Map<String, PreparedStatement> statements = new HashMap<>();

  /** The estimated memory of the named statements. */
  private long namedBytes;

  PreparedStatement get(String name) {
    PreparedStatement statement = statements.get(name);
    if (statement == null) {
      throw new SqlException(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          name.isEmpty()
              ? "unnamed prepared statement does not exist"
              : "prepared statement \"" + name + "\" does not exist");
    }
    return statement;
  }

  @Nullable PreparedStatement find(String name) {
    return statements.get(name);
  }

  void add(String name, PreparedStatement statement) {
    if (statements.size() >= MAX_COUNT && !name.isEmpty()) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session cannot have more than " + MAX_COUNT + " prepared statements");
    }
    long addedBytes = estimateNamedBytes(name, statement);
    if (namedBytes + addedBytes > MAX_NAMED_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the prepared statements of a session cannot use more than %d MB"
              .formatted(MAX_NAMED_BYTES >> 20));
    }
    if (statements.putIfAbsent(name, statement) != null) {
      throw new SqlException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    }
    namedBytes += addedBytes;
  }

  /** Stores {@code analyzed} under {@code name}, if that still names {@code parsed}. */
  void replace(String name, PreparedStatement parsed, PreparedStatement analyzed) {
    statements.replace(name, parsed, analyzed);
  }

  void remove(String name) {
    PreparedStatement removed = statements.remove(name);
    if (removed != null) {
      namedBytes -= estimateNamedBytes(name, removed);
    }
  }

  void removeNamed() {
    statements.keySet().removeIf(name -> !name.isEmpty());
    namedBytes = 0;
  }

  /** The unnamed statement does not count: there is only one, and the message limit bounds it. */
  private static long estimateNamedBytes(String name, PreparedStatement prepared) {
    if (name.isEmpty()) {
      return 0;
    }
    SqlStatement statement = prepared.getStatement();
    return name.length()
        + (statement == null ? 0 : StatementMemory.estimateBytes(statement.getText()));
  }
}
