package dev.quorate.server.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.server.execution.Errors;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Leaves new connections in the kernel's backlog while the event loops have not taken the earlier
 * ones, or the node has its limit of sockets. A refusal at that point would precede TLS, and
 * drivers report it as a lack of TLS. It is the handler of the listener.
 */
// Closing a channel needs no handling.
@SuppressWarnings("FutureReturnValueIgnored")
final class AcceptThrottle extends ChannelInboundHandlerAdapter {
  /**
   * If no socket is freed in this time, no handshake is ending, and clients should go elsewhere.
   */
  static final long MAX_STALL_MILLIS = 750;

  /** Bounds what new sockets, and later their closing, add to an iteration of a loop. */
  static final int MAX_UNREGISTERED_PER_LOOP = 16;

  private static final long RETRY_DELAY_MILLIS = 1;
  private static final long NOT_STALLED = -1;

  private final ConnectionLimit limit;
  private final int maxUnregisteredCount;
  private final AtomicInteger unregisteredCount = new AtomicInteger();

  /** Accepted, and not yet counted. The listener pauses at the first. */
  private final Queue<Channel> waiting = new ArrayDeque<>();

  private long stallStartNanos = NOT_STALLED;

  AcceptThrottle(ConnectionLimit limit, int loopCount) {
    this.limit = limit;
    maxUnregisteredCount = loopCount * MAX_UNREGISTERED_PER_LOOP;
  }

  /** Each new channel's event loop calls this. */
  void recordRegistration() {
    unregisteredCount.decrementAndGet();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object client) {
    waiting.add((Channel) client);
    if (waiting.size() == 1) {
      admitWaiting(context);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    waiting.forEach(client -> client.unsafe().closeForcibly());
    waiting.clear();
  }

  private void admitWaiting(ChannelHandlerContext context) {
    while (!waiting.isEmpty()) {
      boolean areLoopsBehind = unregisteredCount.get() >= maxUnregisteredCount;
      if (!areLoopsBehind && limit.tryAcquireSocket()) {
        unregisteredCount.incrementAndGet();
        stallStartNanos = NOT_STALLED;
        Channel client = waiting.remove();
        client.closeFuture().addListener(_ -> limit.releaseSocket());
        context.fireChannelRead(client);
      } else if (!areLoopsBehind
          && measureStallNanos(context) >= MILLISECONDS.toNanos(MAX_STALL_MILLIS)) {
        refuseClient(context, waiting.remove());
      } else {
        context.channel().config().setAutoRead(false);
        context.executor().schedule(() -> resume(context), RETRY_DELAY_MILLIS, MILLISECONDS);
        return;
      }
    }
  }

  private void resume(ChannelHandlerContext context) {
    admitWaiting(context);
    context.channel().config().setAutoRead(waiting.isEmpty());
  }

  private long measureStallNanos(ChannelHandlerContext context) {
    long nowNanos = context.executor().ticker().nanoTime();
    if (stallStartNanos == NOT_STALLED) {
      stallStartNanos = nowNanos;
    }
    return nowNanos - stallStartNanos;
  }

  private void refuseClient(ChannelHandlerContext context, Channel client) {
    context.channel().eventLoop().register(client);
    ByteBuf refusal = client.alloc().buffer();
    Errors.writeError(refusal, "FATAL", limit.createRefusal());
    client.writeAndFlush(refusal).addListener(ChannelFutureListener.CLOSE);
  }
}
