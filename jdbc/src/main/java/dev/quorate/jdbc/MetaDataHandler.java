package dev.quorate.jdbc;

import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Metadata whose queries run on its connection's current physical connection. */
final class MetaDataHandler implements Invocation.Handler {
  private final ConnectionHandler connection;
  private final DatabaseMetaData initialMetaData;

  private MetaDataHandler(ConnectionHandler connection) throws SQLException {
    this.connection = connection;
    initialMetaData = connection.getPhysical().getMetaData();
  }

  static DatabaseMetaData open(ConnectionHandler connection) throws SQLException {
    return Invocation.createProxy(DatabaseMetaData.class, new MetaDataHandler(connection));
  }

  @Override
  public @Nullable Object handle(Invocation call) throws SQLException {
    if (call.getName().equals("getConnection")) {
      return connection.getProxy();
    }
    // Constants stay readable after close(), and a method that declares no exception is one.
    if (connection.isClosed() || call.method().getExceptionTypes().length == 0) {
      return call.invokeOn(initialMetaData);
    }
    return connection.forward(physical -> call.invokeOn(physical.getMetaData()));
  }
}
