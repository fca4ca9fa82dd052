package dev.quorate.cluster.admin;

import dev.quorate.cli.local.LocalCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.function.Consumer;
import org.postgresql.PGConnection;
import org.postgresql.PGProperty;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** A stream of the publication {@code everything}, through pgjdbc's replication API. */
public final class SlotConsumer implements AutoCloseable {
  private final Connection connection;
  private final PGReplicationStream stream;
  private final PgOutputReader reader = new PgOutputReader();

  SlotConsumer(LocalCluster cluster, int nodeId, String slotName) throws SQLException {
    this(getUrl(cluster, nodeId), slotName, 0);
  }

  /** A {@code startPosition} of 0 stands for the slot's confirmed position. */
  public SlotConsumer(String url, String slotName, long startPosition) throws SQLException {
    connection = connect(url, "quorate");
    try {
      stream =
          connection
              .unwrap(PGConnection.class)
              .getReplicationAPI()
              .replicationStream()
              .logical()
              .withSlotName(slotName)
              .withStartPosition(LogSequenceNumber.valueOf(startPosition))
              .withSlotOption("proto_version", 1)
              .withSlotOption("publication_names", "everything")
              .withAutomaticFlush(false)
              .start();
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  static Connection connect(LocalCluster cluster, int nodeId, String user) throws SQLException {
    return connect(getUrl(cluster, nodeId), user);
  }

  private static String getUrl(LocalCluster cluster, int nodeId) {
    return "jdbc:postgresql://127.0.0.1:" + cluster.getSqlPort(nodeId) + "/quorate";
  }

  private static Connection connect(String url, String user) throws SQLException {
    Properties properties = new Properties();
    PGProperty.USER.set(properties, user);
    PGProperty.REPLICATION.set(properties, "database");
    PGProperty.ASSUME_MIN_SERVER_VERSION.set(properties, "10");
    PGProperty.PREFER_QUERY_MODE.set(properties, "simple");
    return DriverManager.getConnection(url, properties);
  }

  /** Passes on the changes of the next transaction. */
  public void readTransaction(Consumer<PgOutputReader.Message> action) throws SQLException {
    while (true) {
      PgOutputReader.Message message = reader.readMessage(stream.read());
      if (message != null && message.type() == 'C') {
        return;
      }
      if (message != null && message.type() != 'B') {
        action.accept(message);
      }
    }
  }

  /** Returns the first value of each new row of the next transaction. */
  List<String> readKeys() throws SQLException {
    List<String> keys = new ArrayList<>();
    readTransaction(message -> keys.add(message.newRow().getFirst()));
    return keys;
  }

  /** Returns the position after the last transaction that has been read. */
  public long getPosition() {
    return reader.getEndPosition();
  }

  /** Confirms the transactions that have been read, and returns the position after them. */
  public String confirm() throws SQLException {
    LogSequenceNumber position = LogSequenceNumber.valueOf(reader.getEndPosition());
    stream.setFlushedLSN(position);
    stream.forceUpdateStatus();
    return position.asString();
  }

  /** Ends the stream with CopyDone, which waits until the slot is released. */
  void finish() throws SQLException {
    stream.close();
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
