package dev.quorate.server.subscription;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Makes the driver's {@code readPending} return at once if no byte has arrived. It otherwise waits
 * for a millisecond, and so wakes for each message, which PostgreSQL sends separately. Those
 * wake-ups more than halve the publisher's rate; see journal/subscriptions.md.
 */
public final class PollingSocketFactory extends SocketFactory {
  /** The timeout that the driver sets while it checks for a pending message. */
  private static final int POLL_TIMEOUT_MILLIS = 1;

  private static final int BUFFER_BYTES = 64 << 10;

  /** A poll does not notice the end of the connection, but the next status report does. */
  private static final class PollingSocket extends Socket {
    private @Nullable InputStream input;

    /** The buffer saves TLS several system calls for each message. */
    @Override
    public synchronized InputStream getInputStream() throws IOException {
      if (input == null) {
        input = addBuffer(openPollingStream());
      }
      return input;
    }

    private InputStream openPollingStream() throws IOException {
      return new FilterInputStream(super.getInputStream()) {
        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
          if (getSoTimeout() == POLL_TIMEOUT_MILLIS && in.available() == 0) {
            throw new SocketTimeoutException();
          }
          return in.read(buffer, offset, length);
        }
      };
    }
  }

  /**
   * Returns a stream that reads {@code source} at most once in each call, and so can be read again
   * after a timeout. A socket reports one even if bytes are available, when its thread has been
   * descheduled for that long.
   */
  static InputStream addBuffer(InputStream source) {
    return new BufferedInputStream(
        new FilterInputStream(source) {
          // Otherwise the buffer reads on, and a failure discards the bytes that it has copied.
          @Override
          public int available() {
            return 0;
          }
        },
        BUFFER_BYTES);
  }

  /** The driver uses only this method, and connects the socket itself. */
  @Override
  public Socket createSocket() {
    return new PollingSocket();
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException();
  }
}
