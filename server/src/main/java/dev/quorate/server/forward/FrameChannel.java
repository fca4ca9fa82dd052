package dev.quorate.server.forward;

import dev.quorate.pgwire.FrontendDecoder;
import dev.quorate.server.peer.FrameBuffers;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What both ends of a forwarding channel share: framing, batched writes and heartbeats. A frame is
 * (length, type, stream ID, body); each session of the channel has a stream.
 */
// A failed write closes the channel, which is all the handling that it needs.
@SuppressWarnings("FutureReturnValueIgnored")
abstract class FrameChannel extends ByteToMessageDecoder {
  /** The version of the frames and of {@link ForwardingCodec}. */
  static final int FORMAT_VERSION = 1;

  /** The ordinal is part of the forwarding format. */
  enum FrameType {
    HEARTBEAT,
    /** To the coordinator: the format version and the term. */
    HELLO,
    /** From the coordinator: it serves that term. */
    READY,
    REQUEST,
    /** A request that runs only if the one before it succeeds. */
    PREFETCH,
    REPLY,
    INTERRUPT,
    CLOSE_SESSION,
    /** To the coordinator: a count of transaction IDs. */
    RESERVE_IDS,
    /** From the coordinator: the first of the IDs, and their count. */
    RESERVED_IDS
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(FrameChannel.class);
  private static final FrameType[] FRAME_TYPES = FrameType.values();
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int MAX_FRAME_BYTES = 4 * FrontendDecoder.MAX_MESSAGE_BYTES;
  private static final int INITIAL_BUFFER_BYTES = 4096;
  private static final long TICK_MILLIS = 100;

  private final Channel channel;
  private final int peerId;
  private final long silentTickLimit;
  private final Runnable flushTask = this::flushFrames;
  private final Future<?> ticker;
  private @Nullable ByteBuf pendingFrames;
  private boolean isFlushQueued;
  private @Nullable Future<?> flushTimer;
  private long lastFlushNanos;
  private int frameStart;
  private int silentTickCount;
  private boolean isAbandoned;

  FrameChannel(Channel channel, int peerId, long silenceTimeoutMillis) {
    this.channel = channel;
    this.peerId = peerId;
    lastFlushNanos = readNanos();
    silentTickLimit = silenceTimeoutMillis / TICK_MILLIS;
    ticker =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::handleTick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Handles a frame whose body is the readable part of {@code body}, valid during the call. */
  abstract void handleFrame(FrameType type, int streamId, ByteBuf body);

  abstract void handleClose();

  /** Starts a frame and returns the buffer for its body; {@link #endFrame} must follow. */
  final ByteBuf beginFrame(FrameType type, int streamId) {
    return beginFrame(type, streamId, 0);
  }

  /** Starts a frame whose write may wait until {@code intervalNanos} after the last one. */
  final ByteBuf beginFrame(FrameType type, int streamId, long intervalNanos) {
    if (!isFlushQueued) {
      scheduleFlush(intervalNanos == 0 ? 0 : lastFlushNanos + intervalNanos - readNanos());
    }
    if (pendingFrames == null) {
      pendingFrames = channel.alloc().ioBuffer(INITIAL_BUFFER_BYTES);
    }
    frameStart = pendingFrames.writerIndex();
    return pendingFrames.writeInt(0).writeByte(type.ordinal()).writeInt(streamId);
  }

  final void endFrame(ByteBuf frames) {
    frames.setInt(frameStart, frames.writerIndex() - frameStart - Integer.BYTES);
  }

  final void sendEmptyFrame(FrameType type, int streamId) {
    endFrame(beginFrame(type, streamId));
  }

  /** Returns whether this end decided to close the channel. */
  final boolean isAbandoned() {
    return isAbandoned;
  }

  final void closeChannel() {
    isAbandoned |= channel.isOpen();
    channel.close();
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    silentTickCount = 0;
    super.channelRead(context, message);
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (input.readableBytes() < Integer.BYTES || !channel.isOpen()) {
      return;
    }
    int length = input.getInt(input.readerIndex());
    if (length < HEADER_BYTES || length > MAX_FRAME_BYTES) {
      input.skipBytes(input.readableBytes());
      throw new CorruptedFrameException("invalid frame length " + length);
    }
    FrameBuffers.expandForFrame(input, Integer.BYTES + length);
    if (input.readableBytes() >= Integer.BYTES + length) {
      ByteBuf frame = input.skipBytes(Integer.BYTES).readSlice(length);
      FrameType type = FRAME_TYPES[frame.readUnsignedByte()];
      if (type != FrameType.HEARTBEAT) {
        handleFrame(type, frame.readInt(), frame);
      }
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    ticker.cancel(false);
    handleClose();
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  final void fail(Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOGGER.warn("Closing a forwarding channel with node {}", peerId, cause);
    }
    channel.close();
  }

  final long readNanos() {
    return channel.eventLoop().ticker().nanoTime();
  }

  private void scheduleFlush(long delayNanos) {
    if (delayNanos <= 0) {
      isFlushQueued = true;
      // Tasks run after the loop has handled every ready socket, so their frames share one write.
      channel.eventLoop().execute(flushTask);
    } else if (flushTimer == null) {
      flushTimer = channel.eventLoop().schedule(flushTask, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void flushFrames() {
    isFlushQueued = false;
    if (flushTimer != null) {
      flushTimer.cancel(false);
      flushTimer = null;
    }
    ByteBuf frames = pendingFrames;
    if (frames != null) {
      pendingFrames = null;
      lastFlushNanos = readNanos();
      channel.writeAndFlush(frames, channel.voidPromise());
    }
  }

  /** Silence is counted in ticks, so a pause of this process is not mistaken for the peer's. */
  private void handleTick() {
    if (++silentTickCount > silentTickLimit) {
      LOGGER.debug("Closing a forwarding channel with node {}, which is silent", peerId);
      closeChannel();
    } else {
      sendEmptyFrame(FrameType.HEARTBEAT, 0);
    }
  }
}
