package dev.quorate.server.session;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** A client that sends exactly the messages that a test names, and renders the replies as text. */
public final class WireClient implements AutoCloseable {
  private static final int PROTOCOL_3_0 = 3 << 16;
  private static final int CANCEL_REQUEST_CODE = 80877102;
  private static final int READ_TIMEOUT_MILLIS = 30_000;

  private final Socket socket;
  private final DataInputStream input;
  private final ByteArrayOutputStream pending = new ByteArrayOutputStream();
  private byte[] cancelKey = {};

  public WireClient(int port) throws IOException {
    this(port, "user", "quorate", "");
  }

  /** {@code startupFields} are the names and values of the startup parameters, and then "". */
  WireClient(int port, String... startupFields) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    WireMessages.writeBody(
        pending, Stream.concat(Stream.of(PROTOCOL_3_0), Stream.of(startupFields)).toArray());
    readUntil('Z');
  }

  /** Queues a message. A field is a String, an Integer, a Short, a Character or raw bytes. */
  public WireClient add(char type, Object... fields) {
    pending.write(type);
    WireMessages.writeBody(pending, fields);
    return this;
  }

  WireClient addBytes(byte[] bytes) {
    pending.writeBytes(bytes);
    return this;
  }

  WireClient parse(String name, String sql) {
    return add('P', name, sql, (short) 0);
  }

  WireClient bind(String portalName, String statementName) {
    return add('B', portalName, statementName, (short) 0, (short) 0, (short) 0);
  }

  public WireClient execute(String portalName, int rowLimit) {
    return add('E', portalName, rowLimit);
  }

  /** Queues Parse, Bind and Execute of the unnamed statement. */
  public WireClient run(String sql) {
    return parse("", sql).bind("", "").execute("", 0);
  }

  public String sync() throws IOException {
    return add('S').readUntil('Z');
  }

  public String query(String sql) throws IOException {
    return add('Q', sql).readUntil('Z');
  }

  public void flush() throws IOException {
    if (pending.size() > 0) {
      pending.writeTo(socket.getOutputStream());
      pending.reset();
    }
  }

  /** Sends a CancelRequest to {@code port}, and waits until the node has closed that connection. */
  public void cancel(int port) throws IOException {
    try (Socket request = new Socket(InetAddress.getLoopbackAddress(), port)) {
      request.setSoTimeout(READ_TIMEOUT_MILLIS);
      int length = 2 * Integer.BYTES + cancelKey.length;
      request
          .getOutputStream()
          .write(
              ByteBuffer.allocate(length)
                  .putInt(length)
                  .putInt(CANCEL_REQUEST_CODE)
                  .put(cancelKey)
                  .array());
      request.getInputStream().readAllBytes();
    }
  }

  /** Ends the input, so that the server closes the connection after what it has read. */
  void shutDownOutput() throws IOException {
    flush();
    socket.shutdownOutput();
  }

  /** Sends what is queued, and renders the messages up to one of {@code lastType} or the end. */
  public String readUntil(char lastType) throws IOException {
    flush();
    StringJoiner transcript = new StringJoiner(" ");
    for (int type = input.read(); type >= 0; type = input.read()) {
      byte[] body = input.readNBytes(input.readInt() - Integer.BYTES);
      if (type == 'K') {
        cancelKey = body;
      }
      String text = WireMessages.render((char) type, body);
      if (!text.equals("S(in_hot_standby=off)") || lastType == 'S') {
        transcript.add(text);
      }
      if (type == lastType) {
        return transcript.toString();
      }
    }
    return transcript.add("EOF").toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
