package dev.quorate.cluster.clients;

import java.math.BigDecimal;
import java.sql.CallableStatement;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.StringJoiner;

/** Calls functions and procedures through {@link CallableStatement}, and reads their metadata. */
final class JdbcRoutineCalls {
  private JdbcRoutineCalls() {}

  static String callRoutines(Endpoint endpoint) throws Exception {
    endpoint.runPsql("-f", "routines.sql");
    StringJoiner output = new StringJoiner("\n");
    try (Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%d/quorate?user=quorate&escapeSyntaxCallMode=callIfNoReturn"
                .formatted(endpoint.port()))) {
      try (CallableStatement call = connection.prepareCall("{? = call normalize_name(?)}")) {
        call.registerOutParameter(1, Types.VARCHAR);
        call.setString(2, "MiXed");
        call.execute();
        output.add(call.getString(1));
      }
      try (CallableStatement call = connection.prepareCall("{call transfer(?, ?, ?)}")) {
        // From the fifth execution on, the driver prepares the statement on the server.
        for (int count = 0; count < 7; count++) {
          call.setInt(1, 1);
          call.setInt(2, 2);
          call.setBigDecimal(3, BigDecimal.TEN);
          call.registerOutParameter(3, Types.NUMERIC);
          call.execute();
          output.add(call.getBigDecimal(3).toString());
        }
      }
      DatabaseMetaData metadata = connection.getMetaData();
      addRows(
          metadata.getFunctions(null, "ledger", "%"),
          output,
          "FUNCTION_NAME",
          "REMARKS",
          "FUNCTION_TYPE");
      addRows(
          metadata.getProcedures(null, "public", "%"), output, "PROCEDURE_NAME", "PROCEDURE_TYPE");
      addRows(
          metadata.getProcedureColumns(null, "public", "transfer", "%"),
          output,
          "COLUMN_NAME",
          "COLUMN_TYPE",
          "TYPE_NAME");
      addRows(
          metadata.getFunctionColumns(null, "public", "list_accounts", "%"),
          output,
          "COLUMN_NAME",
          "COLUMN_TYPE",
          "TYPE_NAME");
    }
    return output.toString();
  }

  private static void addRows(ResultSet rows, StringJoiner output, String... columns)
      throws SQLException {
    try (rows) {
      while (rows.next()) {
        for (String column : columns) {
          output.add(column + "=" + rows.getString(column));
        }
      }
    }
  }
}
