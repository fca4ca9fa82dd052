package dev.quorate.cli.bench.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketImpl;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A blocking client socket that stays registered with the selector of a {@link ClientLoop}. A reply
 * costs one {@code read}, where the JDK's socket adds a failed one and an {@code epoll_ctl}.
 */
final class PolledSocket extends SocketImpl {
  /** Holds a typical reply. TLS reads each record's header by itself. */
  private static final int INPUT_BYTES = 512;

  /** Requests are small, so a full send buffer is rare enough to poll. */
  private static final long WRITE_RETRY_NANOS = MILLISECONDS.toNanos(1);

  private final ClientLoop loop;
  private final SocketChannel channel = SocketChannel.open();
  private final ByteBuffer input = ByteBuffer.allocate(INPUT_BYTES).flip();
  private volatile @Nullable Thread reader;

  /** Whether the selector has reported the channel since the last read. */
  private volatile boolean isReadable;

  private volatile boolean isClosed;

  /** Whether the reader must register the channel before it waits. */
  private volatile boolean needsRegistration = true;

  private int timeoutMillis;

  PolledSocket(ClientLoop loop) throws IOException {
    this.loop = loop;
  }

  /** Runs on the carrier that polls the loop. */
  void onReadable(SelectionKey key) {
    if (isReadable) {
      // Nothing has read since the last report, which the selector would repeat without a pause.
      key.interestOps(0);
      needsRegistration = true;
    }
    wakeReader();
  }

  private void wakeReader() {
    isReadable = true;
    LockSupport.unpark(reader);
  }

  /** Returns false at the end of the stream. */
  private boolean fillInput() throws IOException {
    long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(timeoutMillis);
    while (!input.hasRemaining()) {
      awaitReadable(deadlineNanos);
      if (isClosed) {
        throw new SocketException("the socket is closed");
      }
      isReadable = false;
      try {
        if (channel.read(input.clear()) < 0) {
          return false;
        }
      } finally {
        input.flip();
      }
    }
    return true;
  }

  private void awaitReadable(long deadlineNanos) throws IOException {
    reader = Thread.currentThread();
    try {
      while (!isReadable && !isClosed) {
        if (needsRegistration) {
          needsRegistration = false;
          loop.register(channel, this);
        }
        if (timeoutMillis == 0) {
          LockSupport.park();
        } else if (deadlineNanos - System.nanoTime() > 0) {
          LockSupport.parkNanos(deadlineNanos - System.nanoTime());
        } else {
          throw new SocketTimeoutException("no reply within " + timeoutMillis + " ms");
        }
      }
    } finally {
      reader = null;
    }
  }

  @Override
  protected InputStream getInputStream() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        return fillInput() ? Byte.toUnsignedInt(input.get()) : -1;
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        if (length > 0 && !fillInput()) {
          return -1;
        }
        int byteCount = Math.min(length, input.remaining());
        input.get(bytes, offset, byteCount);
        return byteCount;
      }

      @Override
      public int available() {
        return input.remaining();
      }
    };
  }

  @Override
  protected OutputStream getOutputStream() {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        ByteBuffer output = ByteBuffer.wrap(bytes, offset, length);
        while (output.hasRemaining()) {
          if (channel.write(output) == 0) {
            LockSupport.parkNanos(WRITE_RETRY_NANOS);
          }
        }
      }
    };
  }

  @Override
  protected void create(boolean isStream) {}

  @Override
  protected void connect(SocketAddress remote, int connectTimeoutMillis) throws IOException {
    channel.socket().connect(remote, connectTimeoutMillis);
    channel.configureBlocking(false);
    address = channel.socket().getInetAddress();
    port = channel.socket().getPort();
  }

  @Override
  protected void connect(String host, int remotePort) throws IOException {
    connect(new InetSocketAddress(host, remotePort), 0);
  }

  @Override
  protected void connect(InetAddress host, int remotePort) throws IOException {
    connect(new InetSocketAddress(host, remotePort), 0);
  }

  @Override
  protected void bind(InetAddress host, int localPort) throws IOException {
    channel.bind(new InetSocketAddress(host, localPort));
  }

  @Override
  protected void listen(int backlog) throws SocketException {
    throw new SocketException("a client socket cannot listen");
  }

  @Override
  protected void accept(SocketImpl socket) throws SocketException {
    throw new SocketException("a client socket cannot accept");
  }

  @Override
  protected void sendUrgentData(int data) throws IOException {
    channel.socket().sendUrgentData(data);
  }

  @Override
  protected int available() {
    return input.remaining();
  }

  @Override
  protected void shutdownInput() throws IOException {
    channel.shutdownInput();
  }

  @Override
  protected void shutdownOutput() throws IOException {
    channel.shutdownOutput();
  }

  @Override
  protected void close() {
    isClosed = true;
    loop.closeLater(channel);
    wakeReader();
  }

  @Override
  public void setOption(int optionId, Object value) throws SocketException {
    switch (optionId) {
      case SO_TIMEOUT -> timeoutMillis = (Integer) value;
      case TCP_NODELAY -> channel.socket().setTcpNoDelay((Boolean) value);
      case SO_KEEPALIVE -> channel.socket().setKeepAlive((Boolean) value);
      case SO_SNDBUF -> channel.socket().setSendBufferSize((Integer) value);
      case SO_RCVBUF -> channel.socket().setReceiveBufferSize((Integer) value);
      default -> throw new SocketException("unsupported socket option " + optionId);
    }
  }

  @Override
  public Object getOption(int optionId) throws SocketException {
    return switch (optionId) {
      case SO_TIMEOUT -> timeoutMillis;
      case TCP_NODELAY -> channel.socket().getTcpNoDelay();
      case SO_KEEPALIVE -> channel.socket().getKeepAlive();
      case SO_SNDBUF -> channel.socket().getSendBufferSize();
      case SO_RCVBUF -> channel.socket().getReceiveBufferSize();
      case SO_LINGER -> channel.socket().getSoLinger();
      case SO_BINDADDR -> channel.socket().getLocalAddress();
      default -> throw new SocketException("unsupported socket option " + optionId);
    };
  }
}
