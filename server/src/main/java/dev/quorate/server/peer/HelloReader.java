package dev.quorate.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the peer's hello and then leaves the pipeline. Nothing follows a hello unanswered. */
final class HelloReader extends ByteToMessageDecoder {
  private final CompletableFuture<Hello> result;

  HelloReader(CompletableFuture<Hello> result) {
    this.result = result;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (result.isDone()) {
      input.skipBytes(input.readableBytes());
      return;
    }
    Hello hello = Hello.decode(input);
    if (hello != null) {
      // A task, so that this decoder has returned before the channel changes its event loop.
      context.executor().execute(() -> result.complete(hello));
      context.pipeline().remove(this);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    result.completeExceptionally(new ClosedChannelException());
    super.channelInactive(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    result.completeExceptionally(cause);
  }
}
