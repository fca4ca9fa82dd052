package dev.quorate.cluster.resources;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** A connection that sends queries without reading their results, which pgjdbc never does. */
final class PipelineConnection implements AutoCloseable {
  private final Connection login;
  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  /** pgjdbc logs in, and its socket is then used directly. */
  PipelineConnection(NodeAddress node) throws IOException, SQLException {
    login = node.connect();
    socket = getSocket(login);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  /** pgjdbc has no public way to its socket, which may have TLS. */
  private static Socket getSocket(Connection connection) throws SQLException {
    try {
      Field stream = QueryExecutorBase.class.getDeclaredField("pgStream");
      stream.setAccessible(true);
      return ((PGStream) stream.get(connection.unwrap(BaseConnection.class).getQueryExecutor()))
          .getSocket();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("QueryExecutorBase has no field pgStream", e);
    }
  }

  void sendQuery(String sql) throws IOException {
    byte[] text = (sql + '\0').getBytes(UTF_8);
    output.writeByte('Q');
    output.writeInt(Integer.BYTES + text.length);
    output.write(text);
    output.flush();
  }

  /** Reads up to the next ReadyForQuery, and returns the number of rows. */
  long readResult() throws IOException, SQLException {
    long rowCount = 0;
    while (true) {
      byte type = input.readByte();
      int length = input.readInt() - Integer.BYTES;
      if (type == 'E') {
        throw new PSQLException(
            new ServerErrorMessage(new String(input.readNBytes(length), UTF_8)));
      }
      input.skipNBytes(length);
      if (type == 'Z') {
        return rowCount;
      }
      rowCount += type == 'D' ? 1 : 0;
    }
  }

  @Override
  public void close() throws IOException, SQLException {
    // First, so that the client leaves without a Terminate message.
    socket.close();
    login.close();
  }
}
