package dev.quorate.server.session;

import dev.quorate.pgwire.FrontendDecoder;
import dev.quorate.pgwire.FrontendMessage;
import dev.quorate.sql.error.SqlException;
import dev.quorate.sql.error.SqlState;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that a client has sent and the session has not handled. Reading stops when they exceed
 * a small limit or the one message that is incomplete, so a pipeline is held back by TCP.
 */
final class ClientInput {
  private static final int MAX_BUFFERED_BYTES = 128 << 10;
  private static final int MAX_REMOVED_COUNT = 64;

  private final Channel channel;
  private final SessionTimer timer;
  private final Semaphore largeMessageBudget;
  private final Consumer<RuntimeException> onFatalError;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

  /** The decoded messages; those before {@link #headIndex} have been removed. */
  private final List<FrontendMessage> decoded = new ArrayList<>();

  private int headIndex;
  private @Nullable CompletableFuture<Void> arrival;
  private int reservedBytes;

  /**
   * @param largeMessageBudget the bytes that all connections may use for messages above the limit
   * @param onFatalError ends the connection when its input cannot be read any further
   */
  ClientInput(
      Channel channel,
      SessionTimer timer,
      Semaphore largeMessageBudget,
      Consumer<RuntimeException> onFatalError) {
    this.channel = channel;
    this.timer = timer;
    this.largeMessageBudget = largeMessageBudget;
    this.onFatalError = onFatalError;
  }

  void append(ByteBuf data) {
    buffer = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(channel.alloc(), buffer, data);
    if (buffer.readableBytes() > Math.max(MAX_BUFFERED_BYTES, reservedBytes)) {
      channel.config().setAutoRead(false);
    }
    CompletableFuture<Void> awaited = arrival;
    if (awaited != null) {
      arrival = null;
      timer.endClientWait();
      awaited.complete(null);
    }
  }

  /** Returns the next message without removing it, or null if it has not arrived in full. */
  @Nullable FrontendMessage peek() {
    return peek(0);
  }

  /** Is {@link #peek()} for the message that has {@code index} others before it. */
  @Nullable FrontendMessage peek(int index) {
    while (decoded.size() <= headIndex + index) {
      FrontendMessage message = decodeNext();
      if (message == null) {
        return null;
      }
      decoded.add(message);
    }
    return decoded.get(headIndex + index);
  }

  /** Removes and returns the next message, or returns null if it has not arrived in full. */
  @Nullable FrontendMessage poll() {
    FrontendMessage message = peek();
    if (message == null) {
      prepareForMore();
    } else if (++headIndex == decoded.size() || headIndex == MAX_REMOVED_COUNT) {
      decoded.subList(0, headIndex).clear();
      headIndex = 0;
    }
    return message;
  }

  /** Waits for more bytes in the middle of a step, when no whole message is left. */
  CompletableFuture<?> awaitArrival() {
    prepareForMore();
    arrival = new CompletableFuture<>();
    timer.startClientWait();
    return arrival;
  }

  /** Frees the buffer if it is empty, so that a waiting session holds none. */
  void releaseIfEmpty() {
    if (!buffer.isReadable()) {
      buffer.release();
      buffer = Unpooled.EMPTY_BUFFER;
    }
  }

  void close() {
    buffer.release();
    buffer = Unpooled.EMPTY_BUFFER;
    decoded.clear();
    headIndex = 0;
    releaseReservation();
  }

  private @Nullable FrontendMessage decodeNext() {
    if (!buffer.isReadable()) {
      return null;
    }
    try {
      reserveMemory(FrontendDecoder.getFrameSize(buffer));
      return FrontendDecoder.decode(buffer);
    } catch (RuntimeException error) {
      onFatalError.accept(error);
      return null;
    }
  }

  private void prepareForMore() {
    releaseIfEmpty();
    if (!buffer.isReadable()) {
      releaseReservation();
    } else if (buffer.refCnt() == 1) {
      buffer.discardReadBytes();
    }
    if (!channel.config().isAutoRead()) {
      channel.config().setAutoRead(true);
    }
  }

  private void reserveMemory(int frameSize) {
    if (frameSize <= Math.max(MAX_BUFFERED_BYTES, reservedBytes)) {
      return;
    }
    if (!largeMessageBudget.tryAcquire(frameSize - reservedBytes)) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "no memory is free for a message of "
              + frameSize
              + " bytes, because other connections are sending large messages");
    }
    reservedBytes = frameSize;
  }

  private void releaseReservation() {
    if (reservedBytes > 0) {
      largeMessageBudget.release(reservedBytes);
      reservedBytes = 0;
    }
  }
}
