import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/**
 * Exactly-once transactions with stock pgjdbc, through the failure of any node.
 *
 * <p>{@code java -cp postgresql.jar RetryLoop.java HOST:PORT,HOST:PORT,... COUNT}
 *
 * <p>It needs {@code CREATE TABLE visit (client text)}, and reads the password from PGPASSWORD.
 */
public final class RetryLoop {
  interface Work {
    void run(Connection connection) throws SQLException;
  }

  private static final String OPTIONS = "/quorate?connectTimeout=1&socketTimeout=1";
  private static final long TIMEOUT_NANOS = 30_000_000_000L;
  private static final long MAX_OVERLOAD_DELAY_MILLIS = 250;

  private final List<String> hosts;
  private int hostIndex;
  private Connection connection;

  RetryLoop(List<String> hosts) {
    this.hosts = hosts;
  }

  void runTransaction(Work work) throws SQLException, InterruptedException {
    String uncertainId = null;
    SQLException lastError = null;
    for (long start = System.nanoTime(); System.nanoTime() - start < TIMEOUT_NANOS; Thread.sleep(20)) {
      try {
        if (connection == null) {
          String host = hosts.get(hostIndex++ % hosts.size());
          String url = "jdbc:postgresql://" + host + OPTIONS;
          connection = DriverManager.getConnection(url, "quorate", System.getenv("PGPASSWORD"));
        }
        if (uncertainId != null) {
          connection.setAutoCommit(true);
          String status = queryValue("SELECT pg_xact_status('" + uncertainId + "')");
          if ("committed".equals(status)) return;
          if (!"aborted".equals(status)) continue;
          uncertainId = null;
        }
        connection.setAutoCommit(false);
        work.run(connection);
        uncertainId = queryValue("SELECT pg_current_xact_id()");
        connection.commit();
        return;
      } catch (SQLException e) {
        // Closing rolls the transaction back, and the next attempt uses the next node.
        if (connection != null) connection.close();
        connection = null;
        if (!String.valueOf(e.getSQLState()).matches("40001|40P01|53000|08...|57P0.")) throw e;
        if ("53000".equals(e.getSQLState())) Thread.sleep((long) (Math.random() * MAX_OVERLOAD_DELAY_MILLIS));
        lastError = e;
      }
    }
    throw new SQLException("timed out; uncertain transaction: " + uncertainId, lastError);
  }

  private String queryValue(String sql) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(sql);
        ResultSet rows = query.executeQuery()) {
      rows.next();
      return rows.getString(1);
    }
  }

  public static void main(String[] arguments) throws Exception {
    RetryLoop client = new RetryLoop(List.of(arguments[0].split(",")));
    long longestNanos = 0;
    for (int count = Integer.parseInt(arguments[1]); count > 0; count--) {
      long start = System.nanoTime();
      client.runTransaction(
          connection -> connection.createStatement().execute("INSERT INTO visit VALUES ('pgjdbc')"));
      longestNanos = Math.max(longestNanos, System.nanoTime() - start);
      Thread.sleep(10);
    }
    System.out.println("longest_wait_ms=" + longestNanos / 1_000_000);
  }
}
