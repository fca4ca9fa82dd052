package dev.quorate.server.session;

import dev.quorate.transaction.MemoryBudget;
import dev.quorate.transaction.MemoryReservation;
import dev.quorate.transaction.MemoryUse;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Replaces a session that was refused memory, until its client has read the error. Closing at once
 * would drop the unsent output, and send a TCP reset to a client that is still sending. Either
 * would report an unknown outcome. Input is discarded, and the output waits in a file.
 */
// Closing a channel needs no handling.
@SuppressWarnings("FutureReturnValueIgnored")
final class LingeringClose extends ChannelInboundHandlerAdapter {
  /** How long a client may take to finish sending a message that was refused. */
  private static final Duration SENDER_TIMEOUT = Duration.ofSeconds(10);

  /** How long a client that has stopped reading may take to read up to the error. */
  private static final Duration READER_TIMEOUT = Duration.ofMinutes(1);

  /** Half of the network's share. Shedding would free a slice or two, and lose the error. */
  private static final long MAX_TOTAL_BYTES = MemoryBudget.PROCESS.getCapacityBytes() / 8;

  private static final AtomicLong TOTAL_BYTES = new AtomicLong();

  private final Channel channel;
  private final OutputBacklog backlog;
  private final SessionServices services;
  private final MemoryReservation memory =
      MemoryBudget.PROCESS.createReservation(MemoryUse.NETWORK, null);

  /** Until it completes, on the event loop, the backlog belongs to a worker. */
  private CompletableFuture<?> spilling = Steps.DONE;

  private boolean isOutputEnded;

  /** {@code backlog} ends with the error, unless {@code channel} already has all of it. */
  LingeringClose(Channel channel, OutputBacklog backlog, SessionServices services) {
    this.channel = channel;
    this.backlog = backlog;
    this.services = services;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Duration timeout = channel.isWritable() ? SENDER_TIMEOUT : READER_TIMEOUT;
    Future<?> timer =
        channel
            .eventLoop()
            .schedule(() -> channel.close(), timeout.toMillis(), TimeUnit.MILLISECONDS);
    if (!backlog.isEmpty()) {
      spilling = Steps.DONE.thenCompose(_ -> startSpilling());
    }
    spilling.whenComplete((_, failure) -> {
      if (failure == null) {
        sendBacklog();
      } else {
        channel.close();
      }
    });
    channel
        .closeFuture()
        .addListener(_ -> {
          timer.cancel(false);
          resizeMemory(0);
          spilling.whenComplete((_, _) -> backlog.close());
        });
    channel.config().setAutoRead(true);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object data) {
    ReferenceCountUtil.release(data);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable() && spilling.state() == Future.State.SUCCESS) {
      sendBacklog();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    channel.close();
  }

  private CompletableFuture<Boolean> startSpilling() {
    return services
        .execution()
        .workers()
        .supply(
            () -> {
              backlog.spill(services.temporaryDirectory());
              return true;
            },
            channel.eventLoop());
  }

  /** Returns what all such connections hold, if this one has grown, and otherwise 0. */
  private long resizeMemory(long sizeBytes) {
    long addedBytes = sizeBytes - memory.getSizeBytes();
    memory.forceResize(sizeBytes);
    long totalBytes = TOTAL_BYTES.addAndGet(addedBytes);
    return addedBytes > 0 ? totalBytes : 0;
  }

  private void sendBacklog() {
    backlog.sendSlices();
    if (!channel.isOpen()) {
      return;
    }
    if (resizeMemory(channel.bytesBeforeWritable()) > MAX_TOTAL_BYTES) {
      channel.close();
      return;
    }
    if (backlog.isEmpty() && !isOutputEnded && channel instanceof DuplexChannel socket) {
      isOutputEnded = true;
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> socket.shutdownOutput());
    }
  }
}
