package dev.quorate.cluster.differential;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import org.postgresql.PGResultSetMetaData;
import org.postgresql.jdbc.PgResultSet;

/**
 * What a client observes from one statement.
 *
 * @param summary the SQLSTATE, the update count, or the names and type OIDs of the columns
 * @param rows as text or hexadecimal; sorted unless the statement starts with {@link #ORDERED}
 * @param message the error message, which is not compared
 */
record StatementResult(String summary, List<String> rows, String message) {
  /** Marks a query whose ORDER BY determines the order of its rows completely. */
  static final String ORDERED = "/* ordered */";

  /**
   * Marks a statement whose rows may violate several constraints, so any of them may be reported.
   */
  static final String ANY_VIOLATION = "/* any violation */";

  /**
   * Marks nested expressions, whose order of evaluation is unspecified. It decides which data
   * exception is raised, and whether a null operand hides one. Unnested expressions test the
   * exceptions.
   */
  static final String NESTED = "/* nested */";

  /** The OIDs of user-defined types differ between databases. */
  private static final int FIRST_USER_OID = 16_384;

  static StatementResult execute(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return statement.execute(sql)
          ? readRows(statement.getResultSet(), sql.startsWith(ORDERED))
          : new StatementResult(statement.getUpdateCount() + " rows", List.of(), "");
    } catch (SQLException e) {
      String state =
          sql.startsWith(ANY_VIOLATION) && e.getSQLState().startsWith("23")
              ? "23"
              : e.getSQLState();
      return new StatementResult(
          "error " + state, List.of(), e.getMessage().lines().findFirst().orElse(""));
    }
  }

  boolean isError() {
    return summary.startsWith("error");
  }

  /** Returns a report of how {@code actual} differs from this result of {@code sql}, if it does. */
  Optional<String> findDifference(String sql, StatementResult actual) {
    boolean dependsOnEvaluationOrder =
        sql.startsWith(NESTED)
            && (isEvaluationError()
                || (actual.isEvaluationError() && rows.equals(List.of("[<null>]"))));
    if (dependsOnEvaluationOrder || (summary.equals(actual.summary) && rows.equals(actual.rows))) {
      return Optional.empty();
    }
    int index = Math.max(0, Arrays.mismatch(rows.toArray(), actual.rows.toArray()));
    return Optional.of(
        sql
            + "\n  PostgreSQL: "
            + describeRow(index)
            + "\n  Quorate:    "
            + actual.describeRow(index));
  }

  private boolean isEvaluationError() {
    return summary.startsWith("error 22") || summary.equals("error 0A000");
  }

  private String describeRow(int index) {
    return summary
        + " "
        + message
        + (rows.size() > 1 ? "row " + index + " of " + rows.size() + ": " : "")
        + (index < rows.size() ? rows.get(index) : "");
  }

  /** Clears the sign of a NaN, and the flag that an array may have without having a null. */
  private static String clearArbitraryBits(String hexadecimal) {
    return hexadecimal
        .replaceAll("^f(ff80{12}|fc00000)$", "7$1")
        .replaceAll("^(0000000[1-6]0{7})1(0000001[79])", "$10$2");
  }

  private static StatementResult readRows(ResultSet resultSet, boolean isOrdered)
      throws SQLException {
    ResultSetMetaData metadata = resultSet.getMetaData();
    StringJoiner columns = new StringJoiner(", ", "(", ")");
    for (int column = 1; column <= metadata.getColumnCount(); column++) {
      columns.add(
          metadata.getColumnLabel(column)
              + " "
              + Math.min(resultSet.unwrap(PgResultSet.class).getColumnOID(column), FIRST_USER_OID));
    }
    List<String> rows = new ArrayList<>();
    while (resultSet.next()) {
      StringJoiner row = new StringJoiner("|", "[", "]");
      for (int column = 1; column <= metadata.getColumnCount(); column++) {
        // The driver cannot print every binary value, so those are compared as bytes.
        boolean isBinary = ((PGResultSetMetaData) metadata).getFormat(column) == 1;
        String text =
            resultSet.getBytes(column) == null
                ? "<null>"
                : isBinary
                    ? HexFormat.of().formatHex(resultSet.getBytes(column))
                    : resultSet.getString(column);
        row.add(isBinary ? clearArbitraryBits(text) : text);
      }
      rows.add(row.toString());
    }
    return new StatementResult(
        columns.toString(), isOrdered ? rows : rows.stream().sorted().toList(), "");
  }
}
