package dev.quorate.cluster.resources;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.SQLException;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** A connection that sends queries without reading their results, which pgjdbc never does. */
final class PipelineConnection implements AutoCloseable {
  private static final int PROTOCOL_VERSION = 3 << 16;

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  PipelineConnection(int sqlPort) throws IOException, SQLException {
    socket = new Socket(InetAddress.getLoopbackAddress(), sqlPort);
    socket.setSoTimeout((int) LoadClient.REPLY_TIMEOUT.toMillis());
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    byte[] parameters = "user\0quorate\0database\0quorate\0\0".getBytes(UTF_8);
    output.writeInt(2 * Integer.BYTES + parameters.length);
    output.writeInt(PROTOCOL_VERSION);
    output.write(parameters);
    output.flush();
    readResult();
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
  public void close() throws IOException {
    socket.close();
  }
}
