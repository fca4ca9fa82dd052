package dev.quorate.cluster.clients;

import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** What a Java application observed, one line for each observation. */
final class Transcript {
  private final StringBuilder text = new StringBuilder();

  void addLine(Object... values) {
    text.append(Arrays.deepToString(values)).append('\n');
  }

  /**
   * Adds the named columns of each row, or all columns if none is named, and closes {@code rows}.
   */
  void addRows(String title, ResultSet rows, String... columns) throws SQLException {
    try (rows) {
      addLine(title);
      ResultSetMetaData metadata = rows.getMetaData();
      while (rows.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= metadata.getColumnCount(); column++) {
          String label = metadata.getColumnLabel(column);
          if (columns.length == 0 || Stream.of(columns).anyMatch(label::equalsIgnoreCase)) {
            values.add(label + "=" + rows.getString(column));
          }
        }
        addLine(values.toArray());
      }
    }
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
