package dev.quorate.cluster.differential;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;

/**
 * Generated transactions that read several cursors and portals in turn, between their own writes,
 * settings and savepoints, and the commits of another session.
 */
final class PortalSchedule {
  /** Fetches from a cursor or portal. */
  private interface RowSource {
    void fetchRows(int rowCount) throws SQLException;
  }

  private static final int TRANSACTION_COUNT = 24;
  private static final int STEP_COUNT = 25;

  /** Each has one plan in both servers, since a sort would change when its rows are computed. */
  private static final List<String> READ_ONLY_QUERIES =
      List.of(
          "SELECT id, amount FROM portal_item ORDER BY id",
          "SELECT id, to_timestamp(amount)::text FROM portal_item ORDER BY id",
          "SELECT id, (SELECT sum(amount) FROM portal_item o WHERE o.id <= i.id), current_setting('app.tag') FROM portal_item i ORDER BY id",
          "SELECT id, (SELECT amount FROM portal_item o WHERE o.id = i.id + 1), repeat('x', 100000) FROM portal_item i ORDER BY id");

  private static final List<String> QUERIES_WITH_EFFECTS =
      List.of(
          "SELECT id, nextval('portal_ticket') FROM portal_item ORDER BY id",
          "SELECT id FROM portal_item WHERE nextval('portal_ticket') % 2 = 0 ORDER BY id",
          "SELECT id, set_config('app.tag', amount::text, true) FROM portal_item ORDER BY id",
          "SELECT id, amount FROM portal_item ORDER BY id FOR UPDATE");

  private static final List<String> WRITES =
      List.of(
          "UPDATE portal_item SET amount = amount + 100 WHERE id = %d",
          "DELETE FROM portal_item WHERE id = %d",
          "INSERT INTO portal_item VALUES (%d, 7) ON CONFLICT DO NOTHING");

  private static final List<String> COMMANDS =
      List.of(
          "SET LOCAL TIME ZONE 'Asia/Tokyo'",
          "SET LOCAL TIME ZONE 'UTC'",
          "SET LOCAL app.tag = changed",
          "SHOW app.tag",
          "SELECT sum(amount) FROM portal_item");

  private final Connection connection;
  private final Connection otherConnection;
  private final Random random;
  private final List<String> transcript = new ArrayList<>();

  private PortalSchedule(Connection connection, Connection otherConnection, long seed) {
    this.connection = connection;
    this.otherConnection = otherConnection;
    random = new Random(seed);
  }

  /** Runs the schedule of {@code seed}, and returns its statements and their rows. */
  static List<String> recordTranscript(String jdbcUrl, long seed) throws SQLException {
    try (Connection connection = DriverManager.getConnection(jdbcUrl);
        Connection otherConnection = DriverManager.getConnection(jdbcUrl)) {
      PortalSchedule schedule = new PortalSchedule(connection, otherConnection, seed);
      schedule.execute(
          connection,
          """
          DROP TABLE IF EXISTS portal_item; DROP SEQUENCE IF EXISTS portal_ticket;
          CREATE TABLE portal_item (id int PRIMARY KEY, amount int); CREATE SEQUENCE portal_ticket;
          SET enable_sort = off; SET TIME ZONE 'UTC'; SET app.tag = initial
          """);
      for (int index = 0; index < TRANSACTION_COUNT; index++) {
        schedule.runTransaction(index % 2 == 0, index % 6 >= 4);
      }
      return schedule.transcript;
    }
  }

  private void runTransaction(boolean isSerializable, boolean isReadOnly) throws SQLException {
    execute(
        connection,
        "DELETE FROM portal_item; INSERT INTO portal_item SELECT n, n FROM generate_series(1, 8) n");
    connection.setAutoCommit(false);
    execute(
        connection,
        "SET TRANSACTION ISOLATION LEVEL "
            + (isSerializable ? "SERIALIZABLE" : "READ COMMITTED")
            + (isReadOnly ? " READ ONLY" : ""));
    execute(connection, "SAVEPOINT latest");
    List<RowSource> sources = new ArrayList<>();
    int savepointSourceCount = 0;
    // Otherwise the other session could wait for a lock, or cause a serialization failure.
    boolean allowsOtherWrites = isReadOnly || !isSerializable;
    for (int step = 0; step < STEP_COUNT; step++) {
      int choice = sources.isEmpty() ? 0 : random.nextInt(12);
      if (choice < 2) {
        sources.add(
            openSource(
                choose(
                    isReadOnly || random.nextBoolean() ? READ_ONLY_QUERIES : QUERIES_WITH_EFFECTS),
                step));
        // A portal has already fetched, and perhaps locked, its first rows.
        allowsOtherWrites &= isReadOnly || isCursor(step);
      } else if (choice < 5 && allowsOtherWrites) {
        execute(otherConnection, choose(WRITES).formatted(random.nextInt(10)));
      } else if (choice < 5) {
        execute(connection, choose(WRITES).formatted(random.nextInt(10)));
      } else if (choice < 9) {
        choose(sources).fetchRows(1 + random.nextInt(3));
        allowsOtherWrites &= isReadOnly;
      } else if (choice < 11) {
        execute(connection, choose(COMMANDS));
      } else if (random.nextBoolean()) {
        execute(connection, "SAVEPOINT latest");
        savepointSourceCount = sources.size();
      } else {
        execute(connection, "ROLLBACK TO latest");
        sources.subList(savepointSourceCount, sources.size()).clear();
      }
    }
    connection.setAutoCommit(true);
    execute(connection, "SELECT nextval('portal_ticket'), sum(amount) FROM portal_item");
  }

  private static boolean isCursor(int step) {
    return step % 2 == 0;
  }

  private RowSource openSource(String query, int step) throws SQLException {
    if (isCursor(step)) {
      execute(connection, "DECLARE c" + step + " NO SCROLL CURSOR FOR " + query);
      return rowCount -> execute(connection, "FETCH " + rowCount + " c" + step);
    }
    transcript.add("portal " + step + ": " + query);
    // The connection closes it.
    Statement statement = connection.createStatement();
    statement.setFetchSize(1 + random.nextInt(3));
    ResultSet rows = statement.executeQuery(query);
    return rowCount -> {
      transcript.add("portal " + step);
      recordRows(rows, rowCount);
    };
  }

  private void execute(Connection target, String sql) throws SQLException {
    transcript.add((target.equals(connection) ? "" : "other session: ") + sql);
    try (Statement statement = target.createStatement()) {
      if (statement.execute(sql)) {
        recordRows(statement.getResultSet(), Integer.MAX_VALUE);
      }
    }
  }

  private void recordRows(ResultSet rows, int maxRowCount) throws SQLException {
    for (int count = 0; count < maxRowCount && rows.next(); count++) {
      StringJoiner row = new StringJoiner(", ", "  ", "");
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        row.add("%.30s".formatted(rows.getString(column)));
      }
      transcript.add(row.toString());
    }
  }

  private <T> T choose(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
