package dev.quorate.jdbc;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.postgresql.jdbc.PgConnection;

/**
 * A socket on which the read timeout also bounds a write to a silent node, and closes the socket.
 *
 * <p>A live node stops reading a large batch while one of its statements waits for a lock, but it
 * sends keepalive messages. So a write times out only if no byte has left and none has arrived.
 */
final class NodeSocket extends ForwardingSocket {
  private static final int CHECK_INTERVAL_MILLIS = 100;

  /** pgjdbc looks for pending messages with this timeout, whose expiry is no failure. */
  private static final int POLL_TIMEOUT_MILLIS = 1;

  /** A longer write is split, so that its progress is visible. */
  private static final int MAX_WRITE_BYTES = 64 << 10;

  private static final ScheduledThreadPoolExecutor WRITE_MONITOR = createWriteMonitor();

  // This lock guards the fields below, and is never held during a blocking call.
  private final Object lock = new Object();
  private boolean isWriting;
  private boolean isCheckScheduled;
  private int unreadByteCount;

  /** Counts checks instead of time, so that a pause of this JVM is not taken for the node's. */
  private int silentCheckCount;

  private volatile boolean hasWriteTimedOut;
  private volatile boolean hasReadTimedOut;

  NodeSocket(Socket delegate) {
    super(delegate);
  }

  boolean hasReadTimedOut() {
    return hasReadTimedOut;
  }

  /** Its thread ends when no socket writes, and so does not keep an unloaded driver in memory. */
  private static ScheduledThreadPoolExecutor createWriteMonitor() {
    ScheduledThreadPoolExecutor executor =
        new ScheduledThreadPoolExecutor(
            1,
            task -> {
              Thread thread = new Thread(task, "quorate-write-monitor");
              thread.setDaemon(true);
              return thread;
            });
    executor.setKeepAliveTime(5, TimeUnit.SECONDS);
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  /**
   * pgjdbc's COPY calls keep a connection open after a timeout. Its next query would then get the
   * late reply as its own.
   */
  @Override
  public InputStream getInputStream() throws IOException {
    return new FilterInputStream(super.getInputStream()) {
      @Override
      public int read() throws IOException {
        byte[] bytes = new byte[1];
        return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        try {
          return in.read(bytes, offset, length);
        } catch (SocketTimeoutException e) {
          if (getSoTimeout() > POLL_TIMEOUT_MILLIS && !isWaitingForNotifications()) {
            hasReadTimedOut = true;
            resetConnection();
          }
          throw e;
        }
      }
    };
  }

  /**
   * Whether this thread is in {@code getNotifications}, which awaits no reply. Only the stack shows
   * it, since the application calls pgjdbc's own connection, with any timeout.
   */
  private static boolean isWaitingForNotifications() {
    return StackWalker.getInstance()
        .walk(frames ->
            frames.anyMatch(frame ->
                frame.getClassName().equals(PgConnection.class.getName())
                    && frame.getMethodName().equals("getNotifications")));
  }

  /** A reset discards the unsent bytes, which the node must not execute when it resumes. */
  private void resetConnection() throws IOException {
    try {
      setSoLinger(true, 0);
    } finally {
      close();
    }
  }

  @Override
  public OutputStream getOutputStream() throws IOException {
    return new FilterOutputStream(super.getOutputStream()) {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int remaining = length; remaining > 0; remaining -= MAX_WRITE_BYTES) {
          writeMonitored(
              out, bytes, offset + length - remaining, Math.min(remaining, MAX_WRITE_BYTES));
        }
      }
    };
  }

  /**
   * To close, the JDK's TLS socket shuts down the output, and then reads once more if there is a
   * read timeout. On a silent node that read would double the time to notice the failure.
   */
  @Override
  public void shutdownOutput() throws IOException {
    setSoTimeout(POLL_TIMEOUT_MILLIS);
    super.shutdownOutput();
  }

  private void writeMonitored(OutputStream output, byte[] bytes, int offset, int length)
      throws IOException {
    synchronized (lock) {
      isWriting = true;
      silentCheckCount = 0;
      if (!isCheckScheduled) {
        scheduleCheck();
      }
    }
    try {
      output.write(bytes, offset, length);
    } catch (IOException e) {
      if (hasWriteTimedOut) {
        throw (IOException) new SocketTimeoutException("Write timed out").initCause(e);
      }
      throw e;
    } finally {
      synchronized (lock) {
        isWriting = false;
      }
    }
  }

  // A check fails only on a closed socket, which the writer notices by itself.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void scheduleCheck() {
    isCheckScheduled = true;
    WRITE_MONITOR.schedule(this::checkWrite, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void checkWrite() {
    try {
      if (countSilenceAndCheckTimeout()) {
        hasWriteTimedOut = true;
        resetConnection();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean countSilenceAndCheckTimeout() throws IOException {
    synchronized (lock) {
      isCheckScheduled = false;
      if (!isWriting) {
        return false;
      }
      int previousByteCount = unreadByteCount;
      unreadByteCount = getInputStream().available();
      silentCheckCount = unreadByteCount == previousByteCount ? silentCheckCount + 1 : 0;
      int timeoutMillis = getSoTimeout();
      if (timeoutMillis > 0 && (long) silentCheckCount * CHECK_INTERVAL_MILLIS > timeoutMillis) {
        return true;
      }
      scheduleCheck();
      return false;
    }
  }
}
