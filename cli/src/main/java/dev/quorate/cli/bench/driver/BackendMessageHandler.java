package dev.quorate.cli.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.io.EOFException;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Splits a server's bytes into messages, and lets a thread wait for what they complete. */
abstract class BackendMessageHandler extends ByteToMessageDecoder {
  private static final int HEADER_BYTES = 5;
  private static final String CONNECTION_FAILURE = "08006";

  private long timeoutNanos;
  private long lastActivityNanos;
  private long checkNanos;
  private @Nullable Future<?> check;

  abstract boolean hasPendingRequest();

  abstract void handleMessage(ChannelHandlerContext context, char type, ByteBuf body)
      throws Exception;

  /** Fails the pending request, if there is one. */
  abstract void handleFailure(Throwable cause);

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused)
      throws Exception {
    lastActivityNanos = System.nanoTime();
    while (!context.isRemoved()
        && input.readableBytes() >= HEADER_BYTES
        && input.readableBytes() > input.getInt(input.readerIndex() + 1)) {
      char type = (char) input.readByte();
      handleMessage(context, type, input.readSlice(input.readInt() - Integer.BYTES));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    handleFailure(new EOFException("the server closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    handleFailure(
        cause instanceof DecoderException && cause.getCause() instanceof SQLException reported
            ? reported
            : cause);
    var _ = context.close();
  }

  /**
   * Fails the pending request if the server is silent for {@code timeout}. The event loop keeps the
   * time, since a timed wait would cost a virtual thread a second wake-up.
   */
  final void startTimeout(ChannelHandlerContext context, Duration timeout) {
    long nowNanos = System.nanoTime();
    timeoutNanos = timeout.toNanos();
    lastActivityNanos = nowNanos;
    if (check == null || checkNanos - nowNanos > timeoutNanos) {
      scheduleCheck(context, nowNanos);
    }
  }

  private void scheduleCheck(ChannelHandlerContext context, long nowNanos) {
    if (check != null) {
      check.cancel(false);
    }
    checkNanos = lastActivityNanos + timeoutNanos;
    check =
        context
            .executor()
            .schedule(() -> checkTimeout(context), checkNanos - nowNanos, TimeUnit.NANOSECONDS);
  }

  private void checkTimeout(ChannelHandlerContext context) {
    check = null;
    if (!hasPendingRequest()) {
      return;
    }
    long nowNanos = System.nanoTime();
    if (nowNanos - lastActivityNanos < timeoutNanos) {
      scheduleCheck(context, nowNanos);
    } else {
      exceptionCaught(
          context, new SocketTimeoutException("no data for " + Duration.ofNanos(timeoutNanos)));
    }
  }

  static <T> T await(CompletableFuture<T> result) throws SQLException {
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof SQLException reported
          ? reported
          : new SQLException("the connection failed: " + e.getCause(), CONNECTION_FAILURE, e);
    }
  }

  /** Decodes the body of an ErrorResponse. */
  static SQLException readError(ByteBuf body) {
    String state = "";
    String message = "";
    for (byte field = body.readByte(); field != 0; field = body.readByte()) {
      String value = readString(body);
      state = field == 'C' ? value : state;
      message = field == 'M' ? value : message;
    }
    return new SQLException(message, state);
  }

  static String readString(ByteBuf body) {
    String value = body.readString(body.bytesBefore((byte) 0), UTF_8);
    body.skipBytes(1);
    return value;
  }

  static ByteBuf writeString(ByteBuf output, String value) {
    output.writeCharSequence(value, UTF_8);
    return output.writeByte(0);
  }
}
