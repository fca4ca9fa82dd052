package dev.quorate.pgwire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a connection's first input until it has a permit of a {@link HandshakeLimiter}. The socket
 * is read meanwhile, so a client that gives up costs nothing more. It precedes the {@link
 * HandshakeHandler} and its TLS handler.
 */
final class HandshakeGate extends ChannelInboundHandlerAdapter {
  /**
   * A client's timeout, of 1 s or more, applies to each reply. So answering its request for TLS
   * after this time lets it wait as long again.
   */
  static final long TLS_REPLY_DELAY_MILLIS = 750;

  /** A slower handshake goes on without its permit, since its client may have vanished. */
  static final long PERMIT_TIMEOUT_MILLIS = 1_000;

  /**
   * So does one whose client has acknowledged everything and sent nothing for this long. It exceeds
   * a busy client's whole handshake, so stalled clients pass no faster than busy ones.
   */
  static final long IDLE_TIMEOUT_MILLIS = 250;

  /** Reading pauses beyond this. It exceeds any message of a handshake. */
  static final int MAX_HELD_BYTES = 16 << 10;

  private final HandshakeLimiter limiter;
  private final HandshakeListener listener;
  private final BooleanSupplier isAwaitingClient;
  private ByteBuf held = Unpooled.EMPTY_BUFFER;
  private HandshakeLimiter.@Nullable Permit permit;
  private @Nullable Future<?> timer;
  private @Nullable Future<?> idleTimer;

  HandshakeGate(
      HandshakeLimiter limiter, HandshakeListener listener, BooleanSupplier isAwaitingClient) {
    this.limiter = limiter;
    this.listener = listener;
    this.isAwaitingClient = isAwaitingClient;
  }

  /** Follows the end of the handshake. */
  void releasePermit(Channel channel) {
    cancelTimers();
    if (permit != null) {
      if (channel.isActive()) {
        permit.recordLoss(listener.hasRetransmitted());
      }
      permit.release();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    held = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), held, (ByteBuf) input);
    if (HandshakeHandler.isCancelRequest(held)) {
      // It serves an established session.
      passInput(context);
    } else if (permit == null) {
      Object address =
          context.channel().remoteAddress() instanceof InetSocketAddress client
              ? client.getAddress()
              : context.channel().remoteAddress();
      permit = limiter.requestPermit(address, () -> open(context));
      timer =
          context
              .executor()
              .schedule(() -> answerTlsRequest(context), TLS_REPLY_DELAY_MILLIS, MILLISECONDS);
      if (!HandshakeHandler.isTlsRequest(held)) {
        // A client that shuts down its output after an invalid packet still reads the error.
        permit.grantIfAlone();
      }
    }
    if (held.readableBytes() > MAX_HELD_BYTES) {
      context.channel().config().setAutoRead(false);
    }
  }

  /** A decoder would answer this by asking for more input. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {}

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    held.release();
    held = Unpooled.EMPTY_BUFFER;
  }

  /** In a longer queue the client is to time out now, before it has generated its keys. */
  private void answerTlsRequest(ChannelHandlerContext context) {
    if (HandshakeHandler.isTlsRequest(held) && permit != null && permit.tryPromise()) {
      passInput(context);
    }
  }

  private void open(ChannelHandlerContext context) {
    if (!context.channel().isActive()) {
      releasePermit(context.channel());
      return;
    }
    cancelTimers();
    timer =
        context
            .executor()
            .schedule(() -> releasePermit(context.channel()), PERMIT_TIMEOUT_MILLIS, MILLISECONDS);
    scheduleIdleCheck(context.channel(), IDLE_TIMEOUT_MILLIS);
    listener.handleStart();
    context.channel().config().setAutoRead(true);
    passInput(context);
    context.pipeline().remove(this);
  }

  private void scheduleIdleCheck(Channel channel, long delayMillis) {
    idleTimer =
        channel.eventLoop().schedule(() -> releasePermitIfIdle(channel), delayMillis, MILLISECONDS);
  }

  /** The handshake still reports its losses to the window, at its end or the permit's timeout. */
  private void releasePermitIfIdle(Channel channel) {
    if (permit == null || !channel.isActive() || listener.hasRetransmitted()) {
      return;
    }
    long idleMillis =
        isAwaitingClient.getAsBoolean() && !limiter.hasRecentLoss() ? listener.getIdleMillis() : 0;
    if (idleMillis >= IDLE_TIMEOUT_MILLIS) {
      permit.release();
    } else {
      scheduleIdleCheck(channel, IDLE_TIMEOUT_MILLIS - idleMillis);
    }
  }

  private void passInput(ChannelHandlerContext context) {
    ByteBuf input = held;
    if (input.isReadable()) {
      held = Unpooled.EMPTY_BUFFER;
      context.fireChannelRead(input).fireChannelReadComplete();
    }
  }

  private void cancelTimers() {
    if (timer != null) {
      timer.cancel(false);
    }
    if (idleTimer != null) {
      idleTimer.cancel(false);
    }
  }
}
