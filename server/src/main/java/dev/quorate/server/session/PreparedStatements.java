package dev.quorate.server.session;

import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The prepared statements of a session by name. The unnamed one has the empty name. */
final class PreparedStatements {
  private static final int MAX_COUNT = 10_000;

  private final Map<String, PreparedStatement> statements = new HashMap<>();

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
    if (statements.putIfAbsent(name, statement) != null) {
      throw new SqlException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    }
  }

  void remove(String name) {
    statements.remove(name);
  }

  void removeNamed() {
    statements.keySet().removeIf(name -> !name.isEmpty());
  }
}
