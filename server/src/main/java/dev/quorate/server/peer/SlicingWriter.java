package dev.quorate.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Writes a large frame one slice for each poll of the event loop, and later frames after it.
 * Copying a row of 30 MB to direct memory for four followers at once would hold up the heartbeats.
 * Netty's ChunkedWriteHandler would fill the channel to its high-water mark first.
 */
// A failed write closes the channel, which is all the handling that it needs.
@SuppressWarnings("FutureReturnValueIgnored")
final class SlicingWriter extends ChannelOutboundHandlerAdapter {
  /** Above the size of an ordinary batch of events. */
  static final int MIN_LARGE_FRAME_BYTES = 2 << 20;

  static final int SLICE_BYTES = 512 << 10;

  private record Write(ByteBuf frame, ChannelPromise promise) {}

  private final ArrayDeque<Write> writes = new ArrayDeque<>();
  private long queuedBytes;

  long getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf frame = (ByteBuf) message;
    if (writes.isEmpty() && frame.readableBytes() < MIN_LARGE_FRAME_BYTES) {
      context.write(frame, promise);
      return;
    }

    queuedBytes += frame.readableBytes();
    writes.addLast(new Write(frame, promise));
    if (writes.size() == 1) {
      scheduleSlices(context);
    }
  }

  /** Unlike a task, a timer runs only after the next poll. */
  private void scheduleSlices(ChannelHandlerContext context) {
    context.executor().schedule(() -> writeSlices(context), 0, TimeUnit.NANOSECONDS);
  }

  private void writeSlices(ChannelHandlerContext context) {
    int remainingBytes = SLICE_BYTES;
    while (!writes.isEmpty() && writes.getFirst().frame().readableBytes() <= remainingBytes) {
      Write write = writes.removeFirst();
      remainingBytes -= write.frame().readableBytes();
      queuedBytes -= write.frame().readableBytes();
      context.write(write.frame(), write.promise());
    }

    if (!writes.isEmpty()) {
      queuedBytes -= remainingBytes;
      context
          .write(writes.getFirst().frame().readRetainedSlice(remainingBytes))
          .addListener(result -> {
            if (result.isSuccess()) {
              scheduleSlices(context);
            } else {
              discardWrites();
              context.close();
            }
          });
    }
    context.flush();
  }

  private void discardWrites() {
    queuedBytes = 0;
    for (Write write; (write = writes.pollFirst()) != null; ) {
      write.frame().release();
      write.promise().tryFailure(new ClosedChannelException());
    }
  }
}
