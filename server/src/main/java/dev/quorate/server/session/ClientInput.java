package dev.quorate.server.session;

import dev.quorate.pgwire.FrontendDecoder;
import dev.quorate.pgwire.FrontendMessage;
import dev.quorate.server.peer.FrameBuffers;
import dev.quorate.sql.runtime.SessionState;
import dev.quorate.sql.type.Encoding;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that a client has sent and the session has not handled. Reading stops when they exceed
 * a small limit or the one message that is incomplete, so a pipeline is held back by TCP.
 */
final class ClientInput {
  /** What a connection holds without a reservation, and the most that one read adds. */
  private static final int ALLOWANCE_BYTES = 16 << 10;

  /** The limit while memory is plentiful. A message up to this size is never refused. */
  private static final int READ_AHEAD_BYTES = 128 << 10;

  /** A buffer that shrinks to fit short statements makes the next longer one take several reads. */
  private static final int MIN_READ_BYTES = 2 << 10;

  private static final int MAX_REMOVED_COUNT = 64;

  /** Query, Parse, Bind, Describe and Execute. */
  private static final String STATEMENT_MESSAGE_TYPES = "QPBDE";

  private final Channel channel;
  private final SessionState session;
  private final SessionTimer timer;
  private final ConnectionMemory memory;
  private final Consumer<RuntimeException> onFatalError;
  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

  /** The decoded messages; those before {@link #headIndex} have been removed. */
  private final List<FrontendMessage> decoded = new ArrayList<>();

  /** That in which {@link #decoded} was read. */
  private Encoding encoding = Encoding.UTF8;

  private int headIndex;
  private @Nullable CompletableFuture<Void> arrival;

  /** How much may be buffered, if that is more than the allowance. */
  private int reservedBytes;

  /** The size of {@link #decoded}. */
  private int decodedBytes;

  /** {@code onFatalError} ends the connection when its input cannot be read any further. */
  ClientInput(
      Channel channel,
      SessionState session,
      SessionTimer timer,
      ConnectionMemory memory,
      Consumer<RuntimeException> onFatalError) {
    this.channel = channel;
    this.session = session;
    this.timer = timer;
    this.memory = memory;
    this.onFatalError = onFatalError;
  }

  static RecvByteBufAllocator createReadAllocator() {
    return new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, ALLOWANCE_BYTES);
  }

  void append(ByteBuf data) {
    buffer = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(channel.alloc(), buffer, data);
    int heldBytes = buffer.capacity() + decodedBytes;
    if (heldBytes > ALLOWANCE_BYTES) {
      limitReading();
      memory.setInputBytes(Math.max(reservedBytes, heldBytes));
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

  /** Returns the unconsumed message at {@code index}, or null if it has not arrived whole. */
  @Nullable FrontendMessage peek(int index) {
    if (encoding != session.getClientEncoding()) {
      Charset oldCharset = encoding.getCharset();
      encoding = session.getClientEncoding();
      decoded.replaceAll(
          message -> FrontendDecoder.decodeAgain(message, oldCharset, encoding.getCharset()));
    }
    while (decoded.size() <= headIndex + index) {
      FrontendMessage message = decodeNext();
      if (message == null) {
        return null;
      }
      decoded.add(message);
    }
    return decoded.get(headIndex + index);
  }

  /** Returns whether Sync is next. Unlike {@link #peek()}, it decodes and reserves nothing. */
  boolean hasPeekedSync() {
    return headIndex < decoded.size() && decoded.get(headIndex) == FrontendMessage.Signal.SYNC;
  }

  /** Returns whether the first message of a statement has begun to arrive. */
  boolean hasStatementStarted() {
    for (int index = 0; ; index++) {
      FrontendMessage message = peek(index);
      if (message == null) {
        return buffer.isReadable()
            && STATEMENT_MESSAGE_TYPES.indexOf(buffer.getByte(buffer.readerIndex())) >= 0;
      }
      if (!(message instanceof FrontendMessage.Close
          || message instanceof FrontendMessage.Signal)) {
        return true;
      }
    }
  }

  /** Returns the next message without consuming it, or requests more input and returns null. */
  @Nullable FrontendMessage peekOrResumeReading() {
    FrontendMessage message = peek();
    if (message == null) {
      prepareForMore();
    }
    return message;
  }

  /** Removes and returns the next message, or returns null if it has not arrived in full. */
  @Nullable FrontendMessage poll() {
    FrontendMessage message = peekOrResumeReading();
    if (message != null && (++headIndex == decoded.size() || headIndex == MAX_REMOVED_COUNT)) {
      decoded.subList(0, headIndex).clear();
      headIndex = 0;
      decodedBytes = decoded.isEmpty() ? 0 : Math.min(decodedBytes, READ_AHEAD_BYTES);
    }
    if (memory.holdsInput()) {
      memory.recordProgress();
    }
    return message;
  }

  /**
   * Removes the undecoded CopyData messages that are next, up to {@code maxBytes}, and returns
   * their data. A client may send a message for each row, so none becomes an object.
   */
  byte[] takeCopyData(int maxBytes) {
    byte[] data =
        FrontendDecoder.readCopyData(decoded.isEmpty() ? buffer : Unpooled.EMPTY_BUFFER, maxBytes);
    if (data.length > 0) {
      memory.recordProgress();
      if (buffer.readableBytes() < ALLOWANCE_BYTES) {
        prepareForMore();
      }
    }
    return data;
  }

  /** Waits for more bytes in the middle of a step, when no whole message is left. */
  CompletableFuture<?> awaitArrival() {
    prepareForMore();
    arrival = new CompletableFuture<>();
    timer.startClientWait();
    return arrival;
  }

  boolean isAwaitingArrival() {
    return arrival != null;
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
      int frameSize = FrontendDecoder.getFrameSize(buffer);
      reserveMemory(frameSize);
      FrontendMessage message = FrontendDecoder.decode(buffer, encoding.getCharset());
      decodedBytes += message == null ? 0 : frameSize;
      return message;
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

  private void limitReading() {
    if (reservedBytes < READ_AHEAD_BYTES
        && buffer.readableBytes() > ALLOWANCE_BYTES
        && memory.mayReadAhead()) {
      reservedBytes = READ_AHEAD_BYTES;
    }
    if (buffer.readableBytes() > Math.max(ALLOWANCE_BYTES, reservedBytes)) {
      channel.config().setAutoRead(false);
    }
  }

  private void reserveMemory(int frameSize) {
    if (frameSize > Math.max(READ_AHEAD_BYTES, reservedBytes)) {
      memory.reserveMessage(frameSize);
      FrameBuffers.expandForFrame(buffer, frameSize);
    }
    if (frameSize > Math.max(ALLOWANCE_BYTES, reservedBytes)) {
      reservedBytes = frameSize;
    }
  }

  private void releaseReservation() {
    reservedBytes = 0;
    if (memory.holdsInput()) {
      memory.setInputBytes(0);
    }
  }
}
