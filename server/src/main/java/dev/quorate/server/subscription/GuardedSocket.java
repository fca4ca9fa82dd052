package dev.quorate.server.subscription;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;

/**
 * Sits between the driver and its socket, above TLS. The driver allocates whatever length a message
 * declares, and waits without a limit, so this asks a {@link Guard} first.
 */
final class GuardedSocket extends Socket {
  /** A message up to this size needs no admission. */
  static final int MAX_SMALL_MESSAGE_BYTES = 1 << 20;

  /** What remains of a refused message. It has the header of a change. */
  static final int TRUNCATED_BYTES = 64;

  static final Duration PROBE_INTERVAL = Duration.ofSeconds(30);

  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int BUFFER_BYTES = 64 << 10;

  /** The reading thread calls it. An exception leaves the connection unusable. */
  interface Guard {
    /** Returns whether the driver gets a large message whole, or only its first bytes. */
    boolean admitMessage(byte type, int sizeBytes);

    /** Throws if the connection, which has been silent for {@link #PROBE_INTERVAL}, is lost. */
    void probeConnection() throws IOException;
  }

  private final Socket socket;
  private final InputStream input;
  private final Guard guard;
  private int timeoutMillis;

  /** {@code socket} must be between two messages. */
  GuardedSocket(Socket socket, Guard guard) throws IOException {
    this.socket = socket;
    this.guard = guard;
    input = new MessageInput(socket.getInputStream());
    setSoTimeout(0);
  }

  /** Guards the idle {@code connection}. The driver has no accessor for its stream. */
  static void install(Connection connection, Guard guard) throws SQLException {
    try {
      Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
      field.setAccessible(true);
      PGStream stream =
          (PGStream) field.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
      stream.changeSocket(new GuardedSocket(stream.getSocket(), guard));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("the driver's stream is inaccessible", e);
    } catch (IOException e) {
      throw new SQLException("the connection to the publisher has failed", e);
    }
  }

  @Override
  public InputStream getInputStream() {
    return input;
  }

  @Override
  public OutputStream getOutputStream() throws IOException {
    return socket.getOutputStream();
  }

  @Override
  public int getSoTimeout() {
    return timeoutMillis;
  }

  @Override
  public void setSoTimeout(int newTimeoutMillis) throws SocketException {
    timeoutMillis = newTimeoutMillis;
    socket.setSoTimeout(timeoutMillis == 0 ? (int) PROBE_INTERVAL.toMillis() : timeoutMillis);
  }

  @Override
  public void setTcpNoDelay(boolean isOn) throws SocketException {
    socket.setTcpNoDelay(isOn);
  }

  @Override
  public int getSendBufferSize() throws SocketException {
    return socket.getSendBufferSize();
  }

  @Override
  public boolean isClosed() {
    return socket.isClosed();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  /** A read returns bytes of one message only, and can be repeated after a timeout. */
  private final class MessageInput extends InputStream {
    private final InputStream source;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).limit(0);

    // The rest of the current message
    private long passedBytes;
    private long discardedBytes;

    MessageInput(InputStream source) {
      this.source = source;
    }

    @Override
    public int read() throws IOException {
      byte[] target = new byte[1];
      return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      if ((passedBytes == 0 && !tryStartMessage()) || !tryFill(1)) {
        return -1;
      }
      int count = (int) Math.min(passedBytes, Math.min(length, buffer.remaining()));
      buffer.get(target, offset, count);
      passedBytes -= count;
      return count;
    }

    @Override
    public int available() {
      return discardedBytes == 0 ? buffer.remaining() : 0;
    }

    @Override
    public void close() throws IOException {
      source.close();
    }

    private boolean tryStartMessage() throws IOException {
      while (discardedBytes > 0 && tryFill(1)) {
        int count = (int) Math.min(discardedBytes, buffer.remaining());
        buffer.position(buffer.position() + count);
        discardedBytes -= count;
      }
      if (!tryFill(HEADER_BYTES)) {
        return false;
      }
      int length = buffer.getInt(buffer.position() + 1);
      if (length < Integer.BYTES) {
        throw new IOException("the publisher has sent a message of length " + length);
      }
      if (length > MAX_SMALL_MESSAGE_BYTES
          && !guard.admitMessage(buffer.get(buffer.position()), length)) {
        discardedBytes = (long) length - TRUNCATED_BYTES;
        length = TRUNCATED_BYTES;
        buffer.putInt(buffer.position() + 1, length);
      }
      passedBytes = 1L + length;
      return true;
    }

    /** Returns false if the connection ends before the buffer has {@code byteCount} bytes. */
    private boolean tryFill(int byteCount) throws IOException {
      while (buffer.remaining() < byteCount) {
        buffer.compact().flip();
        try {
          int count = source.read(buffer.array(), buffer.limit(), BUFFER_BYTES - buffer.limit());
          if (count < 0) {
            return false;
          }
          buffer.limit(buffer.limit() + count);
        } catch (SocketTimeoutException e) {
          if (timeoutMillis != 0) {
            throw e;
          }
          guard.probeConnection();
        }
      }
      return true;
    }
  }
}
