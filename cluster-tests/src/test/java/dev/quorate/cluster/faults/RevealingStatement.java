package dev.quorate.cluster.faults;

import dev.quorate.cluster.faults.Attempt.Append;
import java.sql.SQLException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A write whose reply tells whether a list holds an element, without reading the list as a result
 * column. In its SQL, {@code %1$d} is the key, and {@code %2$s} an expression that is 1 if the
 * element is present and otherwise 0.
 */
enum RevealingStatement {
  RETURNING("UPDATE list SET witness = 1 + %2$s WHERE id = %1$d RETURNING witness", "2"),
  UPSERT(
      "INSERT INTO list VALUES (%1$d, '') ON CONFLICT (id) DO UPDATE SET witness = 1 + %2$s"
          + " RETURNING witness",
      "2"),
  /** The value is read by a later statement, which uses no table. */
  SET_CONFIG(
      "UPDATE list SET witness = length(set_config('application_name', %2$s::text, true))"
          + " WHERE id = %1$d",
      "1"),
  ROW_COUNT("UPDATE list SET witness = 1 WHERE id = %1$d AND %2$s = 1", "1"),
  PASSED_CHECK("UPDATE list SET witness = %2$s WHERE id = %1$d", "1"),
  PASSED_DIVISION("UPDATE list SET witness = 1 / %2$s WHERE id = %1$d", "1"),
  FAILED_CHECK("UPDATE list SET witness = 1 - %2$s WHERE id = %1$d", SqlStates.CHECK_VIOLATION),
  FAILED_DIVISION(
      "UPDATE list SET witness = 1 / (1 - %2$s) WHERE id = %1$d", SqlStates.DIVISION_BY_ZERO);

  private static final Set<String> ANSWERING_SQL_STATES =
      Set.of(SqlStates.CHECK_VIOLATION, SqlStates.DIVISION_BY_ZERO);

  private final String sqlFormat;

  /** The value, row count or SQLSTATE that only the element's presence explains. */
  private final String revealingReply;

  RevealingStatement(String sqlFormat, String revealingReply) {
    this.sqlFormat = sqlFormat;
    this.revealingReply = revealingReply;
  }

  /**
   * Runs the statement, and returns whether its reply shows that {@code append} has committed. The
   * transaction may have failed, so the caller must roll it back.
   */
  boolean revealsAppend(RecordingSession session, Append append) throws SQLException {
    String presence = "least(1, strpos(',' || list.elements, ',%d,'))".formatted(append.element());
    try {
      return revealingReply.equals(
          fetchReply(session, sqlFormat.formatted(append.key(), presence)));
    } catch (SQLException e) {
      if (!ANSWERING_SQL_STATES.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      return revealingReply.equals(e.getSQLState());
    }
  }

  private @Nullable String fetchReply(RecordingSession session, String sql) throws SQLException {
    return switch (this) {
      case RETURNING, UPSERT -> session.execute(sql);
      case SET_CONFIG -> {
        session.execute(sql);
        yield session.execute("SHOW application_name");
      }
      default -> String.valueOf(session.executeUpdate(sql));
    };
  }
}
